package bench

import (
	"context"
	"fmt"
)

// runOverload measures the peak throughput, and then schedules twice that rate on the same index.
func runOverload(ctx context.Context, s *session) error {
	if s.Partition.Count > 1 {
		return fmt.Errorf("%w: scenario %s needs one load process, not %d", ErrInvalidOptions, s.Scenario, s.Partition.Count)
	}
	// The checks of the index after the second load cover both.
	skipsChecks, peakReport := s.SkipsChecks, s.report
	s.Rate, s.SkipsChecks = 0, true
	peakRun := &crawlRun{session: s}
	if err := peakRun.measureAndCheck(ctx); err != nil {
		return err
	}
	if !peakReport.Passed {
		peakReport.setHeadline("")
		return nil
	}
	peakRate := peakReport.Metrics[metricChangesPerSecond]
	s.Rate, s.SkipsChecks, s.StartIndex = max(int(2*peakRate), 1), skipsChecks, peakRun.endIndex
	s.report = newReport(s.Options)
	if err := (&crawlRun{session: s}).measureAndCheck(ctx); err != nil {
		return err
	}
	percent := 100 * s.report.Metrics[metricChangesPerSecond] / peakRate
	s.report.addMetric("peak_changes_per_s", "Changes per second without pause", peakRate, "")
	s.report.addMetric("overload_throughput_percent", "Throughput at twice that rate", percent, "%")
	s.report.summarizeTimeline()
	s.report.setHeadline(fmt.Sprintf("at twice the peak of %s changes/s: %.0f%% of its throughput, query p99 %.0f ms (%.0f ms at the peak)",
		formatNumber(peakRate), percent, s.report.getQueryP99(), peakReport.getQueryP99()))
	return nil
}
