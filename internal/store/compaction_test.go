package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/rpc"
)

// startFixtureWithGarbage returns a store with a hidden version of the rows "a" and
// "n", in one run.
func startFixtureWithGarbage(t *testing.T) *fixture {
	f := startFixture(t)
	f.setCells("old", "a", "n")
	f.setCells("new", "a", "n")
	f.advanceSafePoint("a")
	require.NoError(t, f.getReplica("a").writeCheckpoint())
	return f
}

func TestCollectionKeepsRunThatWasFlushedMeanwhile(t *testing.T) {
	f := startFixtureWithGarbage(t)
	r := f.getReplica("a")
	f.interruptNextRun(func() {
		f.setCells("flushed", "b")
		require.NoError(t, r.writeCheckpoint())
	})
	require.NoError(t, r.collectGarbage())
	f.waitForFileCount(2)
	f.cyclePower()
	require.Equal(t, []string{"a=new", "b=flushed", "n=new"}, f.listVersions("a"))
}

// The new run would give the left shard the rows of the right one.
func TestCollectionIsDiscardedAfterSplit(t *testing.T) {
	f := startFixtureWithGarbage(t)
	f.interruptNextRun(func() { f.splitShard("m", 2) })
	require.ErrorIs(t, f.getReplica("a").collectGarbage(), multiraft.ErrStopped)
	require.Equal(t, []string{"a=new", "a=old"}, f.listVersions("a"))
	f.waitForFileCount(1)

	require.NoError(t, f.getReplica("a").collectGarbage())
	require.Equal(t, []string{"a=new"}, f.listVersions("a"))
	require.Equal(t, []string{"n=new", "n=old"}, f.listVersions("n"))
}

// The catalog would keep the new run for ever, or give it to the shard's next replica.
func TestCollectionIsDiscardedAfterDestruction(t *testing.T) {
	f := startFixtureWithGarbage(t)
	r := f.getReplica("a")
	f.interruptNextRun(func() { f.destroyReplica(r, 1, nil, nil) })
	require.ErrorIs(t, r.collectGarbage(), multiraft.ErrStopped)
	require.Empty(t, f.catalog.listShards(recordRuns))
	f.waitForFileCount(0)
}

// A restart returns to the stored safe point, and replays writes that may refer to
// any version that was readable there.
func TestCollectionUsesStoredSafePoint(t *testing.T) {
	f := startFixtureWithGarbage(t)
	r := f.getReplica("a")
	f.setCells("newest", "a")
	require.NoError(t, r.writeCheckpoint())
	f.advanceSafePoint("a")
	require.NoError(t, r.collectPartitions(nil))
	f.cyclePower()
	require.Equal(t, []string{"a=newest", "a=new", "n=new"}, f.listVersions("a"))
}

// A run would otherwise hold keys that the stored state has not applied.
func TestCollectionLeavesMemtableOut(t *testing.T) {
	f := startFixtureWithGarbage(t)
	r := f.getReplica("a")
	f.setCells("applied", "b")
	require.NoError(t, r.collectPartitions(nil))
	f.cyclePower()
	require.Equal(t, []string{"a=new", "n=new"}, f.listVersions("a"))
}

func TestApplyWaitsUntilMemtablesAreFlushed(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	f.setCells(strings.Repeat("x", testMemoryBytes*2/3), "a")
	entries := []multiraft.Entry{newEntry(r, f.newCommit("b", mvcc.OperationSet, "x"))}
	applied := startCall(func() error {
		if err := r.Apply(entries); err != nil || r.tree.GetStatus().RunCount > 0 {
			return err
		}
		return fmt.Errorf("entry was applied with %d bytes in memtables", f.directory.GetMemtableBytes())
	})
	// The delay only gives an apply that does not wait the time to finish.
	f.interruptNextRun(func() { _ = rpc.Sleep(f.ctx, 5*storageRoundInterval) })
	f.tasks.Go(f.runStorageJobs)
	require.NoError(t, <-applied)
}

func TestStorageJobsMergeRunsAndCollectOnTheirOwn(t *testing.T) {
	t.Parallel()
	t.Run("leader", func(t *testing.T) { checkStorageJobs(t, true, 20) })
	t.Run("follower", func(t *testing.T) { checkStorageJobs(t, false, 50) })
}

func checkStorageJobs(t *testing.T, expectsReads bool, runCount int) {
	f := startFixture(t)
	r := f.getReplica("a")
	for range runCount {
		f.setCells("x", "a")
		require.NoError(t, r.writeCheckpoint())
	}
	r.tree.ExpectReads(expectsReads)
	f.tasks.Go(f.runStorageJobs)
	f.waitForFileCount(1)
	require.Len(t, f.listVersions("a"), runCount)
	f.advanceSafePoint("a")
	f.waitUntil("one version remains", func() bool { return r.tree.GetStatus().Total.KeyCount == 1 })
	f.applyCommand("a", f.newCommit("a", mvcc.OperationDelete, ""))
	f.advanceSafePoint("a")
	f.waitForFileCount(0)
}

// A deletion is small, whatever the size of the version that it hides.
func TestFewDeletionsOfLargeValuesAreCollected(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	for index := range 100 {
		f.setCells("x", fmt.Sprint("small", index))
	}
	f.setCells(newIncompressibleValue(1<<20), "large")
	f.advanceSafePoint("a")
	require.NoError(t, r.collectGarbage())
	f.applyCommand("a", f.newCommit("large", mvcc.OperationDelete, ""))
	f.finishStorageJobs()
	require.EqualValues(t, 102, r.tree.GetStatus().Total.KeyCount)
	f.advanceSafePoint("a")
	f.finishStorageJobs()
	require.EqualValues(t, 100, r.tree.GetStatus().Total.KeyCount)
}

// finishStorageJobs runs storage rounds until they have no work.
func (f *fixture) finishStorageJobs() {
	scheduler := compactionScheduler{store: f.store, slots: make(chan struct{}, 2)}
	for changeCount := uint64(0); changeCount != f.directory.GetChangeCount(); {
		changeCount = f.directory.GetChangeCount()
		scheduler.runRound(f.listReplicaStatuses())
		f.tasks.Wait()
		f.startFlushes(f.listReplicaStatuses(), scheduler.slots)
		f.tasks.Wait()
	}
}

func TestStoreReportsLagWhileManyRunsWaitForMerge(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	for index := range overloadRunCount {
		f.setCells("x", "a")
		require.NoError(t, r.writeCheckpoint())
		(&compactionScheduler{store: f.store}).runRound(f.listReplicaStatuses())
		require.Equal(t, index+1 == overloadRunCount, f.isCompactionLagging.Load())
	}
}
