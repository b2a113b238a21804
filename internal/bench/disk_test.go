package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeakDiskIsPerLivePageAndReplica(t *testing.T) {
	t.Parallel()
	newEntry := func(pageCount, dataBytes, flushedBytes int64) TimelineEntry {
		return TimelineEntry{LivePageCount: pageCount, Cluster: &ClusterSample{
			DiskSample: DiskSample{DataBytes: dataBytes, LogBytes: 600, RunFileCount: dataBytes / 1000, FlushedBytes: flushedBytes, ReplicasPerShard: 3},
		}}
	}
	report := newReport(Options{})
	report.Timeline = []TimelineEntry{newEntry(0, 100, 0), newEntry(10, 3000, 0), {}, newEntry(20, 9000, 5400), newEntry(30, 7200, 5400), newEntry(40, 6000, 5400)}
	addDiskSpaceMetrics(report, 2*time.Second, nil, 40)
	require.Subset(t, report.Metrics, map[string]float64{
		"peak_data_bytes_per_page": 150, "peak_older_data_bytes_per_page": 120, "peak_log_bytes_per_page": 20, "peak_run_files": 9,
	})
	require.NotContains(t, report.Metrics, "settled_data_bytes_per_page")

	settled := newReport(Options{})
	settled.Timeline = report.Timeline
	addDiskSpaceMetrics(settled, 2*time.Second, []DiskSample{{DataBytes: 24_000, ReplicasPerShard: 3}, {DataBytes: 4500, ReplicasPerShard: 3}}, 50)
	require.Subset(t, settled.Metrics, map[string]float64{"peak_data_bytes_per_page": 160, "settled_data_bytes_per_page": 30})
}
