package ranking

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/observer"
)

// drainParallelism bounds the memory of ApplyQueuedUpdates to that many times runMemoryBytes.
const drainParallelism = 2

// ApplyQueuedUpdates returns once the updates from before the call are applied, by itself or by the
// workers. A run that began earlier can then no longer commit. It passes over a bucket that meets a
// malformed row, which a verification reports.
func (v *Views) ApplyQueuedUpdates(ctx context.Context) error {
	through, err := v.cluster.AllocateTimestamp(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(drainParallelism)
	for _, row := range bucketRows {
		group.Go(func() error {
			for {
				isApplied, err := v.applyBucketStep(ctx, row, through)
				switch {
				case errors.Is(err, client.ErrUndetermined):
				case schema.IsMalformedRow(err):
					return nil
				case err != nil:
					return fmt.Errorf("apply the queued ranking updates of bucket %s: %w", row, err)
				case isApplied:
					return nil
				}
			}
		})
	}
	return group.Wait()
}

// applyBucketStep commits at most one run, and reports whether the bucket then has no update at or below through.
func (v *Views) applyBucketStep(ctx context.Context, row string, through client.Timestamp) (isApplied bool, _ error) {
	hasConflicted := false
	_, err := v.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
		// A worker with a steady backlog may win every conflict.
		if hasConflicted {
			progress, err := observer.GetRowProgress(ctx, v.cluster, v.Observer(), row)
			if isApplied = progress.Processed >= through; isApplied || err != nil {
				return err
			}
		}
		hasConflicted = true
		err := v.applyBuckets(ctx, transaction, []string{row})
		if incomplete, isIncomplete := errors.AsType[*observer.IncompleteError](err); isIncomplete {
			isApplied = incomplete.ProcessedThrough[row] >= through
			return nil
		}
		isApplied = true
		return err
	})
	return isApplied, err
}
