package table_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/lsmtest"
)

// FuzzRunFile varies the keys, not the file: a damaged file fails its checksums.
func FuzzRunFile(f *testing.F) {
	f.Add("a/b,a/bc,ab/,a/" + strings.Repeat("long", 40))
	f.Fuzz(func(t *testing.T, text string) {
		var keys []string
		for name := range strings.SplitSeq(text, ",") {
			group, rest, _ := strings.Cut(name, "/")
			keys = append(keys, lsmtest.EncodeKey("g"+group, rest, 1))
		}
		slices.Sort(keys)
		keys = slices.Compact(keys)
		writer := lsmtest.OpenFixture(t, vfs.NewMem())
		descriptors := writeRun(writer, keys)
		require.NoError(t, writer.Directory.Close())
		actual, err := readStoredKeys(t, writer.FS, descriptors)
		require.NoError(t, err)
		require.Equal(t, keys, actual)
	})
}
