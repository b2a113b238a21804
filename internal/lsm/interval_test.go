package lsm

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const historyLength, keysPerTimestamp = 20, 400

// addHistory writes keys all over the key space at each timestamp in turn, and flushes
// after flushTimestamp. It returns them in order.
func addHistory(f *fixture, tree *Tree, flushTimestamp int) (keys []string) {
	tree.ExpectReads(true)
	for timestamp := 1; timestamp <= historyLength; timestamp++ {
		batch := listNumberedKeys(keysPerTimestamp, timestamp)
		addKeys(tree, batch...)
		if keys = append(keys, batch...); timestamp == flushTimestamp {
			f.flush(tree)
		}
	}
	slices.Sort(keys)
	return keys
}

// countDescribedKeys makes view count the keys whose timestamp a scan reads.
func countDescribedKeys(view *View) *int {
	keyCount := new(int)
	view.schema = &Schema{GetGroupLength: testSchema.GetGroupLength, Describe: func(key []byte) (uint64, bool) {
		*keyCount++
		return testSchema.Describe(key)
	}}
	return keyCount
}

func TestIntervalScanOfMemtableReadsFewOtherKeys(t *testing.T) {
	t.Parallel()
	f := openFixture(t, vfs.NewMem())
	tree := f.directory.NewTree(nil)
	allKeys := addHistory(f, tree, 0)
	view := tree.OpenView()
	defer view.Close()
	describedCount := countDescribedKeys(view)
	for after := range uint64(historyLength) {
		for maximum := after + 1; maximum <= historyLength; maximum++ {
			*describedCount = 0
			keys, err := readAllKeys(t, view, IteratorOptions{AfterTimestamp: after, MaxTimestamp: maximum})
			require.NoError(t, err)
			expected := slices.DeleteFunc(slices.Clone(allKeys), func(key string) bool { return getTimestamp(key) <= after || getTimestamp(key) > maximum })
			require.True(t, slices.Equal(expected, keys), "interval (%d, %d]", after, maximum)
			// The chunk at each end of the interval has up to a fifth of the memtable.
			require.Less(t, *describedCount, len(keys)+2*len(allKeys)/5, "interval (%d, %d]", after, maximum)
		}
	}
}

func TestSeekReadsOnlyStartOfFileAboveInterval(t *testing.T) {
	t.Parallel()
	f := openFixture(t, vfs.NewMem())
	tree := f.directory.NewTree(nil)
	for timestamp := 1; timestamp <= 2; timestamp++ {
		addKeys(tree, listNumberedKeys(1000, timestamp)...)
		f.flush(tree)
	}
	view := tree.OpenView()
	defer view.Close()
	describedCount := countDescribedKeys(view)
	it := view.NewIterator(IteratorOptions{MaxTimestamp: 1})
	it.Seek(nil)
	require.Equal(t, listNumberedKeys(10, 1), readKeys(t, it, 10))
	require.Less(t, *describedCount, 2*maxSkippedKeys)
	require.Equal(t, listNumberedKeys(1000, 1)[10:], readKeys(t, it, 1000))
	require.NoError(t, it.Close())
}

func TestSplitKeysCutEvenParts(t *testing.T) {
	t.Parallel()
	const partKeyCount = 800
	for _, flushTimestamp := range []int{0, historyLength / 2, historyLength} {
		t.Run(fmt.Sprint("flushed through ", flushTimestamp), func(t *testing.T) {
			f := openFixture(t, vfs.NewMem())
			tree := f.directory.NewTree(nil)
			keys := addHistory(f, tree, flushTimestamp)
			view := tree.OpenView()
			defer view.Close()
			start, end := 1000, 7000
			it := view.NewIterator(IteratorOptions{Upper: []byte(keys[end])})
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
