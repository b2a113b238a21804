package simulation

import (
	"context"
	"strings"

	"github.com/cutwater/cutwater/client"
)

// prepareRepair damages the views, and runs two repairs at once under load.
func prepareRepair(c *scenario) (runRound func()) {
	c.pages.ingestAllPages()
	runRepair := func() {
		_, err := c.runInterruptibleCommand("verify", "--repair")
		// An outage that is longer than the retention ends a repair.
		for err != nil && strings.Contains(err.Error(), client.ErrSnapshotTooOld.Error()) {
			_, err = c.runInterruptibleCommand("verify", "--repair")
		}
		if err != nil {
			c.abort(err)
		}
	}
	return func() {
		c.commitOnce(c.damageViews)
		changes := c.pages.drawVersions(c.pages.drawURLs(12))
		runConcurrently(runRepair, runRepair, func() { c.pages.ingestGradually(changes) })
		c.pages.waitForIndex()
		c.pages.compareViews()
	}
}

// damageViews deletes every fifth link and cluster member, and increments every fifth counter.
func (c *scenario) damageViews(ctx context.Context, transaction client.ReadWriter) error {
	entryCount := c.roundIndex
	for _, table := range []string{"ln", "cm", "cs", "dm"} {
		for cell, err := range transaction.Scan(ctx, client.Range{Table: table}) {
			if entryCount++; err != nil {
				return err
			} else if entryCount%5 == 0 {
				transaction.Delete(cell.Key)
			}
		}
		for counter, err := range transaction.ScanCounters(ctx, client.Range{Table: table}) {
			if entryCount++; err != nil {
				return err
			} else if entryCount%5 == 0 {
				transaction.Add(counter.Key, 1)
			}
		}
	}
	return nil
}
