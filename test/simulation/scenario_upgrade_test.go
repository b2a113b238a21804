package simulation

import (
	"context"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex"
)

// prepareSchemaUpgrade returns the index to schema version 1, and lets the gateway upgrade it under load.
func prepareSchemaUpgrade(c *scenario) (runRound func()) {
	c.pages.ingestAllPages()
	return func() {
		c.commitOnce(downgradeSchema)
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
	}
}

func downgradeSchema(ctx context.Context, transaction client.ReadWriter) error {
	transaction.Set(client.Key{Table: linkindex.MetadataTable, Row: "schema_version", Column: "v"}, []byte("1"))
	for cell, err := range transaction.Scan(ctx, client.Range{Table: "rd"}) {
		if err != nil {
			return err
		}
		transaction.Delete(cell.Key)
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
