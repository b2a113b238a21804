package linkindex

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// This file holds all that depends on how reverse links and inbound counts are
// stored:
//
//	target ID, inlinkSeparator, countMarker, target key  counter of links
//	target ID, inlinkSeparator, relative source key      crawl.Rel, anchor
//
// Only the counter's row holds the target's URL. Two URLs never share a counter,
// and a scan reports an ID that has two counters.

// inlinkSeparator sorts before every byte of a URL key, so the rows of one target
// are contiguous.
const inlinkSeparator = "\x00"

// countMarker sorts before every relative source key.
const countMarker = "\x00"

// A target ID is a checksum of the host, which keeps a site's targets adjacent,
// and 16 bytes of the SHA-256 of the target key.
const (
	hostChecksumBytes = 4
	targetIDBytes     = hostChecksumBytes + 16
)

// computeTargetID returns an ID without the bytes 0 and 1, which end the store's
// Bloom filter prefix.
func computeTargetID(targetKey []byte) (id [targetIDBytes]byte) {
	host, _, _ := bytes.Cut(targetKey, []byte("/"))
	binary.BigEndian.PutUint32(id[:], crc32.ChecksumIEEE(host))
	digest := sha256.Sum256(targetKey)
	copy(id[hostChecksumBytes:], digest[:])
	for index, value := range id {
		id[index] = max(value, 2)
	}
	return id
}

func buildLinkPrefix(targetKey string) string {
	id := computeTargetID([]byte(targetKey))
	return string(id[:]) + inlinkSeparator
}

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
	transaction      client.ReadWriter
	rows             stringArena
	value, targetKey []byte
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
	writeURLKey(w.rows.beginString(len(target)), target)
	targetKey := w.rows.endString()
	w.targetKey = append(w.targetKey[:0], targetKey...)
	id := computeTargetID(w.targetKey)
	builder := w.rows.beginString(len(id) + len(inlinkSeparator+countMarker) + len(targetKey))
	builder.Write(id[:])
	builder.WriteString(inlinkSeparator + countMarker)
	builder.WriteString(targetKey)
	countRow := w.rows.endString()
	marker, rest := cutRelativeSourceKey(targetKey, sourceKey)
	builder = w.rows.beginString(len(id) + len(inlinkSeparator) + 1 + len(rest))
	builder.Write(id[:])
	builder.WriteString(inlinkSeparator)
	builder.WriteByte(marker)
	builder.WriteString(rest)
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
		keys[index].Row = buildLinkPrefix(keys[index].Row) + countMarker + keys[index].Row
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
	targetKey := encodeURLKey(target)
	rows := client.NewPrefixRange(inlinkTable, buildLinkPrefix(targetKey))
	rows.Start, rows.Limit = rows.Start+string(rune(otherHostMarker)), limit
	if afterSource != "" {
		if err := validateURL(afterSource); err != nil {
			return nil, err
		}
		after, _ := new(inlinkWriter).buildKeys(encodeURLKey(afterSource), target)
		rows.Start = after.Row + "\x00"
	}
	return collectRows(decodeRows(reader.Scan(ctx, rows), func(cell client.Cell) (Inlink, error) {
		return decodeInlink(targetKey, target, cell)
	}))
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

// scanInlinks joins the link rows with the counters, which hold the targets' URLs.
func scanInlinks(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[Inlink, error] {
	return func(yield func(Inlink, error) bool) {
		counterRows := rows
		counterRows.Start = rows.Start[:min(len(rows.Start), targetIDBytes)]
		nextCounter, stop := iter.Pull2(reader.ScanCounters(ctx, counterRows))
		defer stop()
		var counterID, targetKey, target string
		for cell, err := range reader.Scan(ctx, rows) {
			id, _, _ := strings.Cut(cell.Row, inlinkSeparator)
			for err == nil && counterID < id {
				counter, counterErr, found := nextCounter()
				if err = counterErr; !found {
					break
				}
				counterID, targetKey, _ = strings.Cut(counter.Row, inlinkSeparator+countMarker)
				target, _ = decodeURLKey(targetKey)
			}
			var link Inlink
			switch {
			case err != nil:
				yield(link, err)
				return
			case counterID != id:
				err = &MalformedRowError{Key: cell.Key}
			default:
				link, err = decodeInlink(targetKey, target, cell)
			}
			if !yield(link, err) {
				return
			}
		}
	}
}

func decodeInlink(targetKey, target string, cell client.Cell) (Inlink, error) {
	_, relativeSourceKey, _ := strings.Cut(cell.Row, inlinkSeparator)
	source, isSourceValid := decodeURLKey(decodeRelativeSourceKey(targetKey, relativeSourceKey))
	if target == "" || !isSourceValid || cell.Column != valueColumn || len(cell.Value) == 0 {
		return Inlink{}, &MalformedRowError{Key: cell.Key}
	}
	return Inlink{Target: target, Source: source, Rel: crawl.Rel(cell.Value[0]), Anchor: string(cell.Value[1:])}, nil
}

func scanInlinkCounts(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[InlinkCount, error] {
	previousID := ""
	return decodeRows(reader.ScanCounters(ctx, rows), func(counter client.Counter) (InlinkCount, error) {
		id, targetKey, _ := strings.Cut(counter.Row, inlinkSeparator+countMarker)
		target, ok := decodeURLKey(targetKey)
		isCollision := id == previousID
		if previousID = id; !ok || isCollision || counter.Column != valueColumn || len(counter.Values) > 1 {
			return InlinkCount{}, &MalformedRowError{Key: counter.Key}
		}
		return InlinkCount{Target: target, Count: counter.GetValue(0)}, nil
	})
}
