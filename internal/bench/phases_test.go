package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newOutageReport has 1,000 changes a second, an outage from 4 s to 7 s, and a catch-up until 8 s.
func newOutageReport(duration time.Duration) *Report {
	report := newReport(Options{Duration: duration})
	report.Phases = []Phase{{"start", 0}, {"outage", 4}, {"return", 7}, {"recovered", 8}}
	freshness := []float64{500, 500, 600, 3000, 4000, 2500, 500, 900, 500, 500, 700, 500}
	var sentBytes int64
	for index, megabytes := range []int64{9, 9, 9, 9, 6, 6, 6, 15, 15, 9, 9, 9} {
		sentBytes += megabytes * 1e6
		report.Timeline = append(report.Timeline, TimelineEntry{
			ElapsedSeconds: float64(index + 1), AcknowledgedCount: int64(index+1) * 1000,
			FreshnessP99Milliseconds: freshness[index], Cluster: &ClusterSample{StoreSentBytes: sentBytes},
		})
	}
	return report
}

func TestPhasesReportTheirOwnFreshness(t *testing.T) {
	report := newOutageReport(12 * time.Second)
	require.Equal(t, "peak p99 freshness: start 600 ms, outage 4000 ms (over 2 s until +2 s), return 900 ms, recovered 700 ms", report.addPhaseMetrics(3))
	require.True(t, report.Passed)
}

func TestPhaseAfterLoadFailsRun(t *testing.T) {
	report := newOutageReport(7 * time.Second)
	report.addPhaseMetrics(3)
	require.Equal(t, []string{"fault inside the load"}, listFailedChecks(report))
}

func TestCatchUpTrafficExcludesSteadyTraffic(t *testing.T) {
	require.Contains(t, newOutageReport(12*time.Second).addCatchUpMetrics(4, 7, 8), "12 MB sent for 9 MB missed")
}
