package simulation

import (
	"context"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex"
)

// prepareSchemaUpgrade returns the index to schema version 1, and lets the gateway upgrade it and
// fill its ranking views under load.
func prepareSchemaUpgrade(c *scenario) (runRound func()) {
	c.pages.ingestAllPages()
	return func() {
		// No worker of this release has run before a real upgrade.
		workers := c.listProcesses(roleWorker)
		for _, worker := range workers {
			worker.ownership.Lock()
			worker.Kill()
		}
		c.commitOnce(downgradeSchema)
		for _, worker := range workers {
			worker.start()
			worker.ownership.Unlock()
		}
		changes := c.pages.drawVersions(c.pages.drawURLs(12))
		runConcurrently(func() { c.pages.ingestGradually(changes) }, func() {
			gateway := c.listProcesses(roleGateway)[0]
			gateway.ownership.Lock()
			gateway.Kill()
			gateway.start()
			gateway.ownership.Unlock()
			// Its requests also trigger kill_in_request.
			c.retryCommand("redirects", "--fresh", c.pages.urls[0])
		})
		c.pages.waitForIndex()
		c.readSnapshot("read the redirects", c.compareRedirects)
		c.pages.compareViews()
	}
}

func downgradeSchema(ctx context.Context, transaction client.ReadWriter) error {
	transaction.Set(client.Key{Table: linkindex.MetadataTable, Row: "schema_version", Column: "v"}, []byte("1"))
	ranges := []client.Range{{Table: "pg", Column: "r"}, client.NewPrefixRange(linkindex.MetadataTable, "ranking_")}
	for _, table := range []string{"rd", "xa", "xb", "xc", "xd", "xm", "xo", "xp", "xr", "xt", "xu"} {
		ranges = append(ranges, client.Range{Table: table})
	}
	for _, rows := range ranges {
		for cell, err := range transaction.Scan(ctx, rows) {
			if err != nil {
				return err
			}
			transaction.Delete(cell.Key)
		}
	}
	for counter, err := range transaction.ScanCounters(ctx, client.Range{Table: "xu"}) {
		if err != nil {
			return err
		}
		transaction.Add(counter.Key, -counter.GetValue(0))
	}
	return nil
}

func (c *scenario) compareRedirects(ctx context.Context, snapshot *client.Snapshot) error {
	trees, errs := make([]*linkindex.RedirectTree, len(c.pages.urls)), make([]error, len(c.pages.urls))
	var tasks []func()
	for index, url := range c.pages.urls {
		tasks = append(tasks, func() { trees[index], errs[index] = linkindex.GetRedirectTree(ctx, snapshot, url) })
	}
	runConcurrently(tasks...)
	var expected, actual []string
	for index, url := range c.pages.urls {
		if errs[index] != nil {
			return errs[index]
		}
		if target := c.pages.versions[url].RedirectTo; target != "" {
			expected = append(expected, url+" -> "+target)
		}
		for _, source := range trees[index].Sources {
			if source.HopCount == 1 {
				actual = append(actual, source.URL+" -> "+url)
			}
		}
	}
	c.requireEqual("redirects after the upgrade", slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(actual)))
	return nil
}
