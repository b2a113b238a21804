package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// StaleSpan is a series of seconds of the schedule in each of which p99 freshness
// exceeded 2 s. A second without a probe does not end it.
type StaleSpan struct {
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
	// VisibleSeconds is when the last of its probed changes became visible.
	VisibleSeconds     float64 `json:"visible_s"`
	MaxP99Milliseconds float64 `json:"max_p99_ms"`
	// IsRecovered is false if the span includes the last second of the schedule.
	IsRecovered bool `json:"recovered"`
}

func (s StaleSpan) String() string {
	return fmt.Sprintf("p99 freshness up to %s ms for the changes scheduled from %.0f s to %.0f s, all visible at %.1f s",
		formatNumber(s.MaxP99Milliseconds), s.StartSeconds, s.EndSeconds, s.VisibleSeconds)
}

// listStaleSpans returns the spans in order, with times since origin.
func listStaleSpans(probes []probe, origin time.Time) (spans []StaleSpan) {
	probesBySecond := map[float64][]probe{}
	for _, current := range probes {
		second := math.Floor(current.scheduledTime.Sub(origin).Seconds())
		probesBySecond[second] = append(probesBySecond[second], current)
	}
	var open *StaleSpan
	for _, second := range slices.Sorted(maps.Keys(probesBySecond)) {
		var freshness latencies
		visibleSeconds := second
		for _, current := range probesBySecond[second] {
			freshness.addSample(current.visibleTime.Sub(current.scheduledTime))
			visibleSeconds = max(visibleSeconds, current.visibleTime.Sub(origin).Seconds())
		}
		if p99 := freshness.getQuantile(0.99, 0); p99 > maxSustainedP99 {
			if open == nil {
				spans = append(spans, StaleSpan{StartSeconds: second, VisibleSeconds: second})
				open = &spans[len(spans)-1]
			}
			open.EndSeconds, open.VisibleSeconds = second+1, max(open.VisibleSeconds, visibleSeconds)
			open.MaxP99Milliseconds = max(open.MaxP99Milliseconds, convertToMilliseconds(p99))
		} else if open != nil {
			open.IsRecovered = true
			open = nil
		}
	}
	return spans
}

// addFaultMetrics reports when the cluster fell behind or failed queries, so that faults
// injected from outside can be matched with their effects.
func (r *crawlRun) addFaultMetrics() {
	report := r.report
	report.LoadStartTime, report.StaleSpans = r.load.startTime.UTC(), listStaleSpans(r.prober.results, r.load.startTime)
	var longestSeconds float64
	for _, span := range report.StaleSpans {
		longestSeconds = max(longestSeconds, span.VisibleSeconds-span.StartSeconds)
	}
	report.addMetric("longest_stale_span_s", "Longest span with p99 freshness over 2 s, until visible", longestSeconds, "s")
	failures := r.queries.failures
	report.addMetric(metricFailedQueries, "Failed queries", float64(len(failures.Times)), "")
	if len(failures.Times) == 0 {
		return
	}
	r.Logf("The first failed query: %s", failures.FirstError)
	report.addMetric("last_query_failure_s", "Last failed query, since the start of the load", slices.Max(failures.Times).Seconds(), "s")
	for _, failureTime := range failures.Times {
		if index := min(int(failureTime/time.Second), len(report.Timeline)-1); index >= 0 {
			report.Timeline[index].FailedQueryCount++
		}
	}
}
