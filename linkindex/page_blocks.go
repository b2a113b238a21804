package linkindex

import (
	"context"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// PageBlocks describes how blocks affect one page.
type PageBlocks struct {
	// Blocks match the page's URL.
	Blocks []Block
	// IsApplying reports that there are Blocks, and none has reached all pages yet.
	IsApplying bool
	// HiddenLinkCount counts the links of its indexed version that are hidden, and LinkBlocks match those.
	HiddenLinkCount int
	LinkBlocks      []Block
}

// GetPageBlocks takes a normalized URL, and reads the whole block list.
func (x *Index) GetPageBlocks(ctx context.Context, reader client.Reader, url string) (PageBlocks, error) {
	hiddenLinks, err := readHiddenLinks(ctx, reader, url)
	if err != nil {
		return PageBlocks{}, err
	}
	blocks, err := ListBlocks(ctx, reader)
	if err != nil {
		return PageBlocks{}, err
	}
	matcher := blocklist.Matcher{Set: blocklist.NewSet(blocks, BlockApplying, BlockActive), Resolver: x.metadata.GetDomains()}
	result := PageBlocks{Blocks: matcher.ListMatches(url), HiddenLinkCount: len(hiddenLinks)}
	active := blocklist.Matcher{Set: blocklist.NewSet(blocks, BlockActive), Resolver: matcher.Resolver}
	result.IsApplying = len(result.Blocks) > 0 && !active.MatchesURL(url)
	for _, link := range hiddenLinks {
		for _, block := range matcher.ListMatches(link.URL) {
			if !slices.Contains(result.LinkBlocks, block) {
				result.LinkBlocks = append(result.LinkBlocks, block)
			}
		}
	}
	return result, nil
}

func readHiddenLinks(ctx context.Context, reader client.Reader, url string) ([]crawl.Link, error) {
	keys, err := schema.BuildURLKeys(schema.PageTable, []string{url}, schema.IndexedColumn)
	if err != nil {
		return nil, err
	}
	cells, err := reader.BatchGet(ctx, keys)
	if err != nil || !schema.IsRewritten(cells[0]) {
		return nil, err
	}
	var decoder schema.PageDecoder
	if _, err := decoder.ReadPage(url, cells[0].Value); err != nil {
		return nil, &MalformedRowError{Key: cells[0].Key, Cause: err}
	}
	return decoder.HiddenLinks, nil
}
