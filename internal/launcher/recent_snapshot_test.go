package launcher_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/launcher"
)

// After the snapshot only the store writes: the checkpoint at its shutdown. So no commit is lost.
func TestClusterStartsOnSnapshotAfterWhichOnlyItsStoreWrote(t *testing.T) {
	config, snapshotDirectory := newConfig(t, launcher.Config{StoreCount: 1, WorkerCount: 1}), t.TempDir()
	cluster := startCluster(t, config)
	// Only a memtable of more than 1 MiB gets a checkpoint.
	var pages strings.Builder
	for pageNumber := range 20 {
		links := []string{`"https://target.example/"`}
		for range 400 {
			links = append(links, fmt.Sprintf(`"https://target.example/%s"`, strings.Repeat(rand.Text(), 8)))
		}
		fmt.Fprintf(&pages, `{"url":"https://source.example/%d","fetched_at":"2020-01-01T00:00:00Z","links":[%s]}`+"\n", pageNumber, strings.Join(links, ","))
	}
	runClientCommand(t, cluster.GetEndpoint(), pages.String(), "ingest", "-")
	runClientCommand(t, cluster.GetEndpoint(), "", "wait")

	// The coordinators are killed, and so write nothing after the copy. A file at the path of each
	// data directory makes their restarts fail.
	restored := slices.DeleteFunc(cluster.ListProcesses(), func(process launcher.Process) bool { return process.DataDirectory == "" })
	for _, process := range restored {
		if process.Role == launcher.RoleCoordinator {
			require.NoError(t, cluster.SignalProcess(process.Name, syscall.SIGSTOP))
			require.NoError(t, os.Rename(process.DataDirectory, filepath.Join(snapshotDirectory, process.Name)))
			require.NoError(t, os.WriteFile(process.DataDirectory, nil, 0o600))
			require.NoError(t, cluster.KillProcess(process.Name))
		}
	}
	copyRunningNodes(t, cluster, []launcher.Process{findProcess(restored, "store-1")}, snapshotDirectory)
	require.NoError(t, cluster.Stop())
	for _, process := range restored {
		require.NoError(t, os.RemoveAll(process.DataDirectory))
		require.NoError(t, os.Rename(filepath.Join(snapshotDirectory, process.Name), process.DataDirectory))
	}

	restarted := startCluster(t, config)
	require.Equal(t, "20\n", runClientCommand(t, restarted.GetEndpoint(), "", "count", "https://target.example/"))
	require.Empty(t, listFormerDirectories(t, config))
}
