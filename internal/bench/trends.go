package bench

import (
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/internal/api"
)

const (
	// A run of at least minTrendDuration is divided into trendIntervalCount intervals.
	minTrendDuration   = 3 * time.Minute
	trendIntervalCount = 12
	trendLogInterval   = time.Minute
	mebibyte           = 1 << 20
)

// MemorySample has the resident memory of the largest running process of each role. The gateway is the first partition's.
type MemorySample struct {
	StoreBytes       int64 `json:"store_memory_bytes"`
	WorkerBytes      int64 `json:"worker_memory_bytes"`
	GatewayBytes     int64 `json:"gateway_memory_bytes"`
	CoordinatorBytes int64 `json:"coordinator_memory_bytes"`
}

func summarizeMemory(status *api.StatusResponse) MemorySample {
	sample := MemorySample{GatewayBytes: status.Usage.ResidentBytes}
	for _, store := range status.Cluster.Stores {
		if isStoreRunning(store) {
			sample.StoreBytes = max(sample.StoreBytes, store.Usage.ResidentBytes)
		}
	}
	for _, worker := range status.Cluster.Workers {
		sample.WorkerBytes = max(sample.WorkerBytes, worker.Usage.ResidentBytes)
	}
	for _, coordinator := range status.Cluster.Coordinators {
		sample.CoordinatorBytes = max(sample.CoordinatorBytes, coordinator.Usage.ResidentBytes)
	}
	return sample
}

// Trend has the mean of one gauge in each of the equal intervals of the load. An interval without a sample has zero.
type Trend struct {
	Name  string    `json:"name"`
	Means []float64 `json:"means"`
	Peak  float64   `json:"peak"`
}

// String separates the values by tabs.
func (t Trend) String() string {
	text := t.Name
	for _, mean := range t.Means {
		text += "\t" + formatNumber(mean)
	}
	return text + "\tpeak " + formatNumber(t.Peak)
}

type gauge struct {
	name     string
	getValue func(*ClusterSample) float64
}

// gauges has sizes as means of the running stores, so that an outage does not lower them.
var gauges = []gauge{
	{"store_data_mib", func(s *ClusterSample) float64 { return float64(s.DataBytes/s.StoreCount) / mebibyte }},
	{"store_log_mib", func(s *ClusterSample) float64 { return float64(s.LogBytes/s.StoreCount) / mebibyte }},
	{"store_run_files", func(s *ClusterSample) float64 { return float64(s.RunFileCount) / float64(s.StoreCount) }},
	{"garbage_percent", func(s *ClusterSample) float64 { return 100 * float64(s.GarbageBytes) / float64(max(s.DataBytes, 1)) }},
	{"max_runs", func(s *ClusterSample) float64 { return float64(s.MaxRunCount) }},
	{"shards", func(s *ClusterSample) float64 { return float64(s.ShardCount) }},
	{"store_memory_mib", func(s *ClusterSample) float64 { return float64(s.StoreBytes) / mebibyte }},
	{"worker_memory_mib", func(s *ClusterSample) float64 { return float64(s.WorkerBytes) / mebibyte }},
	{"gateway_memory_mib", func(s *ClusterSample) float64 { return float64(s.GatewayBytes) / mebibyte }},
	{"coordinator_memory_mib", func(s *ClusterSample) float64 { return float64(s.CoordinatorBytes) / mebibyte }},
}

func (g gauge) summarizeEntries(entries []TimelineEntry) (mean, peak float64) {
	var total, sampleCount float64
	for _, entry := range entries {
		if entry.Cluster != nil && entry.Cluster.StoreCount > 0 {
			value := g.getValue(entry.Cluster)
			total, sampleCount, peak = total+value, sampleCount+1, max(peak, value)
		}
	}
	return total / max(sampleCount, 1), peak
}

// formatTrendLine returns the mean of each gauge over entries.
func formatTrendLine(entries []TimelineEntry) string {
	var figures []string
	for _, current := range gauges {
		mean, _ := current.summarizeEntries(entries)
		figures = append(figures, current.name+" "+formatNumber(mean))
	}
	return strings.Join(figures, ", ")
}

// addTrends sets Trends from the part of Timeline that falls into the load.
func (r *Report) addTrends() {
	entryCount := min(len(r.Timeline), int(r.Options.Duration/time.Second))
	if entryCount < int(minTrendDuration/time.Second) {
		return
	}
	intervals := slices.Collect(slices.Chunk(r.Timeline[:entryCount], (entryCount+trendIntervalCount-1)/trendIntervalCount))
	for _, current := range gauges {
		trend := Trend{Name: current.name}
		for _, entries := range intervals {
			mean, peak := current.summarizeEntries(entries)
			trend.Means, trend.Peak = append(trend.Means, mean), max(trend.Peak, peak)
		}
		r.Trends = append(r.Trends, trend)
	}
}
