package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// modelBlock matches the URLs of the model that start with urlPrefix.
type modelBlock struct {
	arguments []string
	urlPrefix string
	isActive  bool
}

func (b *modelBlock) getPattern() string { return b.arguments[len(b.arguments)-1] }

// blockScenario adds and removes overlapping blocks concurrently.
type blockScenario struct {
	*scenario
	blocks []*modelBlock
	// needsIngest has the pages that a block has matched since they were last ingested without one.
	needsIngest map[string]bool
}

func prepareBlocks(c *scenario) (runRound func()) {
	b := &blockScenario{scenario: c, needsIngest: map[string]bool{}, blocks: []*modelBlock{
		{arguments: []string{"--domain", "site0.com"}, urlPrefix: "https://www.site0.com/"},
		{arguments: []string{"--url-prefix", "https://www.site0.com/1/"}, urlPrefix: "https://www.site0.com/1/"},
		{arguments: []string{"--url-prefix", "https://www.site1.com/2/"}, urlPrefix: "https://www.site1.com/2/"},
		{arguments: []string{"https://www.site2.com/0/3"}, urlPrefix: "https://www.site2.com/0/3"},
	}}
	c.pages.ingestAllPages()
	b.changeBlocks(drawSubset(c.random, b.blocks, 2))
	return b.runRound
}

func (b *blockScenario) isBlocked(url string) bool {
	return slices.ContainsFunc(b.blocks, func(block *modelBlock) bool { return block.isActive && strings.HasPrefix(url, block.urlPrefix) })
}

func (b *blockScenario) runRound() {
	changedBlocks := drawSubset(b.random, b.blocks, 1+b.random.IntN(3))
	if b.random.IntN(2) == 0 {
		// Without an ingest there is no wait, so the commands alone must have completed the changes.
		b.changeBlocks(changedBlocks)
	} else {
		changes := b.pages.drawVersions(b.pages.drawURLs(24))
		runConcurrently(func() { b.changeBlocks(changedBlocks) }, func() { b.pages.ingestGradually(changes) })
		b.pages.waitForIndex()
	}
	b.compareViews()

	// A replay of the same version returns an unblocked page, and no blocked one.
	var replayed []modelPage
	for _, url := range slices.Sorted(maps.Keys(b.needsIngest)) {
		replayed = append(replayed, b.pages.versions[url])
		if !b.isBlocked(url) {
			delete(b.needsIngest, url)
		}
	}
	b.pages.ingestChanges(replayed...)
	b.pages.waitForIndex()
	b.compareViews()
}

func (b *blockScenario) changeBlocks(blocks []*modelBlock) {
	var tasks []func()
	for _, block := range blocks {
		block.isActive = !block.isActive
		tasks = append(tasks, func() { b.changeBlock(block) })
	}
	for _, url := range b.pages.urls {
		if b.isBlocked(url) {
			b.needsIngest[url] = true
		}
	}
	runConcurrently(tasks...)
	for _, block := range b.blocks {
		b.requireEqual("whether a block is listed", block.isActive, b.waitForBlockState(block) == linkindex.BlockActive)
	}
}

func (b *blockScenario) changeBlock(block *modelBlock) {
	arguments := append([]string{"unblock"}, block.arguments...)
	if block.isActive {
		arguments[0] = "block"
	}
	if b.random.IntN(3) == 0 {
		if isInterrupted, err := b.interruptCommand(arguments...); err != nil {
			b.abort(err)
		} else if !isInterrupted {
			return
		}
		// The gateway must complete a change that has begun.
		b.waitForBlockState(block)
	}
	b.requireCommand(arguments...)
}

// waitForBlockState returns once block is active, or absent.
func (b *blockScenario) waitForBlockState(block *modelBlock) (state linkindex.BlockState) {
	b.requireProgress("complete the change of "+block.getPattern(), func(ctx context.Context) error {
		response, err := b.crawl.Gateway.ListBlocks(ctx)
		if err != nil {
			return err
		}
		state = ""
		if index := slices.IndexFunc(response.Blocks, func(status api.BlockStatus) bool { return status.Pattern == block.getPattern() }); index >= 0 {
			state = linkindex.BlockState(response.Blocks[index].State)
		}
		if state != "" && state != linkindex.BlockActive {
			return fmt.Errorf("the state is %s", state)
		}
		return nil
	})
	return state
}

func (b *blockScenario) compareViews() {
	exportDirectory, exportedPages := b.pages.exportViews()
	expected := map[string]modelPage{}
	for url, page := range b.pages.versions {
		// A version that arrives during a block can be skipped, so the tombstone has the time of any version.
		// One that arrives during its removal can also be indexed, and is then the latest.
		if exported := exportedPages[url]; b.isBlocked(url) || (b.needsIngest[url] && exported.Deleted) {
			b.requireEqual("whether a tombstone is dated after its page", false, exported.FetchedAt.After(page.FetchedAt))
			page = modelPage{URL: url, FetchedAt: exported.FetchedAt, Deleted: true}
		}
		page.Links = slices.DeleteFunc(slices.Clone(page.Links), b.isBlocked)
		expected[url] = page
	}
	b.pages.compareExport(exportDirectory, expected)
}
