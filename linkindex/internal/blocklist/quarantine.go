package blocklist

import (
	"context"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// waitUntilSwept returns once the change of stored has reached all pages. Its sweep has notified
// them at or below through. It fails with an *observer.BlockedError if one is quarantined.
func (s *Sweeper) waitUntilSwept(ctx context.Context, stored BlockStatus, through client.Timestamp) error {
	return indexwait.PollUntil(ctx, sweepCheckInterval, func() (bool, error) {
		progress, err := s.WaitUntilAttempted(ctx, through)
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
			return true, indexwait.NewQuarantineError(quarantinedRows, progress)
		}
		if stored.State == BlockApplying {
			err = s.blockIndexedVersions(ctx, rows)
		}
		return false, err
	})
}

// listUnsweptPages returns the rows of some pages that the change of status has not reached. It
// examines the indexed versions, and the source versions that were committed at or below sourceThrough.
func (s *Sweeper) listUnsweptPages(ctx context.Context, status BlockStatus, sourceThrough client.Timestamp) (pageRows []string, err error) {
	snapshot, err := s.cluster.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	list, err := s.cache.getBlockList(ctx, snapshot, snapshot.Timestamp())
	if err != nil {
		return nil, err
	}
	check := sweepCheck{reader: snapshot, changed: s.cache.newBlockMatcher(NewSet([]BlockStatus{status}, status.State)), enforced: s.cache.newBlockMatcher(list.enforced)}
	for _, rows := range status.listSweepRanges() {
		table := rows.Table
		if table == schema.PageTable && sourceThrough != 0 {
			rows.Column = ""
		}
		for cell, err := range snapshot.Scan(ctx, rows) {
			isUnswept := false
			if err == nil && (table != schema.PageTable || cell.Column == schema.IndexedColumn || (cell.Column == schema.SourceColumn && cell.Timestamp <= sourceThrough)) {
				isUnswept, err = check.isUnswept(ctx, cell)
			}
			if err != nil {
				return nil, err
			}
			if row := schema.GetOwningPageRow(cell.Row); isUnswept && !slices.Contains(pageRows, row) {
				if pageRows = append(pageRows, row); len(pageRows) == indexwait.MaxReportedQuarantinedPages {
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
	changed, enforced Matcher
	page              schema.PageDecoder
}

// isUnswept reports whether cell shows that the sweep has had no effect on its page.
func (c *sweepCheck) isUnswept(ctx context.Context, cell client.Cell) (bool, error) {
	urlKey, isLink := schema.CutURLKey(cell.Row)
	url, isValid := schema.DecodeURLKey(urlKey)
	switch {
	case !isValid:
		return false, nil
	case cell.Table == schema.InlinkTable:
		return isLink && c.changed.MatchesURL(url), nil
	case cell.Table == schema.PageTable:
		return c.changed.MatchesURL(url) && (c.page.ReadHeader(url, cell.Value) != nil || c.page.Kind != crawl.KindDeleted), nil
	}
	indexed, err := c.reader.Get(ctx, client.Key{Table: schema.PageTable, Row: cell.Row, Column: schema.IndexedColumn})
	if err != nil || !indexed.Exists {
		return false, err
	}
	_, decodeError := c.page.ReadPage(url, indexed.Value)
	return decodeError != nil || slices.ContainsFunc(c.page.HiddenLinks, func(link crawl.Link) bool {
		return c.changed.MatchesURL(link.URL) && !c.enforced.MatchesURL(link.URL)
	}), nil
}
