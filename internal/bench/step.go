package bench

import (
	"context"
	"fmt"
	"time"
)

// idleTimeout bounds the wait for the workers of the preload to be deactivated.
const idleTimeout = 10 * time.Minute

func runStep(ctx context.Context, s *session) error {
	if err := s.requireFixedRate(); err != nil {
		return err
	}
	run := &crawlRun{session: s, sendsLateChanges: true, startsIdle: true}
	if err := run.measureAndCheck(ctx); err != nil {
		return err
	}
	// The timeline omits an incomplete last second.
	peakMilliseconds := s.report.Metrics[metricFreshnessP99]
	for _, entry := range s.report.Timeline {
		peakMilliseconds = max(peakMilliseconds, entry.FreshnessP99Milliseconds)
	}
	s.report.addMetric("step_peak_p99_ms", "Highest p99 freshness of any second", peakMilliseconds, "ms")
	s.report.setHeadline(fmt.Sprintf("from idle to %s changes/s: peak p99 freshness %.0f ms", formatNumber(float64(s.Rate)), peakMilliseconds))
	return nil
}

// waitUntilIdle returns once at most one worker is active.
func (s *session) waitUntilIdle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	for {
		if status := s.readStatus(ctx); status != nil && len(listActiveWorkers(status.Cluster)) <= 1 {
			return nil
		}
		if err := sleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return fmt.Errorf("wait up to %s until at most one worker is active: %w", idleTimeout, err)
		}
	}
}
