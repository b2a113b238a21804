package ranking

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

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

	maxRunBuckets = 16
	// maxRunBytes of updates are about 45,000 link changes.
	maxRunBytes = 4 << 20
	// After a run of busyRunBytes, the next waits for busyRoundInterval, so that a popular target is
	// read and written once for many links. A small run, as before a wait, delays nothing.
	busyRunBytes      = 64 << 10
	busyRoundInterval = 850 * time.Millisecond
	// The first stage of a small cluster leaves more of the permitted lag of 3 s to that interval.
	maxRoundInterval, roundIntervalPerStore = 1500 * time.Millisecond, 20 * time.Millisecond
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

func (v *Views) getRoundInterval() time.Duration {
	interval, runBytes := busyRoundInterval, v.lastRunBytes.Load()
	// Each step of a fill waits for a run, and a larger run could leave updates for the next.
	if v.finalState.Load() != nil && runBytes < maxRunBytes/3 {
		interval = max(interval, maxRoundInterval-time.Duration(v.cluster.CountStores())*roundIntervalPerStore)
	}
	return interval * time.Duration(min(runBytes, busyRunBytes)) / busyRunBytes
}

func (v *Views) applyBuckets(ctx context.Context, transaction client.ReadWriter, rows []string) error {
	for byteLimit := int64(maxRunBytes); ; byteLimit /= 4 {
		if err := v.ApplyUpdates(ctx, transaction, rows, byteLimit); !errors.Is(err, client.ErrTooLarge) || byteLimit < maxUpdateCellBytes {
			return err
		}
	}
}

// ApplyUpdates applies the first updates of the buckets in rows: at least a cell of each, and
// otherwise about byteLimit bytes. It returns observer.ErrIncomplete if more remain. After any
// other error it has written nothing.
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
	if err := changes.computeWrites(ctx); err != nil {
		return err
	}
	defer v.batches.releaseBatch(changes, int(v.cacheBytes.Load()/batchPoolDivisor))
	changes.writeTo(transaction)
	for _, b := range buckets {
		changes.caches[b.number].version.cursor = b.deleteCells(transaction)
		if v.caches[b.number].Store(changes.caches[b.number]); b.isTruncated {
			err, byteCount = observer.ErrIncomplete, 0
		}
	}
	v.lastRunBytes.Store(int64(byteCount))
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
		var earlierCells []client.Cell
		for cell, err := range reader.Scan(ctx, rows) {
			if err != nil {
				return err
			}
			if b.isTruncated = remainingBytes.Add(-int64(len(cell.Value))) < 0 && len(earlierCells) > 0; b.isTruncated {
				// The later cells may depend on those that remain.
				b.cells = earlierCells
				return nil
			}
			earlierCells = append(earlierCells, cell)
		}
		if b.cells, rows.End = slices.Concat(earlierCells, b.cells), rows.Start; int64(len(b.cells)) == b.queuedCount || start == 0 {
			return nil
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
