package compaction_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/test/lsmtest"
)

func TestMergesBoundRunsAndRewrites(t *testing.T) {
	t.Parallel()
	checkMergeBounds(t, true, compaction.MaxReadRunCount)
	checkMergeBounds(t, false, compaction.MaxUnreadRunCount)
}

func checkMergeBounds(t *testing.T, expectsReads bool, maxRunCount int) {
	const flushCount = 400
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	tree := f.Directory.NewTree(nil)
	tree.ExpectReads(expectsReads)
	var expected []string
	var rewrittenCount int64
	for index := range flushCount {
		keys := []string{lsmtest.EncodeKey(fmt.Sprint(index*7919%1000), "deleted", 1), lsmtest.EncodeKey("shared", "", 2)}
		lsmtest.AddKeys(tree, keys...)
		expected = append(expected, keys...)
		if f.FlushTree(tree); lsmtest.NeedsMerge(tree) {
			merge := compaction.PlanMerge(tree)
			rewrittenCount += merge.GetFirstInputs().Summarize().Total.KeyCount
			f.RunCompaction(merge)
		}
		require.LessOrEqual(t, tree.GetStatus().RunCount, maxRunCount+4)
	}
	require.Less(t, rewrittenCount, int64(2*2*flushCount))
	require.EqualValues(t, 3*flushCount, tree.GetStatus().Uncollected.KeyCount)
	require.Len(t, f.ListFiles(), tree.GetStatus().RunCount)
	view := tree.OpenView()
	defer view.Close()
	keys, err := lsmtest.ReadAllKeys(t, view, lsm.IteratorOptions{})
	require.NoError(t, err)
	require.Equal(t, slices.Compact(slices.Sorted(slices.Values(expected))), keys)
}

func TestUnreadTreeDefersMerges(t *testing.T) {
	t.Parallel()
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	tree := f.Directory.NewTree(nil)
	for runCount := 1; runCount <= compaction.MaxUnreadRunCount+1; runCount++ {
		lsmtest.AddKeys(tree, lsmtest.EncodeKey(fmt.Sprint(runCount), "", 1))
		f.FlushTree(tree)
		require.Equal(t, runCount > compaction.MaxUnreadRunCount, lsmtest.NeedsMerge(tree), "%d unread runs", runCount)
		tree.ExpectReads(true)
		require.Equal(t, runCount > compaction.MaxReadRunCount, lsmtest.NeedsMerge(tree), "%d read runs", runCount)
		tree.ExpectReads(false)
	}
}

func TestViewKeepsFilesThatCompactionReplaced(t *testing.T) {
	t.Parallel()
	f, keys := lsmtest.OpenFixture(t, vfs.NewMem()), lsmtest.ListNumberedKeys(100, 1)
	tree := f.Directory.NewTree(nil)
	lsmtest.AddKeys(tree, keys...)
	f.FlushTree(tree)
	view := tree.OpenView()
	f.CollectAll(tree, lsmtest.NewDroppingCollector(1))
	actual, err := lsmtest.ReadAllKeys(t, view, lsm.IteratorOptions{})
	require.NoError(t, err)
	require.Equal(t, keys, actual)
	require.Len(t, f.ListFiles(), 1)
	view.Close()
	require.Empty(t, f.ListFiles())
}

func TestSmallPartOfSplitFileIsRewrittenAndStaysUncollected(t *testing.T) {
	t.Parallel()
	f, keys := lsmtest.OpenFixture(t, vfs.NewMem()), lsmtest.ListNumberedKeys(100, 1)
	tree := f.Directory.NewTree(nil)
	lsmtest.AddKeys(tree, keys...)
	lsmtest.AddKeys(tree, lsmtest.EncodeKey("0000", "", 2))
	f.FlushTree(tree)
	f.CollectAll(tree, compaction.Collector{Timestamp: 1, Filter: compaction.KeepAll})
	left, _, err := tree.GetPartitions().Split([]byte(keys[10]))
	require.NoError(t, err)
	tree.Replace(left)
	require.True(t, lsmtest.NeedsMerge(tree))
	require.Positive(t, tree.GetStatus().Uncollected.KeyCount)
	f.RunCompaction(compaction.PlanMerge(tree))
	require.False(t, lsmtest.NeedsMerge(tree))
	require.Equal(t, []string{"000000000003.run"}, f.ListFiles())
}
