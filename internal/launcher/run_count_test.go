package launcher_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/node"
)

func TestClusterStartsNewHistoryOnCopyOfEarlierRun(t *testing.T) {
	requireRebuildOnCopy(t, func(launcher.Config) {})
}

func TestClusterStartsNewHistoryOnCopyOfEarlierRelease(t *testing.T) {
	requireRebuildOnCopy(t, func(config launcher.Config) {
		require.NoError(t, os.Remove(filepath.Join(config.DataDirectory, "runs.json")))
	})
}

// The stores remember the foreign cluster, so a rebuild must be told which one to take over.
func TestClusterStartsOnCopyAfterForeignStoreHasCalled(t *testing.T) {
	foreign := newConfig(t, launcher.Config{StoreCount: 1, WorkerCount: 1})
	foreignCluster := startCluster(t, foreign)
	foreignStore := findProcess(foreignCluster.ListProcesses(), "store-1")
	require.NoError(t, foreignCluster.Stop())
	identity, err := node.ReadIdentity(foreignStore.DataDirectory)
	require.NoError(t, err)
	requireRebuildOnCopy(t, func(config launcher.Config) {
		cluster := startCluster(t, config)
		output, _ := exec.CommandContext(t.Context(), os.Args[0], "store", "--name=foreign", "--listen="+foreignStore.Address,
			"--coordinators="+strings.Join(cluster.ListCoordinators(), ","), "--data-dir="+foreignStore.DataDirectory).CombinedOutput()
		require.Contains(t, string(output), "belongs to cluster")
		require.Eventually(t, func() bool {
			barriers, _ := os.ReadFile(filepath.Join(config.DataDirectory, "store-1", "BARRIERS"))
			return bytes.Contains(barriers, binary.LittleEndian.AppendUint64(nil, identity.ClusterId))
		}, 20*time.Second, 50*time.Millisecond)
		require.NoError(t, cluster.Stop())
	})
}

// requireRebuildOnCopy calls prepareDirectory after the first run, before it copies the directory.
func requireRebuildOnCopy(t *testing.T, prepareDirectory func(launcher.Config)) {
	config, copyDirectory := newConfig(t, launcher.Config{StoreCount: 1, WorkerCount: 1}), filepath.Join(t.TempDir(), "copy")
	formerPath := filepath.Join(config.DataDirectory, "former-coordinators")
	require.NoError(t, startCluster(t, config).Stop())
	prepareDirectory(config)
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
