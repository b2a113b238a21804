package bench

import (
	"context"
	"fmt"
	"math"
)

func runStep(ctx context.Context, s *session) error {
	if err := s.requireFixedRate(); err != nil {
		return err
	}
	run := &crawlRun{session: s, sendsLateChanges: true, startsIdle: true}
	if err := run.measureAndCheck(ctx); err != nil {
		return err
	}
	// The timeline omits an incomplete last second.
	peakMilliseconds := max(s.report.Metrics[metricFreshnessP99], findPeakP99(s.report.Timeline, 0, math.Inf(1)))
	s.report.summarizeTimeline()
	s.report.addMetric("step_peak_p99_ms", "Highest p99 freshness of any second", peakMilliseconds, "ms")
	s.report.setHeadline(fmt.Sprintf("from idle to %s changes/s: peak p99 freshness %.0f ms", formatNumber(float64(s.Rate)), peakMilliseconds))
	return nil
}

// waitUntilIdle returns once at most one worker is active.
func (s *session) waitUntilIdle(ctx context.Context) error {
	return waitUntil(ctx, "at most one worker is active", func(ctx context.Context) bool {
		status := s.readStatus(ctx)
		return status != nil && len(listActiveWorkers(status.Cluster)) <= 1
	})
}
