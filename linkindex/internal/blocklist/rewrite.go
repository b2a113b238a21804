package blocklist

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// ApplyBlocks rewrites the source versions among cells, a result of schema.ReadVersions, both
// there and in transaction. writtenBytes counts each rewritten version twice, since the indexed
// cell cannot refer to an uncommitted one.
func (c *Cache) ApplyBlocks(ctx context.Context, transaction client.ReadWriter, cells []client.Cell) (writtenBytes int, _ error) {
	firstRow := ""
	if len(cells) > 0 {
		firstRow = cells[0].Row
	}
	list, err := c.lockBlockList(ctx, transaction, firstRow)
	if err != nil {
		return 0, err
	}
	rewriter := pageRewriter{Matcher: c.newBlockMatcher(list.enforced)}
	for pair := range slices.Chunk(cells, 2) {
		source := pair[0]
		if !source.Exists || (rewriter.IsEmpty() && !schema.IsRewritten(source)) {
			continue
		}
		value, err := rewriter.rewritePage(source)
		if err != nil {
			return 0, fmt.Errorf("index page %s: %w", schema.GetRowURL(source.Row), err)
		}
		if !bytes.Equal(value, source.Value) {
			writtenBytes += 2 * len(value)
			if err := schema.CheckBatchWriteBytes(len(cells)/2, writtenBytes); err != nil {
				return 0, err
			}
			pair[0] = client.Cell{Key: source.Key, Value: value, Exists: true}
			transaction.Set(source.Key, value)
		}
	}
	return writtenBytes, nil
}

type pageRewriter struct {
	Matcher
	page schema.PageDecoder
}

// rewritePage returns the form of a version under the blocks. It is idempotent.
func (r *pageRewriter) rewritePage(version client.Cell) ([]byte, error) {
	url, isValid := schema.DecodeURLKey(version.Row)
	if !isValid {
		return nil, &schema.MalformedRowError{Key: version.Key}
	}
	if err := r.page.ReadHeader(url, version.Value); err != nil || r.page.Kind == crawl.KindDeleted {
		return version.Value, err
	}
	if r.MatchesURL(url) {
		// The original wins the tie, so it can be ingested again once the block is removed.
		tombstone, err := schema.BuildBlockTombstone(url, version.Value)
		if err != nil {
			return nil, err
		}
		return schema.EncodePage(tombstone), nil
	}
	needsRewrite := r.page.HasHiddenLinks()
	for !needsRewrite && r.page.ReadLink() {
		needsRewrite = r.MatchesURL(schema.AliasString(r.page.Target))
	}
	if !needsRewrite {
		return version.Value, r.page.Err
	}
	visible, err := schema.DecodeOriginalPage(url, version.Value)
	if err != nil {
		return nil, err
	}
	var hiddenLinks []crawl.Link
	links := visible.Links
	visible.Links = nil
	for _, link := range links {
		if r.MatchesURL(link.URL) {
			hiddenLinks = append(hiddenLinks, link)
		} else {
			visible.Links = append(visible.Links, link)
		}
	}
	return schema.EncodePageWithHiddenLinks(visible, hiddenLinks), nil
}
