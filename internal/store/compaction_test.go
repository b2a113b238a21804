package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/store/storage"
)

// startFixtureWithGarbage returns a store with a hidden version of the rows "a" and
// "n", in one run.
func startFixtureWithGarbage(t *testing.T) *fixture {
	f := startFixture(t)
	f.setCells("old", "a", "n")
	f.setCells("new", "a", "n")
	f.advanceSafePoint("a")
	require.NoError(t, f.getReplica("a").WriteCheckpoint())
	return f
}

func TestCollectionKeepsRunThatWasFlushedMeanwhile(t *testing.T) {
	f := startFixtureWithGarbage(t)
	r := f.getReplica("a")
	f.interruptNextRun(func() {
		f.setCells("flushed", "b")
		require.NoError(t, r.WriteCheckpoint())
	})
	require.NoError(t, collectGarbage(r))
	f.waitForFileCount(2)
	f.cyclePower()
	require.Equal(t, []string{"a=new", "b=flushed", "n=new"}, f.listVersions("a"))
}

// The new run would give the left shard the rows of the right one.
func TestCollectionIsDiscardedAfterSplit(t *testing.T) {
	f := startFixtureWithGarbage(t)
	f.interruptNextRun(func() { f.splitShard("m", 2) })
	require.ErrorIs(t, collectGarbage(f.getReplica("a")), multiraft.ErrStopped)
	require.Equal(t, []string{"a=new", "a=old"}, f.listVersions("a"))
	f.waitForFileCount(1)

	require.NoError(t, collectGarbage(f.getReplica("a")))
	require.Equal(t, []string{"a=new"}, f.listVersions("a"))
	require.Equal(t, []string{"n=new", "n=old"}, f.listVersions("n"))
}

// The catalog would keep the new run for ever, or give it to the shard's next replica.
func TestCollectionIsDiscardedAfterDestruction(t *testing.T) {
	f := startFixtureWithGarbage(t)
	r := f.getReplica("a")
	f.interruptNextRun(func() { f.replicas.DestroyReplica(r, 1, nil, nil) })
	require.ErrorIs(t, collectGarbage(r), multiraft.ErrStopped)
	require.Empty(t, f.engine.Catalog.ListShards(storage.RecordRuns))
	f.waitForFileCount(0)
}

// A restart returns to the stored safe point, and replays writes that may refer to
// any version that was readable there.
func TestCollectionUsesStoredSafePoint(t *testing.T) {
	f := startFixtureWithGarbage(t)
	r := f.getReplica("a")
	f.setCells("newest", "a")
	require.NoError(t, r.WriteCheckpoint())
	f.advanceSafePoint("a")
	require.NoError(t, r.Storage.CollectPartitions(nil))
	f.cyclePower()
	require.Equal(t, []string{"a=newest", "a=new", "n=new"}, f.listVersions("a"))
}

// A run would otherwise hold keys that the stored state has not applied.
func TestCollectionLeavesMemtableOut(t *testing.T) {
	f := startFixtureWithGarbage(t)
	r := f.getReplica("a")
	f.setCells("applied", "b")
	require.NoError(t, r.Storage.CollectPartitions(nil))
	f.cyclePower()
	require.Equal(t, []string{"a=new", "n=new"}, f.listVersions("a"))
}

func TestApplyWaitsUntilMemtablesAreFlushed(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	f.setCells(strings.Repeat("x", testMemoryBytes*2/3), "a")
	entries := []multiraft.Entry{newEntry(r, f.newCommit("b", rowcodec.OperationSet, "x"))}
	applied := startCall(func() error {
		if err := r.Apply(entries); err != nil || r.Storage.Tree.GetStatus().RunCount > 0 {
			return err
		}
		return fmt.Errorf("entry was applied with %d bytes in memtables", f.engine.Directory.GetMemtableBytes())
	})
	// The delay only gives an apply that does not wait the time to finish.
	f.interruptNextRun(func() { _ = rpc.Sleep(f.ctx, 100*time.Millisecond) })
	f.tasks.Go(f.newScheduler().Run)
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
		require.NoError(t, r.WriteCheckpoint())
	}
	r.Storage.Tree.ExpectReads(expectsReads)
	f.tasks.Go(f.newScheduler().Run)
	f.waitForFileCount(1)
	require.Len(t, f.listVersions("a"), runCount)
	f.advanceSafePoint("a")
	f.waitUntil("one version remains", func() bool { return r.Storage.Tree.GetStatus().Total.KeyCount == 1 })
	f.applyCommand("a", f.newCommit("a", rowcodec.OperationDelete, ""))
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
	require.NoError(t, collectGarbage(r))
	f.applyCommand("a", f.newCommit("large", rowcodec.OperationDelete, ""))
	f.finishStorageJobs()
	require.EqualValues(t, 102, r.Storage.Tree.GetStatus().Total.KeyCount)
	f.advanceSafePoint("a")
	f.finishStorageJobs()
	require.EqualValues(t, 100, r.Storage.Tree.GetStatus().Total.KeyCount)
}

// finishStorageJobs runs passes of the scheduler until they have no work.
func (f *fixture) finishStorageJobs() {
	scheduler := f.newScheduler()
	for changeCount := uint64(0); changeCount != f.engine.Directory.GetChangeCount(); {
		changeCount = f.engine.Directory.GetChangeCount()
		// The second pass starts the checkpoints that the first has requested.
		for range 2 {
			scheduler.StartDueJobs()
			f.tasks.Wait()
		}
	}
}

func TestStoreReportsLagWhileManyRunsWaitForMerge(t *testing.T) {
	f := startFixture(t)
	r, scheduler := f.getReplica("a"), f.newScheduler()
	flushRun := func() {
		f.setCells("x", "a")
		require.NoError(t, r.WriteCheckpoint())
	}
	for range storage.OverloadRunCount - 1 {
		flushRun()
	}
	isMerging, resumeMerge := make(chan struct{}), make(chan struct{})
	defer close(resumeMerge)
	f.interruptNextRun(func() {
		close(isMerging)
		<-resumeMerge
	})
	scheduler.StartDueJobs()
	require.False(t, f.engine.IsCompactionLagging())
	<-isMerging
	flushRun()
	scheduler.StartDueJobs()
	require.True(t, f.engine.IsCompactionLagging())
}

func TestOnlyPartitionsWithGarbageAreRewritten(t *testing.T) {
	f := startFixture(t)
	f.splitBytes = 100 << 10
	f.cyclePower()
	writeRows := func(rowCount int) {
		for index := range rowCount {
			f.setCells(newIncompressibleValue(8<<10), fmt.Sprintf("row%03d", index))
		}
		f.advanceSafePoint("a")
		f.finishStorageJobs()
	}
	countFirstFileRuns := func() (runCount int) {
		for _, run := range f.engine.Catalog.GetRuns(1).ListRuns() {
			if run.FileNumber == 1 {
				runCount++
			}
		}
		return runCount
	}
	writeRows(200)
	f.waitForFileCount(1)
	require.Equal(t, 16, countFirstFileRuns())
	writeRows(25)
	writeRows(25)
	require.Equal(t, 14, countFirstFileRuns())

	expectedStatus, expectedVersions := f.getReplica("a").Storage.Tree.GetStatus(), f.listVersions("a")
	f.splitShard("row105", 2)
	f.cyclePower()
	f.mergeShards("a", "z")
	f.cyclePower()
	require.Equal(t, expectedStatus.PartitionCount+1, f.getReplica("a").Storage.Tree.GetStatus().PartitionCount)
	require.Equal(t, expectedVersions, f.listVersions("a"))
}
