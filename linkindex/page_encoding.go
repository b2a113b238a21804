package linkindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// A page version is stored in this format. A string is a uvarint length and its
// bytes. The URL is not stored, since the row key holds it.
//
//	byte     pageFormat
//	byte     crawl.Kind, plus the flags below
//	int64    fetch time in Unix nanoseconds, big-endian
//	string   redirect target
//	string   content hash
//	string   with canonicalFlag: declared canonical URL, or empty for the page URL
//	string   with metadataFlag: metadata
//	uvarint  number of links; then for each link, in order of target:
//	uvarint    length of the prefix shared with the previous target (or the page URL)
//	string     rest of the target
//	uvarint    anchor length << relBitCount | crawl.Rel
//	bytes      anchor
//	bytes    with rewrittenFlag, in a live page: an encoded page that has the hidden links,
//	         and truncatedFlag if the version was ingested with crawl.Change.OmitsLinks
const (
	pageFormat       = 1
	truncatedFlag    = 0x80
	noindexFlag      = 0x40
	canonicalFlag    = 0x20
	metadataFlag     = 0x10
	rewrittenFlag    = 0x08
	kindMask         = 0x07
	fetchTimeOffset  = 2
	fixedHeaderBytes = fetchTimeOffset + 8
	relBitCount      = 3
	relMask          = 1<<relBitCount - 1
	minLinkBytes     = 3
)

var errInvalidPageEncoding = errors.New("invalid page encoding")

var pageBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// encodePage returns the stored form of change. Equal changes have equal encodings.
func encodePage(change *crawl.Change) []byte { return encodePageWithHiddenLinks(change, nil) }

// encodePageWithHiddenLinks returns the stored form of a version that has both the links of
// change and hiddenLinks.
func encodePageWithHiddenLinks(change *crawl.Change, hiddenLinks []crawl.Link) []byte {
	buffer, _ := pageBufferPool.Get().(*[]byte)
	defer pageBufferPool.Put(buffer)
	*buffer = appendPage((*buffer)[:0], change)
	if change.OmitsLinks || len(hiddenLinks) > 0 {
		hidden := &crawl.Change{URL: change.URL, FetchedAt: change.FetchedAt, Kind: crawl.KindLive, Links: hiddenLinks, Truncated: change.OmitsLinks}
		*buffer = markRewritten(appendPage(*buffer, hidden))
	}
	return bytes.Clone(*buffer)
}

func appendPage(value []byte, change *crawl.Change) []byte {
	flags := byte(change.Kind)
	if change.Truncated {
		flags |= truncatedFlag
	}
	if change.Noindex {
		flags |= noindexFlag
	}
	if change.DeclaredCanonicalURL != "" {
		flags |= canonicalFlag
	}
	if change.Metadata != "" {
		flags |= metadataFlag
	}
	value = append(value, pageFormat, flags)
	value = binary.BigEndian.AppendUint64(value, uint64(change.FetchedAt.UnixNano()))
	value = appendString(value, change.RedirectTo)
	value = appendString(value, change.ContentHash)
	switch change.DeclaredCanonicalURL {
	case "":
	case change.URL:
		value = appendString(value, "")
	default:
		value = appendString(value, change.DeclaredCanonicalURL)
	}
	if change.Metadata != "" {
		value = appendString(value, change.Metadata)
	}
	value = binary.AppendUvarint(value, uint64(len(change.Links)))
	previous := change.URL
	for _, link := range change.Links {
		sharedLength := countSharedBytes(previous, link.URL)
		value = binary.AppendUvarint(value, uint64(sharedLength))
		value = appendString(value, link.URL[sharedLength:])
		value = binary.AppendUvarint(value, uint64(len(link.Anchor))<<relBitCount|uint64(link.Rel))
		value = append(value, link.Anchor...)
		previous = link.URL
	}
	return value
}

func appendString(value []byte, text string) []byte {
	return append(binary.AppendUvarint(value, uint64(len(text))), text...)
}

// pageDecoder reads an encoded page link by link without allocating. Its slices
// alias the encoded value, except target, which the next readLink overwrites.
type pageDecoder struct {
	kind        crawl.Kind
	flags       byte
	fetchedAt   int64
	redirectTo  []byte
	contentHash []byte
	canonical   []byte
	metadata    []byte
	linkCount   int

	// The link that readLink decoded last.
	target []byte
	anchor []byte
	rel    crawl.Rel

	// hiddenLinks is set once readLink has passed the last link.
	hiddenLinks []crawl.Link
	// originalOmitsLinks is set with it, and reports that the version lacks further links.
	originalOmitsLinks bool

	url             string
	unread          []byte
	unreadLinkCount int
	// err is the first decoding error.
	err error
}

// resetAbsent makes d describe a page that has no version: kind 0 and no links.
func (d *pageDecoder) resetAbsent() { *d = pageDecoder{target: d.target[:0]} }

// readHeader starts decoding value, a version of the page url.
func (d *pageDecoder) readHeader(url string, value []byte) error {
	if d.readSummary(url, value) == nil && d.linkCount > len(d.unread)/minLinkBytes {
		d.setError("%d links cannot fit in %d bytes", d.linkCount, len(d.unread))
	}
	return d.err
}

// readSummary is readHeader for a value whose links may be cut off.
func (d *pageDecoder) readSummary(url string, value []byte) error {
	*d = pageDecoder{url: url, target: append(d.target[:0], url...)}
	if d.fetchedAt, d.err = decodeFetchTime(value); d.err != nil {
		return d.err
	}
	d.kind, d.flags = crawl.Kind(value[1]&kindMask), value[1]
	if d.kind < crawl.KindDeleted || d.kind > crawl.KindLive {
		d.setError("unknown kind %d", d.kind)
	}
	d.unread = value[fixedHeaderBytes:]
	d.redirectTo = d.readBytes(d.readUvarint())
	d.contentHash = d.readBytes(d.readUvarint())
	if d.flags&canonicalFlag != 0 {
		d.canonical = d.readBytes(d.readUvarint())
	}
	if d.flags&metadataFlag != 0 {
		d.metadata = d.readBytes(d.readUvarint())
	}
	if linkCount := d.readUvarint(); linkCount > crawl.MaxLinksPerPage {
		d.setError("%d links exceed the limit of %d", linkCount, crawl.MaxLinksPerPage)
	} else {
		d.linkCount, d.unreadLinkCount = int(linkCount), int(linkCount)
	}
	return d.err
}

// decodeFetchTime returns the fetch time of an encoded page in Unix nanoseconds.
func decodeFetchTime(value []byte) (int64, error) {
	if len(value) < fixedHeaderBytes {
		return 0, fmt.Errorf("%w: %d bytes are fewer than a header", errInvalidPageEncoding, len(value))
	}
	if value[0] != pageFormat {
		return 0, fmt.Errorf("%w: format is %d, expected %d", errInvalidPageEncoding, value[0], pageFormat)
	}
	return int64(binary.BigEndian.Uint64(value[fetchTimeOffset:])), nil
}

// hasNoindexFlag reads the flag from an encoded page, or from its first fixedHeaderBytes.
func hasNoindexFlag(value []byte) bool {
	return len(value) >= fixedHeaderBytes && value[1]&noindexFlag != 0
}

// hasEqualDeclarations reports whether two versions of a page agree on noindex and the canonical URL.
func (d *pageDecoder) hasEqualDeclarations(other *pageDecoder) bool {
	return (d.flags^other.flags)&(noindexFlag|canonicalFlag) == 0 && bytes.Equal(d.canonical, other.canonical)
}

// readLink decodes the next link. It returns false after the last link and after
// an error, which it leaves in d.err.
func (d *pageDecoder) readLink() bool {
	if d.unreadLinkCount == 0 && len(d.unread) > 0 {
		d.readHiddenLinks()
	}
	if d.unreadLinkCount == 0 || d.err != nil {
		return false
	}
	d.unreadLinkCount--
	sharedLength := d.readUvarint()
	suffix := d.readBytes(d.readUvarint())
	if sharedLength > uint64(len(d.target)) || int(sharedLength)+len(suffix) > crawl.MaxURLBytes {
		d.setError("link shares %d of %d bytes and adds %d", sharedLength, len(d.target), len(suffix))
		return false
	}
	d.target = append(d.target[:sharedLength], suffix...)
	lengthAndRel := d.readUvarint()
	d.anchor, d.rel = d.readBytes(lengthAndRel>>relBitCount), crawl.Rel(lengthAndRel&relMask)
	return d.err == nil
}

func (d *pageDecoder) readHiddenLinks() {
	if !d.hasHiddenLinks() || isRewritten(client.Cell{Value: d.unread}) {
		d.setError("%d bytes follow the last link", len(d.unread))
	} else if hidden, err := decodePage(d.url, d.unread); err != nil {
		d.setError("hidden links: %v", err)
	} else {
		d.hiddenLinks, d.originalOmitsLinks, d.unread = hidden.Links, hidden.Truncated, nil
	}
}

func (d *pageDecoder) readUvarint() uint64 {
	number, byteCount := binary.Uvarint(d.unread)
	if byteCount <= 0 {
		d.setError("incomplete or oversized uvarint")
		return 0
	}
	d.unread = d.unread[byteCount:]
	return number
}

func (d *pageDecoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.unread)) {
		d.setError("field of %d bytes exceeds the remaining %d", length, len(d.unread))
		return nil
	}
	field := d.unread[:length]
	d.unread = d.unread[length:]
	return field
}

func (d *pageDecoder) setError(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", errInvalidPageEncoding, fmt.Sprintf(format, arguments...))
	}
}

// getChange returns the fields that readHeader decoded, without links.
func (d *pageDecoder) getChange(url string) *crawl.Change {
	change := &crawl.Change{
		URL:         url,
		FetchedAt:   time.Unix(0, d.fetchedAt).UTC(),
		Kind:        d.kind,
		RedirectTo:  string(d.redirectTo),
		ContentHash: string(d.contentHash),
		Truncated:   d.flags&truncatedFlag != 0,
		OmitsLinks:  d.hasHiddenLinks(),
		Noindex:     d.flags&noindexFlag != 0,
		Metadata:    string(d.metadata),
	}
	if d.flags&canonicalFlag != 0 {
		change.DeclaredCanonicalURL = cmp.Or(string(d.canonical), url)
	}
	return change
}

// decodePage inverts encodePage, and omits hidden links. The result does not alias value.
func decodePage(url string, value []byte) (*crawl.Change, error) {
	return new(pageDecoder).readPage(url, value)
}

func (d *pageDecoder) readPage(url string, value []byte) (*crawl.Change, error) {
	if err := d.readHeader(url, value); err != nil {
		return nil, err
	}
	change := d.getChange(url)
	// Substrings of a Builder stay valid when it grows.
	var text strings.Builder
	if d.linkCount > 0 {
		change.Links = make([]crawl.Link, 0, d.linkCount)
		text.Grow(min(2*len(value), crawl.MaxLinkBytesPerPage))
	}
	for d.readLink() {
		start := text.Len()
		text.Write(d.target)
		text.Write(d.anchor)
		link := text.String()[start:]
		change.Links = append(change.Links, crawl.Link{
			URL: link[:len(d.target)], Anchor: link[len(d.target):], Rel: d.rel,
		})
	}
	if d.err != nil {
		return nil, d.err
	}
	return change, nil
}

// hasEqualFetchTime reports whether two encoded pages, or their headers, have the same fetch time.
func hasEqualFetchTime(a, b []byte) bool {
	return min(len(a), len(b)) >= fixedHeaderBytes && bytes.Equal(a[fetchTimeOffset:fixedHeaderBytes], b[fetchTimeOffset:fixedHeaderBytes])
}

// getVersionedColumn describes column of pageTable, whose values are ordered by their fetch times.
func getVersionedColumn(column string) client.VersionedColumn {
	return client.VersionedColumn{Table: pageTable, Column: column, VersionOffset: fetchTimeOffset, FormatLength: 1}
}
