package ranking

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// A run applies a prefix of the cells that its bucket has at its snapshot. The cells are in the order
// of their start timestamps, and the removal of a link starts after its addition has committed. So no
// update precedes one on which it depends, and each remaining cell commits above its position.

// prefixMarker ends the cursor of a run that has applied a prefix. The runs of v0.4.0 may have skipped cells.
const prefixMarker = "prefix"

// parseCursor returns the position of the last cell that a run has applied. At prefixSnapshot, unless
// it is zero, the bucket had no earlier cell than those which that run has deleted.
func parseCursor(value []byte) (position, prefixSnapshot client.Timestamp) {
	var runID uint64
	if _, err := fmt.Sscanf(string(value), "%d %d %d "+prefixMarker, (*uint64)(&position), (*uint64)(&prefixSnapshot), &runID); err != nil {
		prefixSnapshot = 0
	}
	return position, prefixSnapshot
}

// bucketScan is the part of a bucket that one run applies.
type bucketScan struct {
	number int
	// peerCount counts the other buckets that share the byte limit of the run.
	peerCount int64
	// cursor has the start timestamp of the last cell that a run has applied, and an ID of that run.
	cursor client.Cell
	// getQueuedCount waits for the bucket's counter, and so for every transaction that is adding cells.
	getQueuedCount func() (int64, error)
	// recentRow is the first row that such a transaction is likely to have locked.
	recentRow   string
	cells       []client.Cell
	isTruncated bool
	// nextRow is that of the first cell that remains, if isTruncated is set.
	nextRow string
}

// bucketReader is the part of a client.Snapshot that reads a bucket.
type bucketReader interface {
	client.Reader
	ScanChanges(ctx context.Context, rows client.Range, since client.Timestamp) iter.Seq2[client.Change, error]
}

func readBuckets(ctx context.Context, snapshot *client.Snapshot, rows []string, byteLimit int64) (_ []bucketScan, repairTimestamp client.Timestamp, _ error) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return !slices.Contains(bucketRows[:], row) })
	// A run that takes only the old cells of a backlog does not wait for the counters.
	var counters []client.Counter
	var counterRead errgroup.Group
	defer func() { _ = counterRead.Wait() }()
	counterContext, cancel := context.WithCancel(ctx)
	defer cancel()
	counterRead.Go(func() (err error) {
		counters, err = snapshot.BatchSum(counterContext, buildKeys(updateTable, rows))
		return err
	})
	cursors, err := snapshot.BatchGet(ctx, append(buildKeys(cursorTable, rows), repairKey))
	if err != nil {
		return nil, 0, err
	}
	recentPosition := formatQueuePosition(snapshot.Timestamp() - min(snapshot.Timestamp(), maxLockedAge))
	var remainingBytes atomic.Int64
	remainingBytes.Store(byteLimit)
	buckets := make([]bucketScan, len(rows))
	group, ctx := errgroup.WithContext(ctx)
	for index := range buckets {
		buckets[index] = bucketScan{
			number: slices.Index(bucketRows[:], rows[index]), cursor: cursors[index],
			peerCount: int64(len(rows) - 1), recentRow: rows[index] + recentPosition,
			getQueuedCount: func() (int64, error) {
				if err := counterRead.Wait(); err != nil {
					return 0, err
				}
				return counters[index].GetValue(0), nil
			},
		}
		group.Go(func() error { return buckets[index].readCells(ctx, snapshot, &remainingBytes) })
	}
	return buckets, cursors[len(rows)].Timestamp, group.Wait()
}

// readCells starts near the cursor, since deleted cells slow a scan until they are collected. A
// slow transaction commits its cells before the cursor, so the scan is extended backward until it
// has found as many cells as the counter has.
func (b *bucketScan) readCells(ctx context.Context, reader bucketReader, remainingBytes *atomic.Int64) error {
	start, prefixSnapshot := parseCursor(b.cursor.Value)
	rows := getBucketRange(b.cursor.Row)
	for lookback := firstLookback; ; lookback *= 4 {
		start -= min(start, lookback)
		if rows.Start = b.cursor.Row + formatQueuePosition(start); start < lookback {
			start, rows.Start = 0, getBucketRange(b.cursor.Row).Start
		}
		earlierCells, err := b.scanCells(ctx, reader, rows, remainingBytes)
		if err != nil {
			return err
		}
		if b.isTruncated {
			// The later cells may depend on those that remain.
			if b.cells = earlierCells; start == 0 {
				return nil
			}
			return b.restartAtFirstCell(ctx, reader, rows.Start, prefixSnapshot, remainingBytes)
		}
		b.cells, rows.End = slices.Concat(earlierCells, b.cells), rows.Start
		if queuedCount, err := b.getQueuedCount(); err != nil || int64(len(b.cells)) == queuedCount || start == 0 {
			return err
		}
	}
}

// restartAtFirstCell repeats a truncated scan from startRow if the bucket has an earlier cell.
func (b *bucketScan) restartAtFirstCell(ctx context.Context, reader bucketReader, startRow string, prefixSnapshot client.Timestamp, remainingBytes *atomic.Int64) (err error) {
	rows, earlierRows := getBucketRange(b.cursor.Row), getBucketRange(b.cursor.Row)
	earlierRows.End = startRow
	if rows.Start, err = findFirstRow(ctx, reader, earlierRows, prefixSnapshot); err != nil || rows.Start == "" {
		return err
	}
	for _, cell := range b.cells {
		remainingBytes.Add(int64(len(cell.Value)))
	}
	b.isTruncated = false
	b.cells, err = b.scanCells(ctx, reader, rows, remainingBytes)
	return err
}

// findFirstRow returns the first of rows that has a cell, or "". Unless since is zero, each such cell was
// committed after it. A scan of only the changes then skips the files with most of the deleted cells.
func findFirstRow(ctx context.Context, reader bucketReader, rows client.Range, since client.Timestamp) (string, error) {
	if since != 0 {
		row, err := findFirstWrittenRow(ctx, reader, rows, since)
		if !errors.Is(err, client.ErrSnapshotTooOld) && !errors.Is(err, client.ErrFutureTimestamp) {
			return row, err
		}
	}
	rows.Limit = 1
	for cell, err := range reader.Scan(ctx, rows) {
		return cell.Row, err
	}
	return "", nil
}

func findFirstWrittenRow(ctx context.Context, reader bucketReader, rows client.Range, since client.Timestamp) (string, error) {
	for change, err := range reader.ScanChanges(ctx, rows, since) {
		if err != nil || (change.Delta == nil && !change.Last.IsDelete) {
			return change.Row, err
		}
	}
	return "", nil
}

// scanCells returns the first cells of rows, until remainingBytes is used up. Its requests are
// for about that many, since during a backlog each run would fetch and discard the rest of a larger one.
func (b *bucketScan) scanCells(ctx context.Context, reader client.Reader, rows client.Range, remainingBytes *atomic.Int64) (cells []client.Cell, _ error) {
	// A scan waits for every lock in its range, so the rows before recentRow have their own requests.
	end := rows.End
	if rows.Start < b.recentRow {
		rows.End = min(end, b.recentRow)
	}
	for byteCount := int64(maxUpdateCellBytes); ; {
		meanCellBytes := 1 + byteCount/int64(len(cells)+1)
		rows.Limit = 2 + int(max(remainingBytes.Load(), 0)/(b.peerCount+1)/meanCellBytes)
		expectedCount := len(cells) + rows.Limit
		for cell, err := range reader.Scan(ctx, rows) {
			if err != nil {
				return nil, err
			}
			if b.isTruncated = remainingBytes.Add(-int64(len(cell.Value))) < 0 && len(cells) > 0; b.isTruncated {
				b.nextRow = cell.Row
				return cells, nil
			}
			cells, byteCount = append(cells, cell), byteCount+int64(len(cell.Value))
		}
		switch {
		case len(cells) == expectedCount:
			rows.Start = cells[len(cells)-1].Row + "\x00"
		case rows.End < end:
			rows.Start, rows.End = rows.End, end
		default:
			return cells, nil
		}
	}
}

// deleteCells returns the new value of the cursor.
func (b *bucketScan) deleteCells(transaction client.ReadWriter) string {
	if len(b.cells) == 0 {
		return string(b.cursor.Value)
	}
	for _, cell := range b.cells {
		transaction.Delete(cell.Key)
	}
	transaction.Add(buildKey(updateTable, b.cursor.Row), -int64(len(b.cells)))
	cursor := fmt.Sprintf("%d %d %d "+prefixMarker, uint64(parseQueuePosition(b.cells[len(b.cells)-1].Row)), uint64(transaction.StartTimestamp()), rand.Uint64())
	schema.ReplacementWriter{ReadWriter: transaction}.Set(b.cursor.Key, []byte(cursor))
	return cursor
}
