package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func TestLogIsReleasedOnlyUpToStoredCheckpoint(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	f.setCells("stored", "a")
	storedIndex := r.state.Load().AppliedIndex
	// The checkpoint does not include what is applied while its run is written.
	f.interruptNextRun(func() { f.setCells("applied", "b") })
	require.NoError(t, r.writeCheckpoint())
	index, err := r.MakeDurable(storedIndex + 1)
	require.NoError(t, err)
	require.Equal(t, storedIndex, index)
	require.True(t, r.needsCheckpoint.Load())
	require.Equal(t, []string{"a=stored", "b=applied"}, f.listVersions("a"))

	f.cyclePower()
	require.Equal(t, storedIndex, f.getReplica("a").state.Load().AppliedIndex)
	require.Equal(t, []string{"a=stored"}, f.listVersions("a"))
}

// Two checkpoints can take catalogMutex in the opposite order of their creation.
func TestDelayedCheckpointDoesNotReplaceLaterOne(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	f.setCells("x", "a")
	r.catalogMutex.Lock()
	delayed := startCall(r.writeCheckpoint)
	f.waitUntil("the memtable is frozen", func() bool { return r.tree.GetStatus().ActiveBytes == 0 })
	f.setCells("x", "b")
	later := checkpoint{r.writer.GetCheckpoint(r.state.Load()), r.tree.Freeze()}
	require.NoError(t, r.flushTree(later, func(runs lsm.Partitions) error {
		return f.catalog.commit(new(catalogEdit).putReplica(later.Checkpoint, runs))
	}))
	r.catalogMutex.Unlock()
	require.NoError(t, <-delayed)

	f.cyclePower()
	require.Equal(t, later.State.AppliedIndex, f.getReplica("a").state.Load().AppliedIndex)
}

// A checkpoint that was taken before its replica stopped would store the state with
// the runs of a closed tree, which has none.
func TestCheckpointIsNotStoredAfterReplicaStops(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	f.setCells("x", "a")
	require.NoError(t, r.writeCheckpoint())
	r.closeTree()
	// The checkpoint has passed this check.
	r.isAbandoned = false
	require.ErrorIs(t, r.writeCheckpoint(), multiraft.ErrStopped)
	f.cyclePower()
	require.Equal(t, []string{"a=x"}, f.listVersions("a"))
}

// After a failed batch, the locks are ahead of the published state.
func TestPartlyAppliedBatchIsNeitherStoredNorSent(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	require.Error(t, r.Apply([]multiraft.Entry{newEntry(r, f.newCommit("a", mvcc.OperationSet, "x")), {Command: []byte{0xff}}}))
	require.ErrorIs(t, r.writeCheckpoint(), multiraft.ErrStopped)
	_, err := r.OpenSnapshot()
	require.ErrorIs(t, err, multiraft.ErrStopped)
}

func TestSplitAndMergeAreDurableWhenApplied(t *testing.T) {
	f := startFixture(t)
	f.setCells("x", "a", "n")
	f.splitShard("m", 2)
	for range 2 {
		require.Equal(t, []string{"a=x"}, f.listVersions("a"))
		require.Equal(t, []string{"n=x"}, f.listVersions("n"))
		f.cyclePower()
	}
	f.setCells("y", "b", "o")
	f.mergeShards("a", "n")
	for range 2 {
		require.Equal(t, []string{"a=x", "b=y", "n=x", "o=y"}, f.listVersions("n"))
		require.Equal(t, []uint64{1}, f.catalog.listShards(recordRuns))
		f.cyclePower()
	}
}

func TestSharedFileIsDeletedWithItsLastReplica(t *testing.T) {
	f := startFixture(t)
	f.setCells("x", "a", "n")
	f.splitShard("m", 2)
	f.setCells("y", "a")
	require.NoError(t, f.getReplica("a").writeCheckpoint())
	f.waitForFileCount(2)
	f.destroyReplica(f.getReplica("a"), 1, nil, nil)
	f.waitForFileCount(1)
	f.cyclePower()
	require.Equal(t, []string{"n=x"}, f.listVersions("n"))
	f.destroyReplica(f.getReplica("n"), 1, nil, nil)
	f.waitForFileCount(0)
}

func TestRunOfInterruptedCheckpointIsDeletedAtStart(t *testing.T) {
	f := startFixture(t)
	f.writeUnnamedRun()
	f.cyclePower()
	f.waitForFileCount(0)
}

// The closed tree is empty, so the snapshot would have the state without the data.
func TestStoppedReplicaOpensNoSnapshot(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	r.closeTree()
	_, err := r.OpenSnapshot()
	require.ErrorIs(t, err, multiraft.ErrStopped)
}

// The edit may be on disk although its fsync failed.
func TestFailedCatalogWriteKeepsTheNewRun(t *testing.T) {
	f := startFixture(t)
	runs := f.writeUnnamedRun()
	f.injector.Store(new(func(errorfs.Op) error { return syscall.EIO }))
	require.ErrorIs(t, f.catalog.commit(new(catalogEdit).putRuns(1, runs)), syscall.EIO)
	f.injector.Store(nil)
	runs.Release()
	f.stopStore()
	f.waitForFileCount(1)
}

func TestSplitLeavesEachLockAndNotificationInOneShard(t *testing.T) {
	f := startFixture(t)
	f.createPendingState("a", "n")
	f.splitShard("m", 2)
	for range 2 {
		f.requirePendingState("a")
		f.requirePendingState("n")
		f.cyclePower()
	}
	f.mergeShards("a", "n")
	f.requirePendingState("a", "n")
}

// In the other order, a crash would bring the replica back without its log.
func TestLogIsRemovedAfterTheCatalogDropsItsReplica(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	var logsAtSync []raftlog.ID
	f.injector.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, catalogDirectoryName) {
			logsAtSync = f.ListLogs()
		}
		return nil
	}))
	f.destroyReplica(r, 1, nil, nil)
	require.Equal(t, []raftlog.ID{r.id}, logsAtSync)
	require.Empty(t, f.ListLogs())
}

// Failure: a split or a merge waits for disk space with the lifecycle lock, which the
// destruction of a replica needs to free that space.
func TestRangeChangeWithoutDiskSpaceLetsReplicasBeDestroyed(t *testing.T) {
	for name, prepareCommand := range map[string]func(*fixture) *pb.Command{
		"split": func(*fixture) *pb.Command {
			return &pb.Command{Effect: &pb.Command_Split{Split: &pb.SplitCommand{Row: []byte("b"), RightShardId: 3}}}
		},
		"merge": func(f *fixture) *pb.Command {
			intent := &pb.MergeIntent{Left: f.getReplica("a").getShard(), Right: f.getReplica("m").getShard()}
			newStep := func(step pb.MergeCommand_Step) *pb.Command {
				return &pb.Command{Effect: &pb.Command_Merge{Merge: &pb.MergeCommand{Step: step, Intent: intent}}}
			}
			f.applyCommand("a", newStep(pb.MergeCommand_BEGIN))
			f.applyCommand("m", newStep(pb.MergeCommand_FREEZE))
			return newStep(pb.MergeCommand_COMMIT)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.splitShard("m", 2)
			f.setCells("unflushed", "a")
			r, command := f.getReplica("a"), prepareCommand(f)
			f.setAvailableBytes(1 << 20)
			// After a failure, this lets the store stop.
			defer f.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40})
			applied := startCall(func() error { return r.Apply([]multiraft.Entry{newEntry(r, command)}) })
			f.waitUntil("the flush has begun", func() bool {
				isIdle := r.catalogMutex.TryLock()
				if isIdle {
					r.catalogMutex.Unlock()
				}
				return !isIdle
			})
			require.Empty(t, f.lifecycle, "the flush holds the lifecycle lock")

			f.destroyReplica(r, r.id.Replica, nil, nil)
			require.ErrorIs(t, <-applied, multiraft.ErrStopped)
			require.Nil(t, f.getReplica("a"))
			require.NoError(t, f.ctx.Err())
		})
	}
}

// Failure: the flush before a split is stored at the index of the split, which a restart then skips.
func TestFlushBeforeSplitPrecedesItsEntry(t *testing.T) {
	f := startFixture(t)
	f.setCells("flushed", "a")
	r := f.getReplica("a")
	previousIndex := r.state.Load().AppliedIndex
	split := newEntry(r, &pb.Command{Effect: &pb.Command_Split{Split: &pb.SplitCommand{Row: []byte("m"), RightShardId: 2}}})
	f.lifecycle <- struct{}{}
	applied := startCall(func() error { return r.Apply([]multiraft.Entry{split}) })
	f.waitUntil("the flush is stored", func() bool { return r.storedState.Load().AppliedIndex >= previousIndex })
	storedIndex := r.storedState.Load().AppliedIndex
	<-f.lifecycle
	require.NoError(t, <-applied)
	require.Equal(t, previousIndex, storedIndex)
}
