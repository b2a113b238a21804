package bench

import (
	"context"
	"fmt"
	"math"
	"time"
)

const (
	// rateFactor separates the rates of the search until one has passed and one has failed.
	rateFactor = 1.5
	// The search ends once the lowest failed rate is within ratePrecision times the highest passed one.
	ratePrecision = 1.25
	// maxSearchStepCount bounds the search on a cluster that passes every rate, or none.
	maxSearchStepCount = 8
	// overloadFactor is the ratio of the last step's rate to the highest passed one.
	overloadFactor = 2
	// warmupFraction is the start of a step that its figures omit, while the queues fill and workers become active.
	warmupFraction = 0.2
)

// Step is one load of the overload scenario.
type Step struct {
	StartTime time.Time `json:"start_time"`
	// ElapsedSeconds includes the drain of all views.
	ElapsedSeconds float64 `json:"elapsed_s"`
	OfferedRate    int     `json:"offered_per_s"`
	// IndexedRate counts the changes that reached the core views after the warm-up, while the load ran.
	IndexedRate float64 `json:"indexed_per_s"`
	// The freshness counts from the scheduled time, and the accepted freshness from the acknowledged attempt.
	FreshnessP50Milliseconds  float64 `json:"freshness_p50_ms"`
	FreshnessP99Milliseconds  float64 `json:"freshness_p99_ms"`
	AcceptedP99Milliseconds   float64 `json:"accepted_freshness_p99_ms"`
	RankingLagP99Milliseconds float64 `json:"ranking_lag_p99_ms"`
	RetryCount                int64   `json:"ingest_retries"`
	// Passed reports that the whole schedule was sent, within the limits of freshness and ranking lag.
	Passed bool `json:"passed"`
}

func (s Step) String() string {
	return fmt.Sprintf("Offered %s/s\tindexed %s/s, freshness %.2f s at p50 and %.2f s at p99 (accepted: %.2f s), "+
		"ranking lag %.1f s, %d retries, %.0f s with the drain", formatNumber(float64(s.OfferedRate)),
		formatNumber(s.IndexedRate), s.FreshnessP50Milliseconds/1000, s.FreshnessP99Milliseconds/1000,
		s.AcceptedP99Milliseconds/1000, s.RankingLagP99Milliseconds/1000, s.RetryCount, s.ElapsedSeconds)
}

// rateSearch brackets the highest rate that passes. A bound is zero until a step has set it.
type rateSearch struct{ highestPassed, lowestFailed, stepCount int }

// recordStep returns the rate of the next step, or zero at the end of the search.
func (r *rateSearch) recordStep(rate int, hasPassed bool) (nextRate int) {
	if r.stepCount++; hasPassed {
		r.highestPassed = rate
	} else {
		r.lowestFailed = rate
	}
	switch passed, failed := float64(r.highestPassed), float64(r.lowestFailed); {
	case r.stepCount == maxSearchStepCount:
		return 0
	case failed == 0:
		return int(math.Ceil(passed * rateFactor))
	case passed == 0:
		return int(failed / rateFactor)
	case failed <= passed*ratePrecision:
		return 0
	default:
		return int(math.Sqrt(passed * failed))
	}
}

// runOverload searches for the highest rate that stays fresh, and then offers twice that rate.
// Each step continues the index of the previous one, so the checks at the end cover all of them.
func runOverload(ctx context.Context, s *session) error {
	if s.Rate == 0 {
		return fmt.Errorf("%w: scenario %s needs a positive first rate", ErrInvalidOptions, s.Scenario)
	}
	s.skipsSettling = true
	changeCount, err := s.prepareIndex(ctx)
	if err != nil {
		return err
	}
	var search rateSearch
	var last *crawlRun
	for rate := s.Rate; rate > 0; {
		if last, err = s.runLoadStep(ctx, rate, changeCount); err != nil {
			return err
		}
		changeCount, rate = last.endIndex, search.recordStep(rate, s.report.Steps[search.stepCount].Passed)
	}
	if search.highestPassed > 0 {
		if last, err = s.runLoadStep(ctx, overloadFactor*search.highestPassed, changeCount); err != nil {
			return err
		}
	}
	last.addTimelineMetrics()
	if err := last.checkQueryAnswers(ctx); err != nil {
		return err
	}
	if err := s.checkIndex(ctx, s.generator, last.endIndex); err != nil {
		return err
	}
	s.report.summarizeSteps(search.highestPassed)
	return nil
}

// runLoadStep sends the changes from firstIndex on at rate, and adds the first partition's result to the report.
func (s *session) runLoadStep(ctx context.Context, rate int, firstIndex int64) (*crawlRun, error) {
	s.Rate, s.report.Timeline, s.exchangePrefix = rate, nil, fmt.Sprintf("%d/", len(s.report.Steps))
	r := &crawlRun{session: s}
	if err := r.measureLoad(ctx, firstIndex); err != nil {
		return nil, err
	}
	if err := r.mergePartitions(ctx); err != nil {
		return nil, err
	}
	var freshness, acceptedFreshness latencies
	warmupEnd := r.load.startTime.Add(time.Duration(warmupFraction * float64(r.Duration)))
	for _, result := range r.prober.results {
		if result.scheduledTime.After(warmupEnd) {
			freshness.addSample(result.visibleTime.Sub(result.scheduledTime))
		}
		if result.acceptedTime.After(warmupEnd) {
			acceptedFreshness.addSample(result.visibleTime.Sub(result.acceptedTime))
		}
	}
	getMilliseconds := func(samples *latencies, fraction float64) float64 {
		return convertToMilliseconds(samples.getQuantile(fraction, 0))
	}
	steps, err := exchange(ctx, s, "step", Step{
		StartTime: r.load.startTime, ElapsedSeconds: r.elapsed.Seconds(), OfferedRate: rate,
		IndexedRate: r.measureIndexedRate(), RetryCount: r.load.retryCount.Load(),
		FreshnessP50Milliseconds:  getMilliseconds(&freshness, 0.5),
		FreshnessP99Milliseconds:  getMilliseconds(&freshness, 0.99),
		AcceptedP99Milliseconds:   getMilliseconds(&acceptedFreshness, 0.99),
		RankingLagP99Milliseconds: getMilliseconds(&r.ranking.lags, 0.99),
		Passed: r.unsentCount == 0 && freshness.getQuantile(0.99, 0) <= maxSustainedP99 &&
			r.ranking.lags.getQuantile(0.99, 0) <= maxSustainedRankingLag,
	})
	if err != nil {
		return nil, err
	}
	s.Logf("%s", steps[0])
	s.report.Steps = append(s.report.Steps, steps[0])
	s.report.LoadStartTime = r.load.startTime
	return r, nil
}

// measureIndexedRate falls back to the mean of the whole step if fewer than two statuses were read.
func (r *crawlRun) measureIndexedRate() float64 {
	var samples []TimelineEntry
	for _, entry := range r.report.Timeline {
		fraction := entry.ElapsedSeconds / r.Duration.Seconds()
		if entry.Backlog >= 0 && fraction >= warmupFraction && fraction <= 1 {
			samples = append(samples, entry)
		}
	}
	if len(samples) < 2 {
		return r.countEffectiveChanges() / r.elapsed.Seconds()
	}
	first, last := samples[0], samples[len(samples)-1]
	indexedCount := last.AcknowledgedCount - first.AcknowledgedCount - int64(last.Backlog-first.Backlog)
	effectiveShare := r.countEffectiveChanges() / float64(max(r.load.acknowledgedCount.Load(), 1))
	return effectiveShare * float64(indexedCount) / (last.ElapsedSeconds - first.ElapsedSeconds)
}

// summarizeSteps sets the metrics and the headline. Unless freshRate is zero, the last step is the overload.
func (r *Report) summarizeSteps(freshRate int) {
	r.addMetric("fresh_changes_per_s", "Highest rate that stayed fresh", float64(freshRate), "")
	if freshRate == 0 {
		r.setHeadline("no rate stayed fresh")
		return
	}
	var peakRate float64
	for _, step := range r.Steps {
		peakRate = max(peakRate, step.IndexedRate)
	}
	overload := r.Steps[len(r.Steps)-1]
	percent := 100 * overload.IndexedRate / peakRate
	r.addMetric("peak_changes_per_s", "Highest indexed rate", peakRate, "")
	r.addMetric("overload_throughput_percent", "Indexed at twice the fresh rate, of that", percent, "%")
	r.addMetric("overload_accepted_p99_ms", "Accepted freshness p99 there", overload.AcceptedP99Milliseconds, "ms")
	r.setHeadline(fmt.Sprintf("%s changes/s stay fresh; at twice that, %s/s are indexed (%.0f%% of the peak), "+
		"at an accepted p99 of %s ms", formatNumber(float64(freshRate)), formatNumber(overload.IndexedRate), percent,
		formatNumber(overload.AcceptedP99Milliseconds)))
}
