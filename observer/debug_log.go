package observer

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
)

// runTimes has the starts of a transaction's phases. Those that it has not reached are zero.
type runTimes struct {
	start, observeStart, commitStart time.Time
	// commitTimestamp is allocated once all rows are locked.
	commitTimestamp client.Timestamp
}

// logRun divides the age of the oldest row into phases. wait, prewrite and commit compare the
// clocks of the worker and the oracle.
func (r *batchRunner) logRun(ctx context.Context, rows []claimedRow, times runTimes, err error) {
	if !r.logger.Enabled(ctx, slog.LevelDebug) {
		return
	}
	now := time.Now()
	oldest := slices.MinFunc(rows, func(first, second claimedRow) int { return cmp.Compare(first.Timestamp, second.Timestamp) })
	observeStart, commitStart, decideStart := cmp.Or(times.observeStart, now), cmp.Or(times.commitStart, now), now
	if times.commitTimestamp != 0 {
		decideStart = times.commitTimestamp.Time()
	}
	r.logger.Debug("run ended", "observer", r.observer.Name, "row_count", len(rows), "wait_ms", times.start.Sub(oldest.Timestamp.Time()).Milliseconds(),
		"read_ms", observeStart.Sub(times.start).Milliseconds(), "observe_ms", commitStart.Sub(observeStart).Milliseconds(),
		"prewrite_ms", decideStart.Sub(commitStart).Milliseconds(), "commit_ms", now.Sub(decideStart).Milliseconds(), "error", err)
}

// logClaim requires the mutex.
func (g *gatherer) logClaim(ctx context.Context, s *source, startTime time.Time) {
	if g.logger.Enabled(ctx, slog.LevelDebug) {
		g.logger.Debug("rows claimed", "observer", g.observer.Name, "store_id", s.storeID, "row_count", s.claimedCount, "remaining_count", s.remainingCount,
			"duration_ms", time.Since(startTime).Milliseconds(), "slot_limit", g.slots.getLimit())
	}
}
