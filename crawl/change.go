// Package crawl defines the page change, the unit of input of the link index.
// Its subpackages read changes from files and generate synthetic ones.
package crawl

import (
	"strings"
	"time"
)

// Kind says what a fetch found. Among changes to one URL with the same fetch
// time and revision, the greater Kind wins. The values are part of the stored format.
type Kind uint8

// The kinds of page change.
const (
	KindDeleted  Kind = 1
	KindRedirect Kind = 2
	KindLive     Kind = 3
	// KindNotModified is a not-modified record: a fetch that found the URL unchanged, such as a 304. It
	// is not a version of the page, and only postpones its expiry.
	KindNotModified Kind = 4
)

// Rel is a set of link flags. The values are part of the stored format.
type Rel uint8

// The link flags.
const (
	RelNofollow Rel = 1 << iota
	RelUGC
	RelSponsored
)

// Link is one outgoing link of a live page.
type Link struct {
	// URL is the normalized target.
	URL    string
	Anchor string
	Rel    Rel
}

// Change is one version of a page, in canonical form: every URL is normalized
// and every limit is applied.
type Change struct {
	URL       string
	FetchedAt time.Time
	// Revision orders the changes with one FetchedAt, so that a corrected parse of a fetch
	// replaces the original. It is zero for KindNotModified.
	Revision int64
	// Revocation is zero unless a revert has restored this version.
	Revocation Revocation
	Kind       Kind
	// DeletionReason is zero unless Kind is KindDeleted.
	DeletionReason DeletionReason
	// ErasedDigest identifies the version that a block has replaced by this tombstone, or the complete
	// version of a page with OmitsLinks. It is stored from cluster version 8 on.
	ErasedDigest string
	// LastSeenAt is the time of a later not-modified record of a live page or a redirect, or zero.
	LastSeenAt time.Time
	// NotModifiedRevokedBefore is zero unless a revert has revoked the not-modified records before
	// that time, and has restored LastSeenAt. It is set only if it is after FetchedAt.
	NotModifiedRevokedBefore time.Time
	// RedirectTo is set only for KindRedirect.
	RedirectTo string
	// ContentHash is empty for a page that belongs to no cluster.
	ContentHash string
	// Links is sorted bytewise by URL and has no duplicate target and no
	// self-link. It is empty unless Kind is KindLive.
	Links []Link
	// Truncated reports that Links may be incomplete: links past the per-page limit
	// were dropped, or the crawler cut the page at its size limit.
	Truncated bool

	// The remaining fields are zero unless Kind is KindLive.

	// OmitsLinks reports that the fetch had further links, which a block has hidden. Such a
	// change loses the tie against the complete one.
	OmitsLinks bool
	// Noindex reports that the page asks search engines not to show it. Its links still count.
	Noindex bool
	// DeclaredCanonicalURL is the normalized target of the page's canonical link, or empty.
	DeclaredCanonicalURL string
	// Metadata is opaque UTF-8 text from the crawler.
	Metadata string
}

// Clone returns a copy of c that shares no memory with it. The strings of the
// copy share one allocation, and its Links is nil if there is no link.
func (c *Change) Clone() Change {
	byteCount := len(c.URL) + len(c.RedirectTo) + len(c.ContentHash) + len(c.DeclaredCanonicalURL) + len(c.Metadata)
	for index := range c.Links {
		byteCount += len(c.Links[index].URL) + len(c.Links[index].Anchor)
	}
	var text strings.Builder
	text.Grow(byteCount)
	cloneString := func(value string) string {
		text.WriteString(value)
		return text.String()[text.Len()-len(value):]
	}
	clone := *c
	clone.URL, clone.RedirectTo, clone.ContentHash = cloneString(c.URL), cloneString(c.RedirectTo), cloneString(c.ContentHash)
	clone.DeclaredCanonicalURL, clone.Metadata = cloneString(c.DeclaredCanonicalURL), cloneString(c.Metadata)
	clone.ErasedDigest = strings.Clone(c.ErasedDigest)
	clone.Links = append([]Link(nil), c.Links...)
	for index := range clone.Links {
		link := &clone.Links[index]
		link.URL, link.Anchor = cloneString(link.URL), cloneString(link.Anchor)
	}
	return clone
}
