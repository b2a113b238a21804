package node_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/node"
)

// Release 997f42e registered incarnations, but stored none in the directory.
func TestCopyWithoutIncarnationIsDetectedAfterUpgrade(t *testing.T) {
	t.Parallel()
	current, copied := t.TempDir(), t.TempDir()
	getNodeID(t, current)
	require.NoError(t, os.CopyFS(copied, os.DirFS(current)))
	witnessed := uint64(1 << 45)
	register := func(_ context.Context, n *node.Node) error {
		witness := n.TrackIncarnations(func(incarnation uint64) (uint64, error) {
			witnessed = max(witnessed, incarnation)
			return witnessed, nil
		})
		last, err := witness(0)
		require.NoError(t, err)
		require.NoError(t, n.ResolveRestartClaim(last))
		return n.RestartRecord.Register(witness)
	}
	for _, directory := range []string{current, copied} {
		// An empty RuntimeFS stands for a reboot.
		config := node.Config{DataDirectory: directory, ListenAddress: "127.0.0.1:0", RuntimeFS: vfs.NewMem()}
		require.NoError(t, node.Run(t.Context(), config, "store", register))
	}
	require.NoFileExists(t, filepath.Join(current, "LOST_WRITES"))
	require.FileExists(t, filepath.Join(copied, "LOST_WRITES"))
}
