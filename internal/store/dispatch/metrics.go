package dispatch

import (
	"time"

	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/protocol/timestamphistory"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
)

// observerProgress sums one observer's progress over the shards of a store.
type observerProgress struct {
	watermarkAge                                                                      time.Duration
	backlog, blockedCount, quarantinedCount, backfillingShardCount, spilledShardCount uint64
}

// addProgress adds to totals what clients learn from a pb.ProgressRequest.
func addProgress(l *leader.Leader, totals map[string]observerProgress, now time.Time, history *timestamphistory.History) (lockedRowCount uint64) {
	indexes := l.LockIndexes()
	defer l.UnlockIndexes()
	for _, column := range indexes.Notifications.Columns {
		if !registration.HasTableRows(l.Shard, column) {
			continue
		}
		total, progress := totals[column.Observer], computeProgress(l, indexes, column, l.Shard.Start, l.Shard.End)
		total.backlog += progress.Backlog + progress.BlockedCount - progress.QuarantinedCount
		total.blockedCount += progress.BlockedCount
		total.quarantinedCount += progress.QuarantinedCount
		if progress.IsSpilled {
			total.spilledShardCount++
		}
		// A new leader has no stable timestamp, and so no watermark.
		if l.GetStableTimestamp() != 0 {
			watermark := max(progress.ProcessedTimestamp, column.BackfillTimestamp)
			total.watermarkAge = max(total.watermarkAge, now.Sub(history.EstimateAllocationTime(watermark)))
			if progress.IsBackfilling {
				total.backfillingShardCount++
			}
		}
		totals[column.Observer] = total
	}
	return computeProgress(l, indexes, nil, nil, nil).LockedRowCount
}

// ReadMetrics adds the progress of each observer to scrape. leaderlessSince has the replicas
// without a leader.
func (d *Dispatcher) ReadMetrics(scrape monitor.Scrape, now time.Time, history *timestamphistory.History, leaderlessSince map[*replica.Replica]time.Time) {
	totals := map[string]observerProgress{}
	var lockedRowCount uint64
	for _, l := range d.Leaders.ListLeaders() {
		lockedRowCount += addProgress(l, totals, now, history)
	}
	// The watermark of a shard stops when it loses its leader.
	for r, since := range leaderlessSince {
		state := r.GetState()
		for _, column := range state.ObservedColumns {
			if !registration.HasTableRows(state.Shard, column) {
				continue
			}
			total := totals[column.Observer]
			total.watermarkAge = max(total.watermarkAge, now.Sub(since))
			totals[column.Observer] = total
		}
	}
	scrape.AddGauge("store_locked_rows", "Locked rows in the shards that the store leads.", float64(lockedRowCount))
	for observer, total := range totals {
		scrape.AddGauge("observer_watermark_age_seconds", "Age of the oldest watermark of a store's shards or, at the coordinators' leader, of those that no store reports. Freshness is its maximum over all nodes.", total.watermarkAge.Seconds(), "observer", observer)
		scrape.AddGauge("observer_backlog_rows", "Unprocessed rows, excluding quarantined and spilled ones.", float64(total.backlog), "observer", observer)
		scrape.AddGauge("observer_blocked_rows", "Rows whose last run failed, including quarantined ones.", float64(total.blockedCount), "observer", observer)
		scrape.AddGauge("observer_quarantined_rows", "Rows on which the observer keeps failing.", float64(total.quarantinedCount), "observer", observer)
		scrape.AddGauge("observer_spilled_shards", "Shards that keep notifications on disk.", float64(total.spilledShardCount), "observer", observer)
		scrape.AddGauge("observer_backfilling_shards", "Shards with an unfinished backfill.", float64(total.backfillingShardCount), "observer", observer)
	}
}
