package linkindex

import (
	"context"
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// Reverse links and inbound counts are stored in a head row for each target, and
// for a hot target also in a row for each link:
//
//	target key, inlinkSeparator                       the head row, with the columns
//	  unpackedCountColumn                               number of link rows
//	  baseColumnPrefix, chunk index                     folded links of a cold target
//	  deltaColumnPrefix, start timestamp, chunk index   link changes of one transaction
//	target key, inlinkSeparator, relative source key  crawl.Rel, anchor
//
// Transactions that change one link are serialized by its source page, so their
// start timestamps are in commit order. inlink_fold.go bounds the head row.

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
	// lastChanges has, for each target, the index in changes of its last change plus 1.
	lastChanges map[string]int32
	changes     []bufferedChange
}

type bufferedChange struct {
	sourceKey string
	anchor    []byte
	// previous is the index plus 1 of the target's previous change, or zero.
	previous  int32
	operation linkOperation
	rel       crawl.Rel
}

// The deltas are shared because a variadic call through an interface allocates.
var increment, decrement = []int64{1}, []int64{-1}

// addLink records a link that did not exist. sourceKey is a URL key.
func (w *inlinkWriter) addLink(sourceKey, target string, anchor []byte, rel crawl.Rel) {
	w.bufferChange(target, bufferedChange{sourceKey: sourceKey, anchor: anchor, operation: operationAdd, rel: rel})
}

// updateLink replaces the anchor and flags of an existing link.
func (w *inlinkWriter) updateLink(sourceKey, target string, anchor []byte, rel crawl.Rel) {
	w.bufferChange(target, bufferedChange{sourceKey: sourceKey, anchor: anchor, operation: operationUpdate, rel: rel})
}

// removeLink removes an existing link.
func (w *inlinkWriter) removeLink(sourceKey, target string) {
	w.bufferChange(target, bufferedChange{sourceKey: sourceKey, operation: operationRemove})
}

func (w *inlinkWriter) reserveChanges(changeCount int) {
	w.lastChanges, w.changes = make(map[string]int32, changeCount), make([]bufferedChange, 0, changeCount)
}

func (w *inlinkWriter) bufferChange(target string, change bufferedChange) {
	if w.lastChanges == nil {
		w.reserveChanges(0)
	}
	change.previous = w.lastChanges[target]
	w.changes = append(w.changes, change)
	w.lastChanges[target] = int32(len(w.changes))
}

// flushChanges writes the buffered changes of each target to its head row.
func (w *inlinkWriter) flushChanges() {
	column := deltaColumnPrefix + string(binary.BigEndian.AppendUint64(nil, uint64(w.transaction.StartTimestamp())))
	chunks := chunkWriter{transaction: w.transaction}
	var relativeSource []byte
	for target, next := range w.lastChanges {
		builder := w.rows.beginString(len(target) + len(inlinkSeparator))
		writeURLKey(builder, target)
		targetKey := w.rows.endString()
		builder.WriteString(inlinkSeparator)
		chunks.startRow(w.rows.endString(), column)
		supersedingCount := 0
		for ; next != 0; next = w.changes[next-1].previous {
			change := &w.changes[next-1]
			marker, rest := cutRelativeSourceKey(targetKey, change.sourceKey)
			relativeSource = append(append(relativeSource[:0], marker), rest...)
			chunks.appendChange(change.operation, relativeSource, change.rel, change.anchor)
			if change.operation != operationAdd {
				supersedingCount = 1
			}
		}
		chunks.flushChunk()
		if rand.N(foldSamplingPeriod) < chunks.chunkCount {
			w.transaction.Notify(client.Key{Table: foldRequestTable, Row: foldRequestPrefix + targetKey, Column: valueColumn})
		}
		if rand.N(sweepSamplingPeriod) < supersedingCount {
			w.transaction.Notify(client.Key{Table: foldRequestTable, Row: sweepRequestPrefix + targetKey, Column: valueColumn})
		}
	}
}

func buildLinkRow(sourceKey, target string) string {
	targetKey := encodeURLKey(target)
	marker, rest := cutRelativeSourceKey(targetKey, sourceKey)
	return targetKey + inlinkSeparator + string([]byte{marker}) + rest
}

func readHeadRows(ctx context.Context, reader client.Reader, targets []string, maxValueLength int) ([][]client.Cell, error) {
	rows := make([]string, len(targets))
	for index, target := range targets {
		if err := validateURL(target); err != nil {
			return nil, err
		}
		rows[index] = encodeURLKey(target) + inlinkSeparator
	}
	return reader.BatchGetRows(ctx, inlinkTable, rows, maxValueLength)
}

// CountInlinks returns the number of links to each of targets, normalized URLs.
func CountInlinks(ctx context.Context, reader client.Reader, targets []string) ([]int64, error) {
	heads, err := readHeadRows(ctx, reader, targets, binary.MaxVarintLen64)
	if err != nil {
		return nil, err
	}
	counts := make([]int64, len(targets))
	for index, head := range heads {
		counts[index] = sumCounts(head)
	}
	return counts, nil
}

// ListInlinks returns up to limit links to target, a normalized URL, in a fixed
// order: sources on other hosts, by domain, and then those on the same host. If afterSource is not
// empty, the list starts after that source. A limit of zero means all.
func ListInlinks(ctx context.Context, reader client.Reader, target, afterSource string, limit int) ([]Inlink, error) {
	links, _, err := ListAndCountInlinks(ctx, reader, target, afterSource, limit)
	return links, err
}

// ListAndCountInlinks is ListInlinks that also returns the number of all links to
// target, from the same read.
func ListAndCountInlinks(ctx context.Context, reader client.Reader, target, afterSource string, limit int) (links []Inlink, count int64, err error) {
	heads, err := readHeadRows(ctx, reader, []string{target}, 0)
	if err != nil {
		return nil, 0, err
	}
	head, targetKey := heads[0], encodeURLKey(target)
	merger := inlinkMerger{yield: func(link Inlink, linkErr error) bool {
		links, err = append(links, link), linkErr
		return err == nil && len(links) != limit
	}}
	rows := client.NewPrefixRange(inlinkTable, targetKey+inlinkSeparator)
	rows.Start += "\x00"
	if afterSource != "" {
		if err := validateURL(afterSource); err != nil {
			return nil, 0, err
		}
		rows.Start = buildLinkRow(encodeURLKey(afterSource), target) + "\x00"
	}
	merger.startTarget(targetKey, head)
	firstSource := rows.Start[len(targetKey)+len(inlinkSeparator):]
	merger.changes = slices.DeleteFunc(merger.changes, func(change linkChange) bool { return change.relativeSource < firstSource })
	if isUnpacked(head) {
		if rows.Limit = limit; limit > 0 {
			for _, change := range merger.changes {
				if change.operation == operationRemove {
					rows.Limit++
				}
			}
		}
		for cell, scanErr := range reader.Scan(ctx, rows) {
			if scanErr != nil {
				return nil, 0, scanErr
			}
			merger.mergeLinkRow(cell)
		}
	}
	merger.finishTarget()
	return links, sumCounts(head), err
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

// alignToTarget moves a range boundary that follows a head row past that target.
func alignToTarget(row string) string {
	if targetKey, relativeSource, _ := strings.Cut(row, inlinkSeparator); relativeSource != "" {
		return client.NewPrefixRange(inlinkTable, targetKey+inlinkSeparator).End
	}
	return row
}

func isHeadRow(row string) bool { return strings.HasSuffix(row, inlinkSeparator) }

// scanInlinks yields the links of the targets whose head row is in rows.
func scanInlinks(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[Inlink, error] {
	rows.Start, rows.End = alignToTarget(rows.Start), alignToTarget(rows.End)
	return func(yield func(Inlink, error) bool) {
		merger := inlinkMerger{yield: yield}
		for cells, err := range groupByRow(reader.Scan(ctx, rows)) {
			if err != nil {
				merger.yieldResult(Inlink{}, err)
				return
			}
			targetKey, _, _ := strings.Cut(cells[0].Row, inlinkSeparator)
			if isHeadRow(cells[0].Row) {
				merger.startTarget(targetKey, cells)
			} else {
				if targetKey != merger.targetKey {
					merger.startTarget(targetKey, nil)
				}
				for _, cell := range cells {
					merger.mergeLinkRow(cell)
				}
			}
			if merger.isStopped {
				return
			}
		}
		merger.finishTarget()
	}
}

func scanInlinkCounts(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[InlinkCount, error] {
	return func(yield func(InlinkCount, error) bool) {
		for cells, err := range groupByRow(reader.Scan(ctx, rows)) {
			if err != nil {
				yield(InlinkCount{}, err)
				return
			}
			if !isHeadRow(cells[0].Row) || sumCounts(cells) == 0 {
				continue
			}
			target, ok := decodeURLKey(strings.TrimSuffix(cells[0].Row, inlinkSeparator))
			if !ok {
				err = &MalformedRowError{Key: cells[0].Key}
			}
			if !yield(InlinkCount{Target: target, Count: sumCounts(cells)}, err) {
				return
			}
		}
	}
}

// inlinkMerger yields the link rows of a target merged with its head row.
type inlinkMerger struct {
	yield             func(Inlink, error) bool
	isStopped         bool
	targetKey, target string
	isTargetValid     bool
	// changes has the head row's changes that have not been merged.
	changes []linkChange
}

func (m *inlinkMerger) yieldResult(link Inlink, err error) {
	m.isStopped = m.isStopped || !m.yield(link, err)
}

func (m *inlinkMerger) startTarget(targetKey string, head []client.Cell) {
	m.finishTarget()
	m.targetKey = targetKey
	m.target, m.isTargetValid = decodeURLKey(targetKey)
	var err error
	if m.changes, err = mergeChanges(head); err != nil {
		m.yieldResult(Inlink{}, err)
	}
}

func (m *inlinkMerger) finishTarget() {
	for len(m.changes) > 0 && !m.isStopped {
		m.yieldFirstChange()
	}
}

func (m *inlinkMerger) yieldFirstChange() {
	change := m.changes[0]
	if m.changes = m.changes[1:]; change.operation != operationRemove {
		m.yieldLink(change)
	}
}

func (m *inlinkMerger) mergeLinkRow(cell client.Cell) {
	_, relativeSource, _ := strings.Cut(cell.Row, inlinkSeparator)
	for len(m.changes) > 0 && m.changes[0].relativeSource < relativeSource {
		m.yieldFirstChange()
	}
	switch {
	case cell.Column != valueColumn || len(cell.Value) == 0 || relativeSource == "":
		m.yieldResult(Inlink{}, &MalformedRowError{Key: cell.Key})
	case len(m.changes) > 0 && m.changes[0].relativeSource == relativeSource:
		m.yieldFirstChange()
	default:
		m.yieldLink(linkChange{relativeSource: relativeSource, rel: crawl.Rel(cell.Value[0]), anchor: cell.Value[1:]})
	}
}

func (m *inlinkMerger) yieldLink(link linkChange) {
	source, isSourceValid := decodeURLKey(decodeRelativeSourceKey(m.targetKey, link.relativeSource))
	if !m.isTargetValid || !isSourceValid {
		m.yieldResult(Inlink{}, &MalformedRowError{Key: client.Key{Table: inlinkTable, Row: m.targetKey + inlinkSeparator + link.relativeSource, Column: valueColumn}})
		return
	}
	m.yieldResult(Inlink{Target: m.target, Source: source, Rel: link.rel, Anchor: string(link.anchor)}, nil)
}
