package launcher_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/launcher"
)

func TestClusterIsRecoveredOnlyAfterLossOfQuorum(t *testing.T) {
	config := newConfig(t, launcher.Config{WorkerCount: 1, AcceptsDataLoss: true})
	for index, step := range []struct {
		lostNames             []string
		expectedRecoveryCount int
	}{
		{nil, 0},
		{[]string{"store-2", "store-3"}, 1},
		{[]string{"coordinator-1", "coordinator-2"}, 2},
		{[]string{"coordinator-1", "store-3"}, 2},
	} {
		for _, name := range step.lostNames {
			require.NoError(t, os.RemoveAll(filepath.Join(config.DataDirectory, name)))
		}
		cluster := startCluster(t, config)
		require.Len(t, listFormerDirectories(t, config), step.expectedRecoveryCount, "after the loss of %v", step.lostNames)
		addInlink(t, cluster.GetEndpoint(), index+1)
		if index < 2 {
			// The next survivors then have every commit.
			runClientCommand(t, cluster.GetEndpoint(), "", "verify", "--replicas")
		}
		require.NoError(t, cluster.Stop())
	}
}

// The directories are as a kill leaves them before the commit of one recovery, and during the exchange of another.
func TestInterruptedRecoveryIsAbandonedOrFinished(t *testing.T) {
	config := newConfig(t, launcher.Config{StoreCount: 1, WorkerCount: 1, AcceptsDataLoss: true})
	getPath := func(names ...string) string { return filepath.Join(config.DataDirectory, filepath.Join(names...)) }
	cluster := startCluster(t, config)
	addInlink(t, cluster.GetEndpoint(), 1)
	require.NoError(t, cluster.Stop())
	require.NoError(t, os.RemoveAll(getPath("coordinator-1")))
	require.NoError(t, os.RemoveAll(getPath("coordinator-2")))
	require.NoError(t, startCluster(t, config).Stop())

	formerName := filepath.Base(filepath.Dir(filepath.Dir(listFormerDirectories(t, config)[0])))
	require.NoError(t, os.MkdirAll(getPath("recovering", "store-1"), 0o700))
	require.NoError(t, os.Mkdir(getPath("recovered"), 0o700))
	for _, name := range []string{formerName, "coordinator-1", "coordinator-2", "coordinator-3"} {
		require.NoError(t, os.Rename(getPath(name), getPath("recovered", name)))
	}
	require.NoError(t, os.Rename(getPath("recovered", formerName, "coordinator-3"), getPath("coordinator-3")))
	config.AcceptsDataLoss = false
	addInlink(t, startCluster(t, config).GetEndpoint(), 2)
	require.DirExists(t, getPath(formerName, "coordinator-3"))
	require.NoDirExists(t, getPath("recovering"))
	require.NoDirExists(t, getPath("recovered"))
}
