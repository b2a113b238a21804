package lsm_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/test/lsmtest"
)

const timestampCount, keysPerTimestamp = 20, 400

// addVersions writes keys all over the key space at each timestamp in turn, and flushes
// after flushTimestamp. It returns them in order.
func addVersions(f *lsmtest.Fixture, tree *lsm.Tree, flushTimestamp int) (keys []string) {
	tree.ExpectReads(true)
	for timestamp := 1; timestamp <= timestampCount; timestamp++ {
		batch := lsmtest.ListNumberedKeys(keysPerTimestamp, timestamp)
		lsmtest.AddKeys(tree, batch...)
		if keys = append(keys, batch...); timestamp == flushTimestamp {
			f.FlushTree(tree)
		}
	}
	slices.Sort(keys)
	return keys
}

// countDescribedKeys makes view count the keys whose timestamp a scan reads.
func countDescribedKeys(view *lsm.View) *int {
	keyCount := new(int)
	view.Schema = &kv.Schema{GetGroupLength: lsmtest.Schema.GetGroupLength, Describe: func(key []byte) (uint64, bool) {
		*keyCount++
		return lsmtest.Schema.Describe(key)
	}}
	return keyCount
}

func TestIntervalScanOfMemtableReadsFewOtherKeys(t *testing.T) {
	t.Parallel()
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	tree := f.Directory.NewTree(nil)
	allKeys := addVersions(f, tree, 0)
	view := tree.OpenView()
	defer view.Close()
	describedCount := countDescribedKeys(view)
	for after := range uint64(timestampCount) {
		for maximum := after + 1; maximum <= timestampCount; maximum++ {
			*describedCount = 0
			keys, err := lsmtest.ReadAllKeys(t, view, lsm.IteratorOptions{AfterTimestamp: after, MaxTimestamp: maximum})
			require.NoError(t, err)
			expected := slices.DeleteFunc(slices.Clone(allKeys), func(key string) bool {
				return lsmtest.GetTimestamp(key) <= after || lsmtest.GetTimestamp(key) > maximum
			})
			require.True(t, slices.Equal(expected, keys), "interval (%d, %d]", after, maximum)
			// The chunk at each end of the interval has up to a fifth of the memtable.
			require.Less(t, *describedCount, len(keys)+2*len(allKeys)/5, "interval (%d, %d]", after, maximum)
		}
	}
}

func TestSeekReadsOnlyStartOfFileAboveInterval(t *testing.T) {
	t.Parallel()
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	tree := f.Directory.NewTree(nil)
	for timestamp := 1; timestamp <= 2; timestamp++ {
		lsmtest.AddKeys(tree, lsmtest.ListNumberedKeys(1000, timestamp)...)
		f.FlushTree(tree)
	}
	view := tree.OpenView()
	defer view.Close()
	describedCount := countDescribedKeys(view)
	it := view.NewIterator(lsm.IteratorOptions{MaxTimestamp: 1})
	it.Seek(nil)
	require.Equal(t, lsmtest.ListNumberedKeys(10, 1), lsmtest.ReadKeys(t, it, 10))
	require.Less(t, *describedCount, 2*lsm.MaxSkippedKeys)
	require.Equal(t, lsmtest.ListNumberedKeys(1000, 1)[10:], lsmtest.ReadKeys(t, it, 1000))
	require.NoError(t, it.Close())
}

func TestSplitKeysCutEvenParts(t *testing.T) {
	t.Parallel()
	const partKeyCount = 800
	for _, flushTimestamp := range []int{0, timestampCount / 2, timestampCount} {
		t.Run(fmt.Sprint("flushed through ", flushTimestamp), func(t *testing.T) {
			f := lsmtest.OpenFixture(t, vfs.NewMem())
			tree := f.Directory.NewTree(nil)
			keys := addVersions(f, tree, flushTimestamp)
			view := tree.OpenView()
			defer view.Close()
			start, end := 1000, 7000
			it := view.NewIterator(lsm.IteratorOptions{Upper: []byte(keys[end])})
			require.True(t, it.Seek([]byte(keys[start])))
			splitKeys := it.ListSplitKeys(partKeyCount, 100)
			require.Equal(t, splitKeys[:3], it.ListSplitKeys(partKeyCount, 3))
			for _, key := range splitKeys {
				index, _ := slices.BinarySearch(keys, string(key))
				require.InDelta(t, partKeyCount, index-start, partKeyCount/3)
				start = index
			}
			require.InDelta(t, partKeyCount/2, end-start, partKeyCount)
			require.NoError(t, it.Close())
		})
	}
}
