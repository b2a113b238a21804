package protocol_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

func newReadLock(row string) rowWrite {
	return rowWrite{row, rowcodec.Mutation{Operation: rowcodec.OperationReadLock, Column: []byte(column)}}
}

// lockForRead returns a transaction that has locked its primary, and row for reading.
func (f *fixture) lockForRead(primaryRow, row string) *rawTransaction {
	f.t.Helper()
	x := f.beginRaw(primaryRow)
	x.prewriteEach(newSet(primaryRow, "x"), newReadLock(row))
	return x
}

func requireConflictOn(t *testing.T, row string, err error) {
	t.Helper()
	requireFailure(t, pb.Failure_CONFLICT, err)
	failure, _ := errors.AsType[*pb.Failure](err)
	require.Len(t, failure.Conflicts, 1)
	require.Equal(t, row, string(failure.Conflicts[0].Row))
}

func TestReadLockExcludesWritersUntilLastReaderIsReleased(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		first, second := f.lockForRead("t:a", "t:m"), f.lockForRead("t:b", "t:m")
		changeLeader()
		for _, reader := range []*rawTransaction{first, second} {
			requireConflictOn(t, "t:m", f.beginRaw("t:m").tryPrewrite(newSet("t:m", "written")))
			reader.resolveRows("t:m")
		}
		f.setCells("written", "t:m")
	})
}

func TestWriteLockExcludesReadLock(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.beginRaw("t:m").prewriteEach(newSet("t:m", "written"))
		requireConflictOn(t, "t:m", f.beginRaw("t:a").tryPrewrite(newReadLock("t:m")))
	})
}

// The first check of each pair uses the leader's history, and the second the engine.
func TestReadLockAndWriteConflictInEitherCommitOrder(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		old := f.beginRaw("t:c")
		reader := f.lockForRead("t:a", "t:m")
		reader.commitPrimary()
		reader.resolveRows("t:m")
		f.setCells("written", "t:n")
		for _, next := range []func(){changeLeader, func() {}} {
			requireConflictOn(t, "t:m", old.tryPrewrite(newSet("t:m", "written")))
			requireConflictOn(t, "t:n", old.tryPrewrite(newReadLock("t:n")))
			next()
		}
		require.NoError(t, old.tryPrewrite(newReadLock("t:m")), "read locks must not conflict with each other")
		old.resolveRows("t:m")
		f.setCells("written", "t:m")
	})
}

func TestReadLocksReleasedOutOfOrderKeepLatestCommit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		first, second := f.lockForRead("t:a", "t:m"), f.lockForRead("t:b", "t:m")
		first.commitPrimary()
		writer := f.beginRaw("t:m")
		second.commitPrimary()
		second.resolveRows("t:m")
		first.resolveRows("t:m")
		requireConflictOn(t, "t:m", writer.tryPrewrite(newSet("t:m", "written")))
	})
}

func TestPartialReleaseKeepsOtherReadLocks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		reader := f.beginRaw("t:a")
		require.NoError(t, reader.tryPrewrite(newReadLock("t:m"), newReadLock("t:n")))
		reader.resolveRows("t:m")
		f.setCells("written", "t:m")
		requireConflictOn(t, "t:n", f.beginRaw("t:n").tryPrewrite(newSet("t:n", "written")))
	})
}

func TestReadLockOfDeadClientIsResolved(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.lockForRead("t:a", "t:m")
		f.enableResolvers()
		f.setCells("written", "t:m")
		require.Empty(t, f.getValue("t:a"))
	})
}

func TestGarbageCollectionKeepsReadLocksAboveSafePoint(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		commitReadLock := func(row string) {
			reader := f.lockForRead("t:a", row)
			reader.commitPrimary()
			reader.resolveRows(row)
		}
		fenced := f.beginRaw("t:m")
		commitReadLock("t:m")
		writer := f.beginRaw("t:n")
		commitReadLock("t:n")
		f.advanceSafePoint(writer.startTimestamp)
		f.restartStores()
		requireFailure(t, pb.Failure_CONFLICT, writer.tryPrewrite(newSet("t:n", "written")))
		f.collectGarbage()
		requireFailure(t, pb.Failure_TOO_OLD, fenced.tryPrewrite(newSet("t:m", "written")))
	})
}

// The resolvers are disabled, so a read that waited for the lock would never return.
func TestReadLockIsInvisibleToReadsAndObservers(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		since := f.setCells("written", "t:m")
		require.NoError(t, observer.Register(f.ctx, f.client, newRunCounter()))
		reader := f.lockForRead("u:a", "t:m")
		requireUnchanged := func() {
			require.Equal(t, "written", f.getValue("t:m"))
			snapshot := f.openSnapshot(f.allocateTimestamp())
			cellCount, err := countResults(snapshot.Scan(f.ctx, client.Range{Table: "t"}))
			require.NoError(t, err)
			changeCount, err := countResults(snapshot.ScanChanges(f.ctx, client.Range{Table: "t"}, since))
			require.NoError(t, err)
			progress, err := observer.GetProgress(f.ctx, f.client, newRunCounter())
			require.NoError(t, err)
			require.Equal(t, []int{1, 0, 0}, []int{cellCount, changeCount, progress.Backlog})
		}
		requireUnchanged()
		reader.commitPrimary()
		reader.resolveRows("t:m")
		requireUnchanged()
	})
}

func TestReadLockIsNeverPrimary(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var primaryRows sync.Map
		c := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if prewrite := request.GetPrewrite(); prewrite != nil {
				primaryRows.Store(string(prewrite.PrimaryRow), true)
			}
			return nil
		}))
		// A delta of zero is no write, so that transaction sends nothing.
		for _, delta := range []int64{0, 1} {
			_, err := c.Update(f.ctx, func(transaction client.ReadWriter) error {
				transaction.LockForRead(parseKey("t:a"))
				transaction.Add(parseKey(fmt.Sprint("t:b", delta)), delta)
				return nil
			})
			require.NoError(t, err)
		}
		var actual []any
		for row := range primaryRows.Range {
			actual = append(actual, row)
		}
		require.Equal(t, []any{"t:b1"}, actual)
	})
}

// Each transaction deletes its own cell if it sees another. All read before any commits.
func TestReadLocksPreventWriteSkew(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		f.enableResolvers()
		rows := []string{"t:a", "t:b", "t:m", "t:n"}
		for usesReadLocks, expectedCellCount := range map[bool]int{false: 0, true: 1} {
			f.setCells("on call", rows...)
			var group, firstReads sync.WaitGroup
			firstReads.Add(len(rows))
			for _, row := range rows {
				awaitOthers := sync.OnceFunc(func() { firstReads.Done(); firstReads.Wait() })
				group.Go(func() {
					_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
						cellCount, err := countResults(transaction.Scan(f.ctx, client.Range{Table: "t"}))
						if awaitOthers(); cellCount > 1 {
							transaction.Delete(parseKey(row))
						}
						for index := 0; usesReadLocks && index < len(rows); index++ {
							transaction.LockForRead(parseKey(rows[index]))
						}
						return err
					})
					assert.NoError(t, err)
				})
			}
			group.Wait()
			cellCount, err := countResults(f.openSnapshot(f.allocateTimestamp()).Scan(f.ctx, client.Range{Table: "t"}))
			require.NoError(t, err)
			require.Equal(t, expectedCellCount, cellCount, "usesReadLocks is %t", usesReadLocks)
		}
	})
}
