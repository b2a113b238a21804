package concurrency

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const testColumn = "c"

// fixture is a shard whose log applies a change only when the test says so. It is its
// own engine.
type fixture struct {
	// streamDone is that of the next prewrites.
	streamDone chan struct{}
	*Manager
	Inputs
	t             *testing.T
	state         *pb.ShardState
	appliedLocks  mvcc.LockTable
	outcomes      map[uint64]uint64
	latestCommits map[string]uint64
	latestValues  map[string][]byte
	// callTimestamp is the start timestamp of conditional writes.
	callTimestamp uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{
		t: t, Inputs: Inputs{Now: time.Unix(1, 0)}, state: &pb.ShardState{},
		appliedLocks: mvcc.LockTable{}, outcomes: map[uint64]uint64{}, latestCommits: map[string]uint64{}, latestValues: map[string][]byte{},
	}
	f.changeLeader()
	return f
}

// changeLeader drops everything that is not applied.
func (f *fixture) changeLeader() { f.Manager = NewManager(f.state, f.appliedLocks, f.Now) }

func (f *fixture) GetCallTimestamp([]byte, uint64) uint64 { return 0 }

func (f *fixture) GetOutcome(_ []byte, startTimestamp uint64) (commitTimestamp uint64, found bool) {
	commitTimestamp, found = f.outcomes[startTimestamp]
	return commitTimestamp, found
}

func (f *fixture) OmitVersionsThrough(uint64) {}

func (f *fixture) GetLatestCommit(family rowcodec.Family, row, _ []byte) uint64 {
	return f.latestCommits[fmt.Sprintf("%c%s", family, row)]
}

func (f *fixture) GetVersion(row, column []byte, maxTimestamp uint64) mvcc.Version {
	timestamp := f.GetLatestCommit(rowcodec.FamilyCell, row, column)
	if timestamp == 0 || timestamp > maxTimestamp {
		return mvcc.Version{}
	}
	return mvcc.Version{Value: f.latestValues[string(row)], Timestamp: timestamp, Exists: true, CanBeBase: true}
}

// FindNewestCell answers as if every other column were a copy of known.
func (f *fixture) FindNewestCell(_, _, _ []byte, known mvcc.Version) *pb.Cell {
	return &pb.Cell{Value: known.Value, Timestamp: known.Timestamp}
}

func (f *fixture) releaseLocks(command *pb.ReleaseCommand) (releases []mvcc.Release) {
	locks := f.appliedLocks[command.StartTimestamp]
	delete(f.appliedLocks, command.StartTimestamp)
	for _, lock := range locks {
		released, remaining := lock.Partition(command.Start, command.End)
		if remaining != nil {
			f.appliedLocks.Add(remaining)
		}
		if released != nil {
			releases = append(releases, mvcc.Release{Original: lock, Released: released, Remaining: remaining})
			f.writeVersions(released, command.CommitTimestamp)
		}
	}
	if command.IsDecision {
		f.outcomes[command.StartTimestamp] = command.CommitTimestamp
	}
	f.state.MaxTimestamp = max(f.state.MaxTimestamp, command.StartTimestamp, command.CommitTimestamp)
	return releases
}

func (f *fixture) writeVersions(lock *mvcc.Lock, timestamp uint64) {
	for row, mutation := range listLockedCells(lock) {
		family := rowcodec.FamilyCell
		if !mutation.WritesCell() {
			family, f.state.MaxReadLockTimestamp = mvcc.FamilyReadLock, max(f.state.MaxReadLockTimestamp, timestamp)
		} else {
			f.latestValues[string(row)] = mutation.Value
		}
		f.latestCommits[fmt.Sprintf("%c%s", family, row)] = max(f.GetLatestCommit(family, row, nil), timestamp)
	}
}

// request is an operation with its last step.
type request struct {
	*fixture
	operation Operation
	step      Step
}

// prewrite takes each row as its name after "=" to set it, "+" to add or "?" to read-lock.
func (f *fixture) prewrite(startTimestamp uint64, primaryRow string, rows ...string) *request {
	operations := map[byte]rowcodec.Operation{'=': rowcodec.OperationSet, '+': rowcodec.OperationAdd, '?': rowcodec.OperationReadLock}
	var batch rowcodec.Batch
	for _, row := range rows {
		batch = batch.Append(nil, []byte(row[1:]), rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: operations[row[0]], Column: []byte(testColumn)}))
	}
	return f.prewriteBatch(startTimestamp, primaryRow, batch)
}

func (f *fixture) prewriteBatch(startTimestamp uint64, primaryRow string, batch rowcodec.Batch) *request {
	lock := mvcc.NewLock(&pb.LockRecord{StartTimestamp: startTimestamp, PrimaryRow: []byte(primaryRow), Rows: batch})
	return &request{fixture: f, operation: NewPrewrite(lock, CellHasher{hashLockedCells(lock)}, 0, f.streamDone)}
}

func (f *fixture) decide(startTimestamp uint64, primaryRow string, action pb.DecideRequest_Action) *request {
	return &request{fixture: f, operation: NewDecide([]byte(primaryRow), &pb.DecideRequest{Action: action, StartTimestamp: startTimestamp})}
}

func (f *fixture) commit(startTimestamp uint64, primaryRow string, commitTimestamp uint64) *request {
	return &request{fixture: f, operation: NewDecide([]byte(primaryRow), &pb.DecideRequest{Action: pb.DecideRequest_COMMIT, StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp})}
}

func (f *fixture) resolve(startTimestamp uint64, start, end string, commitTimestamp uint64) *request {
	return &request{fixture: f, operation: NewResolve([]byte(start), []byte(end), &pb.ResolveRequest{StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp})}
}

// expectSteps advances the operation once for each description, and executes reads.
func (r *request) expectSteps(descriptions ...string) *request {
	r.t.Helper()
	for _, expected := range descriptions {
		require.False(r.t, r.step.Action == ActionWait && !isClosed(r.step.Signal), "the operation is still waiting")
		r.step = r.operation.Advance(r.Manager, r.Inputs)
		require.Equal(r.t, expected, describeStep(r.step))
		if r.step.Read != nil {
			r.step.Read(r.fixture, func(int) bool { return true })
		}
		if r.step.FinishRead != nil {
			r.step.FinishRead()
		}
	}
	require.False(r.t, r.step.Action == ActionWait && isClosed(r.step.Signal), "the operation does not wait")
	return r
}

// applyChange commits the proposal of the last step to the log.
func (r *request) applyChange() {
	change := r.step.Change
	switch {
	case change.Release != nil:
		r.ApplyRelease(change.Release, r.releaseLocks(change.Release), r.Now)
	case change.Write != nil:
		r.writeVersions(&mvcc.Lock{Rows: change.Write.Command.Rows}, change.Write.Command.CommitTimestamp)
		r.ApplyWrite(change.Write, false, r.Now)
	default:
		r.appliedLocks.Add(change.Lock.Lock)
		r.ApplyLock(change.Lock, r.Now)
	}
	r.FinishChange(change, nil)
}

func describeStep(step Step) string {
	switch failure, isFailure := errors.AsType[*pb.Failure](step.Err); {
	case isFailure:
		words := []string{"fail", failure.Code.String()}
		for _, cell := range failure.Conflicts {
			words = append(words, string(cell.Row))
		}
		return strings.Join(words, " ")
	case step.Action == ActionReply && step.Outcome != nil:
		return "reply " + step.Outcome.Outcome.String()
	case step.Change.Lock != nil:
		return fmt.Sprintf("lock %s-%s", step.Change.Lock.FirstRow, step.Change.Lock.LastRow)
	case step.Change.Write != nil:
		return fmt.Sprintf("write %s-%s", step.Change.Write.lock.FirstRow, step.Change.Write.lock.LastRow)
	case step.Change.Release.GetCommitTimestamp() != 0:
		return "commit"
	case step.Action == ActionCheckHolder:
		return fmt.Sprint("check ", step.Holder.StartTimestamp)
	default:
		return map[Action]string{ActionReply: "reply", ActionPropose: "roll back", ActionWait: "wait", ActionRead: "read", ActionReadAndAllocate: "compare", ActionConfirm: "confirm"}[step.Action]
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
