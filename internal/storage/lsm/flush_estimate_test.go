package lsm_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/lsmtest"
)

func TestFlushOfKeysWithSharedPrefixMatchesItsEstimate(t *testing.T) {
	t.Parallel()
	for _, prefixLength := range []int{100, 1000, 4000, 16000} {
		f := lsmtest.OpenFixture(t, vfs.NewMem())
		tree, random, prefix := f.Directory.NewTree(nil), rand.New(rand.NewPCG(1, 1)), make([]byte, prefixLength)
		for index := range prefix {
			prefix[index] = byte('a' + random.IntN(26))
		}
		for _, key := range lsmtest.ListNumberedKeys(2000, 1) {
			tree.Add(fmt.Appendf(nil, "%s%s", prefix, key), nil)
		}
		tree.Publish()
		estimatedBytes := f.Directory.GetFlushBytes()
		f.FlushTree(tree)
		// Each block of the fixture is a section, whose separator is a third copy of the prefix.
		require.LessOrEqual(t, f.Directory.GetFileBytes(), estimatedBytes*3/2, "prefix length %d", prefixLength)
		require.Zero(t, f.Directory.GetFlushBytes())
	}
}
