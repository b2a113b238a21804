package ranking

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/observer"
)

// ObserverName is the name of the observer that applies the queued updates.
const ObserverName = "ranking"

const (
	// notifiedColumn is in the row of a bucket, beside the counter of its cells of updates.
	notifiedColumn = "n"
	// bucketSeparator follows the row of a bucket in the rows of its updates.
	bucketSeparator = "\x00"

	maxRunBuckets = 4
	// maxRunBytes of updates are about 35,000 link changes.
	maxRunBytes = 4 << 20
	// maxRunValueBytes bounds each read and the writes of a run, which then needs about runMemoryBytes.
	maxRunValueBytes, runMemoryBytes = 16 << 20, 64 << 20
	// firstLookback is how far before its cursor the scan of a bucket starts: 256 ms, in which
	// most transactions of the first stage commit.
	firstLookback client.Timestamp = 256 << 18
)

var bucketRows = func() (rows [bucketCount]string) {
	for bucket := range rows {
		rows[bucket] = fmt.Sprintf("%02d", bucket)
	}
	return rows
}()

func buildNotifiedKey(bucketRow string) client.Key {
	return client.Key{Table: updateTable, Row: bucketRow, Column: notifiedColumn}
}

func formatQueuePosition(startTimestamp client.Timestamp) string {
	return fmt.Sprintf("%s%016x", bucketSeparator, uint64(startTimestamp))
}

func parseQueuePosition(row string) (startTimestamp client.Timestamp) {
	// The cursor is only a hint, so zero serves for a malformed row.
	_, _ = fmt.Sscanf(row[len(bucketRows[0]):], bucketSeparator+"%16x", (*uint64)(&startTimestamp))
	return startTimestamp
}

func getBucketRange(bucketRow string) client.Range {
	rows := client.NewPrefixRange(updateTable, bucketRow+bucketSeparator)
	rows.Column = schema.ValueColumn
	return rows
}

// Observer returns the observer of the second stage. It needs no ack: two concurrent runs for one
// bucket both write its cursor, and a run deletes the updates that it applies.
func (v *Views) Observer() observer.Observer {
	return observer.Observer{
		Name: ObserverName, Table: updateTable, Column: notifiedColumn, Weak: true, Upstream: []observer.Observer{schema.NewObserver(nil)},
		MaxBatchRows: maxRunBuckets, GetRoundInterval: v.getRoundInterval, Observe: v.applyBuckets,
	}
}

// CountConcurrentRuns returns how many runs of the observer fit in memoryBytes. Zero means no limit.
func CountConcurrentRuns(memoryBytes int64) int {
	const maxRunCount = bucketCount / maxRunBuckets
	if memoryBytes == 0 {
		return maxRunCount
	}
	return int(min(max(memoryBytes/runMemoryBytes, 1), maxRunCount))
}

func (v *Views) applyBuckets(ctx context.Context, transaction client.ReadWriter, rows []string) error {
	for byteLimit := int64(maxRunBytes); byteLimit >= maxRunBuckets*maxUpdateCellBytes; byteLimit /= 4 {
		if err := v.ApplyUpdates(ctx, transaction, rows, byteLimit); !errors.Is(err, client.ErrTooLarge) {
			return err
		}
	}
	if err := v.largeRunSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.largeRunSlot.Release(1)
	return v.ApplyUpdates(ctx, transaction, rows, 0)
}

// ApplyUpdates applies the first updates of the buckets in rows: at least a cell of each, and
// otherwise about byteLimit bytes. It returns observer.ErrIncomplete if more remain. After any
// other error it has written nothing. Only with a byteLimit of zero may it exceed maxRunValueBytes.
func (v *Views) ApplyUpdates(ctx context.Context, transaction client.ReadWriter, rows []string, byteLimit int64) error {
	timeline := v.cluster.GetTimeline()
	// Unlike the transaction, its snapshot allows concurrent reads.
	snapshot, err := v.cluster.NewSnapshotAt(ctx, transaction.StartTimestamp())
	if err != nil {
		return err
	}
	buckets, repairTimestamp, err := readBuckets(ctx, snapshot, rows, byteLimit)
	if err == nil {
		err = v.metadata.Refresh(ctx)
	}
	if err != nil {
		return err
	}
	changes, byteCount := v.batches.acquireBatch(snapshot, v.metadata.GetDomains()), 0
	for _, b := range buckets {
		changes.caches[b.number] = v.takeCache(b.number, cacheVersion{timeline, repairTimestamp, string(b.cursor.Value)})
		for _, cell := range b.cells {
			byteCount += len(cell.Value)
			if err := decodeUpdates(cell, changes); err != nil {
				return err
			}
		}
	}
	if byteLimit > 0 {
		changes.maxByteCount = maxRunValueBytes
	}
	if err := changes.computeWrites(ctx); err != nil {
		return err
	}
	defer v.batches.releaseBatch(changes, int(v.cacheBytes.Load()/batchPoolDivisor))
	changes.writeTo(transaction)
	oldest := transaction.StartTimestamp()
	for _, b := range buckets {
		if len(b.cells) > 0 {
			oldest = min(oldest, b.cells[0].Timestamp)
		}
		changes.caches[b.number].version.cursor = b.deleteCells(transaction)
		if v.caches[b.number].Store(changes.caches[b.number]); b.isTruncated {
			err = observer.ErrIncomplete
		}
	}
	v.pacer.recordRun(byteCount, transaction.StartTimestamp().Time().Sub(oldest.Time()), err != nil)
	return err
}

// bucketScan is the part of a bucket that one run applies.
type bucketScan struct {
	number int
	// cursor has the start timestamp of the last cell that a run has applied, and an ID of that run.
	cursor      client.Cell
	queuedCount int64
	cells       []client.Cell
	isTruncated bool
}

func readBuckets(ctx context.Context, snapshot *client.Snapshot, rows []string, byteLimit int64) (_ []bucketScan, repairTimestamp client.Timestamp, _ error) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return !slices.Contains(bucketRows[:], row) })
	cursors, err := snapshot.BatchGet(ctx, append(buildKeys(cursorTable, rows), repairKey))
	if err != nil {
		return nil, 0, err
	}
	counters, err := snapshot.BatchSum(ctx, buildKeys(updateTable, rows))
	if err != nil {
		return nil, 0, err
	}
	var remainingBytes atomic.Int64
	remainingBytes.Store(byteLimit)
	buckets := make([]bucketScan, len(rows))
	group, ctx := errgroup.WithContext(ctx)
	for index := range buckets {
		buckets[index] = bucketScan{number: slices.Index(bucketRows[:], rows[index]), cursor: cursors[index], queuedCount: counters[index].GetValue(0)}
		group.Go(func() error { return buckets[index].readCells(ctx, snapshot, &remainingBytes) })
	}
	return buckets, cursors[len(rows)].Timestamp, group.Wait()
}

// readCells starts near the cursor, since deleted cells slow a scan until they are collected. A
// slow transaction commits its cells before the cursor, so the scan is extended backward until it
// has found as many cells as the counter has.
func (b *bucketScan) readCells(ctx context.Context, reader client.Reader, remainingBytes *atomic.Int64) error {
	position, _, _ := strings.Cut(string(b.cursor.Value), " ")
	start, _ := client.ParseTimestamp(position)
	rows := getBucketRange(b.cursor.Row)
	for lookback := firstLookback; ; lookback *= 4 {
		start -= min(start, lookback)
		if rows.Start = b.cursor.Row + formatQueuePosition(start); start < lookback {
			start, rows.Start = 0, getBucketRange(b.cursor.Row).Start
		}
		earlierCells, err := b.scanCells(ctx, reader, rows, remainingBytes)
		if err != nil || b.isTruncated {
			// The later cells may depend on those that remain.
			b.cells = earlierCells
			return err
		}
		if b.cells, rows.End = slices.Concat(earlierCells, b.cells), rows.Start; int64(len(b.cells)) == b.queuedCount || start == 0 {
			return nil
		}
	}
}

// scanCells returns the first cells of rows, until remainingBytes is used up. Its requests are
// for about that many, since during a backlog each run would fetch and discard the rest of a larger one.
func (b *bucketScan) scanCells(ctx context.Context, reader client.Reader, rows client.Range, remainingBytes *atomic.Int64) (cells []client.Cell, _ error) {
	for byteCount := int64(maxUpdateCellBytes); ; rows.Start = cells[len(cells)-1].Row + "\x00" {
		meanCellBytes := 1 + byteCount/int64(len(cells)+1)
		rows.Limit = 2 + int(max(remainingBytes.Load(), 0)/maxRunBuckets/meanCellBytes)
		expectedCount := len(cells) + rows.Limit
		for cell, err := range reader.Scan(ctx, rows) {
			if err != nil {
				return nil, err
			}
			if b.isTruncated = remainingBytes.Add(-int64(len(cell.Value))) < 0 && len(cells) > 0; b.isTruncated {
				return cells, nil
			}
			cells, byteCount = append(cells, cell), byteCount+int64(len(cell.Value))
		}
		if len(cells) < expectedCount {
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
	cursor := fmt.Sprint(parseQueuePosition(b.cells[len(b.cells)-1].Row), transaction.StartTimestamp(), rand.Uint64())
	schema.ReplacementWriter{ReadWriter: transaction}.Set(b.cursor.Key, []byte(cursor))
	return cursor
}

// notifyQueuedBuckets notifies each bucket that has updates. A recovery may have lost its notification.
func (v *Views) notifyQueuedBuckets(ctx context.Context) error {
	_, err := v.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
		counters, err := transaction.BatchSum(ctx, buildKeys(updateTable, bucketRows[:]))
		for _, counter := range counters {
			if counter.GetValue(0) != 0 {
				transaction.Notify(buildNotifiedKey(counter.Row))
			}
		}
		return err
	})
	return err
}
