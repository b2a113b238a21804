package linkindex

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// A version that blocks have rewritten has rewrittenFlag, and its original fetch time.
// It is a tombstone, or a live page whose encoding is followed by that of a page with the
// hidden links. hiddenLinkTable lists the latter kind, for the sweep of RemoveBlock. A version
// that was ingested with OmitsLinks has that form too, even if it hides no link.

func isRewritten(version client.Cell) bool {
	return len(version.Value) >= fixedHeaderBytes && version.Value[1]&rewrittenFlag != 0
}

func (d *pageDecoder) hasHiddenLinks() bool {
	return d.kind == crawl.KindLive && d.flags&rewrittenFlag != 0
}

func buildHiddenLinkKey(url string) client.Key {
	return client.Key{Table: hiddenLinkTable, Row: encodeURLKey(url), Column: valueColumn}
}

// applyBlocks rewrites the source versions among cells, a result of readVersions, both
// there and in transaction. writtenBytes counts each rewritten version twice, since the indexed
// cell cannot refer to an uncommitted one.
func (c *blockListCache) applyBlocks(ctx context.Context, transaction client.ReadWriter, cells []client.Cell) (writtenBytes int, _ error) {
	firstRow := ""
	if len(cells) > 0 {
		firstRow = cells[0].Row
	}
	list, err := c.lockBlockList(ctx, transaction, firstRow)
	if err != nil {
		return 0, err
	}
	rewriter := pageRewriter{blockMatcher: c.newBlockMatcher(list.enforced)}
	for pair := range slices.Chunk(cells, 2) {
		source := pair[0]
		if !source.Exists || (rewriter.isEmpty() && !isRewritten(source)) {
			continue
		}
		value, err := rewriter.rewritePage(source)
		if err != nil {
			return 0, fmt.Errorf("index page %s: %w", GetRowURL(source.Row), err)
		}
		if !bytes.Equal(value, source.Value) {
			writtenBytes += 2 * len(value)
			if err := checkBatchWriteBytes(len(cells)/2, writtenBytes); err != nil {
				return 0, err
			}
			pair[0] = client.Cell{Key: source.Key, Value: value, Exists: true}
			transaction.Set(source.Key, value)
		}
	}
	return writtenBytes, nil
}

type pageRewriter struct {
	blockMatcher
	page pageDecoder
}

// rewritePage returns the form of a version under the blocks. It is idempotent.
func (r *pageRewriter) rewritePage(version client.Cell) ([]byte, error) {
	url, isValid := decodeURLKey(version.Row)
	if !isValid {
		return nil, &MalformedRowError{Key: version.Key}
	}
	if err := r.page.readHeader(url, version.Value); err != nil || r.page.kind == crawl.KindDeleted {
		return version.Value, err
	}
	if r.matchesURL(url) {
		// The original wins the tie, so it can be ingested again once the block is removed.
		return markRewritten(encodePage(&crawl.Change{URL: url, FetchedAt: r.page.getChange(url).FetchedAt, Kind: crawl.KindDeleted})), nil
	}
	needsRewrite := r.page.hasHiddenLinks()
	for !needsRewrite && r.page.readLink() {
		needsRewrite = r.matchesURL(aliasString(r.page.target))
	}
	if !needsRewrite {
		return version.Value, r.page.err
	}
	visible, err := decodeOriginalPage(url, version.Value)
	if err != nil {
		return nil, err
	}
	var hiddenLinks []crawl.Link
	links := visible.Links
	visible.Links = nil
	for _, link := range links {
		if r.matchesURL(link.URL) {
			hiddenLinks = append(hiddenLinks, link)
		} else {
			visible.Links = append(visible.Links, link)
		}
	}
	return encodePageWithHiddenLinks(visible, hiddenLinks), nil
}

func markRewritten(value []byte) []byte {
	value[1] |= rewrittenFlag
	return value
}

// decodeOriginalPage is decodePage with the hidden links included.
func decodeOriginalPage(url string, value []byte) (*crawl.Change, error) {
	var decoder pageDecoder
	change, err := decoder.readPage(url, value)
	if err == nil && change.OmitsLinks {
		change.OmitsLinks = decoder.originalOmitsLinks
		change.Links = append(change.Links, decoder.hiddenLinks...)
		slices.SortFunc(change.Links, compareLinkTargets)
	}
	return change, err
}

// omitsOnlyHiddenLinks reports whether the version incoming is stored without some of the links
// that it hides, as an export without OmitsLinks shows it. Such a replay must not replace the
// only copy of those links.
func omitsOnlyHiddenLinks(url string, incoming, stored []byte) bool {
	if !isRewritten(client.Cell{Value: stored}) || !hasEqualFetchTime(incoming, stored) {
		return false
	}
	var decoder pageDecoder
	visible, storedError := decoder.readPage(url, stored)
	change, incomingError := decodePage(url, incoming)
	if storedError != nil || incomingError != nil || decoder.originalOmitsLinks {
		return false
	}
	visible.OmitsLinks = false
	change.Links = slices.DeleteFunc(change.Links, func(link crawl.Link) bool {
		index, isHidden := slices.BinarySearchFunc(decoder.hiddenLinks, link, compareLinkTargets)
		return isHidden && decoder.hiddenLinks[index] == link
	})
	return crawl.CompareVersions(change, visible) == 0
}

func compareLinkTargets(a, b crawl.Link) int { return strings.Compare(a.URL, b.URL) }
