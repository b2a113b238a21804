package linkindex

import (
	"context"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/observer"
)

// maxReportedQuarantinedPages bounds the pages that an error names.
const maxReportedQuarantinedPages = 20

// newQuarantineError names the pages of rows, with their causes if progress lists them.
func newQuarantineError(rows []string, progress client.Progress) error {
	failure := &observer.BlockedError{}
	for _, row := range rows[:min(len(rows), maxReportedQuarantinedPages)] {
		blocked := client.BlockedRow{Row: row, Cause: "the views do not reflect the page; verify --repair corrects them", Quarantined: true}
		if index := slices.IndexFunc(progress.BlockedRows, func(listed client.BlockedRow) bool { return listed.Row == row }); index >= 0 {
			blocked = progress.BlockedRows[index]
		}
		failure.Rows = append(failure.Rows, blocked)
	}
	return failure
}

// waitUntilSwept returns once the change of stored has reached all pages. Its sweep has notified
// them at or below through. It fails with an *observer.BlockedError if one is quarantined.
func (s *blockSweeper) waitUntilSwept(ctx context.Context, stored BlockStatus, through client.Timestamp) error {
	return pollUntil(ctx, sweepCheckInterval, func() (bool, error) {
		progress, err := s.waitUntilAttempted(ctx, through)
		if err != nil || progress.Processed >= through {
			return true, err
		}
		// progress lists only some of the blocked pages, so the stored rows decide.
		var sourceThrough client.Timestamp
		isProcessed := progress.ProcessedExceptQuarantined >= through
		if !isProcessed {
			sourceThrough = through
		}
		rows, err := s.listUnsweptPages(ctx, stored, sourceThrough)
		if err != nil || len(rows) == 0 {
			return true, err
		}
		// Until all changes are processed, a page that is not listed may only be waiting for disk space.
		quarantinedRows := slices.DeleteFunc(slices.Clone(rows), func(row string) bool {
			return !isProcessed && !slices.ContainsFunc(progress.BlockedRows, func(listed client.BlockedRow) bool { return listed.Row == row && listed.Quarantined })
		})
		if len(quarantinedRows) > 0 {
			return true, newQuarantineError(quarantinedRows, progress)
		}
		if stored.State == BlockApplying {
			err = s.blockIndexedVersions(ctx, rows)
		}
		return false, err
	})
}

// listUnsweptPages returns the rows of some pages that the change of status has not reached. It
// examines the indexed versions, and the source versions that were committed at or below sourceThrough.
func (s *blockSweeper) listUnsweptPages(ctx context.Context, status BlockStatus, sourceThrough client.Timestamp) (pageRows []string, err error) {
	snapshot, err := s.cluster.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	list, err := s.cache.getBlockList(ctx, snapshot, snapshot.Timestamp())
	if err != nil {
		return nil, err
	}
	check := sweepCheck{reader: snapshot, changed: s.cache.newBlockMatcher(newBlockSet([]BlockStatus{status}, status.State)), enforced: s.cache.newBlockMatcher(list.enforced)}
	tables := []string{pageTable, inlinkTable}
	if status.State == BlockRemoving {
		tables = []string{hiddenLinkTable}
	}
	for _, table := range tables {
		rows := (&storedBlock{BlockStatus: status, sweepTable: table}).getSweepRange()
		if table == pageTable && sourceThrough != 0 {
			rows.Column = ""
		}
		for cell, err := range snapshot.Scan(ctx, rows) {
			isUnswept := false
			if err == nil && (table != pageTable || cell.Column == indexedColumn || (cell.Column == sourceColumn && cell.Timestamp <= sourceThrough)) {
				isUnswept, err = check.isUnswept(ctx, cell)
			}
			if err != nil {
				return nil, err
			}
			if row := getSweptPageRow(cell.Row); isUnswept && !slices.Contains(pageRows, row) {
				if pageRows = append(pageRows, row); len(pageRows) == maxReportedQuarantinedPages {
					return pageRows, nil
				}
			}
		}
	}
	return pageRows, nil
}

// sweepCheck examines the cells in the ranges of a sweep.
type sweepCheck struct {
	reader client.Reader
	// changed has only the block of the sweep.
	changed, enforced blockMatcher
	page              pageDecoder
}

// isUnswept reports whether cell shows that the sweep has had no effect on its page.
func (c *sweepCheck) isUnswept(ctx context.Context, cell client.Cell) (bool, error) {
	urlKey, isLink := cutURLKey(cell.Row)
	url, isValid := decodeURLKey(urlKey)
	switch {
	case !isValid:
		return false, nil
	case cell.Table == inlinkTable:
		return isLink && c.changed.matchesURL(url), nil
	case cell.Table == pageTable:
		return c.changed.matchesURL(url) && (c.page.readHeader(url, cell.Value) != nil || c.page.kind != crawl.KindDeleted), nil
	}
	indexed, err := c.reader.Get(ctx, client.Key{Table: pageTable, Row: cell.Row, Column: indexedColumn})
	if err != nil || !indexed.Exists {
		return false, err
	}
	_, decodeError := c.page.readPage(url, indexed.Value)
	return decodeError != nil || slices.ContainsFunc(c.page.hiddenLinks, func(link crawl.Link) bool {
		return c.changed.matchesURL(link.URL) && !c.enforced.matchesURL(link.URL)
	}), nil
}
