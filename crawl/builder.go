package crawl

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"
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
	// MaxMemoryBytes, unless zero, bounds the targets and anchors of a page. Later references count as
	// OverLimit, so the caller must not use a page that has any.
	MaxMemoryBytes int

	sourceURL string
	links     []Link
	// indexByTarget stays empty while targets arrive in ascending order, as they
	// do in a change that was canonical before. Such a page needs no hashing and
	// no sorting.
	indexByTarget map[string]int
	byteCount     int
	stats         LinkStats
	// hasText[i] reports that the anchor of links[i] is text. Only AddElement keeps it.
	hasText []bool
	// order and sortedLinks are scratch space of listSortedLinks.
	order       []int
	sortedLinks []Link
}

var linkBuilderPool = sync.Pool{New: func() any { return new(LinkBuilder) }}

// AcquireLinkBuilder returns a builder that may have the buffers of an earlier page.
func AcquireLinkBuilder() *LinkBuilder {
	builder, _ := linkBuilderPool.Get().(*LinkBuilder)
	return builder
}

// Release ends the use of a result of AcquireLinkBuilder.
func (b *LinkBuilder) Release() {
	b.MaxMemoryBytes = 0
	b.Reset("")
	linkBuilderPool.Put(b)
}

// maxReusedLinkCount bounds the map that Reset keeps, because clearing a map
// takes time proportional to its capacity.
const maxReusedLinkCount = 1500

// Reset discards all links and starts the page sourceURL, which is normalized.
func (b *LinkBuilder) Reset(sourceURL string) {
	if b.indexByTarget == nil || len(b.indexByTarget) > maxReusedLinkCount {
		b.indexByTarget = make(map[string]int, 64)
	}
	clear(b.indexByTarget)
	clear(b.links)
	clear(b.sortedLinks)
	b.hasText = b.hasText[:0]
	b.sourceURL, b.links, b.sortedLinks, b.byteCount, b.stats = sourceURL, b.links[:0], b.sortedLinks[:0], 0, LinkStats{}
}

// AddReference resolves reference against base and adds the result as Add
// does. A reference that does not resolve is counted and dropped.
func (b *LinkBuilder) AddReference(base *urlnorm.Base, reference, anchor string, rel Rel) {
	b.AddValidReference(base, reference, replaceInvalidUTF8(anchor), rel)
}

// AddValidReference is AddReference for an anchor that is known to be valid UTF-8.
func (b *LinkBuilder) AddValidReference(base *urlnorm.Base, reference, anchor string, rel Rel) {
	if target, ok := b.resolveReference(base, reference); ok {
		b.addLink(target, anchor, rel)
	}
}

// AddNormalReference is AddValidReference for a reference that is known to be a normalized URL.
func (b *LinkBuilder) AddNormalReference(target, anchor string, rel Rel) {
	if b.admitReference() {
		b.addLink(target, anchor, rel)
	}
}

// AddElement is AddReference for a link element of an HTML page, with its text and the
// alternative text of its image. The anchor is the first text among the copies of the
// link, or else the first imageText. A page uses AddElement for all links or for none.
func (b *LinkBuilder) AddElement(base *urlnorm.Base, reference, text, imageText string, rel Rel) {
	target, ok := b.resolveReference(base, reference)
	if !ok {
		return
	}
	anchor := replaceInvalidUTF8(cmp.Or(text, imageText))
	switch index := b.addLink(target, anchor, rel); {
	case index == len(b.hasText):
		b.hasText = append(b.hasText, text != "")
	case index >= 0 && !b.hasText[index] && (text != "" || b.links[index].Anchor == ""):
		b.hasText[index] = text != ""
		b.replaceAnchor(&b.links[index], truncateAnchor(anchor))
	}
}

// replaceAnchor keeps the old anchor if the new one would exceed MaxLinkBytesPerPage.
func (b *LinkBuilder) replaceAnchor(link *Link, anchor string) {
	if byteCount := b.byteCount + len(anchor) - len(link.Anchor); byteCount <= MaxLinkBytesPerPage {
		link.Anchor, b.byteCount = anchor, byteCount
	}
}

// admitReference counts a reference past MaxMemoryBytes.
func (b *LinkBuilder) admitReference() bool {
	if b.MaxMemoryBytes > 0 && b.byteCount-len(b.links)*len(b.sourceURL) > b.MaxMemoryBytes {
		b.stats.OverLimit++
		return false
	}
	return true
}

// resolveReference counts a reference that does not resolve.
func (b *LinkBuilder) resolveReference(base *urlnorm.Base, reference string) (target string, ok bool) {
	if !b.admitReference() {
		return "", false
	}
	target, err := base.Resolve(reference)
	switch {
	case err == nil:
		return target, true
	case errors.Is(err, urlnorm.ErrUnsupportedScheme):
		b.stats.UnsupportedScheme++
	case errors.Is(err, urlnorm.ErrTooLong):
		b.stats.TooLong++
	case errors.Is(err, urlnorm.ErrCostLimit):
		b.stats.OverLimit++
	default:
		b.stats.Invalid++
	}
	return "", false
}

// Add adds a link to target, a normalized URL. A self-link is dropped. Among
// copies of one link the first anchor wins, nofollow holds only if every copy
// has it, and the other flags hold if any copy does. The anchor is made valid
// UTF-8 and cut to MaxAnchorBytes. Once a link exceeds a per-page limit, no new
// target is accepted, but copies of the kept links still merge their flags.
func (b *LinkBuilder) Add(target, anchor string, rel Rel) {
	b.addLink(target, replaceInvalidUTF8(anchor), rel)
}

// addLink returns the index of the link in b.links, or -1 if it is dropped. anchor is valid UTF-8.
func (b *LinkBuilder) addLink(target, anchor string, rel Rel) int {
	if target == b.sourceURL {
		b.stats.Self++
		return -1
	}
	if index, found := b.findLink(target); found {
		link := &b.links[index]
		link.Rel = (link.Rel|rel)&^RelNofollow | link.Rel&rel&RelNofollow
		b.stats.Duplicate++
		return index
	}
	anchor = truncateAnchor(anchor)
	byteCount := b.byteCount + len(b.sourceURL) + len(target) + len(anchor)
	if b.stats.OverLimit > 0 || len(b.links) == MaxLinksPerPage || byteCount > MaxLinkBytesPerPage {
		b.stats.OverLimit++
		return -1
	}
	b.byteCount = byteCount
	if len(b.indexByTarget) > 0 {
		b.indexByTarget[target] = len(b.links)
	}
	b.links = append(b.links, Link{URL: target, Anchor: anchor, Rel: rel})
	return len(b.links) - 1
}

func (b *LinkBuilder) findLink(target string) (index int, found bool) {
	if len(b.indexByTarget) == 0 {
		if len(b.links) == 0 || target > b.links[len(b.links)-1].URL {
			return 0, false
		}
		for index := range b.links {
			b.indexByTarget[b.links[index].URL] = index
		}
	}
	index, found = b.indexByTarget[target]
	return index, found
}

// Build sets change.Links, to a new sorted slice or to nil if there is no link,
// and change.Truncated. It returns the counts of the links that were left out.
func (b *LinkBuilder) Build(change *Change) LinkStats {
	stats := b.BuildInPlace(change)
	change.Links = append([]Link(nil), change.Links...)
	return stats
}

// BuildInPlace is like Build, but change.Links is valid only until the next call
// of a method of b.
func (b *LinkBuilder) BuildInPlace(change *Change) LinkStats {
	change.Links = b.listSortedLinks()
	change.Truncated = b.stats.OverLimit > 0
	return b.stats
}

func (b *LinkBuilder) listSortedLinks() []Link {
	if len(b.indexByTarget) == 0 {
		return b.links
	}
	// Sorting indexes moves no pointers, so it runs no write barriers.
	b.order, b.sortedLinks = b.order[:0], b.sortedLinks[:0]
	for index := range b.links {
		b.order = append(b.order, index)
	}
	slices.SortFunc(b.order, func(left, right int) int { return strings.Compare(b.links[left].URL, b.links[right].URL) })
	for _, index := range b.order {
		b.sortedLinks = append(b.sortedLinks, b.links[index])
	}
	return b.sortedLinks
}

func replaceInvalidUTF8(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	return strings.ToValidUTF8(text, "\uFFFD")
}

func truncateAnchor(anchor string) string {
	if len(anchor) <= MaxAnchorBytes {
		return anchor
	}
	end := MaxAnchorBytes
	for !utf8.RuneStart(anchor[end]) {
		end--
	}
	return anchor[:end]
}
