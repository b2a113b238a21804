package lsm_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/lsmtest"
)

func TestFlushThatFailsInLaterFileLeavesNone(t *testing.T) {
	t.Parallel()
	for _, failingName := range []string{"3.run", "4.run"} {
		f := lsmtest.OpenFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, failingName) {
				return errorfs.ErrInjected
			}
			return nil
		})))
		tree := f.Directory.NewTree(nil)
		lsmtest.AddKeys(tree, lsmtest.ListNumberedKeys(3, 1)...)
		f.FlushTree(tree)
		for _, boundary := range []string{"0001/", "0002/"} {
			left, right, err := tree.GetPartitions().Split([]byte(boundary))
			require.NoError(t, err)
			tree.Replace(left.Join([]byte(boundary), right))
		}
		// The second row has one version, so its file is first written when it ends.
		value := make([]byte, 4<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value[:1000])
		for _, key := range append(lsmtest.ListNumberedKeys(3, 2), lsmtest.ListNumberedKeys(3, 3)[2]) {
			tree.Add([]byte(key), value)
		}
		tree.Publish()
		require.ErrorIs(t, tree.Flush(t.Context(), tree.Freeze(), lsmtest.LowestKey, lsmtest.HighestKey, lsmtest.CommitNothing), errorfs.ErrInjected)
		require.Equal(t, []string{"000000000001.run"}, f.ListFiles())
	}
}
