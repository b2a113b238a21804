package launcher_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/launcher"
)

func TestClusterStartsNewHistoryOnCopyOfEarlierRun(t *testing.T) {
	requireRebuildOnCopy(t, func(string) {})
}

func TestClusterStartsNewHistoryOnCopyOfEarlierRelease(t *testing.T) {
	requireRebuildOnCopy(t, func(dataDirectory string) {
		require.NoError(t, os.Remove(filepath.Join(dataDirectory, "runs.json")))
	})
}

// requireRebuildOnCopy calls prepareDirectory after the first run, before it copies the directory.
func requireRebuildOnCopy(t *testing.T, prepareDirectory func(dataDirectory string)) {
	config, copyDirectory := newConfig(t, launcher.Config{StoreCount: 1, WorkerCount: 1}), filepath.Join(t.TempDir(), "copy")
	formerPath := filepath.Join(config.DataDirectory, "former-coordinators")
	require.NoError(t, startCluster(t, config).Stop())
	prepareDirectory(config.DataDirectory)
	ballastPaths, err := filepath.Glob(filepath.Join(config.DataDirectory, "*", "BALLAST"))
	require.NoError(t, err)
	for _, path := range ballastPaths {
		require.NoError(t, os.Remove(path))
	}
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(config.DataDirectory)))
	require.NoError(t, startCluster(t, config).Stop())
	require.NoDirExists(t, formerPath, "an ordinary restart")

	require.NoError(t, os.RemoveAll(config.DataDirectory))
	require.NoError(t, os.Rename(copyDirectory, config.DataDirectory))
	require.NoError(t, startRolledBackCluster(t, config).Stop())
	require.DirExists(t, formerPath)
}

// startRolledBackCluster requires that each start is refused until it accepts the loss.
func startRolledBackCluster(t *testing.T, config launcher.Config) *launcher.Cluster {
	t.Helper()
	for range 2 {
		cluster, err := launcher.Start(t.Context(), config)
		if err == nil {
			require.NoError(t, cluster.Stop())
		}
		require.ErrorContains(t, err, "pass --accept-data-loss")
	}
	config.AcceptsDataLoss = true
	return startCluster(t, config)
}
