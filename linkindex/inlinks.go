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
//	inlinkTable       target key, inlinkSeparator, source key -> crawl.Rel, anchor
//	inlinkCountTable  target key                              -> counter

// inlinkSeparator sorts before every byte of a URL key, so the rows of one target
// are contiguous.
const inlinkSeparator = "\x00"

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
	builder := w.rows.beginString(len(target) + len(inlinkSeparator) + len(sourceKey))
	writeURLKey(builder, target)
	targetKey := w.rows.endString()
	builder.WriteString(inlinkSeparator)
	builder.WriteString(sourceKey)
	return client.Key{Table: inlinkTable, Row: w.rows.endString(), Column: valueColumn},
		client.Key{Table: inlinkCountTable, Row: targetKey, Column: valueColumn}
}

func (w *inlinkWriter) setValue(linkKey client.Key, anchor []byte, rel crawl.Rel) {
	w.value = append(append(w.value[:0], byte(rel)), anchor...)
	w.transaction.Set(linkKey, w.value)
}

// CountInlinks returns the number of links to each of targets, normalized URLs.
func CountInlinks(ctx context.Context, reader client.Reader, targets []string) ([]int64, error) {
	keys, err := buildURLKeys(inlinkCountTable, targets, valueColumn)
	if err != nil {
		return nil, err
	}
	return sumFirstValues(ctx, reader, keys)
}

// ListInlinks returns up to limit links to target, a normalized URL, in a fixed
// order that keeps the sources of one domain together. If afterSource is not
// empty, the list starts after that source. A limit of zero means all.
func ListInlinks(ctx context.Context, reader client.Reader, target, afterSource string, limit int) ([]Inlink, error) {
	if err := validateURL(target); err != nil {
		return nil, err
	}
	rows := client.NewPrefixRange(inlinkTable, encodeURLKey(target)+inlinkSeparator)
	rows.Limit = limit
	if afterSource != "" {
		if err := validateURL(afterSource); err != nil {
			return nil, err
		}
		rows.Start += encodeURLKey(afterSource) + "\x00"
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
	return scanInlinkCounts(ctx, reader, client.Range{Table: inlinkCountTable})
}

func scanInlinks(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[Inlink, error] {
	return decodeRows(reader.Scan(ctx, rows), func(cell client.Cell) (Inlink, error) {
		targetKey, sourceKey, _ := strings.Cut(cell.Row, inlinkSeparator)
		target, isTargetValid := decodeURLKey(targetKey)
		source, isSourceValid := decodeURLKey(sourceKey)
		if !isTargetValid || !isSourceValid || cell.Column != valueColumn || len(cell.Value) == 0 {
			return Inlink{}, &MalformedRowError{Key: cell.Key}
		}
		return Inlink{Target: target, Source: source, Rel: crawl.Rel(cell.Value[0]), Anchor: string(cell.Value[1:])}, nil
	})
}

func scanInlinkCounts(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[InlinkCount, error] {
	return decodeRows(reader.ScanCounters(ctx, rows), func(counter client.Counter) (InlinkCount, error) {
		target, ok := decodeURLKey(counter.Row)
		if !ok || counter.Column != valueColumn || len(counter.Values) > 1 {
			return InlinkCount{}, &MalformedRowError{Key: counter.Key}
		}
		return InlinkCount{Target: target, Count: counter.GetValue(0)}, nil
	})
}
