package schema

import (
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// A version that blocks have rewritten has rewrittenFlag, and its original fetch time and revision.
// It is a tombstone, or a live page whose encoding is followed by that of a page with the
// hidden links. HiddenLinkTable lists the latter kind, for the sweep of RemoveBlock. A version
// that was ingested with OmitsLinks has that form too, even if it hides no link.

// IsRewritten reports whether version has rewrittenFlag.
func IsRewritten(version client.Cell) bool {
	return len(version.Value) >= FixedHeaderBytes && version.Value[1]&rewrittenFlag != 0
}

// HasHiddenLinks reports whether the version has links that ReadLink omits.
func (d *PageDecoder) HasHiddenLinks() bool {
	return d.Kind == crawl.KindLive && d.flags&rewrittenFlag != 0
}

// BuildHiddenLinkKey returns the empty cell that exists while the page url has hidden links.
func BuildHiddenLinkKey(url string) client.Key {
	return client.Key{Table: HiddenLinkTable, Row: EncodeURLKey(url), Column: ValueColumn}
}

// DecodeOriginalPage is decodePage with the hidden links included.
func DecodeOriginalPage(url string, value []byte) (*crawl.Change, error) {
	var decoder PageDecoder
	change, err := decoder.ReadPage(url, value)
	if err == nil && change.OmitsLinks {
		decoder.restoreHiddenLinks(change)
	}
	return change, err
}

// restoreHiddenLinks turns the last result of ReadPage into the version as it was ingested.
func (d *PageDecoder) restoreHiddenLinks(change *crawl.Change) {
	change.OmitsLinks = d.originalOmitsLinks
	change.Links = append(change.Links, d.HiddenLinks...)
	slices.SortFunc(change.Links, compareLinkTargets)
}

// OmitsOnlyHiddenLinks reports whether the version incoming is stored without some of the links
// that it hides, as an export without OmitsLinks shows it. Such a replay must not replace the
// only copy of those links.
func OmitsOnlyHiddenLinks(url string, incoming, stored []byte) bool {
	if !IsRewritten(client.Cell{Value: stored}) || !HasEqualFetchTime(incoming, stored) {
		return false
	}
	var decoder PageDecoder
	visible, storedError := decoder.ReadPage(url, stored)
	change, incomingError := decodePage(url, incoming)
	if storedError != nil || incomingError != nil || decoder.originalOmitsLinks {
		return false
	}
	visible.OmitsLinks = false
	change.Links = slices.DeleteFunc(change.Links, func(link crawl.Link) bool {
		index, isHidden := slices.BinarySearchFunc(decoder.HiddenLinks, link, compareLinkTargets)
		return isHidden && decoder.HiddenLinks[index] == link
	})
	return crawl.CompareVersions(change, visible) == 0
}

func compareLinkTargets(a, b crawl.Link) int { return strings.Compare(a.URL, b.URL) }
