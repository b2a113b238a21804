package ranking

import (
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// Kind is a kind of Quantity. The values are part of the stored format.
type Kind byte

// Key is the URL of a target for these kinds.
const (
	KindExternalLinks Kind = iota
	KindFollowedLinks
	KindReferringDomains
	KindPageState
	kindOverflowAnchors
	// KindAnchorLinks has an anchor as its Subkey.
	KindAnchorLinks
	// KindSourceLinks has a source domain as its Subkey.
	KindSourceLinks
)

// Key is a target domain for these kinds. The first three have a source domain as their Subkey.
const (
	KindPairLinks Kind = KindSourceLinks + 1 + iota
	KindPairFollowedLinks
	kindOverflowTargets
	kindDomainReferrers
	// kindRankedURLs has a position as its Subkey.
	kindRankedURLs
)

// No update has these kinds.
const (
	// kindIndexRow is 1 for the row Subkey of the table Key, which is rankTable or anchorOrderTable.
	kindIndexRow Kind = kindRankedURLs + 1 + iota
	// kindQueuedCells counts the cells of updates in the bucket Key.
	kindQueuedCells
	// KindCount is the number of kinds.
	KindCount
)

// viewNames has the name of each Kind in the report of a verification.
var viewNames = []string{
	"link_features.external_inlinks", "link_features.followed_external_inlinks", "link_features.referring_domains", "link_features.state",
	"link_features.overflow_anchors", "link_features.anchors", "link_features.source_domains",
	"domain_links.links", "domain_links.followed_links", "domain_links.overflow_targets", "domains.referring_domains", "domains.ranked_urls",
	"ranking_order", "ranking_queue",
}

// GetViewName returns the name of k in the report of a verification.
func (k Kind) GetViewName() string { return viewNames[k] }

// FindKind inverts Kind.GetViewName.
func FindKind(viewName string) (_ Kind, isFound bool) {
	index := slices.Index(viewNames, viewName)
	return Kind(index), index >= 0
}

func (k Kind) hasTargetKey() bool { return k <= KindSourceLinks }

// Quantity names one stored number, independently of the layout of its table. Updates add to it.
type Quantity struct {
	Kind        Kind
	Key, Subkey string
}

// String names the quantity, without its kind, for a human reader.
func (q Quantity) String() string {
	switch q.Kind {
	case KindSourceLinks, KindPairLinks, KindPairFollowedLinks, kindOverflowTargets:
		return q.Key + " from " + q.Subkey
	case KindAnchorLinks, kindRankedURLs, kindIndexRow:
		return fmt.Sprintf("%s %q", q.Key, q.Subkey)
	default:
		return q.Key
	}
}

// PageState classifies a URL by its indexed version. The values are part of the stored format.
type PageState int64

const (
	// PageAbsent is a URL without an indexed version, or whose page a revert has removed.
	PageAbsent PageState = iota
	// PageFetched is a live page, a redirect, or a deletion for any other reason but crawl.DeletionGone.
	PageFetched
	// PageGone is a deletion for the reason crawl.DeletionGone.
	PageGone
)

// GetPageState returns the state of the version whose header page has read.
func GetPageState(page *schema.PageDecoder) PageState {
	switch {
	case page.Kind == 0 || page.DeletionReason == crawl.DeletionReverted:
		return PageAbsent
	case page.Kind == crawl.KindDeleted && page.DeletionReason == crawl.DeletionGone:
		return PageGone
	default:
		return PageFetched
	}
}

func (s PageState) getList() rankedList {
	switch {
	case s <= PageAbsent:
		return absentURLList
	case s == PageFetched:
		return fetchedURLList
	default:
		return goneURLList
	}
}

// IsFollowed reports whether rel has none of nofollow, ugc and sponsored.
func IsFollowed(rel crawl.Rel) bool {
	return rel&(crawl.RelNofollow|crawl.RelUGC|crawl.RelSponsored) == 0
}
