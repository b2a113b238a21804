package launcher_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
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
		requireRefusedStart(t, config)
	}
	config.AcceptsDataLoss = true
	return startCluster(t, config)
}

// Failure: the refused run on the snapshot is counted, so the current directory has missed one.
func TestClusterStartsOnCurrentDirectoryAfterRefusedSnapshot(t *testing.T) {
	config, snapshotDirectory, currentDirectory := newConfig(t, launcher.Config{StoreCount: 1, WorkerCount: 1}), t.TempDir(), filepath.Join(t.TempDir(), "current")
	cluster := startCluster(t, config)
	copyRunningNodes(t, cluster, slices.DeleteFunc(cluster.ListProcesses(), func(process launcher.Process) bool { return process.DataDirectory == "" }), snapshotDirectory)
	// The launcher replaces the file, so a link keeps this version.
	require.NoError(t, os.Link(filepath.Join(config.DataDirectory, "runs.json"), filepath.Join(snapshotDirectory, "runs.json")))
	addInlink(t, cluster.GetEndpoint(), 1)
	require.NoError(t, cluster.Stop())

	require.NoError(t, errors.Join(os.Rename(config.DataDirectory, currentDirectory), os.Rename(snapshotDirectory, config.DataDirectory)))
	requireRefusedStart(t, config)
	require.NoError(t, errors.Join(os.RemoveAll(config.DataDirectory), os.Rename(currentDirectory, config.DataDirectory)))
	addInlink(t, startCluster(t, config).GetEndpoint(), 2)
}

func requireRefusedStart(t *testing.T, config launcher.Config) {
	t.Helper()
	cluster, err := launcher.Start(t.Context(), config)
	if err == nil {
		require.NoError(t, cluster.Stop())
	}
	require.ErrorContains(t, err, "pass --accept-data-loss")
}
