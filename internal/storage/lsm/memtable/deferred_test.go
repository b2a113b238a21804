package memtable_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/memtable"
	"github.com/cutwater/cutwater/test/lsmtest"
)

// Three of these batches fill a segment.
func TestViewsShareDecodedSegmentsAndSeeNoLaterBatch(t *testing.T) {
	t.Parallel()
	tree := lsmtest.OpenFixture(t, vfs.NewMem()).Directory.NewTree(nil)
	var views []*lsm.View
	var keys []string
	var decodeCount atomic.Int64
	for index := range 10 {
		key := lsmtest.EncodeKey(fmt.Sprint(index), "", 1)
		reference := memtable.Builder{Schema: &lsmtest.Schema}
		reference.Add([]byte(key), nil)
		tree.Defer(memtable.DeferredBatch{Totals: reference.Totals, HeapBytes: 6 << 20, AddEntries: func(builder *memtable.Builder) {
			decodeCount.Add(1)
			builder.Add([]byte(key), nil)
		}})
		tree.Publish()
		views, keys = append(views, tree.OpenView()), append(keys, key)
		t.Cleanup(views[index].Close)
	}
	require.Zero(t, decodeCount.Load())
	for _, step := range []struct{ viewIndex, expectedDecodeCount int }{{9, 10}, {9, 0}, {5, 0}, {7, 2}, {0, 1}} {
		var actual []string
		require.NoError(t, views[step.viewIndex].Visit(lsm.IteratorOptions{}, func(key, _ []byte) error {
			actual = append(actual, string(key))
			return nil
		}))
		require.Equal(t, keys[:step.viewIndex+1], actual)
		require.EqualValues(t, step.expectedDecodeCount, decodeCount.Swap(0), "view %d", step.viewIndex)
	}
}
