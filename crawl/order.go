package crawl

import (
	"cmp"
	"slices"
	"strings"
)

// CompareVersions is the total order on the changes to one URL: it returns a
// positive number if a wins over b, a negative one if b wins, and 0 only if the
// two are identical. The order is part of the stored format.
//
// The first difference decides, and the greater value wins: CompareRanks, FetchedAt at nanosecond
// precision, Revision, Kind, DeletionReason, RedirectTo, ContentHash, !OmitsLinks, the
// number of links if both omit some, Links, Truncated, Noindex, DeclaredCanonicalURL, Metadata,
// ErasedDigest, LastSeenAt, NotModifiedRevokedBefore, URL. True is greater, and strings compare bytewise.
// Links compare one by one on URL, Anchor and Rel, and a list beats its own prefix.
// The deletion reasons, in descending order, are blocked, non_html, gone, expired and reverted.
func CompareVersions(a, b *Change) int {
	if order := cmp.Or(
		CompareRanks(a, b),
		cmp.Compare(a.FetchedAt.Unix(), b.FetchedAt.Unix()),
		cmp.Compare(a.FetchedAt.Nanosecond(), b.FetchedAt.Nanosecond()),
		cmp.Compare(a.Revision, b.Revision),
		cmp.Compare(a.Kind, b.Kind),
		cmp.Compare(a.DeletionReason.getPrecedence(), b.DeletionReason.getPrecedence()),
		strings.Compare(a.RedirectTo, b.RedirectTo),
		strings.Compare(a.ContentHash, b.ContentHash),
		compareFlags(!a.OmitsLinks, !b.OmitsLinks),
	); order != 0 {
		return order
	}
	if a.OmitsLinks && len(a.Links) != len(b.Links) {
		return cmp.Compare(len(a.Links), len(b.Links))
	}
	if order := slices.CompareFunc(a.Links, b.Links, compareLinks); order != 0 {
		return order
	}
	return cmp.Or(
		compareFlags(a.Truncated, b.Truncated),
		compareFlags(a.Noindex, b.Noindex),
		strings.Compare(a.DeclaredCanonicalURL, b.DeclaredCanonicalURL),
		strings.Compare(a.Metadata, b.Metadata),
		strings.Compare(a.ErasedDigest, b.ErasedDigest),
		a.LastSeenAt.Compare(b.LastSeenAt),
		a.NotModifiedRevokedBefore.Compare(b.NotModifiedRevokedBefore),
		strings.Compare(a.URL, b.URL),
	)
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

func compareLinks(a, b Link) int {
	return cmp.Or(strings.Compare(a.URL, b.URL), strings.Compare(a.Anchor, b.Anchor), cmp.Compare(a.Rel, b.Rel))
}
