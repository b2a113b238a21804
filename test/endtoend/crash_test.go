//go:build unix

package endtoend

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/launcher"
)

// progressChangeCount is the number of changes acknowledged before and after each fault.
const progressChangeCount = 200

// runFaultDuringLoad continues the crawl at firstIndex, calls injectFault, and checks
// the acknowledged changes before later ones can replace them. It returns the new
// length of the crawl.
func (c *cluster) runFaultDuringLoad(t *testing.T, firstIndex int64, injectFault func()) int64 {
	t.Helper()
	background := c.startLoad(t, *seedFlag, firstIndex)
	background.waitForProgress(t, progressChangeCount)
	injectFault()
	background.waitForProgress(t, progressChangeCount)
	endIndex := background.stopLoad(t)
	c.runClient(t, nil, "wait", "--timeout", conditionTimeout.String())
	c.requireIndexed(t, *seedFlag, firstIndex, endIndex)
	return endIndex
}

func killProcesses(t *testing.T, processes []launcher.Process) {
	t.Helper()
	for _, process := range processes {
		require.True(t, process.Running, "%s exited before it was killed", process.Name)
		require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL), process.Name)
	}
}

// waitForRestart returns once "up" runs a new process for each of killed.
func (c *cluster) waitForRestart(t *testing.T, killed []launcher.Process) {
	t.Helper()
	waitUntil(t, "up restarts the killed processes", func() bool {
		return !slices.ContainsFunc(c.readManifest(t).Processes, func(current launcher.Process) bool {
			return !current.Running || slices.ContainsFunc(killed, func(old launcher.Process) bool { return old.PID == current.PID })
		})
	})
}

func TestKillOfEachProcessLosesNoAcknowledgedChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	processes := c.readManifest(t).Processes
	require.Len(t, processes, 9)
	var changeCount int64
	for _, process := range processes {
		t.Logf("killing %s after change %d", process.Name, changeCount)
		changeCount = c.runFaultDuringLoad(t, changeCount, func() {
			killProcesses(t, []launcher.Process{process})
			c.waitForRestart(t, []launcher.Process{process})
		})
	}
	c.requireGeneratedCrawl(t, *seedFlag, changeCount)
	c.requireRestartCount(t, 1)
}

func TestKillOfAllProcessesLosesNoAcknowledgedChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	changeCount := c.runFaultDuringLoad(t, 0, func() {
		processes := c.readManifest(t).Processes
		killProcesses(t, processes)
		c.waitForRestart(t, processes)
	})
	c.requireRestartCount(t, 1)

	// The second time, "up" dies too. It is suspended first, so that it restarts nothing.
	changeCount = c.runFaultDuringLoad(t, changeCount, func() {
		processes := c.readManifest(t).Processes
		require.NoError(t, c.supervisor.Process.Signal(syscall.SIGSTOP))
		killProcesses(t, processes)
		require.NoError(t, c.supervisor.Process.Kill())
		<-c.exited
		c.startSupervisor(t)
	})
	c.requireGeneratedCrawl(t, *seedFlag, changeCount)
	c.requireRestartCount(t, 0)
}
