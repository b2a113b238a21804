package schema

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// A page version is stored in this format. A string is a uvarint length and its
// bytes. The URL is not stored, since the row key holds it.
//
//	byte     PageFormat
//	byte     crawl.Kind, plus the flags below
//	int64    fetch time in Unix nanoseconds, big-endian
//	bytes    with extensionFlag: the extension
//	string   redirect target
//	string   content hash; in the tombstone of a block, erasedDigestPrefix and crawl.Change.ErasedDigest
//	string   with canonicalFlag: declared canonical URL, or empty for the page URL
//	string   with metadataFlag: metadata
//	uvarint  number of links; then for each link, in order of target:
//	uvarint    length of the prefix shared with the previous target (or the page URL)
//	string     rest of the target
//	uvarint    anchor length << relBitCount | crawl.Rel
//	bytes      anchor
//	bytes    with rewrittenFlag, in a live page: an encoded page that has the hidden links,
//	         and truncatedFlag if the version was ingested with crawl.Change.OmitsLinks.
//	         Its content hash is then the ErasedDigest.
const (
	PageFormat    = 1
	truncatedFlag = 0x80
	noindexFlag   = 0x40
	canonicalFlag = 0x20
	metadataFlag  = 0x10
	rewrittenFlag = 0x08
	// Without a kind, extensionFlag is crawl.KindNotModified, of which only the time is read.
	extensionFlag    = 0x04
	kindMask         = 0x03
	fetchTimeOffset  = 2
	FixedHeaderBytes = fetchTimeOffset + 8
	relBitCount      = 3
	RelMask          = 1<<relBitCount - 1
	minLinkBytes     = 3
)

// ErrInvalidPageEncoding is wrapped by every error of a PageDecoder.
var ErrInvalidPageEncoding = errors.New("invalid page encoding")

var pageBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// EncodePage returns the stored form of change. Equal changes have equal encodings.
func EncodePage(change *crawl.Change) []byte { return EncodePageWithHiddenLinks(change, nil) }

// EncodePageWithHiddenLinks returns the stored form of a version that has both the links of
// change and HiddenLinks.
func EncodePageWithHiddenLinks(change *crawl.Change, hiddenLinks []crawl.Link) []byte {
	buffer, _ := pageBufferPool.Get().(*[]byte)
	defer pageBufferPool.Put(buffer)
	*buffer = appendHiddenLinks(appendPage((*buffer)[:0], change), change, hiddenLinks)
	return bytes.Clone(*buffer)
}

// appendHiddenLinks completes value, which has the header and the links of change.
func appendHiddenLinks(value []byte, change *crawl.Change, hiddenLinks []crawl.Link) []byte {
	if change.OmitsLinks || len(hiddenLinks) > 0 {
		value = appendPage(value, &crawl.Change{URL: change.URL, FetchedAt: change.FetchedAt, Kind: crawl.KindLive, Links: hiddenLinks, Truncated: change.OmitsLinks, ContentHash: change.ErasedDigest})
		value[1] |= rewrittenFlag
	}
	return value
}

func encodeFlags(change *crawl.Change) byte {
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
	if change.DeletionReason == crawl.DeletionBlocked {
		flags |= rewrittenFlag
	}
	if hasExtension(change) {
		flags |= extensionFlag
	}
	return flags
}

func appendPage(value []byte, change *crawl.Change) []byte {
	value = appendHeader(value, change)
	previous := change.URL
	for index := range change.Links {
		link := &change.Links[index]
		value, previous = appendLink(value, link, countSharedBytes(previous, link.URL)), link.URL
	}
	return value
}

func appendHeader(value []byte, change *crawl.Change) []byte {
	value = append(value, PageFormat, encodeFlags(change))
	value = binary.BigEndian.AppendUint64(value, uint64(getHeaderTime(change).UnixNano()))
	if hasExtension(change) {
		value = appendExtension(value, change)
	}
	value = appendString(value, change.RedirectTo)
	if change.ErasedDigest == "" || change.Kind != crawl.KindDeleted {
		value = appendString(value, change.ContentHash)
	} else {
		value = appendString(value, erasedDigestPrefix+change.ErasedDigest)
	}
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
	return binary.AppendUvarint(value, uint64(len(change.Links)))
}

func appendLink(value []byte, link *crawl.Link, sharedLength int) []byte {
	suffix := link.URL[sharedLength:]
	value = slices.Grow(value, 3*binary.MaxVarintLen64+len(suffix)+len(link.Anchor))
	length := len(value)
	value = value[:cap(value)]
	length += putLength(value[length:], uint(sharedLength))
	length += putLength(value[length:], uint(len(suffix)))
	length += copy(value[length:], suffix)
	length += putLength(value[length:], uint(len(link.Anchor))<<relBitCount|uint(link.Rel))
	return value[:length+copy(value[length:], link.Anchor)]
}

// putLength is binary.PutUvarint without a branch between one byte and two, which anchors would
// mispredict. It may overwrite one more byte.
func putLength(buffer []byte, number uint) (byteCount int) {
	for ; number >= 1<<14; byteCount++ {
		buffer[byteCount], number = byte(number)|0x80, number>>7
	}
	isLong := (number + 1<<14 - 1<<7) >> 14
	buffer[byteCount+1], buffer[byteCount] = byte(number>>7), byte(number|isLong<<7)
	return byteCount + 1 + int(isLong)
}

func appendString(value []byte, text string) []byte {
	return append(binary.AppendUvarint(value, uint64(len(text))), text...)
}

// PageDecoder reads an encoded page link by link without allocating. Its slices
// alias the encoded value, except Target, which the next ReadLink overwrites.
type PageDecoder struct {
	Kind         crawl.Kind
	flags        byte
	FetchedAt    int64
	RedirectTo   []byte
	ContentHash  []byte
	canonical    []byte
	metadata     []byte
	erasedDigest []byte
	LinkCount    int

	Revision       int64
	Revocation     crawl.Revocation
	DeletionReason crawl.DeletionReason

	// The link that ReadLink decoded last.
	Target []byte
	Anchor []byte
	Rel    crawl.Rel

	// HiddenLinks is set once ReadLink has passed the last link.
	HiddenLinks []crawl.Link
	// originalOmitsLinks is set with it, and reports that the version lacks further links.
	originalOmitsLinks bool

	url             string
	unread          []byte
	unreadLinkCount int
	// Err is the first decoding error.
	Err error
}

// ResetAbsent makes d describe a page that has no version: kind 0 and no links.
func (d *PageDecoder) ResetAbsent() { *d = PageDecoder{Target: d.Target[:0]} }

// ReadHeader starts decoding value, a version of the page url.
func (d *PageDecoder) ReadHeader(url string, value []byte) error {
	if d.ReadSummary(url, value) == nil && d.LinkCount > len(d.unread)/minLinkBytes {
		d.setError("%d links cannot fit in %d bytes", d.LinkCount, len(d.unread))
	}
	return d.Err
}

// ReadSummary is ReadHeader for a value whose links may be cut off.
func (d *PageDecoder) ReadSummary(url string, value []byte) error {
	*d = PageDecoder{url: url, Target: append(d.Target[:0], url...)}
	if d.FetchedAt, d.Err = DecodeFetchTime(value); d.Err != nil {
		return d.Err
	}
	d.Kind, d.flags = crawl.Kind(value[1]&kindMask), value[1]
	if d.Kind < crawl.KindDeleted {
		d.setError("unknown kind %d", d.Kind)
	}
	d.unread = value[FixedHeaderBytes:]
	if d.flags&extensionFlag != 0 {
		d.readExtension()
	}
	if d.Kind == crawl.KindDeleted && d.flags&rewrittenFlag != 0 {
		d.DeletionReason = crawl.DeletionBlocked
	}
	d.RedirectTo = d.readBytes(d.readUvarint())
	d.ContentHash = d.readBytes(d.readUvarint())
	if d.DeletionReason == crawl.DeletionBlocked && bytes.HasPrefix(d.ContentHash, []byte(erasedDigestPrefix)) {
		d.erasedDigest, d.ContentHash = d.ContentHash[len(erasedDigestPrefix):], nil
	}
	if d.flags&canonicalFlag != 0 {
		d.canonical = d.readBytes(d.readUvarint())
	}
	if d.flags&metadataFlag != 0 {
		d.metadata = d.readBytes(d.readUvarint())
	}
	if linkCount := d.readUvarint(); linkCount > crawl.MaxLinksPerPage {
		d.setError("%d links exceed the limit of %d", linkCount, crawl.MaxLinksPerPage)
	} else {
		d.LinkCount, d.unreadLinkCount = int(linkCount), int(linkCount)
	}
	return d.Err
}

// DecodeFetchTime returns the fetch time of an encoded page, or that of its revocation, in Unix nanoseconds.
func DecodeFetchTime(value []byte) (int64, error) {
	if len(value) < FixedHeaderBytes {
		return 0, fmt.Errorf("%w: %d bytes are fewer than a header", ErrInvalidPageEncoding, len(value))
	}
	if value[0] != PageFormat {
		return 0, fmt.Errorf("%w: format is %d, expected %d", ErrInvalidPageEncoding, value[0], PageFormat)
	}
	return int64(binary.BigEndian.Uint64(value[fetchTimeOffset:])), nil
}

// GetKind returns the kind of the source or indexed version that starts with header, or 0 if it has no header.
func GetKind(header []byte) crawl.Kind {
	if len(header) < FixedHeaderBytes {
		return 0
	}
	return crawl.Kind(header[1] & kindMask)
}

// HasEqualDeclarations reports whether two versions of a page agree on noindex and the canonical URL.
func (d *PageDecoder) HasEqualDeclarations(other *PageDecoder) bool {
	return (d.flags^other.flags)&(noindexFlag|canonicalFlag) == 0 && bytes.Equal(d.canonical, other.canonical)
}

// ReadLink decodes the next link. It returns false after the last link and after
// an error, which it leaves in d.Err.
func (d *PageDecoder) ReadLink() bool {
	if d.unreadLinkCount == 0 && len(d.unread) > 0 {
		d.readHiddenLinks()
	}
	if d.unreadLinkCount == 0 || d.Err != nil {
		return false
	}
	d.unreadLinkCount--
	if link, isShort := locateShortLink(d.unread); isShort && link.sharedLength <= len(d.Target) {
		d.Target = append(d.Target[:link.sharedLength], d.unread[shortSuffixStart:link.suffixEnd]...)
		d.Anchor, d.Rel, d.unread = d.unread[link.anchorStart:link.end], crawl.Rel(d.unread[link.suffixEnd]&RelMask), d.unread[link.end:]
		return true
	}
	sharedLength := d.readUvarint()
	suffix := d.readBytes(d.readUvarint())
	if sharedLength > uint64(len(d.Target)) || int(sharedLength)+len(suffix) > crawl.MaxURLBytes {
		d.setError("link shares %d of %d bytes and adds %d", sharedLength, len(d.Target), len(suffix))
		return false
	}
	d.Target = append(d.Target[:sharedLength], suffix...)
	lengthAndRel := d.readUvarint()
	d.Anchor, d.Rel = d.readBytes(lengthAndRel>>relBitCount), crawl.Rel(lengthAndRel&RelMask)
	return d.Err == nil
}

// shortLink has the offsets in an encoded link whose first two lengths have one byte each.
type shortLink struct{ sharedLength, suffixEnd, anchorStart, end int }

const shortSuffixStart = 2

// locateShortLink fails unless encoded starts with a whole shortLink.
func locateShortLink(encoded []byte) (link shortLink, isShort bool) {
	if len(encoded) < shortSuffixStart || encoded[0]|encoded[1] >= 0x80 {
		return link, false
	}
	if link.sharedLength, link.suffixEnd = int(encoded[0]), shortSuffixStart+int(encoded[1]); link.suffixEnd+1 >= len(encoded) {
		return link, false
	}
	// As in putLength, the second byte of the anchor's length needs no branch.
	low := int(encoded[link.suffixEnd])
	high := int(encoded[link.suffixEnd+1]) & -(low >> 7)
	link.anchorStart = link.suffixEnd + 1 + low>>7
	link.end = link.anchorStart + (high<<7|low&0x7f)>>relBitCount
	return link, high < 0x80 && link.end <= len(encoded)
}

// SkipEqualLinks advances d and other, which must have the same Target, past links that both have
// next. Equal targets decode equal bytes to equal links. Anchor and Rel are invalid afterwards, and
// so is Target if no link remains.
func (d *PageDecoder) SkipEqualLinks(other *PageDecoder) {
	equal := d.unread[:crbytes.CommonPrefix(d.unread, other.unread)]
	if len(equal) == max(len(d.unread), len(other.unread)) && d.unreadLinkCount == other.unreadLinkCount {
		d.unread, d.unreadLinkCount, other.unread, other.unreadLinkCount = nil, 0, nil, 0
		return
	}
	target, offset, linkCount := d.Target, 0, 0
	for ; linkCount < min(d.unreadLinkCount, other.unreadLinkCount); linkCount++ {
		link, isShort := locateShortLink(equal[offset:])
		if !isShort || link.sharedLength > len(target) {
			break
		}
		target = append(target[:link.sharedLength], equal[offset+shortSuffixStart:offset+link.suffixEnd]...)
		offset += link.end
	}
	if linkCount > 0 {
		d.Target, d.unread, d.unreadLinkCount = target, d.unread[offset:], d.unreadLinkCount-linkCount
		other.Target, other.unread, other.unreadLinkCount = append(other.Target[:0], target...), other.unread[offset:], other.unreadLinkCount-linkCount
	}
}

func (d *PageDecoder) readHiddenLinks() {
	if !d.HasHiddenLinks() || IsRewritten(client.Cell{Value: d.unread}) {
		d.setError("%d bytes follow the last link", len(d.unread))
	} else if hidden, err := decodePage(d.url, d.unread); err != nil {
		d.setError("hidden links: %v", err)
	} else {
		d.HiddenLinks, d.originalOmitsLinks, d.erasedDigest, d.unread = hidden.Links, hidden.Truncated, []byte(hidden.ContentHash), nil
	}
}

func (d *PageDecoder) readUvarint() uint64 {
	number, byteCount := binary.Uvarint(d.unread)
	if byteCount <= 0 {
		d.setError("incomplete or oversized uvarint")
		return 0
	}
	d.unread = d.unread[byteCount:]
	return number
}

func (d *PageDecoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.unread)) {
		d.setError("field of %d bytes exceeds the remaining %d", length, len(d.unread))
		return nil
	}
	field := d.unread[:length]
	d.unread = d.unread[length:]
	return field
}

func (d *PageDecoder) setError(format string, arguments ...any) {
	if d.Err == nil {
		d.Err = fmt.Errorf("%w: %s", ErrInvalidPageEncoding, fmt.Sprintf(format, arguments...))
	}
}

// GetChange returns the fields that ReadHeader decoded, without links.
func (d *PageDecoder) GetChange(url string) *crawl.Change {
	change := &crawl.Change{
		URL:         url,
		FetchedAt:   time.Unix(0, d.FetchedAt).UTC(),
		Kind:        d.Kind,
		RedirectTo:  string(d.RedirectTo),
		ContentHash: string(d.ContentHash),
		Truncated:   d.flags&truncatedFlag != 0,
		OmitsLinks:  d.HasHiddenLinks(),
		Noindex:     d.flags&noindexFlag != 0,
		Metadata:    string(d.metadata),

		Revision:       d.Revision,
		Revocation:     d.Revocation,
		DeletionReason: d.DeletionReason,
		ErasedDigest:   string(d.erasedDigest),
	}
	if d.flags&canonicalFlag != 0 {
		change.DeclaredCanonicalURL = cmp.Or(string(d.canonical), url)
	}
	return change
}

// decodePage inverts EncodePage, and omits hidden links. The result does not alias value.
func decodePage(url string, value []byte) (*crawl.Change, error) {
	return new(PageDecoder).ReadPage(url, value)
}

// ReadPage is DecodePage, and leaves the hidden links in d.
func (d *PageDecoder) ReadPage(url string, value []byte) (*crawl.Change, error) {
	if err := d.ReadHeader(url, value); err != nil {
		return nil, err
	}
	change := d.GetChange(url)
	// Substrings of a Builder stay valid when it grows.
	var text strings.Builder
	if d.LinkCount > 0 {
		change.Links = make([]crawl.Link, 0, d.LinkCount)
		text.Grow(min(2*len(value), crawl.MaxLinkBytesPerPage))
	}
	for d.ReadLink() {
		start := text.Len()
		text.Write(d.Target)
		text.Write(d.Anchor)
		link := text.String()[start:]
		change.Links = append(change.Links, crawl.Link{
			URL: link[:len(d.Target)], Anchor: link[len(d.Target):], Rel: d.Rel,
		})
	}
	if d.Err != nil {
		return nil, d.Err
	}
	change.ErasedDigest = string(d.erasedDigest)
	return change, nil
}

// HasEqualFetchTime reports whether two encoded pages, or their headers, have the same fetch time.
func HasEqualFetchTime(a, b []byte) bool {
	return min(len(a), len(b)) >= FixedHeaderBytes && bytes.Equal(a[fetchTimeOffset:FixedHeaderBytes], b[fetchTimeOffset:FixedHeaderBytes])
}

// GetVersionedColumn describes column of PageTable, whose values are ordered by their fetch times.
func GetVersionedColumn(column string) client.VersionedColumn {
	return client.VersionedColumn{Table: PageTable, Column: column, VersionOffset: fetchTimeOffset, FormatLength: 1}
}
