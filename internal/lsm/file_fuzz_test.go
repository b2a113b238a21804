package lsm

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// FuzzRunFile varies the keys, not the file: a damaged file fails its checksums.
func FuzzRunFile(f *testing.F) {
	f.Add("a/b,a/bc,ab/,a/" + strings.Repeat("long", 40))
	f.Fuzz(func(t *testing.T, text string) {
		var keys []string
		for name := range strings.SplitSeq(text, ",") {
			group, rest, _ := strings.Cut(name, "/")
			keys = append(keys, encodeKey("g"+group, rest, 1))
		}
		slices.Sort(keys)
		keys = slices.Compact(keys)
		writer := openFixture(t, vfs.NewMem())
		descriptors := writer.writeRun(keys)
		require.NoError(t, writer.directory.Close())
		actual, err := readStoredKeys(t, writer.fs, descriptors)
		require.NoError(t, err)
		require.Equal(t, keys, actual)
	})
}
