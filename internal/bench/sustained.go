package bench

import (
	"fmt"
	"time"
)

// The least preload and duration at which a rate can count as sustained.
const (
	SustainedPreloadPages = 3_000_000
	SustainedDuration     = 3 * time.Minute
)

const (
	sustainedQueryRate = 1000
	maxSustainedP99    = 2 * time.Second
	// maxSustainedRankingLag applies to the 99th percentile.
	maxSustainedRankingLag = 10 * time.Second
	// maxBacklogGrowth is how much load the mean backlog may gain between the first
	// and the last third of a run and still be flat.
	maxBacklogGrowth = 250 * time.Millisecond
	// Once the safe point has passed the last write, the stores may keep writing for
	// maxSettleFraction of the duration. More is debt that grew during the load.
	maxSettleFraction = 0.1
)

// The metrics that the criteria read.
const (
	metricPreloadedPages = "preloaded_pages"
	metricUnsentChanges  = "unsent_changes"
	metricFreshnessP99   = "freshness_p99_ms"
	metricFailedQueries  = "failed_queries"
	metricSettleSeconds  = "settle_s"
)

// listUnmetCriteria returns the reasons why the rate of report is not sustained.
func listUnmetCriteria(report *Report) []string {
	options, metrics := report.Options, report.Metrics
	settleSeconds, isSettleMeasured := metrics[metricSettleSeconds]
	unmet := []string{}
	for _, criterion := range []struct {
		isUnmet bool
		reason  string
	}{
		{!report.Passed, "a check failed"},
		{options.SkipsChecks, "not verified"},
		{options.Rate == 0, "no fixed rate"},
		{metrics[metricPreloadedPages] < SustainedPreloadPages, fmt.Sprintf("preload under %s pages", formatNumber(SustainedPreloadPages))},
		{options.Duration < SustainedDuration, fmt.Sprintf("duration under %s", SustainedDuration)},
		{options.QueryRate < sustainedQueryRate, fmt.Sprintf("under %d queries/s", sustainedQueryRate)},
		{metrics[metricFailedQueries] > 0, "queries failed"},
		{metrics[metricUnsentChanges] > 0, "ingest fell behind the schedule"},
		{metrics[metricFreshnessP99] > convertToMilliseconds(maxSustainedP99), fmt.Sprintf("p99 freshness over %s", maxSustainedP99)},
		{metrics["ranking_lag_p99_ms"] > convertToMilliseconds(maxSustainedRankingLag),
			fmt.Sprintf("ranking lag over %s", maxSustainedRankingLag)},
		{options.Rate > 0 && !isBacklogFlat(report), "backlog not flat"},
		{!isSettleMeasured, "compaction debt not observed"},
		{settleSeconds > maxSettleFraction*options.Duration.Seconds(), "compaction debt left at the end"},
	} {
		if criterion.isUnmet {
			unmet = append(unmet, criterion.reason)
		}
	}
	return unmet
}

// isBacklogFlat is false also if the first or the last third has no sample.
func isBacklogFlat(report *Report) bool {
	var sums, counts [3]float64
	for _, entry := range report.Timeline {
		if third := int(3 * entry.ElapsedSeconds / report.Options.Duration.Seconds()); third < 3 && entry.Backlog >= 0 {
			sums[third] += float64(entry.Backlog)
			counts[third]++
		}
	}
	return counts[0] > 0 && counts[2] > 0 &&
		sums[2]/counts[2]-sums[0]/counts[0] <= float64(report.Options.Rate)*maxBacklogGrowth.Seconds()
}
