package ranking

import (
	"context"
	"errors"
	"fmt"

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
	// maxLockedAge is the age, of 1.5 s, below which a cell may still be locked by such a transaction.
	maxLockedAge client.Timestamp = 1500 << 18
	// A busy lone bucket gets backlogRunFactor times the bytes and the memory of a run. The
	// busiest bucket limits the whole stage, and the round trips of a run do not grow with its size.
	backlogRunFactor = 2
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
	// Zero is a valid lower bound for a malformed row.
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
		MaxBatchRows: maxRunBuckets, GetRoundInterval: v.getRoundInterval, GetRowWeight: v.pacer.getBucketWeight,
		Observe: v.applyBuckets,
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
	const minRunBytes = maxRunBuckets * maxUpdateCellBytes
	runBytes := max(int64(maxRunBytes*observer.GetRunScale(ctx)), minRunBytes)
	isBusyBucket := len(rows) == 1 && v.pacer.getBucketWeight(rows[0])*sharedRunBytes > maxRunBytes*3/4
	if isBusyBucket && v.largeRunSlot.TryAcquire(1) {
		err := v.ApplyUpdates(ctx, transaction, rows, backlogRunFactor*runBytes)
		if v.largeRunSlot.Release(1); !errors.Is(err, client.ErrTooLarge) {
			return err
		}
	}
	for byteLimit := runBytes; byteLimit >= minRunBytes; byteLimit /= 4 {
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
// otherwise about byteLimit bytes. It returns an *observer.IncompleteError if more remain. After any
// other error it has written nothing. Only with a byteLimit of zero or above maxRunBytes may it
// exceed maxRunValueBytes.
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
		changes.maxByteCount = int(max(byteLimit, maxRunBytes) * (maxRunValueBytes / maxRunBytes))
	}
	if err := changes.computeWrites(ctx); err != nil {
		return err
	}
	defer v.batches.releaseBatch(changes, int(v.cacheBytes.Load()/batchPoolDivisor))
	changes.writeTo(transaction)
	oldest, processedThrough := transaction.StartTimestamp(), map[string]client.Timestamp{}
	for _, b := range buckets {
		if len(b.cells) > 0 {
			oldest = min(oldest, b.cells[0].Timestamp)
		}
		v.pacer.recordBucket(b)
		changes.caches[b.number].version.cursor = b.deleteCells(transaction)
		if v.caches[b.number].Store(changes.caches[b.number]); b.isTruncated {
			processedThrough[b.cursor.Row] = parseQueuePosition(b.nextRow)
		}
	}
	if len(processedThrough) > 0 {
		err = &observer.IncompleteError{ProcessedThrough: processedThrough}
	}
	v.pacer.recordRun(byteCount, transaction.StartTimestamp().Time().Sub(oldest.Time()), err != nil)
	return err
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
