package compaction_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/test/lsmtest"
)

func TestBackgroundReadsEvictNoIndex(t *testing.T) {
	t.Parallel()
	fs, readCount := lsmtest.NewReadCountingFS()
	f := lsmtest.OpenFixtureWithCache(t, fs, 4000)
	queried, compacted := f.Directory.NewTree(nil), f.Directory.NewTree(nil)
	lsmtest.AddKeys(queried, lsmtest.ListNumberedKeys(20, 1)...)
	f.FlushTree(queried)
	for timestamp := range compaction.MaxUnreadRunCount + 1 {
		lsmtest.AddKeys(compacted, lsmtest.ListNumberedKeys(100, timestamp+1)...)
		f.FlushTree(compacted)
	}
	countQueryReads := func() int64 {
		view := queried.OpenView()
		defer view.Close()
		readCount.Store(0)
		_, err := lsmtest.ReadAllKeys(t, view, lsm.IteratorOptions{})
		require.NoError(t, err)
		return readCount.Load()
	}
	uncachedCount, cachedCount := countQueryReads(), countQueryReads()
	require.Less(t, cachedCount, uncachedCount)

	collector := newVersionCollector(100)
	f.SampleAll(compacted, collector)()
	require.Equal(t, cachedCount, countQueryReads(), "after an estimate")
	f.RunCompaction(compaction.PlanMerge(compacted))
	require.Equal(t, cachedCount, countQueryReads(), "after a merge")
	f.Directory.Options.PartitionBytes = lsmtest.PartitionBytes
	f.RunCompaction(compaction.PlanSplit(compacted))
	require.Equal(t, cachedCount, countQueryReads(), "after a split")
	f.CollectAll(compacted, collector)
	require.Equal(t, cachedCount, countQueryReads(), "after a collection")
}
