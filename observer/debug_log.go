package observer

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"
)

// logRun divides the age of the oldest row into phases. wait, prewrite and commit compare the
// clocks of the worker and the oracle.
func (r *batchRunner) logRun(ctx context.Context, run *run, err error) {
	if !r.logger.Enabled(ctx, slog.LevelDebug) {
		return
	}
	now, rows := time.Now(), run.rows
	oldest := slices.MinFunc(rows, func(first, second claimedRow) int { return cmp.Compare(first.Timestamp, second.Timestamp) })
	observeStart, commitStart, decideStart := cmp.Or(run.observeStart, now), cmp.Or(run.commitStart, now), now
	if run.commitTimestamp != 0 {
		decideStart = run.commitTimestamp.Time()
	}
	r.logger.Debug("run ended", "observer", r.observer.Name, "row_count", len(rows), "in_flight", run.sample.InFlight,
		"wait_ms", run.sample.Start.Sub(oldest.Timestamp.Time()).Milliseconds(),
		"read_ms", observeStart.Sub(run.sample.Start).Milliseconds(),
		"observe_ms", commitStart.Sub(observeStart).Milliseconds(),
		"prewrite_ms", decideStart.Sub(commitStart).Milliseconds(),
		"commit_ms", now.Sub(decideStart).Milliseconds(), "error", err)
}

// logClaim requires the mutex.
func (g *gatherer) logClaim(ctx context.Context, s *source, startTime time.Time) {
	if g.logger.Enabled(ctx, slog.LevelDebug) {
		g.logger.Debug("rows claimed", "observer", g.observer.Name, "store_id", s.storeID, "row_count", s.claimedCount, "remaining_count", s.remainingCount,
			"duration_ms", time.Since(startTime).Milliseconds(), "free_batch_count", g.countFreeBatches(len(g.sources)))
	}
}
