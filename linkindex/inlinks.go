package linkindex

import (
	"context"
	"iter"
	"math"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// This file and inlinks_decoder.go hold all that depends on how reverse links and
// inbound counts are stored:
//
//	target key, inlinkSeparator                      counter of links
//	target key, inlinkSeparator, relative source key  crawl.Rel, anchor
//
// A count lies next to its links, so a new link touches one place in the store,
// and the store's prefix compression holds the target once.

// updateFlag is set beside crawl.Rel in a version that replaces an existing link. It
// lets the change feed tell new links from changed ones without a read.
const updateFlag crawl.Rel = 0x80

// inlinkSeparator sorts before every byte of a URL key, so the rows of one target
// are contiguous.
const inlinkSeparator = "\x00"

// Most links stay within a host, so a source key is stored relative to its target:
// one byte, and then what the two keys do not share. The byte is otherHostMarker,
// or sameHostMarker plus the length that they share after the host. It is never 0
// or 1, which the store would escape.
const (
	otherHostMarker = 2
	sameHostMarker  = 3
)

func cutRelativeSourceKey(targetKey, sourceKey string) (marker byte, rest string) {
	hostLength, sharedLength := strings.IndexByte(targetKey, '/')+1, countSharedBytes(targetKey, sourceKey)
	if sharedLength < hostLength {
		return otherHostMarker, sourceKey
	}
	sharedLength = min(sharedLength, hostLength+math.MaxUint8-sameHostMarker)
	return byte(sameHostMarker + sharedLength - hostLength), sourceKey[sharedLength:]
}

// decodeRelativeSourceKey returns "" unless relative is the stored form of a key.
func decodeRelativeSourceKey(targetKey, relative string) string {
	if relative == "" {
		return ""
	}
	sourceKey := relative[1:]
	if sharedLength := strings.IndexByte(targetKey, '/') + 1 + int(relative[0]) - sameHostMarker; relative[0] >= sameHostMarker {
		sourceKey = targetKey[:min(sharedLength, len(targetKey))] + sourceKey
	}
	if marker, _ := cutRelativeSourceKey(targetKey, sourceKey); marker != relative[0] {
		return ""
	}
	return sourceKey
}

// buildCountKey returns the key of the count of target. Its row is a prefix of those of the links.
func buildCountKey(target string) client.Key {
	return client.Key{Table: inlinkTable, Row: encodeURLKey(target) + inlinkSeparator, Column: valueColumn}
}

func buildLinkKey(source, target string) client.Key {
	targetKey := encodeURLKey(target)
	marker, rest := cutRelativeSourceKey(targetKey, encodeURLKey(source))
	return client.Key{Table: inlinkTable, Row: targetKey + inlinkSeparator + string([]byte{marker}) + rest, Column: valueColumn}
}

func appendLinkValue(value, anchor []byte, rel crawl.Rel) []byte {
	return append(append(value, byte(rel)), anchor...)
}

// encodeLinkValue returns the value of a link. isUpdate states that it replaces a stored one.
func encodeLinkValue(anchor string, rel crawl.Rel, isUpdate bool) []byte {
	if isUpdate {
		rel |= updateFlag
	}
	return appendLinkValue(nil, []byte(anchor), rel)
}

// replacesLink reports whether write updates or deletes a link that existed before it.
func replacesLink(write client.Write) bool {
	return len(write.Value) == 0 || crawl.Rel(write.Value[0])&updateFlag != 0
}

// cutURLKey returns the URL key at the start of row: that of a page, or of the target of a link.
func cutURLKey(row string) (urlKey string, isLink bool) {
	urlKey, _, isLink = strings.Cut(row, inlinkSeparator)
	return urlKey, isLink
}

// Inlink is one link, as seen from its target.
type Inlink struct {
	Target, Source, Anchor string
	Rel                    crawl.Rel
}

// InlinkCount is the number of links to Target.
type InlinkCount struct {
	Target string
	Count  int64
}

// inlinkWriter applies link changes to one transaction. It reads nothing. It writes
// a count before its link, since the transaction sorts ascending rows faster.
type inlinkWriter struct {
	transaction client.ReadWriter
	// row and value are reused, since the transaction copies them.
	row, value []byte
	// origin is that of the last target. row starts with its URL key, of originKeyLength bytes.
	origin          string
	originKeyLength int
	origins         stringArena
}

// The deltas are shared because a variadic call through an interface allocates.
var increment, decrement = []int64{1}, []int64{-1}

// addLink records a link that did not exist. sourceKey is a URL key.
func (w *inlinkWriter) addLink(sourceKey, target string, anchor []byte, rel crawl.Rel) {
	w.value = appendLinkValue(w.value[:0], anchor, rel)
	w.writeLink(sourceKey, target, increment, w.value)
}

// updateLink replaces the anchor and flags of an existing link.
func (w *inlinkWriter) updateLink(sourceKey, target string, anchor []byte, rel crawl.Rel) {
	w.value = appendLinkValue(w.value[:0], anchor, rel|updateFlag)
	w.writeLink(sourceKey, target, nil, w.value)
}

// removeLink removes an existing link.
func (w *inlinkWriter) removeLink(sourceKey, target string) {
	w.writeLink(sourceKey, target, decrement, nil)
}

// writeLink adds countDeltas, unless it is nil, and sets the link to value or, if that is
// nil, deletes it. Its keys equal those of buildCountKey and buildLinkKey, but alias w.row,
// so they go only to the transaction. It does not keep target.
func (w *inlinkWriter) writeLink(sourceKey, target string, countDeltas []int64, value []byte) {
	if !hasOrigin(target, w.origin) {
		w.origin = w.origins.copyString(getOrigin(target))
		writeURLKey(w.origins.beginString(len(w.origin)), w.origin)
		w.row = append(w.row[:0], w.origins.endString()...)
		w.originKeyLength = len(w.row)
	}
	w.row = append(w.row[:w.originKeyLength], target[len(w.origin):]...)
	marker, rest := cutRelativeSourceKey(aliasString(w.row), sourceKey)
	if w.row = append(w.row, inlinkSeparator...); countDeltas != nil {
		w.transaction.Add(client.Key{Table: inlinkTable, Row: aliasString(w.row), Column: valueColumn}, countDeltas...)
	}
	w.row = append(append(w.row, marker), rest...)
	if key := (client.Key{Table: inlinkTable, Row: aliasString(w.row), Column: valueColumn}); value != nil {
		w.transaction.Set(key, value)
	} else {
		w.transaction.Delete(key)
	}
}

// CountInlinks returns the number of links to each of targets, normalized URLs.
func CountInlinks(ctx context.Context, reader client.Reader, targets []string) ([]int64, error) {
	keys := make([]client.Key, len(targets))
	for index, target := range targets {
		if err := validateURL(target); err != nil {
			return nil, err
		}
		keys[index] = buildCountKey(target)
	}
	return sumFirstValues(ctx, reader, keys)
}

// ListInlinks returns up to limit links to target, a normalized URL, in a fixed
// order: sources on other hosts, by domain, and then those on the same host. If afterSource is not
// empty, the list starts after that source. A limit of zero means all.
func ListInlinks(ctx context.Context, reader client.Reader, target, afterSource string, limit int) ([]Inlink, error) {
	if err := validateURL(target); err != nil {
		return nil, err
	}
	rows := client.NewPrefixRange(inlinkTable, buildCountKey(target).Row)
	rows.Start, rows.Limit = rows.Start+"\x00", limit
	if afterSource != "" {
		if err := validateURL(afterSource); err != nil {
			return nil, err
		}
		rows.Start = buildLinkKey(afterSource, target).Row + "\x00"
	}
	return collectRows(scanInlinks(ctx, reader, rows))
}

// CountAndListInlinks combines CountInlinks and ListInlinks for one target. The first
// page of a list takes one request.
func CountAndListInlinks(ctx context.Context, reader client.Reader, target, afterSource string, limit int) (int64, []Inlink, error) {
	if afterSource != "" {
		counts, err := CountInlinks(ctx, reader, []string{target})
		if err != nil {
			return 0, nil, err
		}
		links, err := ListInlinks(ctx, reader, target, afterSource, limit)
		return counts[0], links, err
	}
	if err := validateURL(target); err != nil {
		return 0, nil, err
	}
	rows := client.NewPrefixRange(inlinkTable, buildCountKey(target).Row)
	rows.Column, rows.Limit = valueColumn, limit
	counter, cells, err := reader.SumAndScan(ctx, valueColumn, rows)
	links := make([]Inlink, len(cells))
	var decoder inlinkDecoder
	for index := 0; index < len(cells) && err == nil; index++ {
		links[index], err = decoder.decodeLink(cells[index].Key, client.Write{Value: cells[index].Value})
	}
	return counter.GetValue(0), links, err
}

// ScanInlinks yields every link. A *MalformedRowError does not end the sequence.
func ScanInlinks(ctx context.Context, reader client.Reader) iter.Seq2[Inlink, error] {
	return scanInlinks(ctx, reader, client.Range{Table: inlinkTable})
}

// ScanInlinkCounts yields every count that is not zero. A *MalformedRowError does
// not end the sequence.
func ScanInlinkCounts(ctx context.Context, reader client.Reader) iter.Seq2[InlinkCount, error] {
	return scanInlinkCounts(ctx, reader, client.Range{Table: inlinkTable})
}

func scanInlinks(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[Inlink, error] {
	var decoder inlinkDecoder
	return decodeRows(reader.Scan(ctx, rows), func(cell client.Cell) (Inlink, error) {
		return decoder.decodeLink(cell.Key, client.Write{Value: cell.Value})
	})
}

func scanInlinkCounts(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[InlinkCount, error] {
	return decodeRows(reader.ScanCounters(ctx, rows), new(inlinkDecoder).decodeCount)
}
