package observer

import (
	"context"
	"errors"

	"github.com/cutwater/cutwater/client"
)

// A shard's new leader offers the claimed rows again, so two workers run them. A conflict names only
// the first cells of each shard. From minDuplicateRowCount named rows on, all of that shard's rows
// count as conflicting, since each further attempt would find only the next few.
const minDuplicateRowCount = 8

// partitionByConflict separates the rows in which err names a conflicting cell.
func (r *batchRunner) partitionByConflict(rows []claimedRow, err error) (conflicting, others []claimedRow) {
	isConflicting, countByShard := map[string]bool{}, map[uint64]int{}
	if conflict, isConflict := errors.AsType[*client.ConflictError](err); isConflict {
		for _, key := range conflict.Keys {
			if key.Table == r.observer.Table && !isConflicting[key.Row] {
				isConflicting[key.Row] = true
				countByShard[r.client.FindCachedShardID(key.Table, key.Row)]++
			}
		}
	}
	conflicting, others = partitionRows(rows, func(row string) bool {
		return isConflicting[row] || countByShard[r.client.FindCachedShardID(r.observer.Table, row)] >= minDuplicateRowCount
	})
	if len(others) > 0 {
		return conflicting, others
	}
	return partitionRows(rows, func(row string) bool { return isConflicting[row] })
}

func partitionRows(rows []claimedRow, matches func(row string) bool) (matching, others []claimedRow) {
	for _, row := range rows {
		if matches(row.Row) {
			matching = append(matching, row)
		} else {
			others = append(others, row)
		}
	}
	return matching, others
}

// startPart processes a part of a batch that has had a conflict: immediately if it is large and a slot is
// free, and otherwise in finish. A few rows are likely to conflict with the rest of their own batch.
func (r *batchRunner) startPart(ctx context.Context, rows []claimedRow) (finish func()) {
	if len(rows) < minDuplicateRowCount || !r.slots.tryAcquireSlot() {
		return func() { r.process(ctx, r.client.Begin, rows) }
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer r.slots.releaseSlot()
		r.process(ctx, r.client.Begin, rows)
	}()
	return func() { <-done }
}
