package protocol_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

type commitStep string

const (
	lockPrimary      commitStep = "lock the primary"
	lockCells        commitStep = "lock two observed cells"
	lockCounter      commitStep = "lock a counter"
	takeTimestamp    commitStep = "allocate the commit timestamp"
	commitPrimary    commitStep = "commit the primary"
	resolveOneCell   commitStep = "resolve one observed cell"
	resolveBothCells commitStep = "resolve both observed cells"
	resolveCounter   commitStep = "resolve the counter"
)

// listCrashPoints returns each set of steps that can have been done when a client
// crashes. Locks are taken in parallel, and so are secondaries resolved.
func listCrashPoints() [][]commitStep {
	points := [][]commitStep{
		{lockPrimary}, {lockCells}, {lockCounter}, {lockPrimary, lockCells}, {lockPrimary, lockCounter}, {lockCells, lockCounter},
	}
	for _, rest := range [][]commitStep{
		{}, {takeTimestamp}, {commitPrimary}, {commitPrimary, resolveOneCell}, {commitPrimary, resolveBothCells}, {commitPrimary, resolveCounter},
		{commitPrimary, resolveOneCell, resolveCounter}, {commitPrimary, resolveBothCells, resolveCounter},
	} {
		points = append(points, slices.Concat([]commitStep{lockPrimary, lockCells, lockCounter}, rest))
	}
	return points
}

// crashedTransaction writes to three shards.
type crashedTransaction struct {
	*rawTransaction
	name, firstRow, secondRow, counterRow string
	steps                                 []commitStep
}

func (f *fixture) runUntilCrash(name string, steps []commitStep) *crashedTransaction {
	x := &crashedTransaction{f.beginRaw("p:" + name), name, "t:" + name + "a", "t:" + name + "b", "u:" + name, steps}
	for _, step := range steps {
		switch step {
		case lockPrimary:
			x.prewriteEach(newSet(x.primaryRow, "x"))
		case lockCells:
			require.NoError(f.t, x.tryPrewrite(newSet(x.firstRow, "x"), newSet(x.secondRow, "x")))
		case lockCounter:
			x.prewriteEach(newAdd(x.counterRow, 1))
		case takeTimestamp:
			x.commitTimestamp = f.allocateTimestamp()
		case commitPrimary:
			x.commitPrimary()
		case resolveOneCell:
			x.resolveRows(x.secondRow)
		case resolveBothCells:
			x.resolveRows(x.firstRow, x.secondRow)
		case resolveCounter:
			x.resolveRows(x.counterRow)
		}
	}
	return x
}

func (x *crashedTransaction) isCommitted() bool { return slices.Contains(x.steps, commitPrimary) }

// requireAtomicAt checks that the snapshot has all the writes or none.
func (x *crashedTransaction) requireAtomicAt(timestamp uint64) {
	x.t.Helper()
	expected := "0"
	if x.isCommitted() {
		expected = "xxx1"
	}
	actual := x.getValueAt(x.secondRow, timestamp) + x.getValueAt(x.firstRow, timestamp) + x.getValueAt(x.primaryRow, timestamp)
	require.Equal(x.t, expected, actual+fmt.Sprint(x.getSumAt(x.counterRow, timestamp)), "crash after %q", x.steps)
}

// resumeCommit sends every request again, as a client does that was only paused.
func (x *crashedTransaction) resumeCommit() {
	x.t.Helper()
	if x.tryPrewrite(newSet(x.primaryRow, "x")) == nil {
		require.True(x.t, x.isCommitted(), "the primary was locked again after %q", x.steps)
	}
	for _, write := range []rowWrite{newSet(x.firstRow, "x"), newSet(x.secondRow, "x"), newAdd(x.counterRow, 1)} {
		// A refusal is as valid as a lock, which must then be resolved.
		_ = x.tryPrewrite(write)
	}
	outcome := x.sendAction(pb.DecideRequest_COMMIT)
	if x.isCommitted() {
		require.Contains(x.t, []pb.DecideResponse_Outcome{pb.DecideResponse_COMMITTED, pb.DecideResponse_UNKNOWN}, outcome, "crash after %q", x.steps)
	} else {
		require.NotEqual(x.t, pb.DecideResponse_COMMITTED, outcome, "crash after %q", x.steps)
	}
}

// Whoever meets the locks of a crashed client, the transaction is all or nothing,
// notifies exactly if it committed, and keeps its outcome when the client resumes.
func TestClientCrashAtEveryStepIsResolvedAtomically(t *testing.T) {
	t.Parallel()
	for name, resolve := range map[string]func(*fixture, []*crashedTransaction){
		"sweep": func(*fixture, []*crashedTransaction) {},
		"reader": func(f *fixture, transactions []*crashedTransaction) {
			timestamp := f.allocateTimestamp()
			f.enableResolvers()
			for _, x := range transactions {
				x.requireAtomicAt(timestamp)
			}
		},
		"writer": func(f *fixture, transactions []*crashedTransaction) {
			f.enableResolvers()
			for _, x := range slices.Backward(transactions) {
				writer := f.beginRaw("w:" + x.name)
				f.waitUntil("the writer has the lock", func() bool { return writer.tryPrewrite(newSet(x.firstRow, "y")) == nil })
				writer.resolveRows(x.firstRow)
			}
		},
		"explicit rollback": func(_ *fixture, transactions []*crashedTransaction) {
			for _, x := range transactions {
				x.sendAction(pb.DecideRequest_ROLL_BACK)
			}
		},
		"restart": func(f *fixture, _ []*crashedTransaction) { f.restartStores() },
		"split": func(f *fixture, transactions []*crashedTransaction) {
			for _, x := range transactions {
				f.splitAt(x.secondRow)
			}
		},
		"merge": func(f *fixture, _ []*crashedTransaction) { f.mergeAt("p:", "t:") },
		"garbage collection": func(f *fixture, _ []*crashedTransaction) {
			f.enableResolvers()
			f.collectGarbage()
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.splitAt("t:", "u:")
				runCounter := newRunCounter()
				f.subscribe()
				var transactions []*crashedTransaction
				for index, steps := range listCrashPoints() {
					transactions = append(transactions, f.runUntilCrash(fmt.Sprintf("%02d", index), steps))
				}
				resolve(f, transactions)
				f.enableResolvers()
				f.waitForAllStable()
				for _, x := range transactions {
					x.requireAtomicAt(f.allocateTimestamp())
					x.resumeCommit()
				}
				f.startWorker(f.client, runCounter)
				f.waitForObserver(runCounter)
				for _, x := range transactions {
					x.requireAtomicAt(f.allocateTimestamp())
					// The counter is 1 exactly if the transaction committed.
					for _, row := range []string{x.name + "a", x.name + "b"} {
						require.Equal(t, f.getSum(x.counterRow), f.getSum("runs:"+row), "runs of row %s, crash after %q", row, x.steps)
					}
				}
			})
		})
	}
}
