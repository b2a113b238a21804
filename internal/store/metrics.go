package store

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cutwater/cutwater/internal/monitor"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// latencySampleInterval is the mean number of requests for each one that is timed.
// A small request takes a few microseconds, so timing each would show in the profile.
const latencySampleInterval = 32

// requestDurations has a histogram for each type of request that does not wait by design.
type requestDurations struct {
	*prometheus.HistogramVec
	read, prewrite, decide, resolve, conditionalWrite prometheus.Observer
}

func newRequestDurations() requestDurations {
	help := fmt.Sprintf("Time from the arrival of a request to its response, for a random 1 in %d.", latencySampleInterval)
	all := prometheus.NewHistogramVec(monitor.NewLatencyOptions("store_sampled_request_duration_seconds", help), []string{"type"})
	return requestDurations{all, all.WithLabelValues("read"), all.WithLabelValues("prewrite"), all.WithLabelValues("decide"), all.WithLabelValues("resolve"), all.WithLabelValues("conditional_write")}
}

// sampleLatency is called as c is answered.
func (c *call) sampleLatency() {
	if rand.Uint32N(latencySampleInterval) != 0 {
		return
	}
	var histogram prometheus.Observer
	switch durations := &c.store.requestDurations; c.Body.(type) {
	case *pb.Request_Read:
		histogram = durations.read
	case *pb.Request_Prewrite:
		histogram = durations.prewrite
	case *pb.Request_Decide:
		histogram = durations.decide
	case *pb.Request_Resolve:
		histogram = durations.resolve
	case *pb.Request_ConditionalWrite:
		histogram = durations.conditionalWrite
	default:
		return
	}
	histogram.Observe((waitTimeout - time.Until(c.deadline)).Seconds())
}

// publishMetrics is called once the store serves.
func (s *store) publishMetrics(heartbeats *heartbeater) {
	s.Monitor.Register(s.requestDurations)
	s.Monitor.AddSource(s.events.readMetrics)
	s.Monitor.AddSource(func(scrape monitor.Scrape) {
		now := time.Now()
		s.readReplicaMetrics(scrape, now, heartbeats.startTime)
		s.readProgressMetrics(scrape, now, heartbeats.getLeaderlessSince())
	})
	s.Monitor.SetReadinessCheck(s.checkServing)
}

func (s *store) readReplicaMetrics(scrape monitor.Scrape, now, startTime time.Time) {
	replicas := s.listReplicas()
	var byteCount, unflushedBytes int64
	var maxRunCount int
	var safePointAge time.Duration
	for _, r := range replicas {
		status := r.tree.GetStatus()
		byteCount, maxRunCount = byteCount+status.Total.ByteCount, max(maxRunCount, status.RunCount)
		unflushedBytes += status.Unflushed.ByteCount
		safePointTime := startTime
		if safePoint := r.state.Load().SafePoint; safePoint != 0 {
			safePointTime = pb.GetTimestampTime(safePoint)
		}
		safePointAge = max(safePointAge, now.Sub(safePointTime))
	}
	scrape.AddGauge("store_replicas", "Replicas on the store.", float64(len(replicas)))
	scrape.AddGauge("store_leaders", "Shards that the store leads.", float64(len(s.listLeaders())))
	scrape.AddGauge("store_leaderless_replicas", "Replicas that have not heard from a leader lately.", float64(countLeaderless(replicas)))
	scrape.AddGauge("store_data_bytes", "Size of all replicas before compression.", float64(byteCount))
	scrape.AddGauge("store_max_sorted_runs", "Sorted runs of the partition that has the most.", float64(maxRunCount))
	totals := cmp.Or(s.compactionTotals.Load(), &compactionTotals{})
	scrape.AddGauge("store_partitions", "Partitions of all replicas.", float64(totals.partitionCount))
	scrape.AddGauge("store_run_file_bytes", "Size of the run files of all replicas.", float64(totals.diskBytes))
	scrape.AddGauge("store_garbage_bytes", "Estimated part of the run files that collections would free.", float64(totals.garbageBytes))
	scrape.AddGauge("store_unexamined_bytes", "Writes that a stored safe point has yet to pass, before compression.", float64(totals.unexaminedBytes+unflushedBytes))
	scrape.AddGauge("store_pending_compaction_bytes", "Size before compression of the partitions whose estimate, merge or collection is due or running.", float64(totals.pendingBytes))
	scrape.AddGauge("store_memtable_bytes", "Memory of all memtables.", float64(s.directory.GetMemtableBytes()))
	scrape.AddGauge("store_prewrite_bytes", "Size of the prewrites being served.", float64(s.prewriteBytes.Load()))
	scrape.AddGauge("store_safe_point_age_seconds", "Age of the oldest garbage collection safe point of a replica; before the first, the store's uptime.", safePointAge.Seconds())
}

// observerProgress sums one observer's progress over the shards of a store.
type observerProgress struct {
	watermarkAge                                                                      time.Duration
	backlog, blockedCount, quarantinedCount, backfillingShardCount, spilledShardCount uint64
}

// addProgress adds to totals what clients learn from a pb.ProgressRequest.
func (l *leader) addProgress(totals map[string]observerProgress, now time.Time) (lockedRowCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, column := range l.notifications.Columns {
		if !notification.HasTableRows(l.shard, column) {
			continue
		}
		total, progress := totals[column.Observer], l.computeProgress(column, l.shard.Start, l.shard.End)
		total.backlog += progress.Backlog + progress.BlockedCount - progress.QuarantinedCount
		total.blockedCount += progress.BlockedCount
		total.quarantinedCount += progress.QuarantinedCount
		if progress.IsSpilled {
			total.spilledShardCount++
		}
		// A new leader has no stable timestamp, and so no watermark.
		if l.stableTimestamp != 0 {
			watermark := max(progress.ProcessedTimestamp, column.BackfillTimestamp)
			total.watermarkAge = max(total.watermarkAge, now.Sub(pb.GetTimestampTime(watermark)))
			if progress.IsBackfilling {
				total.backfillingShardCount++
			}
		}
		totals[column.Observer] = total
	}
	return l.computeProgress(nil, nil, nil).LockedRowCount
}

func (s *store) readProgressMetrics(scrape monitor.Scrape, now time.Time, leaderlessSince map[*replica]time.Time) {
	totals := map[string]observerProgress{}
	var lockedRowCount uint64
	for _, l := range s.listLeaders() {
		lockedRowCount += l.addProgress(totals, now)
	}
	// The watermark of a shard stops when it loses its leader.
	for r, since := range leaderlessSince {
		state := r.state.Load()
		for _, column := range state.ObservedColumns {
			if !notification.HasTableRows(state.Shard, column) {
				continue
			}
			total := totals[column.Observer]
			total.watermarkAge = max(total.watermarkAge, now.Sub(since))
			totals[column.Observer] = total
		}
	}
	scrape.AddGauge("store_locked_rows", "Locked rows in the shards that the store leads.", float64(lockedRowCount))
	for observer, total := range totals {
		scrape.AddGauge("observer_watermark_age_seconds", "Age of the oldest watermark of the store's shards.", total.watermarkAge.Seconds(), "observer", observer)
		scrape.AddGauge("observer_backlog_rows", "Notified rows that are not processed yet, apart from quarantined ones.", float64(total.backlog), "observer", observer)
		scrape.AddGauge("observer_blocked_rows", "Notified rows whose last run failed, quarantined ones included.", float64(total.blockedCount), "observer", observer)
		scrape.AddGauge("observer_quarantined_rows", "Notified rows on which the observer keeps failing.", float64(total.quarantinedCount), "observer", observer)
		scrape.AddGauge("observer_spilled_shards", "Shards that keep notifications of the observer on disk, because its backlog passed the limit.", float64(total.spilledShardCount), "observer", observer)
		scrape.AddGauge("observer_backfilling_shards", "Shards in which the observer has not processed all rows that predate it.", float64(total.backfillingShardCount), "observer", observer)
	}
}

func (c *eventCounts) readMetrics(scrape monitor.Scrape) {
	for kind, description := range eventDescriptions {
		scrape.AddCounter("store_"+description.name+"_total", description.help, float64(c.counts[kind].Load()))
	}
	for key, count := range c.getObserverTotals() {
		scrape.AddCounter("observer_"+key.name+"_total", observerEventHelp[key.name], float64(count), "observer", key.observer)
	}
}
