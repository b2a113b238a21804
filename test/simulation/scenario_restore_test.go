package simulation

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/faults/operator"
)

const restoreProbeInterval = 50 * time.Millisecond

// prepareRestore backs up a cluster with pending notifications, and replaces it by an empty one.
// The first round restores the backup, and each round then changes pages and events.
func prepareRestore(c *scenario) (runRound func()) {
	events, backupDirectory := newEventModel(c), filepath.Join(c.directory, "backup")
	events.registerObserver(newEventObserver(""))
	events.runObserver("before the backup", events.writeEvents())
	c.pages.ingestAllPages()
	forEachProcess(c.listProcesses(roleWorker), (*process).Kill)
	c.pages.ingestChanges(c.pages.drawVersions(c.pages.drawURLs(20))...)
	pendingRows := events.writeEvents()
	c.requireCommand("backup", "--output-dir", backupDirectory)
	c.replaceCluster()

	return func() {
		if c.roundIndex == 1 {
			time.Sleep(drawSeconds(c.random, 0, 6))
			ctx, cancel := context.WithCancel(context.Background())
			runConcurrently(func() { events.probeRestore(ctx) }, func() {
				defer cancel()
				c.restoreBackup(backupDirectory)
			})
		} else {
			c.pages.ingestChanges(c.pages.drawVersions(c.pages.drawURLs(6))...)
			pendingRows = events.writeEvents()
		}
		c.pages.waitForIndex()
		c.pages.compareViews()
		events.runObserver(fmt.Sprint("round ", c.roundIndex), pendingRows)
	}
}

func (c *scenario) replaceCluster() {
	forEachProcess(c.processes, (*process).Kill)
	for _, p := range c.listProcesses(nodeRoles...) {
		p.node.Disk, p.node.Memory = vfs.NewCrashableMem(), vfs.NewMem()
	}
	c.openHarnessClients(c.t, c.operator.Recorder)
	c.startCluster()
	forEachProcess(c.listProcesses(roleWorker, roleClient), (*process).start)
}

// restoreBackup runs one or two commands, each of which may first be interrupted.
func (c *scenario) restoreBackup(backupDirectory string) {
	// The delay spreads the requests over several faults.
	delay := operator.Choose(c.random, 0, 100*time.Millisecond)
	c.network.AddDelay([]string{"command"}, listNames(c.listProcesses(roleGateway)), delay)
	defer c.network.AddDelay([]string{"command"}, listNames(c.listProcesses(roleGateway)), -delay)
	var tasks []func()
	partitionCount := 1 + c.random.IntN(2)
	for index := range partitionCount {
		arguments := []string{"restore", "--input-dir", backupDirectory, "--parallelism", "2", "--partition", fmt.Sprint(index+1, "/", partitionCount)}
		tasks = append(tasks, func() {
			// An interruption can follow the last step.
			if wasInterrupted, err := c.runInterruptibleCommand(arguments...); err != nil && (!wasInterrupted || !strings.Contains(err.Error(), "has already completed")) {
				c.abort(err)
			}
		})
	}
	runConcurrently(tasks...)
}

// probeRestore requires, until ctx ends, that each scan of eventTable that succeeds has no row or all rows.
func (m *eventModel) probeRestore(ctx context.Context) {
	rpc.Repeat(ctx, restoreProbeInterval, func() {
		snapshot, err := m.operator.Client.NewSnapshot(ctx)
		if err != nil {
			return
		}
		if rowCount, _ := countEvents(ctx, snapshot); rowCount > 0 {
			m.requireEqual("rows of a scan during a restore", len(m.rows), rowCount)
		}
	})
}
