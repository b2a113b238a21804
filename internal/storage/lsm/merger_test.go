package lsm_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/memtable"
	"github.com/cutwater/cutwater/test/lsmtest"
)

// The keys have two letters and long common prefixes. They repeat, and are prefixes of each other.
func TestMergeOfSimilarKeysEqualsSort(t *testing.T) {
	t.Parallel()
	keyGenerator := rapid.StringMatching(`[ab]/(aaaaaaaaaaaaaaaaaaaa)?[ab]{2,6}`)
	rapid.Check(t, func(t *rapid.T) {
		f := lsmtest.OpenFixture(t, vfs.NewMem())
		tree := f.Directory.NewTree(nil)
		tree.ExpectReads(true)
		var allKeys []string
		for _, keys := range rapid.SliceOfN(rapid.SliceOfN(keyGenerator, 1, 60), 1, 40).Draw(t, "batches") {
			lsmtest.AddKeys(tree, slices.Sorted(slices.Values(keys))...)
			if allKeys = append(allKeys, keys...); rapid.IntRange(0, 15).Draw(t, "flush") == 15 {
				f.FlushTree(tree)
			}
		}
		view := tree.OpenView()
		defer view.Close()
		lower, upper := keyGenerator.Draw(t, "lower"), keyGenerator.Draw(t, "upper")
		keys, err := lsmtest.ReadAllKeys(t, view, lsm.IteratorOptions{Lower: []byte(lower), Upper: []byte(upper)})
		require.NoError(t, err)
		slices.Sort(allKeys)
		require.Equal(t, slices.DeleteFunc(slices.Compact(allKeys), func(key string) bool { return key < lower || key >= upper }), keys)
	})
}

// A scan omits the chunks with the other copies of the repeated key, and so needs the
// last as the base of the next key.
func TestIntervalScanDecodesKeyAfterRepeatedKey(t *testing.T) {
	t.Parallel()
	column := strings.Repeat("c", 100)
	repeatedKey, newKey := lsmtest.EncodeKey("row", column, 1), lsmtest.EncodeKey("row", column, 2)
	for sequenceCount := range memtable.ReadFanIn {
		tree := lsmtest.OpenFixture(t, vfs.NewMem()).Directory.NewTree(nil)
		otherCopies := slices.Repeat([]string{repeatedKey}, sequenceCount)
		filler := slices.Repeat(lsmtest.ListNumberedKeys(memtable.MinSequenceLength-3, 1), 2)
		lsmtest.AddKeys(tree, slices.Concat(otherCopies, filler, []string{repeatedKey, repeatedKey, newKey})...)
		view := tree.OpenView()
		keys, err := lsmtest.ReadAllKeys(t, view, lsm.IteratorOptions{AfterTimestamp: 1})
		view.Close()
		require.NoError(t, err)
		require.Equal(t, []string{newKey}, keys)
	}
}
