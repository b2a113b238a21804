package linkindex

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// recordWriter writes not-modified records in a transaction, such that v0.4.0 reads the same last-seen times.
type recordWriter struct {
	transaction client.ReadWriter
	cellsByRow  map[string]pageCells
	// lowered has the pages whose time in schema.NotModifiedColumn the transaction has lowered.
	lowered []loweredSeenTime
}

// loweredSeenTime has its times in Unix nanoseconds.
type loweredSeenTime struct {
	row              string
	oldTime, newTime int64
}

// newRecordWriter takes at least the headers of the cells of schema.NotModifiedColumn to write, and ignores other cells.
func newRecordWriter(ctx context.Context, transaction client.ReadWriter, cells []client.Cell) (*recordWriter, error) {
	w := &recordWriter{transaction: transaction, cellsByRow: map[string]pageCells{}}
	var latestCells []client.Cell
	for _, cell := range cells {
		if cell.Column == schema.NotModifiedColumn {
			latestCells = append(latestCells, cell)
		}
	}
	if len(latestCells) == 0 {
		return w, nil
	}
	restoredCells, err := transaction.BatchGet(ctx, listPageKeys(latestCells, schema.RestoredRecordColumn))
	for index, restored := range restoredCells {
		w.cellsByRow[restored.Row] = pageCells{notModified: latestCells[index], restoredRecord: restored}
	}
	return w, err
}

func (w *recordWriter) getRecordCell(row string) client.Cell {
	return schema.SelectRecordCell(w.cellsByRow[row].notModified, w.cellsByRow[row].restoredRecord)
}

// writeIfGreater reports whether version has become the record of its page. If not, it removes a revoked
// record that a conditional write has left in schema.NotModifiedColumn.
func (w *recordWriter) writeIfGreater(version Version) (bool, error) {
	latest, storedCell := w.cellsByRow[version.row].notModified, w.getRecordCell(version.row)
	record, recordErr := schema.DecodeNotModifiedRecord(version.value)
	stored, storedErr := decodeOptionalRecord(storedCell.Value)
	switch err := cmp.Or(recordErr, storedErr); {
	case err != nil:
		return false, err
	case storedCell.Exists && record.CompareRecord(stored) <= 0:
		if seenTime := stored.EncodeSeenTime(); !schema.HasEqualFetchTime(latest.Value, seenTime) {
			w.transaction.Set(latest.Key, seenTime)
			w.trackLoweredTime(version.row, stored.SeenAt)
		}
		return false, nil
	case record.HasRevocation():
		w.restoreRecord(version.row, record)
	default:
		w.transaction.Set(latest.Key, version.value)
	}
	return true, nil
}

// restoreRecord replaces the record of row, whatever its rank.
func (w *recordWriter) restoreRecord(row string, record schema.NotModifiedRecord) {
	schema.SetRestoredRecord(w.transaction, row, record)
	w.trackLoweredTime(row, record.SeenAt)
}

// trackLoweredTime adds row to w.lowered if newTime precedes the time that was read from schema.NotModifiedColumn.
func (w *recordWriter) trackLoweredTime(row string, newTime int64) {
	if oldTime, err := schema.DecodeFetchTime(w.cellsByRow[row].notModified.Value); err == nil && oldTime > newTime {
		w.lowered = append(w.lowered, loweredSeenTime{row, oldTime, newTime})
	}
}

// rewriteIndexedVersions writes the indexed version again, unchanged, where the page has lost its LastSeenAt.
// The change feed of v0.4.0 reports a page without one only if that cell was written.
func (w *recordWriter) rewriteIndexedVersions(ctx context.Context) error {
	if len(w.lowered) == 0 {
		return nil
	}
	keys := make([]client.Key, len(w.lowered))
	for index, lowered := range w.lowered {
		keys[index] = client.Key{Table: schema.PageTable, Row: lowered.row, Column: schema.IndexedColumn}
	}
	summaries, err := schema.ReadSummaryCells(ctx, w.transaction, keys)
	if err != nil {
		return err
	}
	var rows []string
	var page schema.PageDecoder
	for index, summary := range summaries {
		lowered := w.lowered[index]
		if page.ReadSummary("", summary.Value) == nil && page.Kind != crawl.KindDeleted && lowered.newTime <= page.FetchedAt && page.FetchedAt < lowered.oldTime {
			rows = append(rows, summary.Row)
		} else {
			// The observer may be indexing a version to which that applies.
			w.transaction.LockForRead(summary.Key)
		}
	}
	cells, err := schema.ReadVersions(ctx, w.transaction, rows)
	for pair := range slices.Chunk(cells, 2) {
		// A copy of the source version is stored as a reference.
		if source, indexed := pair[0], pair[1]; bytes.Equal(source.Value, indexed.Value) {
			w.transaction.Copy(source, schema.IndexedColumn)
		} else {
			w.transaction.Copy(indexed, schema.IndexedColumn)
		}
	}
	return err
}
