package bench

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// maxSummaryColumns bounds the length of the summary's lines.
const maxSummaryColumns = 60

// Phase is a part of the load that begins with a fault or its end, and lasts until the next.
type Phase struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_s"`
}

// startPhase must not be called concurrently.
func (r *crawlRun) startPhase(name string) Phase {
	phase := Phase{name, time.Since(r.load.startTime).Seconds()}
	r.report.Phases = append(r.report.Phases, phase)
	r.Logf("  %3.0f s  phase: %s", phase.StartSeconds, name)
	return phase
}

// findPeakP99 returns the highest p99 freshness of the seconds that end in (startSeconds, endSeconds].
func findPeakP99(timeline []TimelineEntry, startSeconds, endSeconds float64) (peakMilliseconds float64) {
	for _, entry := range timeline {
		if entry.ElapsedSeconds > startSeconds && entry.ElapsedSeconds <= endSeconds {
			peakMilliseconds = max(peakMilliseconds, entry.FreshnessP99Milliseconds)
		}
	}
	return peakMilliseconds
}

// addPhaseMetrics reports the freshness in each phase, checks that the first requiredCount
// began inside the load, and returns the figures as text.
func (r *Report) addPhaseMetrics(requiredCount int) string {
	var figures, startTimes []string
	insideCount := 0
	for index, phase := range r.Phases {
		startTimes = append(startTimes, fmt.Sprintf("%s at %.1f s", phase.Name, phase.StartSeconds))
		if phase.StartSeconds+1 > r.Options.Duration.Seconds() {
			continue
		}
		insideCount++
		endSeconds, staleSeconds := math.Inf(1), 0.0
		if index+1 < len(r.Phases) {
			endSeconds = max(r.getAffectedStart(index+1), phase.StartSeconds+1)
		}
		for _, entry := range r.Timeline {
			if entry.ElapsedSeconds <= endSeconds && entry.FreshnessP99Milliseconds > convertToMilliseconds(maxSustainedP99) {
				staleSeconds = max(entry.ElapsedSeconds-phase.StartSeconds, 0)
			}
		}
		peakMilliseconds := findPeakP99(r.Timeline, r.getAffectedStart(index), endSeconds)
		r.addMetric(phase.Name+"_peak_p99_ms", "Phase "+phase.Name+": highest p99 freshness of any second", peakMilliseconds, "ms")
		r.addMetric(phase.Name+"_stale_s", "Phase "+phase.Name+": end of the last second with p99 over 2 s", staleSeconds, "s")
		figure := fmt.Sprintf("%s %.0f ms", phase.Name, peakMilliseconds)
		if staleSeconds > 0 {
			figure += fmt.Sprintf(" (over 2 s until +%.0f s)", staleSeconds)
		}
		figures = append(figures, figure)
	}
	r.addCheck("fault inside the load", insideCount >= requiredCount, fmt.Sprintf("%s; load until %.0f s", strings.Join(startTimes, ", "), r.Options.Duration.Seconds()))
	return "peak p99 freshness: " + strings.Join(figures, ", ")
}

// getAffectedStart returns the time from which scheduled changes count for a phase. The fault also
// delays those that are in flight when it begins.
func (r *Report) getAffectedStart(phaseIndex int) float64 {
	if phaseIndex == 1 {
		return r.Phases[phaseIndex].StartSeconds - 1
	}
	return r.Phases[phaseIndex].StartSeconds
}

// summarizeTimeline sets Summary.
func (r *Report) summarizeTimeline() {
	loadSeconds := min(len(r.Timeline), int(r.Options.Duration.Seconds()))
	stepSeconds := max((loadSeconds+maxSummaryColumns-1)/maxSummaryColumns, 1)
	var freshness, rates strings.Builder
	var acknowledgedCount int64
	for end := stepSeconds; end <= loadSeconds; end += stepSeconds {
		fmt.Fprintf(&freshness, " %.1f", findPeakP99(r.Timeline, float64(end-stepSeconds), float64(end))/1000)
		fmt.Fprintf(&rates, " %.0f", float64(r.Timeline[end-1].AcknowledgedCount-acknowledgedCount)/float64(stepSeconds)/1000)
		acknowledgedCount = r.Timeline[end-1].AcknowledgedCount
	}
	r.Summary = []string{
		fmt.Sprintf("p99 freshness in s, every %d s:%s", stepSeconds, &freshness),
		fmt.Sprintf("Thousand changes/s, every %d s:%s", stepSeconds, &rates),
		fmt.Sprintf("Query p99 %.0f ms, %.0f failed queries, %.0f ingest retries, %.1f%% redundant runs",
			r.getQueryP99(), r.Metrics[metricFailedQueries], r.Metrics["ingest_retries"], r.Metrics[metricRedundantRuns]),
	}
}

// getQueryP99 returns the milliseconds of the slower kind of query.
func (r *Report) getQueryP99() float64 {
	return max(r.Metrics["count_query_p99_ms"], r.Metrics["inlinks_query_p99_ms"])
}

// storeTraffic is what the stores sent while changeCount changes were acknowledged.
type storeTraffic struct{ byteCount, changeCount float64 }

// measureStoreTraffic compares the last samples at or before the two times, or else the first sample.
func measureStoreTraffic(timeline []TimelineEntry, startSeconds, endSeconds float64) (traffic storeTraffic) {
	var first *TimelineEntry
	for _, entry := range timeline {
		switch {
		case entry.Cluster == nil:
		case first == nil || entry.ElapsedSeconds <= startSeconds:
			first = &entry
		case entry.ElapsedSeconds <= endSeconds:
			traffic = storeTraffic{float64(entry.Cluster.StoreSentBytes - first.Cluster.StoreSentBytes), float64(entry.AcknowledgedCount - first.AcknowledgedCount)}
		}
	}
	return traffic
}

// getExcessBytes returns the bytes beyond those that as many changes took in baseline.
func (t storeTraffic) getExcessBytes(baseline storeTraffic) float64 {
	return t.byteCount - t.changeCount*baseline.byteCount/baseline.changeCount
}
