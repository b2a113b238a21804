package linkindex

import (
	"context"
	"iter"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// This file holds all that depends on how reverse links and inbound counts are
// stored:
//
//	target key, inlinkSeparator                      counter of links
//	target key, inlinkSeparator, relative source key  crawl.Rel, anchor
//
// A count lies next to its links, so a new link touches one place in the store,
// and the store's prefix compression holds the target once.

// inlinkSeparator sorts before every byte of a URL key, so the rows of one target
// are contiguous.
const inlinkSeparator = "\x00"

// Most links stay within a host. The source of such a link is stored as
// sameHostMarker, which starts no URL key, a byte with the length of the prefix
// that it shares with the target after the host, and the rest.
const (
	sameHostMarker = '/'
	// The length is stored plus this offset, as the store escapes the bytes 0 and 1.
	sharedLengthOffset = 2
	maxSharedLength    = 255 - sharedLengthOffset
)

func writeRelativeSourceKey(row *strings.Builder, targetKey, sourceKey string) {
	hostLength, sharedLength := strings.IndexByte(targetKey, '/')+1, countSharedBytes(targetKey, sourceKey)
	if sharedLength >= hostLength {
		sharedLength = min(sharedLength, hostLength+maxSharedLength)
		row.WriteByte(sameHostMarker)
		row.WriteByte(byte(sharedLength - hostLength + sharedLengthOffset))
		sourceKey = sourceKey[sharedLength:]
	}
	row.WriteString(sourceKey)
}

// decodeRelativeSourceKey returns "" unless writeRelativeSourceKey writes relative.
func decodeRelativeSourceKey(targetKey, relative string) string {
	hostLength := strings.IndexByte(targetKey, '/') + 1
	if len(relative) < 2 || relative[0] != sameHostMarker {
		if strings.HasPrefix(relative, targetKey[:hostLength]) {
			return ""
		}
		return relative
	}
	sharedLength, rest := hostLength+int(relative[1])-sharedLengthOffset, relative[2:]
	if sharedLength < hostLength || sharedLength > len(targetKey) ||
		(sharedLength < hostLength+maxSharedLength && countSharedBytes(targetKey[sharedLength:], rest) > 0) {
		return ""
	}
	return targetKey[:sharedLength] + rest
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

// inlinkWriter applies link changes to one transaction. It reads nothing.
type inlinkWriter struct {
	transaction client.ReadWriter
	rows        stringArena
	value       []byte
}

// The deltas are shared because a variadic call through an interface allocates.
var increment, decrement = []int64{1}, []int64{-1}

// addLink records a link that did not exist. sourceKey is a URL key.
func (w *inlinkWriter) addLink(sourceKey, target string, anchor []byte, rel crawl.Rel) {
	linkKey, countKey := w.buildKeys(sourceKey, target)
	w.setValue(linkKey, anchor, rel)
	w.transaction.Add(countKey, increment...)
}

// updateLink replaces the anchor and flags of an existing link.
func (w *inlinkWriter) updateLink(sourceKey, target string, anchor []byte, rel crawl.Rel) {
	linkKey, _ := w.buildKeys(sourceKey, target)
	w.setValue(linkKey, anchor, rel)
}

// removeLink removes an existing link.
func (w *inlinkWriter) removeLink(sourceKey, target string) {
	linkKey, countKey := w.buildKeys(sourceKey, target)
	w.transaction.Delete(linkKey)
	w.transaction.Add(countKey, decrement...)
}

func (w *inlinkWriter) buildKeys(sourceKey, target string) (linkKey, countKey client.Key) {
	builder := w.rows.beginString(len(target) + len(inlinkSeparator) + len(sourceKey) + 2)
	writeURLKey(builder, target)
	targetKey := w.rows.endString()
	builder.WriteString(inlinkSeparator)
	countRow := w.rows.endString()
	writeRelativeSourceKey(builder, targetKey, sourceKey)
	return client.Key{Table: inlinkTable, Row: w.rows.endString(), Column: valueColumn},
		client.Key{Table: inlinkTable, Row: countRow, Column: valueColumn}
}

func (w *inlinkWriter) setValue(linkKey client.Key, anchor []byte, rel crawl.Rel) {
	w.value = append(append(w.value[:0], byte(rel)), anchor...)
	w.transaction.Set(linkKey, w.value)
}

// CountInlinks returns the number of links to each of targets, normalized URLs.
func CountInlinks(ctx context.Context, reader client.Reader, targets []string) ([]int64, error) {
	keys, err := buildURLKeys(inlinkTable, targets, valueColumn)
	if err != nil {
		return nil, err
	}
	for index := range keys {
		keys[index].Row += inlinkSeparator
	}
	return sumFirstValues(ctx, reader, keys)
}

// ListInlinks returns up to limit links to target, a normalized URL, in a fixed
// order that keeps the sources of one host together. If afterSource is not
// empty, the list starts after that source. A limit of zero means all.
func ListInlinks(ctx context.Context, reader client.Reader, target, afterSource string, limit int) ([]Inlink, error) {
	if err := validateURL(target); err != nil {
		return nil, err
	}
	rows := client.NewPrefixRange(inlinkTable, encodeURLKey(target)+inlinkSeparator)
	rows.Start, rows.Limit = rows.Start+"\x00", limit
	if afterSource != "" {
		if err := validateURL(afterSource); err != nil {
			return nil, err
		}
		after, _ := new(inlinkWriter).buildKeys(encodeURLKey(afterSource), target)
		rows.Start = after.Row + "\x00"
	}
	return collectRows(scanInlinks(ctx, reader, rows))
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
	var targetKey, target string
	var isTargetValid bool
	return decodeRows(reader.Scan(ctx, rows), func(cell client.Cell) (Inlink, error) {
		rowTargetKey, relativeSourceKey, _ := strings.Cut(cell.Row, inlinkSeparator)
		if rowTargetKey != targetKey {
			targetKey = rowTargetKey
			target, isTargetValid = decodeURLKey(targetKey)
		}
		source, isSourceValid := decodeURLKey(decodeRelativeSourceKey(targetKey, relativeSourceKey))
		if !isTargetValid || !isSourceValid || cell.Column != valueColumn || len(cell.Value) == 0 {
			return Inlink{}, &MalformedRowError{Key: cell.Key}
		}
		return Inlink{Target: target, Source: source, Rel: crawl.Rel(cell.Value[0]), Anchor: string(cell.Value[1:])}, nil
	})
}

func scanInlinkCounts(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[InlinkCount, error] {
	return decodeRows(reader.ScanCounters(ctx, rows), func(counter client.Counter) (InlinkCount, error) {
		targetKey, hasSeparator := strings.CutSuffix(counter.Row, inlinkSeparator)
		target, ok := decodeURLKey(targetKey)
		if !ok || !hasSeparator || counter.Column != valueColumn || len(counter.Values) > 1 {
			return InlinkCount{}, &MalformedRowError{Key: counter.Key}
		}
		return InlinkCount{Target: target, Count: counter.GetValue(0)}, nil
	})
}
