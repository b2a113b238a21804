package store

import (
	"context"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func freezeCheckpoint(r *replica.Replica) storage.Checkpoint {
	return storage.Checkpoint{Checkpoint: r.GetWriter().GetCheckpoint(r.GetState()), Mark: r.Storage.Tree.Freeze()}
}

func TestLogIsReleasedOnlyUpToStoredCheckpoint(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	f.setCells("stored", "a")
	storedIndex := r.GetState().AppliedIndex
	// The checkpoint does not include what is applied while its run is written.
	f.interruptNextRun(func() { f.setCells("applied", "b") })
	require.NoError(t, r.WriteCheckpoint())
	index, err := r.MakeDurable(storedIndex + 1)
	require.NoError(t, err)
	require.Equal(t, storedIndex, index)
	require.True(t, r.Storage.IsCheckpointRequested())
	require.Equal(t, []string{"a=stored", "b=applied"}, f.listVersions("a"))

	f.cyclePower()
	require.Equal(t, storedIndex, f.getReplica("a").GetState().AppliedIndex)
	require.Equal(t, []string{"a=stored"}, f.listVersions("a"))
}

// Two checkpoints can be stored in the opposite order of their creation.
func TestDelayedCheckpointDoesNotReplaceLaterOne(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	f.setCells("x", "a")
	delayed := freezeCheckpoint(r)
	f.setCells("x", "b")
	later := freezeCheckpoint(r)
	require.NoError(t, r.Storage.StoreCheckpoint(later))
	require.NoError(t, r.Storage.StoreCheckpoint(delayed))

	f.cyclePower()
	require.Equal(t, later.State.AppliedIndex, f.getReplica("a").GetState().AppliedIndex)
}

// A checkpoint that was taken before its replica stopped would store the state with
// the runs of a closed tree, which has none.
func TestCheckpointIsNotStoredAfterReplicaStops(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	f.setCells("x", "a")
	require.NoError(t, r.WriteCheckpoint())
	checkpoint := freezeCheckpoint(r)
	r.Storage.Close()
	require.ErrorIs(t, r.Storage.StoreCheckpoint(checkpoint), multiraft.ErrStopped)
	f.cyclePower()
	require.Equal(t, []string{"a=x"}, f.listVersions("a"))
}

// After a failed batch, the locks are ahead of the published state.
func TestPartlyAppliedBatchIsNeitherStoredNorSent(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	require.Error(t, r.Apply([]multiraft.Entry{newEntry(r, f.newCommit("a", rowcodec.OperationSet, "x")), {Command: []byte{0xff}}}))
	require.ErrorIs(t, r.WriteCheckpoint(), multiraft.ErrStopped)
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
		require.Equal(t, []uint64{1}, f.engine.Catalog.ListShards(storage.RecordRuns))
		f.cyclePower()
	}
}

func TestSharedFileIsDeletedWithItsLastReplica(t *testing.T) {
	f := startFixture(t)
	f.setCells("x", "a", "n")
	f.splitShard("m", 2)
	f.setCells("y", "a")
	require.NoError(t, f.getReplica("a").WriteCheckpoint())
	f.waitForFileCount(2)
	f.replicas.DestroyReplica(f.getReplica("a"), 1, nil, nil)
	f.waitForFileCount(1)
	f.cyclePower()
	require.Equal(t, []string{"n=x"}, f.listVersions("n"))
	f.replicas.DestroyReplica(f.getReplica("n"), 1, nil, nil)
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
	f.replicas.DestroyReplica(r, 0, nil, nil)
	_, err := r.OpenSnapshot()
	require.ErrorIs(t, err, multiraft.ErrStopped)
}

// The edit may be on disk although its fsync failed.
func TestFailedCatalogWriteKeepsTheNewRun(t *testing.T) {
	f := startFixture(t)
	runs := f.writeUnnamedRun()
	f.injector.Store(new(func(errorfs.Op) error { return syscall.EIO }))
	require.ErrorIs(t, f.engine.Catalog.Commit(new(storage.CatalogEdit).PutRuns(1, runs)), syscall.EIO)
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
		if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, catalogDirectory) {
			logsAtSync = f.node.ListLogs()
		}
		return nil
	}))
	f.replicas.DestroyReplica(r, 1, nil, nil)
	require.Equal(t, []raftlog.ID{r.ID}, logsAtSync)
	require.Empty(t, f.node.ListLogs())
}

// Failure: a split or a merge waits for disk space with the lifecycle lock, which the
// destruction of a replica needs to free that space.
func TestRangeChangeWithoutDiskSpaceLetsReplicasBeDestroyed(t *testing.T) {
	for name, prepareCommand := range map[string]func(*fixture) *pb.Command{
		"split": func(*fixture) *pb.Command {
			return &pb.Command{Effect: &pb.Command_Split{Split: &pb.SplitCommand{Row: []byte("b"), RightShardId: 3}}}
		},
		"merge": func(f *fixture) *pb.Command {
			intent := &pb.MergeIntent{Left: f.getReplica("a").GetShard(), Right: f.getReplica("m").GetShard()}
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
			f.waitUntil("the flush has begun", func() bool { return r.Storage.Tree.GetStatus().ActiveBytes == 0 })
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			require.NoError(t, f.replicas.WithLifecycle(ctx.Done(), func() error { return nil }), "the flush holds the lifecycle lock")

			f.replicas.DestroyReplica(r, r.ID.Replica, nil, nil)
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
	previousIndex := r.GetState().AppliedIndex
	split := newEntry(r, &pb.Command{Effect: &pb.Command_Split{Split: &pb.SplitCommand{Row: []byte("m"), RightShardId: 2}}})
	var applied <-chan error
	var storedIndex uint64
	require.NoError(t, f.replicas.WithLifecycle(nil, func() error {
		applied = startCall(func() error { return r.Apply([]multiraft.Entry{split}) })
		f.waitUntil("the flush is stored", func() bool { return r.Storage.GetStoredState().AppliedIndex >= previousIndex })
		storedIndex = r.Storage.GetStoredState().AppliedIndex
		return nil
	}))
	require.NoError(t, <-applied)
	require.Equal(t, previousIndex, storedIndex)
}

// Failure: a follower takes its own failure for a change, and repeats the job without a delay.
func TestFailedJobAnnouncesNoManifest(t *testing.T) {
	f := startFixture(t)
	f.writeFiles(10, "a")
	r := f.getReplica("a")
	changed := r.Storage.WatchManifest()
	f.injector.Store(new(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, catalogDirectory) {
			return syscall.EIO
		}
		return nil
	}))
	defer f.injector.Store(nil)
	require.ErrorIs(t, r.Storage.CollectPartitions(nil), syscall.EIO)
	require.ErrorIs(t, r.WriteCheckpoint(), syscall.EIO)
	require.Equal(t, changed, r.Storage.WatchManifest())
}
