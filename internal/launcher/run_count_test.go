package launcher_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/launcher"
)

func TestClusterStartsNewHistoryOnCopyOfEarlierRun(t *testing.T) {
	requireRecoveryOfCopy(t, func(launcher.Config) {})
}

func TestClusterStartsNewHistoryOnCopyOfEarlierRelease(t *testing.T) {
	requireRecoveryOfCopy(t, func(config launcher.Config) {
		require.NoError(t, os.Remove(filepath.Join(config.DataDirectory, "runs.json")))
	})
}

func TestClusterStartsOnCopyAfterForeignStoreHasCalled(t *testing.T) {
	foreign := newConfig(t, launcher.Config{StoreCount: 1, WorkerCount: 1})
	foreignCluster := startCluster(t, foreign)
	foreignStore := findProcess(foreignCluster.ListProcesses(), "store-1")
	require.NoError(t, foreignCluster.Stop())
	requireRecoveryOfCopy(t, func(config launcher.Config) {
		cluster := startCluster(t, config)
		output, _ := exec.CommandContext(t.Context(), os.Args[0], "store", "--name=foreign", "--listen="+foreignStore.Address,
			"--coordinators="+strings.Join(cluster.ListCoordinators(), ","), "--data-dir="+foreignStore.DataDirectory).CombinedOutput()
		require.Contains(t, string(output), "belongs to cluster")
		require.NoError(t, cluster.Stop())
	})
}

// requireRecoveryOfCopy calls prepareDirectory after the first run, before it copies the directory.
func requireRecoveryOfCopy(t *testing.T, prepareDirectory func(launcher.Config)) {
	config, copyDirectory := newConfig(t, launcher.Config{StoreCount: 1, WorkerCount: 1}), filepath.Join(t.TempDir(), "copy")
	require.NoError(t, startCluster(t, config).Stop())
	prepareDirectory(config)
	ballastPaths, err := filepath.Glob(filepath.Join(config.DataDirectory, "*", "BALLAST"))
	require.NoError(t, err)
	for _, path := range ballastPaths {
		require.NoError(t, os.Remove(path))
	}
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(config.DataDirectory)))
	require.NoError(t, startCluster(t, config).Stop())
	require.Empty(t, listFormerDirectories(t, config), "an ordinary restart")

	require.NoError(t, os.RemoveAll(config.DataDirectory))
	require.NoError(t, os.Rename(copyDirectory, config.DataDirectory))
	require.NoError(t, startRolledBackCluster(t, config).Stop())
	require.Len(t, listFormerDirectories(t, config), 1)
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

// listFormerDirectories returns one path for each recovery.
func listFormerDirectories(t *testing.T, config launcher.Config) []string {
	paths, err := filepath.Glob(filepath.Join(config.DataDirectory, "before-recovery-*", "store-1", "IDENTITY"))
	require.NoError(t, err)
	return paths
}
