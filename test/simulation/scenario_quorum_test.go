package simulation

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/recovery/salvage"
)

// prepareLostQuorum wipes two stores at once in the first round, and follows the runbook. Only the
// changes since all replicas were equal are ingested again, so the surviving copies must have the others.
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
			c.wipeStores(drawSubset(c.random, c.listProcesses(roleStore), 2))
			c.requireProgress("recover the shards", c.recoverShards)
			c.hasLostStoreData = true
			c.storeDiskMutex.Unlock()
			c.retryCommand("verify", "--repair")
		}
		c.pages.ingestChanges(changes...)
		c.pages.waitForIndex()
		c.pages.compareViews()
	}
}

// wipeStores restarts stores with empty disks, which declares their former ones lost.
func (c *scenario) wipeStores(stores []*process) {
	for _, p := range stores {
		p.ownership.Lock()
		defer p.ownership.Unlock()
	}
	forEachProcess(stores, (*process).Kill)
	for _, p := range stores {
		p.node.Disk = vfs.NewCrashableMem()
		p.start()
	}
}

// recoverShards succeeds once every shard serves.
func (c *scenario) recoverShards(ctx context.Context) error {
	ranges, err := salvage.Run(ctx, c.operator.Router)
	c.logger.Info("recovery of shards ends", "ranges", len(ranges), "error", err)
	c.counts["recovered ranges"] += len(ranges)
	if err != nil && !errors.Is(err, salvage.ErrQuorumIntact) {
		return err
	}
	// The coordinators may not know of the loss yet.
	_, err = c.operator.Client.GetStableTimestamp(ctx)
	return err
}
