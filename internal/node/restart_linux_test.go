package node

import (
	"context"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/restart"
)

// Failure: the fault harness wraps the file system to fill it, so its nodes keep no restart
// record, and each restart waits for the peers that are down.
func TestNodeOnWrappedFileSystemKeepsRestartRecord(t *testing.T) {
	if _, err := restart.PrepareDirectory(0, t.TempDir()); err != nil {
		t.Skipf("no tmpfs is writable: %v", err)
	}
	config := Config{
		DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error { return nil })),
	}
	var witnessed uint64
	runNode := func() (proofError error) {
		require.NoError(t, Run(t.Context(), config, "coordinator", func(_ context.Context, n *Node) error {
			defer n.Server.Stop()
			require.NoError(t, n.ResolveRestartClaim(witnessed))
			proofError = n.RestartRecord.CheckProof()
			return n.RestartRecord.Register(func(incarnation uint64) (uint64, error) {
				witnessed = max(witnessed, incarnation)
				return witnessed, nil
			})
		}))
		return proofError
	}
	require.ErrorContains(t, runNode(), "no record of a run")
	require.NoError(t, runNode())
}
