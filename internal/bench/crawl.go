package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl/synthetic"
)

const (
	metricChangesPerSecond    = "changes_per_s"
	metricChangesPerCPUSecond = "changes_per_cpu_s"

	// scheduleLeadTime lets the senders encode their first requests before any is due.
	scheduleLeadTime = 500 * time.Millisecond
	progressInterval = 10 * time.Second
)

// crawlRun is the measured part of the crawl scenario.
type crawlRun struct {
	*session
	// sendsLateChanges sends the whole schedule, however far ingest falls behind.
	sendsLateChanges bool
	// runAlongside, unless nil, starts with the load. The measurement waits for it.
	runAlongside func(context.Context) error

	load    *load
	prober  *prober
	queries *queryLoad
	// elapsed runs from the first scheduled change until the backlog has drained,
	// and drainTime from the last acknowledgement.
	elapsed, drainTime time.Duration
	// settleTime is how long the nodes kept writing after that.
	settleTime time.Duration
	// firstEvents and lastEvents are the stores' event counts at both ends.
	firstEvents, lastEvents map[string]uint64
}

func runCrawl(ctx context.Context, s *session) error {
	if err := (&crawlRun{session: s}).measureAndCheck(ctx); err != nil {
		return err
	}
	s.report.UnmetCriteria = listUnmetCriteria(s.report)
	s.report.setHeadline(formatCrawlHeadline(s.report.Metrics))
	return nil
}

// measureAndCheck preloads the index, measures the load, and checks the result.
func (r *crawlRun) measureAndCheck(ctx context.Context) error {
	s := r.session
	if err := s.requireEmptyIndex(ctx); err != nil {
		return err
	}
	meter := s.newUsageMeter()
	preloadLength := s.generator.GetPreloadLength(int64(s.PreloadPages))
	if err := s.preloadIndex(ctx, preloadLength); err != nil {
		return err
	}
	var err error
	if meter != nil {
		err = r.measureLoadAndUsage(ctx, preloadLength, meter)
	} else if err = r.measureLoad(ctx, preloadLength); err == nil {
		err = r.addLoadMetrics(ctx)
	}
	if err != nil {
		return err
	}
	return s.checkIndex(ctx, s.generator, r.load.getSentEnd())
}

// preloadIndex brings the index to the state after the first changeCount changes,
// by sending only the last change to each page.
func (s *session) preloadIndex(ctx context.Context, changeCount int64) error {
	preload := &load{gateway: s.gateway, generator: s.generator, endIndex: changeCount, isPreload: true}
	s.Logf("Preloading %s pages", formatNumber(float64(s.PreloadPages)))
	startTime := time.Now()
	group, groupContext := errgroup.WithContext(ctx)
	progressContext, stopProgress := context.WithCancel(groupContext)
	group.Go(func() error {
		for sleepUntil(progressContext, time.Now().Add(progressInterval)) == nil {
			s.Logf("  %3.0f s  %s pages acknowledged", time.Since(startTime).Seconds(), formatNumber(float64(preload.liveCount.Load())))
		}
		return nil
	})
	group.Go(func() error {
		defer stopProgress()
		if err := preload.sendChanges(groupContext); err != nil {
			return err
		}
		return s.waitForIndex(groupContext)
	})
	if err := group.Wait(); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	s.report.addMetric(metricPreloadedPages, "Preloaded live pages", float64(preload.liveCount.Load()), "")
	s.report.addMetric("preload_s", "Preload time", time.Since(startTime).Seconds(), "s")
	return nil
}

// measureLoadAndUsage measures from one settled cluster to the next, so that the
// usage includes the compactions that the load causes and none of the preload's.
func (r *crawlRun) measureLoadAndUsage(ctx context.Context, firstIndex int64, meter *usageMeter) (err error) {
	if _, err := meter.waitUntilSettled(ctx); err != nil {
		return err
	}
	endWindow := meter.startWindow(ctx)
	defer endWindow()
	if err := r.measureLoad(ctx, firstIndex); err != nil {
		return err
	}
	drained := meter.takeSnapshot()
	if r.settleTime, err = meter.waitUntilSettled(ctx); err != nil {
		return err
	}
	first, last := endWindow()
	if err := r.addLoadMetrics(ctx); err != nil {
		return err
	}
	r.addRedundantRunShare(ctx)
	r.report.addMetric(metricSettleSeconds, "Disk writes continued after the drain for", r.settleTime.Seconds(), "s")
	r.report.addMetric("settle_cpu_s", "Cluster CPU time after the drain, counted", (last.sumCPUTime() - drained.sumCPUTime()).Seconds(), "s")
	meter.addMetrics(r.report, first, last, r.countEffectiveChanges(), r.elapsed+r.settleTime)
	return nil
}

// addRedundantRunShare reports the share of observer runs that repeated another, if
// the stores' counts determine it. That needs a stream that changes each page once,
// since one run may serve several changes; no conflict, after which a worker runs
// again without a claim; and no kill, which resets counts. The cluster must have
// settled, since the counts arrive with heartbeats.
func (r *crawlRun) addRedundantRunShare(ctx context.Context) {
	events := r.readEvents(ctx)
	if r.Workload != "first-crawl" || events == nil || r.firstEvents == nil || events["conflicts"] != r.firstEvents["conflicts"] || len(r.killedNames) > 0 {
		return
	}
	claimedCount := float64(events["claimed_rows"] - r.firstEvents["claimed_rows"])
	r.report.addMetric("redundant_runs_percent", "Redundant observer runs, at most", 100*(claimedCount-r.countEffectiveChanges())/claimedCount, "%")
}

// measureLoad sends changes, probes and queries until the backlog has drained.
func (r *crawlRun) measureLoad(ctx context.Context, firstIndex int64) error {
	r.firstEvents = r.readEvents(ctx)
	startTime := time.Now()
	r.prober = &prober{gateway: r.gateway}
	r.load = &load{gateway: r.gateway, generator: r.generator, firstIndex: firstIndex, rate: r.Rate, prober: r.prober}
	if r.Rate == 0 {
		r.Logf("Sending changes without pause for %s", r.Duration)
		r.load.endIndex, r.load.stopTime = synthetic.MaxChangeCount, startTime.Add(r.Duration)
	} else {
		r.Logf("Sending %s changes per second for %s", formatNumber(float64(r.Rate)), r.Duration)
		startTime = startTime.Add(scheduleLeadTime)
		r.load.endIndex = min(firstIndex+max(1, int64(float64(r.Rate)*r.Duration.Seconds())), synthetic.MaxChangeCount)
		if !r.sendsLateChanges {
			r.load.stopTime = startTime.Add(r.Duration + maxSendDelay)
		}
	}
	r.load.startTime = startTime
	r.queries = &queryLoad{gateway: r.gateway, generator: r.generator, rate: r.QueryRate, startTime: startTime,
		getChangeCount: func() int64 { return firstIndex + r.load.acknowledgedCount.Load() }}

	sent, drained := make(chan struct{}), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.prober.runProbes(ctx, sent) })
	group.Go(func() error { r.queries.sendQueries(ctx, drained); return nil })
	if r.runAlongside != nil {
		group.Go(func() error { return r.runAlongside(ctx) })
	}
	group.Go(func() error { r.recordTimeline(ctx, drained); return nil })
	group.Go(func() error {
		if err := r.load.sendChanges(ctx); err != nil {
			return err
		}
		close(sent)
		sentTime := time.Now()
		err := r.waitForIndex(ctx)
		r.elapsed, r.drainTime = max(time.Since(startTime), r.Duration), time.Since(sentTime)
		close(drained)
		r.lastEvents = r.readEvents(ctx)
		return err
	})
	return group.Wait()
}

// readEvents returns nil if the gateway does not answer.
func (s *session) readEvents(ctx context.Context) map[string]uint64 {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if status, err := s.gateway.Status(ctx); err == nil && status.Cluster != nil {
		return status.Cluster.Events
	}
	return nil
}

func (r *crawlRun) recordTimeline(ctx context.Context, stop <-chan struct{}) {
	probedCount, progressTime := 0, progressInterval
	for {
		select {
		case <-ctx.Done():
			return
		case <-stop:
			return
		case <-time.After(time.Second - time.Since(r.load.startTime)%time.Second):
		}
		elapsed := time.Since(r.load.startTime)
		entry := TimelineEntry{ElapsedSeconds: elapsed.Seconds(), AcknowledgedCount: r.load.acknowledgedCount.Load(), Backlog: -1}
		firstSample := probedCount
		probedCount = r.prober.freshness.countSamples()
		entry.MaxFreshnessMilliseconds = convertToMilliseconds(r.prober.freshness.getQuantile(1, firstSample))
		statusContext, cancel := context.WithTimeout(ctx, queryTimeout)
		if status, err := r.gateway.Status(statusContext); err == nil && status.Index != nil {
			entry.Backlog = status.Index.Backlog
		}
		cancel()
		r.report.Timeline = append(r.report.Timeline, entry)
		if elapsed >= progressTime {
			progressTime += progressInterval
			r.Logf("  %3.0f s  %s changes acknowledged, backlog %d, freshness %s ms",
				entry.ElapsedSeconds, formatNumber(float64(entry.AcknowledgedCount)), entry.Backlog, formatNumber(entry.MaxFreshnessMilliseconds))
		}
	}
}

// countEffectiveChanges returns the number of changes that count toward throughput.
func (r *crawlRun) countEffectiveChanges() float64 {
	return float64(r.load.acknowledgedCount.Load() - r.load.unchangedCount.Load())
}

// addLoadMetrics regenerates the sent changes, so it runs outside the measurement.
func (r *crawlRun) addLoadMetrics(ctx context.Context) error {
	linkChangeCount, err := countLinkChanges(ctx, r.generator, r.load.firstIndex, r.load.getSentEnd())
	if err != nil {
		return err
	}
	report, changesPerSecond := r.report, r.countEffectiveChanges()/r.elapsed.Seconds()
	linkChangesPerChange := float64(linkChangeCount) / float64(r.load.acknowledgedCount.Load())
	report.addMetric("changes", "Changes", r.countEffectiveChanges(), "")
	report.addMetric("overtaken_changes", "Overtaken changes, not counted", float64(r.load.unchangedCount.Load()), "")
	if r.Rate > 0 {
		report.addMetric(metricUnsentChanges, "Scheduled changes not sent", float64(r.load.endIndex-r.load.getSentEnd()), "")
	}
	report.addMetric("ingest_retries", "Ingest retries", float64(r.load.retryCount.Load()), "")
	report.addMetric("elapsed_s", "Time, drain included", r.elapsed.Seconds(), "s")
	report.addMetric("drain_s", "Drain time", r.drainTime.Seconds(), "s")
	report.addMetric(metricChangesPerSecond, "Changes per second", changesPerSecond, "")
	report.addMetric("link_changes_per_s", "Link changes per second", changesPerSecond*linkChangesPerChange, "")
	report.addMetric("link_changes_per_change", "Link changes per change", linkChangesPerChange, "")
	r.prober.freshness.addMetrics(report, "freshness", "Freshness")
	r.queries.countLatencies.addMetrics(report, "count_query", "Count query")
	r.queries.inlinkLatencies.addMetrics(report, "inlinks_query", "Inlinks query")
	report.addMetric(metricFailedQueries, "Failed queries", float64(r.queries.failureCount.Load()), "")
	if failure := r.queries.firstFailure.Load(); failure != nil {
		r.Logf("The first failed query: %v", *failure)
	}
	for _, name := range slices.Sorted(maps.Keys(r.lastEvents)) {
		if r.firstEvents != nil && r.lastEvents[name] > r.firstEvents[name] {
			report.addMetric("event_"+name, "Store events: "+name, float64(r.lastEvents[name]-r.firstEvents[name]), "")
		}
	}
	return nil
}

func formatCrawlHeadline(metrics map[string]float64) string {
	headline := fmt.Sprintf("%s changes/s at p99 freshness %s ms", formatNumber(metrics[metricChangesPerSecond]), formatNumber(metrics[metricFreshnessP99]))
	if efficiency, isMeasured := metrics[metricChangesPerCPUSecond]; isMeasured {
		headline += fmt.Sprintf(": %.0f changes per CPU-second", efficiency)
	}
	return headline
}
