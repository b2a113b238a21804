package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/launcher"
)

// TimelineEntry is the state of a run at the end of one second.
type TimelineEntry struct {
	ElapsedSeconds    float64 `json:"elapsed_s"`
	AcknowledgedCount int64   `json:"acknowledged"`
	LivePageCount     int64   `json:"live_pages"`
	// FreshnessP99Milliseconds covers the probed changes scheduled in that second.
	FreshnessP99Milliseconds float64 `json:"freshness_p99_ms"`
	// Backlog counts the pages that wait to be indexed, or is -1 if status failed.
	Backlog int `json:"backlog"`
	// FailedQueryCount counts the background queries that ended in an error in that second.
	FailedQueryCount int `json:"failed_queries,omitempty"`
	// Cluster is nil if no status was read in that second.
	Cluster *ClusterSample `json:"cluster,omitempty"`
}

// ClusterSample is a summary of the cluster's status.
type ClusterSample struct {
	ShardCount        int `json:"shards"`
	ActiveWorkerCount int `json:"active_workers"`
	// StableLagMilliseconds is the distance from the newest stable timestamp of any
	// shard to the oldest. A lock holds its shard back until it is resolved.
	StableLagMilliseconds int64 `json:"stable_lag_ms"`
	// RollbackCount and RollForwardCount count resolved locks since the start of the load.
	RollbackCount    int64 `json:"rollbacks"`
	RollForwardCount int64 `json:"roll_forwards"`
	// CPUSeconds, like DiskTraffic, counts from the start of each node.
	CPUSeconds float64 `json:"cpu_s"`
	// StoreSentBytes sums the stores' messages to other nodes in the same way.
	StoreSentBytes int64 `json:"store_sent_bytes"`
	DiskTraffic
	DiskSample
	MemorySample
}

// recordTimeline adds an entry each second until stop is closed. One status at a time
// is read, so that a slow one delays no entry.
func (r *crawlRun) recordTimeline(ctx context.Context, stop <-chan struct{}) {
	var mutex, statusMutex sync.Mutex
	var readers sync.WaitGroup
	defer readers.Wait()
	probedCount, backlog := 0, -1
	for index := 0; ; index++ {
		elapsed := time.Duration(index+1) * time.Second
		select {
		case <-ctx.Done():
			return
		case <-stop:
			return
		case <-time.After(time.Until(r.load.startTime.Add(elapsed))):
		}
		mutex.Lock()
		r.report.Timeline = append(r.report.Timeline, TimelineEntry{ElapsedSeconds: elapsed.Seconds(), AcknowledgedCount: r.load.acknowledgedCount.Load(), Backlog: -1})
		if elapsed%progressInterval == 0 {
			r.Logf("  %3.0f s  %s changes acknowledged, backlog %d, freshness at most %s ms", elapsed.Seconds(), formatNumber(float64(r.load.getAcknowledgedEnd()-r.load.firstIndex)),
				backlog, formatNumber(convertToMilliseconds(r.prober.freshness.getQuantile(1, probedCount))))
			probedCount = r.prober.freshness.countSamples()
		}
		if entryCount := int(trendLogInterval / time.Second); elapsed%trendLogInterval == 0 && r.Partition.isFirst() {
			r.Logf("  %3.0f s  %s", elapsed.Seconds(), formatTrendLine(r.report.Timeline[index+1-entryCount:]))
		}
		mutex.Unlock()
		if !r.Partition.isFirst() || !statusMutex.TryLock() {
			continue
		}
		readers.Go(func() {
			defer statusMutex.Unlock()
			if status := r.readStatus(ctx); status != nil {
				mutex.Lock()
				defer mutex.Unlock()
				if r.report.Timeline[index].Cluster = r.summarizeStatus(status); status.Index != nil {
					r.report.Timeline[index].Backlog, backlog = status.Index.Backlog, status.Index.Backlog
					r.watermarks = append(r.watermarks, newWatermark(status.Index))
				}
			}
		})
	}
}

func (r *crawlRun) summarizeStatus(status *api.StatusResponse) *ClusterSample {
	counts, usage := r.countEventsSinceStart(), r.counters.getUsage()
	sample := &ClusterSample{
		ShardCount: len(status.Cluster.Shards), ActiveWorkerCount: len(listActiveWorkers(status.Cluster)),
		RollbackCount: counts[eventRollbacks], RollForwardCount: counts[eventRollForwards],
		CPUSeconds: usage.sumCPUTime().Seconds(), DiskTraffic: usage.sumDiskTraffic(), DiskSample: summarizeDisks(status.Cluster, counts[eventFlushedBytes]),
		MemorySample: summarizeMemory(status),
	}
	for _, process := range usage.processes {
		if process.role == launcher.RoleStore {
			sample.StoreSentBytes += process.sentBytes
		}
	}
	var stableTimes []int64
	for _, shard := range status.Cluster.Shards {
		// A new leader's first stable timestamp is 1 if it has a lock without a bound.
		if shard.Available && shard.StableTimestamp > 1 {
			stableTimes = append(stableTimes, shard.StableTimestamp.Time().UnixMilli())
		}
	}
	if len(stableTimes) > 0 {
		sample.StableLagMilliseconds = slices.Max(stableTimes) - slices.Min(stableTimes)
	}
	return sample
}

// addTimelineMetrics fills in the freshness of each second, and reports the extremes
// of the samples.
func (r *crawlRun) addTimelineMetrics() {
	timeline := r.report.Timeline
	freshness := make([]latencies, len(timeline))
	for _, current := range r.prober.results {
		if second := int(current.scheduledTime.Sub(r.load.startTime) / time.Second); second >= 0 && second < len(timeline) {
			freshness[second].addSample(current.visibleTime.Sub(current.scheduledTime))
		}
	}
	var highest ClusterSample
	for index := range timeline {
		timeline[index].FreshnessP99Milliseconds = convertToMilliseconds(freshness[index].getQuantile(0.99, 0))
		if sample := timeline[index].Cluster; sample != nil {
			highest.ShardCount, highest.ActiveWorkerCount = max(highest.ShardCount, sample.ShardCount), max(highest.ActiveWorkerCount, sample.ActiveWorkerCount)
			highest.StableLagMilliseconds = max(highest.StableLagMilliseconds, sample.StableLagMilliseconds)
		}
	}
	if highest.ShardCount > 0 {
		r.report.addMetric("shards", "Shards, at most", float64(highest.ShardCount), "")
		r.report.addMetric("active_workers", "Active workers, at most", float64(highest.ActiveWorkerCount), "")
		r.report.addMetric("stable_lag_max_ms", "Lag of the oldest stable timestamp, at most", float64(highest.StableLagMilliseconds), "ms")
	}
}
