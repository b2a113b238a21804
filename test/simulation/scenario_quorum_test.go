package simulation

import (
	"fmt"
	"time"

	"github.com/cutwater/cutwater/clustertest"
)

// prepareLostQuorum destroys the disks of all coordinators and of up to two stores in the first round, and
// follows the manual. Only the changes since all replicas were equal are ingested again, so the surviving
// replicas must have the others.
func prepareLostQuorum(c *scenario) (runRound func()) {
	c.pages.ingestAllPages()
	c.requireProgress("replicate the pages", c.operator.CheckStoresRepaired)
	// No third store may lose data until the shards are repaired.
	c.storeDiskMutex.Lock()
	return func() {
		changes := c.pages.drawVersions(c.pages.drawURLs(18))
		if c.roundIndex == 1 {
			time.Sleep(drawSeconds(c.random, 0, 4))
			c.pages.ingestGradually(changes)
			c.recoverCluster(drawSubset(c.random, c.listProcesses(roleStore), c.random.IntN(3)))
			c.hasLostStoreData = true
			c.storeDiskMutex.Unlock()
			c.retryCommand("verify", "--repair")
		}
		c.pages.ingestChanges(changes...)
		c.pages.waitForIndex()
		c.pages.compareViews()
	}
}

// recoverCluster kills all processes, and starts a new cluster without the disks of lostStores.
// The faults continue while that replicates its shards.
func (c *scenario) recoverCluster(lostStores []*process) {
	for _, p := range c.processes {
		p.ownership.Lock()
		defer p.ownership.Unlock()
	}
	forEachProcess(c.processes, (*process).Kill)
	var survivors []*clustertest.Node
	for _, p := range excludeProcesses(c.listProcesses(roleStore), lostStores) {
		survivors = append(survivors, p.node.Node)
	}
	plan, err := c.cluster.RecoverDisks(survivors...)
	if err != nil {
		c.abort(fmt.Errorf("recovery failed: %w", err))
	}
	c.counts["recovered shards"] += len(plan.Shards)
	c.openHarnessClients(c.t, c.operator.Recorder)
	forEachProcess(c.processes, (*process).start)
}
