package bench

import (
	"context"
	"fmt"
)

func runBurst(ctx context.Context, s *session) error {
	if err := s.requireFixedRate(); err != nil {
		return err
	}
	run := &crawlRun{session: s, sendsLateChanges: true}
	if err := run.measureAndCheck(ctx); err != nil {
		return err
	}
	// Changes that backpressure held in the senders are part of the backlog.
	drainSeconds := (run.elapsed - s.Duration).Seconds()
	s.report.addMetric("burst_drain_s", "From the end of the schedule until all is indexed", drainSeconds, "s")
	s.report.setHeadline(fmt.Sprintf("%s changes/s for %s, drained %s s later", formatNumber(float64(s.Rate)), s.Duration, formatNumber(drainSeconds)))
	return nil
}

func (s *session) requireFixedRate() error {
	if s.Rate == 0 {
		return fmt.Errorf("%w: scenario %s needs a fixed rate", ErrInvalidOptions, s.Scenario)
	}
	return nil
}
