package linkindex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

const (
	// Verify scans so many shards at once for each core, since a scan mostly waits
	// for its store.
	verifyScansPerCore = 3
	maxVerifyScans     = 24
	// maxPendingCheckCount bounds the pending pages checked by one read.
	maxPendingCheckCount = 64
)

// viewScanner feeds the recomputed and the stored rows of a snapshot to a sink.
type viewScanner struct {
	index     *Index
	snapshot  *client.Snapshot
	processed client.Timestamp
	// linkCount is the number of recomputed links in the last scan.
	linkCount int64
	// onDefect, if set, is called concurrently for every defect.
	onDefect func(defect)
}

// defect is a difference that a scan finds without a digest: a malformed cell or
// counter, or a page whose source version should be indexed and is not.
type defect struct {
	Difference
	key client.Key
}

func (d defect) describe() Difference { return d.Difference }

// estimateRowCount bounds the rows that either side of the last scan named.
func (s *viewScanner) estimateRowCount(counts RowCounts) int64 {
	// A recomputed link can name three rows that are not stored, and a page three.
	return 3*(s.linkCount+counts.Pages) + counts.Inlinks + counts.InlinkCounts + 2*counts.Clusters + counts.Domains
}

// scanViews scans every table. The report holds the row counts, the malformed
// rows and, if checkSources is set, the results of checking source versions.
func (s *viewScanner) scanViews(ctx context.Context, sink rowSink, checkSources bool) (*Report, error) {
	var scans []*rangeScan
	for _, table := range []string{pageTable, inlinkTable, clusterMemberTable, clusterSizeTable, domainTable} {
		ranges, err := s.index.cluster.ListRanges(ctx, table)
		if err != nil {
			return nil, fmt.Errorf("list ranges of table %s: %w", table, err)
		}
		for _, rows := range ranges {
			scans = append(scans, &rangeScan{scanner: s, sink: sink, rows: rows, checkSources: checkSources})
		}
	}
	var mutex sync.Mutex
	report := &Report{Snapshot: s.snapshot.Timestamp(), Processed: s.processed}
	s.linkCount = 0
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(verifyScansPerCore*runtime.GOMAXPROCS(0), maxVerifyScans))
	for index, scan := range scans {
		scans[index] = nil
		group.Go(func() error {
			if err := scan.scanRange(ctx); err != nil {
				return fmt.Errorf("scan table %s from row %q: %w", scan.rows.Table, scan.rows.Start, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			report.merge(&scan.report)
			s.linkCount += scan.linkCount
			return nil
		})
	}
	return report, group.Wait()
}

// rangeScan is the scan of one range of one table.
type rangeScan struct {
	scanner      *viewScanner
	sink         rowSink
	rows         client.Range
	checkSources bool

	report    Report
	linkCount int64
	// pendingCells holds the indexed cells of pending pages not yet checked.
	pendingCells []client.Cell
}

func newRowValue(numbers ...int64) (value rowValue) {
	copy(value.numbers[:], numbers)
	return value
}

func newLinkValue(anchor string, rel crawl.Rel) rowValue {
	return rowValue{numbers: [domainFieldCount]int64{1, int64(rel)}, anchor: anchor}
}

func (s *rangeScan) scanRange(ctx context.Context) error {
	snapshot, counts := s.scanner.snapshot, &s.report.RowCounts
	switch s.rows.Table {
	case inlinkTable:
		err := forEachRow(s, ViewInlinks, scanInlinks(ctx, snapshot, s.rows), func(link Inlink) {
			counts.Inlinks++
			s.sink.addRow(actualSide, rowID{ViewInlinks, link.Target, link.Source}, newLinkValue(link.Anchor, link.Rel))
		})
		if err != nil {
			return err
		}
		return forEachRow(s, ViewInlinkCounts, scanInlinkCounts(ctx, snapshot, s.rows), func(count InlinkCount) {
			counts.InlinkCounts++
			s.sink.addRow(actualSide, rowID{view: ViewInlinkCounts, key: count.Target}, newRowValue(count.Count))
		})
	case clusterMemberTable:
		return forEachRow(s, ViewClusterMembers, scanClusterMembers(ctx, snapshot, s.rows), func(member clusterMember) {
			s.sink.addRow(actualSide, rowID{ViewClusterMembers, member.contentHash, member.url}, newRowValue(1))
		})
	case clusterSizeTable:
		return forEachRow(s, ViewClusterSizes, scanClusterSizes(ctx, snapshot, s.rows), func(cluster Cluster) {
			counts.Clusters++
			s.sink.addRow(actualSide, rowID{view: ViewClusterSizes, key: cluster.ContentHash}, newRowValue(cluster.Size))
		})
	case domainTable:
		return forEachRow(s, ViewDomains, scanDomains(ctx, snapshot, s.rows), func(summary DomainSummary) {
			counts.Domains++
			s.sink.addRow(actualSide, rowID{view: ViewDomains, key: summary.Domain},
				newRowValue(summary.Pages, summary.Outlinks, summary.Inlinks, summary.ExternalInlinks))
		})
	default:
		return s.scanPages(ctx)
	}
}

// forEachRow calls handle for each well-formed row and reports the others.
func forEachRow[Row any](s *rangeScan, view string, rows iter.Seq2[Row, error], handle func(Row)) error {
	for row, err := range rows {
		if err == nil {
			handle(row)
		} else if !s.reportIfMalformed(view, err) {
			return err
		}
	}
	return nil
}

func (s *rangeScan) reportDefect(key client.Key, difference Difference) {
	if s.report.addDifference(difference); s.scanner.onDefect != nil {
		s.scanner.onDefect(defect{difference, key})
	}
}

func (s *rangeScan) reportIfMalformed(view string, err error) bool {
	malformed, ok := errors.AsType[*MalformedRowError](err)
	if ok {
		s.reportDefect(malformed.Key, Difference{View: view, Row: GetRowURL(malformed.Key.Row), Actual: malformed.Error()})
	}
	return ok
}

func (s *rangeScan) scanPages(ctx context.Context) error {
	var row string
	var source, indexed client.Cell
	finishRow := func() error {
		defer func() { source, indexed = client.Cell{}, client.Cell{} }()
		if !s.checkSources || (source.Exists == indexed.Exists && bytes.Equal(source.Value, indexed.Value)) {
			return nil
		}
		indexed.Row = row
		return s.checkUnindexedSource(ctx, source, indexed)
	}
	for cell, err := range s.scanner.snapshot.Scan(ctx, s.rows) {
		if err != nil {
			return err
		}
		if cell.Row != row {
			if err := finishRow(); err != nil {
				return err
			}
			row = cell.Row
		}
		switch cell.Column {
		case sourceColumn:
			source = cell
		case indexedColumn:
			indexed = cell
			if change, err := decodePageCell(cell); !s.reportIfMalformed(ViewPages, err) {
				s.report.RowCounts.Pages++
				s.recomputePage(change)
			}
		}
	}
	if err := finishRow(); err != nil {
		return err
	}
	return s.checkPendingPages(ctx)
}

// recomputePage adds what page contributes to each view. It follows the view
// definitions directly and shares no logic with the observer's diff.
func (s *rangeScan) recomputePage(page *crawl.Change) {
	if page.Kind != crawl.KindLive {
		return
	}
	addExpected := func(id rowID, value rowValue) { s.sink.addRow(expectedSide, id, value) }
	sourceDomain := s.scanner.index.GetURLDomain(page.URL)
	addExpected(rowID{view: ViewDomains, key: sourceDomain}, newRowValue(1, int64(len(page.Links))))
	if page.ContentHash != "" {
		addExpected(rowID{ViewClusterMembers, page.ContentHash, page.URL}, newRowValue(1))
		addExpected(rowID{view: ViewClusterSizes, key: page.ContentHash}, newRowValue(1))
	}
	var internalLinkCount int64
	for _, link := range page.Links {
		addExpected(rowID{ViewInlinks, link.URL, page.URL}, newLinkValue(link.Anchor, link.Rel))
		addExpected(rowID{view: ViewInlinkCounts, key: link.URL}, newRowValue(1))
		if targetDomain := s.scanner.index.GetURLDomain(link.URL); targetDomain == sourceDomain {
			internalLinkCount++
		} else {
			addExpected(rowID{view: ViewDomains, key: targetDomain}, newRowValue(0, 0, 1, 1))
		}
	}
	addExpected(rowID{view: ViewDomains, key: sourceDomain}, newRowValue(0, 0, internalLinkCount))
	s.linkCount += int64(len(page.Links))
}

// checkUnindexedSource checks a page whose source version is not the indexed one.
// That is correct only for a source version above the watermark that wins.
func (s *rangeScan) checkUnindexedSource(ctx context.Context, source, indexed client.Cell) error {
	if !source.Exists || source.Timestamp <= s.scanner.processed || !winsOver(source, indexed) {
		s.reportUnindexedSource(source, indexed)
		return nil
	}
	s.report.PendingPages++
	if s.pendingCells = append(s.pendingCells, indexed); len(s.pendingCells) < maxPendingCheckCount {
		return nil
	}
	return s.checkPendingPages(ctx)
}

// checkPendingPages reads the pending pages at the watermark, because a source
// version above it may hide an earlier one that was never indexed.
func (s *rangeScan) checkPendingPages(ctx context.Context) error {
	pendingCells := s.pendingCells
	s.pendingCells = nil
	if len(pendingCells) == 0 || s.scanner.processed == 0 {
		return nil
	}
	keys := make([]client.Key, len(pendingCells))
	for index, indexed := range pendingCells {
		keys[index] = client.Key{Table: pageTable, Row: indexed.Row, Column: sourceColumn}
	}
	var sources []client.Cell
	snapshot, err := s.scanner.index.cluster.NewSnapshotAt(ctx, s.scanner.processed)
	if err == nil {
		sources, err = snapshot.BatchGet(ctx, keys)
	}
	if errors.Is(err, client.ErrSnapshotTooOld) {
		// The hidden versions are garbage-collected, so no query can observe them.
		return nil
	}
	for index, source := range sources {
		if source.Exists && winsOver(source, pendingCells[index]) {
			s.reportUnindexedSource(source, pendingCells[index])
		}
	}
	return err
}

// winsOver reports whether source is a valid version that wins over indexed.
func winsOver(source, indexed client.Cell) bool {
	sourceChange, err := decodePageCell(source)
	if err != nil || !indexed.Exists {
		return err == nil
	}
	indexedChange, err := decodePageCell(indexed)
	return err == nil && crawl.CompareVersions(sourceChange, indexedChange) > 0
}

func (s *rangeScan) reportUnindexedSource(source, indexed client.Cell) {
	s.reportDefect(indexed.Key, Difference{
		View: ViewPages, Row: GetRowURL(indexed.Row), Expected: formatPageCell(source), Actual: formatPageCell(indexed),
	})
}

func formatPageCell(cell client.Cell) string {
	if !cell.Exists {
		return ""
	}
	change, err := decodePageCell(cell)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("fetched_at=%s links=%d committed_at=%s",
		change.FetchedAt.Format(time.RFC3339Nano), len(change.Links), cell.Timestamp)
}
