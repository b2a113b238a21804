package lsm_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/test/lsmtest"
)

// openVersionFixture returns a fixture for the keys of encodeVersion, and its number of file reads.
func openVersionFixture(t require.TestingT) (f *lsmtest.Fixture, readCount *int) {
	readCount = new(int)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			*readCount++
		}
		return nil
	}))
	schema := lsmtest.Schema
	schema.Describe = func(key []byte) (uint64, bool) { return math.MaxUint16 - lsmtest.GetTimestamp(string(key)), false }
	directory, err := lsm.OpenDirectory(table.Options{FS: fs, Path: lsmtest.Path, Schema: schema, CacheBytes: 1 << 20, BlockBytes: 128, SectionBytes: 300})
	require.NoError(t, err)
	return &lsmtest.Fixture{T: t, FS: fs, Directory: directory}, readCount
}

func encodeVersion(column string, timestamp int) string {
	return lsmtest.EncodeKey("row", column, math.MaxUint16-timestamp)
}

func readVersions(t require.TestingT, tree *lsm.Tree, start string, limit int) []string {
	view := tree.OpenView()
	defer view.Close()
	it := view.NewIterator(lsm.IteratorOptions{})
	it.SeekVersion([]byte(start), len(start)-2)
	keys := lsmtest.ReadKeys(t, it, limit-1)
	if it.IsValid() {
		keys = append(keys, string(it.GetKey()))
	}
	require.NoError(t, it.Close())
	return keys
}

// Versions reach the runs in any order, and some reach several.
func TestSeekVersionReadsColumnInOrder(t *testing.T) {
	t.Parallel()
	keyGenerator := rapid.Custom(func(t *rapid.T) string {
		return encodeVersion(rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "column"), rapid.IntRange(1, 30).Draw(t, "timestamp"))
	})
	rapid.Check(t, func(t *rapid.T) {
		f, _ := openVersionFixture(t)
		tree := f.Directory.NewTree(nil)
		var allKeys []string
		for _, keys := range rapid.SliceOfN(rapid.SliceOfN(keyGenerator, 1, 8), 1, 12).Draw(t, "batches") {
			lsmtest.AddKeys(tree, keys...)
			if rapid.IntRange(0, 3).Draw(t, "flush") < 3 {
				f.FlushTree(tree)
			}
			allKeys = slices.Compact(slices.Sorted(slices.Values(append(allKeys, keys...))))
			start := keyGenerator.Draw(t, "start")
			expected := slices.DeleteFunc(slices.Clone(allKeys), func(key string) bool { return key < start || !strings.HasPrefix(key, start[:len(start)-2]) })
			require.Equal(t, expected, readVersions(t, tree, start, math.MaxInt))
		}
	})
}

func TestNewestVersionIsReadFromOneRunAndThenFromCache(t *testing.T) {
	t.Parallel()
	const runCount = 10
	f, readCount := openVersionFixture(t)
	var runs table.Runs
	for timestamp := 1; timestamp <= runCount; timestamp++ {
		tree := f.Directory.NewTree(nil)
		lsmtest.AddKeys(tree, encodeVersion("a", timestamp))
		flushed, err := tree.WriteFlush(t.Context(), tree.Freeze(), lsmtest.LowestKey, lsmtest.HighestKey, nil)
		require.NoError(t, err)
		runs = append(runs, flushed...)
	}
	tree := f.Directory.NewTree(lsm.Partitions{{Runs: runs}})
	// The first read needs a section index and a data block.
	for _, expectedReadCount := range []int{2, 0} {
		*readCount = 0
		require.Equal(t, []string{encodeVersion("a", runCount)}, readVersions(t, tree, encodeVersion("a", runCount+1), 1))
		require.Equal(t, expectedReadCount, *readCount)
	}
}
