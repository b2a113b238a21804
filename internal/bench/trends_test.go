package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrendsShowGrowthAndIgnoreOutages(t *testing.T) {
	t.Parallel()
	report := newReport(Options{Duration: 4 * time.Minute})
	for second := range int64(250) {
		storeCount := 3 - second/100%2
		entry := TimelineEntry{Cluster: &ClusterSample{DiskSample: DiskSample{StoreCount: storeCount, DataBytes: storeCount * 5 * mebibyte, MaxRunCount: second / 20}}}
		if second%7 == 0 {
			entry.Cluster = nil
		}
		report.Timeline = append(report.Timeline, entry)
	}
	report.addTrends()
	require.Contains(t, report.Trends, Trend{"store_data_mib", []float64{5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5}, 5})
	require.Contains(t, report.Trends, Trend{"max_runs", []float64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, 11})
}
