package crawl

import (
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// LinkStats counts the link occurrences that did not become a Link, by cause.
type LinkStats struct {
	// Invalid counts targets that do not parse or have an invalid host.
	Invalid int
	// UnsupportedScheme counts targets that are neither http nor https.
	UnsupportedScheme int
	// TooLong counts targets longer than MaxURLBytes.
	TooLong int
	// OverLimit counts targets past MaxLinksPerPage or MaxLinkBytesPerPage.
	OverLimit int
	// Self counts links from a page to itself.
	Self int
	// Duplicate counts further copies of a link, merged into the first.
	Duplicate int
}

// Add adds the counts of other to s.
func (s *LinkStats) Add(other LinkStats) {
	s.Invalid += other.Invalid
	s.UnsupportedScheme += other.UnsupportedScheme
	s.TooLong += other.TooLong
	s.OverLimit += other.OverLimit
	s.Self += other.Self
	s.Duplicate += other.Duplicate
}

// CountDropped returns the number of links whose target was unusable or past a
// limit. It excludes Self and Duplicate, which lose no information.
func (s *LinkStats) CountDropped() int {
	return s.Invalid + s.UnsupportedScheme + s.TooLong + s.OverLimit
}

// LinkBuilder applies the link rules to the links of one page, which are added
// in document order. Call Reset before each page, the first included. A
// LinkBuilder is not safe for concurrent use.
type LinkBuilder struct {
	sourceURL     string
	links         []Link
	indexByTarget map[string]int
	byteCount     int
	stats         LinkStats
}

// maxReusedLinkCount bounds the map that Reset keeps, because clearing a map
// takes time proportional to its capacity.
const maxReusedLinkCount = 400

// Reset discards all links and starts the page sourceURL, which is normalized.
func (b *LinkBuilder) Reset(sourceURL string) {
	if b.indexByTarget == nil || len(b.links) > maxReusedLinkCount {
		b.indexByTarget, b.links = make(map[string]int, 64), make([]Link, 0, 64)
	}
	clear(b.indexByTarget)
	clear(b.links)
	*b = LinkBuilder{sourceURL: sourceURL, links: b.links[:0], indexByTarget: b.indexByTarget}
}

// AddReference resolves reference against base and adds the result as Add
// does. A reference that does not resolve is counted and dropped.
func (b *LinkBuilder) AddReference(base *urlnorm.Base, reference, anchor string, rel Rel) {
	target, err := base.Resolve(reference)
	switch {
	case err == nil:
		b.Add(target, anchor, rel)
	case errors.Is(err, urlnorm.ErrUnsupportedScheme):
		b.stats.UnsupportedScheme++
	case errors.Is(err, urlnorm.ErrTooLong):
		b.stats.TooLong++
	default:
		b.stats.Invalid++
	}
}

// Add adds a link to target, a normalized URL. A self-link is dropped. Among
// copies of one link the first anchor wins, nofollow holds only if every copy
// has it, and the other flags hold if any copy does. The anchor is made valid
// UTF-8 and cut to MaxAnchorBytes. Once a link exceeds a per-page limit, no new
// target is accepted, but copies of the kept links still merge their flags.
func (b *LinkBuilder) Add(target, anchor string, rel Rel) {
	if target == b.sourceURL {
		b.stats.Self++
		return
	}
	if index, found := b.indexByTarget[target]; found {
		link := &b.links[index]
		link.Rel = (link.Rel|rel)&^RelNofollow | link.Rel&rel&RelNofollow
		b.stats.Duplicate++
		return
	}
	anchor = sanitizeAnchor(anchor)
	byteCount := b.byteCount + len(b.sourceURL) + len(target) + len(anchor)
	if b.stats.OverLimit > 0 || len(b.links) == MaxLinksPerPage || byteCount > MaxLinkBytesPerPage {
		b.stats.OverLimit++
		return
	}
	b.byteCount = byteCount
	b.indexByTarget[target] = len(b.links)
	b.links = append(b.links, Link{URL: target, Anchor: anchor, Rel: rel})
}

// Build sets change.Links, to a new sorted slice or to nil if there is no link,
// and change.Truncated. It returns the counts of the links that were left out.
func (b *LinkBuilder) Build(change *Change) LinkStats {
	change.Links = append([]Link(nil), b.links...)
	slices.SortFunc(change.Links, func(a, b Link) int { return strings.Compare(a.URL, b.URL) })
	change.Truncated = b.stats.OverLimit > 0
	return b.stats
}

func sanitizeAnchor(anchor string) string {
	if !utf8.ValidString(anchor) {
		anchor = strings.ToValidUTF8(anchor, "\uFFFD")
	}
	if len(anchor) <= MaxAnchorBytes {
		return anchor
	}
	end := MaxAnchorBytes
	for !utf8.RuneStart(anchor[end]) {
		end--
	}
	return anchor[:end]
}
