package observer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

// maxNamedRows is how many rows the message of a BlockedError names.
const maxNamedRows = 5

// Watermark says that every change committed at or below Processed is reflected
// in every snapshot at or above Visible.
type Watermark struct {
	Processed, Visible client.Timestamp
	// Backlog counts the notified rows that are not blocked.
	Backlog int
	// BlockedRows hold Processed back. Each shard lists its oldest.
	BlockedRows []client.BlockedRow
	// BlockedCount counts all blocked rows, and QuarantinedCount the quarantined ones.
	BlockedCount, QuarantinedCount int
	// IsBackfilling is set, and Processed is zero, until a backfill is complete.
	IsBackfilling bool
}

// GetWatermark returns the current watermark of the changes to the observer's own
// column. Only Wait follows Upstream.
func GetWatermark(ctx context.Context, c *client.Client, observer Observer) (Watermark, error) {
	progress, err := GetProgress(ctx, c, observer)
	if err != nil {
		return Watermark{}, err
	}
	return newWatermark(ctx, c, progress)
}

// GetProgress returns how far the observer has come. Unlike a Watermark, it does
// not say at which snapshot the results are visible.
func GetProgress(ctx context.Context, c *client.Client, observer Observer) (client.Progress, error) {
	return c.GetProgress(ctx, observer.getSubscription())
}

// GetRowProgress is GetProgress for the changes of one row. It asks only that row's shard.
func GetRowProgress(ctx context.Context, c *client.Client, observer Observer, row string) (client.Progress, error) {
	return c.GetRowProgress(ctx, observer.getSubscription(), row)
}

func newWatermark(ctx context.Context, c *client.Client, progress client.Progress) (Watermark, error) {
	// Allocated after every shard has reported, it is above the commit timestamp
	// of each run that the reports account for.
	visible, err := c.AllocateTimestamp(ctx)
	return Watermark{
		Processed: progress.Processed, Visible: visible, Backlog: progress.Backlog, IsBackfilling: progress.IsBackfilling,
		BlockedRows: progress.BlockedRows, BlockedCount: progress.BlockedCount, QuarantinedCount: progress.QuarantinedCount,
	}, err
}

// BlockedError reports the rows that keep a Wait from finishing.
type BlockedError struct {
	Rows []client.BlockedRow
}

func (e *BlockedError) Error() string {
	var descriptions []string
	for _, row := range e.Rows[:min(len(e.Rows), maxNamedRows)] {
		descriptions = append(descriptions, fmt.Sprintf("%.200q (%s)", row.Row, row.Cause))
	}
	return fmt.Sprintf("%d rows are blocked: %s", len(e.Rows), strings.Join(descriptions, "; "))
}

// Wait returns once every change committed at or below through is processed, by the
// observer and all that are upstream of it, and Client.View shows the results. That
// includes their backfills. It fails with a *BlockedError at once if such a change is
// in a quarantined row, and when ctx ends if rows wait for a shard.
func Wait(ctx context.Context, c *client.Client, observer Observer, through client.Timestamp) (Watermark, error) {
	var callTimestamp client.Timestamp
	if err := pollUntil(ctx, func() (_ bool, err error) {
		callTimestamp, err = c.AllocateTimestamp(ctx)
		return true, err
	}); err != nil {
		return Watermark{}, err
	}
	watermark, err := waitForChain(ctx, c, observer, through, callTimestamp)
	if err != nil {
		return Watermark{}, err
	}
	return watermark, pollUntil(ctx, func() (bool, error) {
		stable, err := c.PollStableTimestamp(ctx)
		return stable >= watermark.Visible, err
	})
}

// waitForChain waits for the upstream observers, and then for their writes, which have
// committed at or below their Visible timestamps.
func waitForChain(ctx context.Context, c *client.Client, observer Observer, through, callTimestamp client.Timestamp) (Watermark, error) {
	ownThrough, upstreamProcessed := through, client.Timestamp(math.MaxUint64)
	for _, upstream := range observer.Upstream {
		watermark, err := waitForChain(ctx, c, upstream, through, callTimestamp)
		if err != nil {
			return Watermark{}, fmt.Errorf("upstream observer %q: %w", upstream.Name, err)
		}
		ownThrough, upstreamProcessed = max(ownThrough, watermark.Visible), min(upstreamProcessed, watermark.Processed)
	}
	watermark, err := waitForColumn(ctx, c, observer, ownThrough, callTimestamp)
	watermark.Processed = min(watermark.Processed, upstreamProcessed)
	return watermark, err
}

// waitForColumn accepts only a progress that is stable at callTimestamp. An earlier one, from a
// shared poll or a deposed leader, may precede the start of a backfill.
func waitForColumn(ctx context.Context, c *client.Client, observer Observer, through, callTimestamp client.Timestamp) (Watermark, error) {
	var progress client.Progress
	var blockedRows []client.BlockedRow
	err := pollUntil(ctx, func() (bool, error) {
		// A poll that ctx interrupts keeps the last progress, from which the error names the cause.
		polled, err := c.PollProgress(ctx, observer.getSubscription())
		if err != nil {
			return false, err
		}
		progress = polled
		// A row that a backfill has notified may have changed at any earlier time.
		blockedRows = slices.DeleteFunc(slices.Clone(progress.BlockedRows), func(row client.BlockedRow) bool { return row.Timestamp > through && !progress.IsBackfilling })
		// Below a stable timestamp of through, a version that lifts the quarantine
		// may be committed but still locked.
		if progress.Stable >= through && slices.ContainsFunc(blockedRows, func(row client.BlockedRow) bool { return row.IsQuarantinedThrough(through) }) {
			return false, &BlockedError{Rows: blockedRows}
		}
		return progress.Processed >= through && progress.Stable >= callTimestamp && !progress.IsBackfilling, nil
	})
	if err != nil {
		if ctx.Err() != nil && len(blockedRows) > 0 {
			err = errors.Join(err, &BlockedError{Rows: blockedRows})
		} else if ctx.Err() != nil && progress.IsBackfilling {
			err = fmt.Errorf("the backfill is incomplete, and %d rows wait for a worker: %w", progress.Backlog, err)
		} else if ctx.Err() != nil && progress.Backlog > 0 {
			err = fmt.Errorf("the watermark is %s, and %d rows wait for a worker: %w", progress.Processed, progress.Backlog, err)
		}
		return Watermark{}, err
	}
	return newWatermark(ctx, c, progress)
}

// pollUntil waits out unavailable shards, and names the last one if ctx ends.
func pollUntil(ctx context.Context, check func() (bool, error)) error {
	backoff := rpc.Backoff{Initial: 10 * time.Millisecond, Max: 50 * time.Millisecond}
	for {
		isDone, err := check()
		if err == nil && isDone || err != nil && !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		if cause := backoff.Wait(ctx); cause != nil {
			return errors.Join(cause, err)
		}
	}
}
