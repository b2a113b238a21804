package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// maxSourceCheckCount bounds the pages of one read.
const maxSourceCheckCount = 64

// pendingPage is a page whose source version, committed at timestamp, is above the watermark.
type pendingPage struct {
	row       string
	timestamp client.Timestamp
}

// checkUnindexedSources checks pages whose source version is not the indexed one. That
// is correct only for a source version above the watermark that wins: a pending page.
func (v *Verification) checkUnindexedSources(ctx context.Context, pageRows []string, batchSize int) (defects []defect, pending []pendingPage, err error) {
	for batch := range slices.Chunk(pageRows, batchSize) {
		batchDefects, batchPending, err := v.checkSourceBatch(ctx, batch)
		if errors.Is(err, client.ErrTooLarge) && len(batch) > 1 {
			batchDefects, batchPending, err = v.checkUnindexedSources(ctx, batch, len(batch)/2)
		}
		if err != nil {
			return nil, nil, err
		}
		defects, pending = append(defects, batchDefects...), append(pending, batchPending...)
	}
	return defects, pending, nil
}

func (v *Verification) checkSourceBatch(ctx context.Context, pageRows []string) (defects []defect, pending []pendingPage, err error) {
	cells, err := schema.ReadVersions(ctx, v.snapshot, pageRows)
	if err != nil {
		return nil, nil, err
	}
	var pendingKeys []client.Key
	var indexedCells []client.Cell
	for pair := range slices.Chunk(cells, 2) {
		if source, indexed := pair[0], pair[1]; !source.Exists || source.Timestamp <= v.State.Report.Processed || !winsOver(source, indexed) {
			defects = append(defects, newUnindexedSourceDefect(source, indexed))
		} else {
			pendingKeys, indexedCells = append(pendingKeys, source.Key), append(indexedCells, indexed)
			pending = append(pending, pendingPage{source.Row, source.Timestamp})
		}
	}
	// A source version above the watermark may hide an earlier one that was never indexed.
	hiddenSources, err := v.readAtWatermark(ctx, pendingKeys)
	for index, source := range hiddenSources {
		if source.Exists && winsOver(source, indexedCells[index]) && !isRewriteOf(indexedCells[index], source) {
			defects = append(defects, newUnindexedSourceDefect(source, indexedCells[index]))
		}
	}
	return defects, pending, err
}

// readAtWatermark returns nothing if those versions are garbage-collected, since no query
// can then observe them.
func (v *Verification) readAtWatermark(ctx context.Context, keys []client.Key) (cells []client.Cell, err error) {
	snapshot, err := v.cluster.NewSnapshotAt(ctx, v.State.Report.Processed)
	if err == nil {
		cells, err = snapshot.BatchGet(ctx, keys)
	}
	if errors.Is(err, client.ErrSnapshotTooOld) {
		return nil, nil
	}
	return cells, err
}

// winsOver reports whether source is a valid version that wins over indexed.
func winsOver(source, indexed client.Cell) bool {
	sourceChange, err := schema.DecodePageCell(source)
	if err != nil || !indexed.Exists {
		return err == nil
	}
	order, err := schema.CompareEncodedPages(sourceChange.URL, source.Value, indexed.Value)
	if err != nil || order >= 0 {
		return err == nil && order > 0
	}
	// v0.4.0 resolved this tie in the other direction, and may have left the page pending.
	indexedChange, err := schema.DecodePageCell(indexed)
	return err == nil && crawl.CompareRanks(sourceChange, indexedChange) == 0 &&
		sourceChange.DeletionReason == crawl.DeletionGone && indexedChange.DeletionReason == crawl.DeletionNonHTML
}

// isRewriteOf reports whether blocks may have turned source, a valid version, into indexed.
func isRewriteOf(indexed, source client.Cell) bool {
	return schema.IsRewritten(indexed) && schema.HasEqualFetchTime(indexed.Value, source.Value)
}

func newUnindexedSourceDefect(source, indexed client.Cell) defect {
	return defect{Difference{View: ViewPages, Row: schema.GetRowURL(indexed.Row), Expected: formatPageCell(source), Actual: formatPageCell(indexed)}, indexed.Key}
}

func formatPageCell(cell client.Cell) string {
	if !cell.Exists {
		return ""
	}
	change, err := schema.DecodePageCell(cell)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("fetched_at=%s links=%d committed_at=%s",
		change.FetchedAt.Format(time.RFC3339Nano), len(change.Links), cell.Timestamp)
}
