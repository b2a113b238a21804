package observer

import (
	"context"
	"errors"

	"github.com/cutwater/cutwater/client"
)

// minConcurrentRowCount keeps a few conflicting rows from running beside the rest of their own batch,
// with which they may conflict too.
const minConcurrentRowCount = 8

// partitionByConflict separates the rows of the shards in which err names a conflicting cell, or if those
// are all, the named rows. A shard's new leader offers its claimed rows again, so two workers run them.
// It may name only one of those, and each further attempt would find only the next.
func (r *batchRunner) partitionByConflict(rows []claimedRow, err error) (conflicting, others []claimedRow) {
	isConflicting, hasConflict := map[string]bool{}, map[uint64]bool{}
	if conflict, isConflict := errors.AsType[*client.ConflictError](err); isConflict {
		for _, key := range conflict.Keys {
			if key.Table == r.observer.Table {
				isConflicting[key.Row], hasConflict[r.client.FindCachedShardID(key.Table, key.Row)] = true, true
			}
		}
	}
	conflicting, others = partitionRows(rows, func(row string) bool { return hasConflict[r.client.FindCachedShardID(r.observer.Table, row)] })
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
// free, and otherwise in finish.
func (r *batchRunner) startPart(ctx context.Context, rows []claimedRow) (finish func()) {
	if len(rows) < minConcurrentRowCount || !r.slots.tryAcquireSlot() {
		return func() { r.processRows(ctx, rows) }
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer r.slots.releaseSlot()
		r.processRows(ctx, rows)
	}()
	return func() {
		// A large part needs a slot again after its wait, which batches that wait for their parts must not hold.
		r.slots.releaseSlot()
		<-done
		r.slots.acquireSlot(context.WithoutCancel(ctx))
	}
}
