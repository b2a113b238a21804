package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/api"
)

const (
	metricChangesPerSecond    = "changes_per_s"
	metricChangesPerCPUSecond = "changes_per_cpu_s"
	metricEndIndex            = "end_index"

	// scheduleLeadTime lets the senders encode their first requests before any is due.
	scheduleLeadTime = 500 * time.Millisecond
	progressInterval = 10 * time.Second
	// maxLinkSampleChanges bounds the changes that are generated again to count their links.
	maxLinkSampleChanges = 500_000
)

// crawlRun is the measured part of the crawl scenario.
type crawlRun struct {
	*session
	// sendsLateChanges sends the whole schedule, however far ingest falls behind.
	sendsLateChanges bool
	// startsIdle delays the load until the workers of the preload have been deactivated.
	startsIdle bool
	// runAlongside, unless nil, starts with the load in the first partition. The measurement waits for it.
	runAlongside func(context.Context) error

	load    *load
	prober  *prober
	queries *queryLoad
	// ranking is sent by the first partition.
	ranking rankingLoad
	// watermarks comes from the statuses of the timeline.
	watermarks []watermark
	// elapsed runs from the first scheduled change until the backlog has drained,
	// and drainTime from the last acknowledgement.
	elapsed, drainTime time.Duration
	// endIndex is the length of the prefix of the stream that the index has afterwards.
	endIndex int64
	// finalPageCount is the number of live pages after that prefix.
	finalPageCount int64
	// unsentCount counts the scheduled changes that no sender took in time.
	unsentCount int64
	// firstCounts and firstUsage are the nodes' own counters at the
	// start of the load.
	firstCounts map[string]int64
	firstUsage  usageSnapshot
}

func runCrawl(ctx context.Context, s *session) error {
	if err := (&crawlRun{session: s}).measureAndCheck(ctx); err != nil {
		return err
	}
	s.report.UnmetCriteria = listUnmetCriteria(s.report)
	s.report.setHeadline(formatCrawlHeadline(s.report.Metrics))
	return nil
}

// measureAndCheck preloads the index, measures the load, and checks the result. The
// measurement runs from one settled cluster to the next, so that the usage includes
// the compactions and collections that the load causes and none of the preload's.
func (r *crawlRun) measureAndCheck(ctx context.Context) error {
	meter := r.newUsageMeter()
	firstIndex, err := r.prepareIndex(ctx)
	if err == nil && r.startsIdle {
		err = r.waitUntilIdle(ctx)
	}
	if err != nil {
		return err
	}
	endWindow := meter.startWindow(ctx)
	defer endWindow()
	if err := r.measureLoad(ctx, firstIndex); err != nil {
		return err
	}
	if err := r.mergePartitions(ctx); err != nil {
		return err
	}
	if r.Partition.isFirst() {
		if err := r.settleAndReport(ctx, meter, endWindow); err != nil {
			return err
		}
	}
	// The checks must not start within the measurement.
	if err := r.waitForPartitions(ctx, "measured"); err != nil {
		return err
	}
	if err := r.checkQueryAnswers(ctx); err != nil {
		return err
	}
	return r.checkIndex(ctx, r.generator, r.endIndex)
}

// settleAndReport ends the measurement once the cluster has settled, and adds its metrics.
func (r *crawlRun) settleAndReport(ctx context.Context, meter *usageMeter, endWindow func() (first, last usageSnapshot)) error {
	firstIndex, drained := r.load.firstIndex, meter.takeSnapshot()
	settled, err := r.waitUntilSettled(ctx)
	if err != nil {
		return err
	}
	first, last := endWindow()
	r.addEventMetrics(ctx)
	if err := r.addLoadMetrics(ctx); err != nil {
		return err
	}
	if settled.isComplete {
		r.report.addMetric(metricSettleSeconds, "Disk writes after the safe point passed the load", settled.compactionTime.Seconds(), "s")
	}
	r.report.addMetric("settle_wait_s", "Time from the drain until the cluster had settled", settled.totalTime.Seconds(), "s")
	r.report.addMetric("settle_cpu_s", "Cluster CPU time after the drain, counted", (last.sumCPUTime() - drained.sumCPUTime()).Seconds(), "s")
	// The usage includes the changes with which partitions completed the prefix.
	changeCount := float64(r.endIndex - firstIndex - r.load.unchangedCount.Load())
	meter.addMetrics(r.report, first, last, changeCount, r.elapsed)
	r.report.addMetric("acknowledged_per_cpu_s", "Changes per CPU-second, overtaken ones included", float64(r.endIndex-firstIndex)/(last.sumCPUTime()-first.sumCPUTime()).Seconds(), "")
	addDiskTrafficMetrics(r.report, r.firstUsage, r.counters.getUsage(), changeCount)
	addDiskSpaceMetrics(r.report, r.Cluster.Retention, settled.disks, r.finalPageCount)
	return nil
}

// prepareIndex preloads an empty index unless Options.StartIndex is set, lets the
// cluster settle, and returns the length of the prefix of the stream that it has.
func (s *session) prepareIndex(ctx context.Context) (changeCount int64, err error) {
	if changeCount = s.StartIndex; changeCount > 0 {
		s.report.addMetric(metricPreloadedPages, "Preloaded live pages, at least", float64(s.PreloadPages), "")
	} else {
		if s.Partition.isFirst() {
			err = s.requireEmptyIndex(ctx)
		}
		changeCount = s.generator.GetPreloadLength(int64(s.PreloadPages))
		if err == nil {
			err = s.preloadIndex(ctx, changeCount)
		}
	}
	switch {
	case err != nil || !s.Partition.isFirst() || s.skipsSettling:
	case s.Endpoint != "" && s.PreloadMethod == PreloadInitialLoad && s.StartIndex == 0:
		// Only the ranking views leave garbage. Its collection counts against the measurement.
		_, err = s.waitUntilQuiet(ctx, func(*api.StatusResponse) {})
	default:
		_, err = s.waitUntilSettled(ctx)
	}
	if err != nil {
		return 0, err
	}
	if err := s.waitForPartitions(ctx, "settled"); err != nil {
		return 0, err
	}
	return changeCount, s.shareGateways(ctx, "prepared")
}

// preloadIndex brings the index to the state after the first changeCount changes,
// by sending only the last change to each page.
func (s *session) preloadIndex(ctx context.Context, changeCount int64) error {
	if err := s.waitForPartitions(ctx, "empty"); err != nil {
		return err
	}
	preload := &load{gateway: s.gateway, generator: s.generator, endIndex: changeCount, isPreload: true, partition: s.Partition}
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
		if err := s.sendPreload(groupContext, preload); err != nil {
			return err
		}
		return s.waitForIndex(groupContext)
	})
	if err := group.Wait(); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	liveCounts, err := exchange(ctx, s, "preloaded", preload.liveCount.Load())
	if err != nil {
		return err
	}
	s.report.addMetric(metricPreloadedPages, "Preloaded live pages", float64(sum(liveCounts)), "")
	s.report.addMetric("preload_s", "Preload time", time.Since(startTime).Seconds(), "s")
	return nil
}

// measureLoad sends changes, probes and queries until the backlog has drained.
func (r *crawlRun) measureLoad(ctx context.Context, firstIndex int64) error {
	r.readStatus(ctx)
	r.firstCounts, r.firstUsage = r.counters.sumEvents(), r.counters.getUsage()
	startTimes, err := exchange(ctx, r.session, "start", time.Now())
	if err != nil {
		return err
	}
	startTime := slices.MaxFunc(startTimes, time.Time.Compare)
	r.prober = &prober{gateway: r.gateway}
	r.load = &load{gateway: r.gateway, generator: r.generator, firstIndex: firstIndex, rate: r.Rate, prober: r.prober, partition: r.Partition}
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
	r.queries = &queryLoad{gateway: r.gateway, generator: r.generator, rate: r.Partition.getShare(r.QueryRate), startTime: startTime, getChangeCount: r.load.getAcknowledgedEnd}
	r.queries.recordInterval, r.queries.maxAnswerCount = 1+int64(float64(r.QueryRate)*r.Duration.Seconds())/maxRecordedAnswers, r.Partition.getShare(maxRecordedAnswers)

	sent, drained := make(chan struct{}), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.prober.runProbes(ctx, sent) })
	group.Go(func() error { r.queries.sendQueries(ctx, drained); return nil })
	if r.Partition.isFirst() {
		group.Go(func() error { r.ranking.sendQueries(ctx, r.queries, drained); return nil })
	}
	if r.runAlongside != nil && r.Partition.isFirst() {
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
		return err
	})
	return group.Wait()
}

// countEffectiveChanges returns the number of changes that count toward throughput.
func (r *crawlRun) countEffectiveChanges() float64 {
	return float64(r.load.acknowledgedCount.Load() - r.load.unchangedCount.Load())
}

// addLoadMetrics regenerates the sent changes, so it runs outside the measurement.
func (r *crawlRun) addLoadMetrics(ctx context.Context) error {
	sampleCount := min(r.endIndex-r.load.firstIndex, maxLinkSampleChanges)
	linkChangeCount, err := countLinkChanges(ctx, r.generator, r.endIndex-sampleCount, r.endIndex)
	if err != nil {
		return err
	}
	report, changesPerSecond := r.report, r.countEffectiveChanges()/r.elapsed.Seconds()
	linkChangesPerChange := float64(linkChangeCount) / float64(sampleCount)
	report.addMetric("changes", "Changes", r.countEffectiveChanges(), "")
	report.addMetric("overtaken_changes", "Overtaken changes, not counted", float64(r.load.unchangedCount.Load()), "")
	if r.Rate > 0 {
		report.addMetric(metricUnsentChanges, "Scheduled changes not sent", float64(r.unsentCount), "")
	}
	report.addMetric(metricEndIndex, "Changes of the stream in the index", float64(r.endIndex), "")
	report.addMetric("ingest_retries", "Ingest retries", float64(r.load.retryCount.Load()), "")
	report.addMetric("elapsed_s", "Time, drain included", r.elapsed.Seconds(), "s")
	report.addMetric("drain_s", "Drain time", r.drainTime.Seconds(), "s")
	report.addMetric(metricChangesPerSecond, "Changes per second", changesPerSecond, "")
	report.addMetric("acknowledged_per_s", "Changes per second, overtaken ones included", float64(r.load.acknowledgedCount.Load())/r.elapsed.Seconds(), "")
	report.addMetric("link_changes_per_s", "Link changes per second", changesPerSecond*linkChangesPerChange, "")
	report.addMetric("link_changes_per_change", "Link changes per change", linkChangesPerChange, "")
	r.prober.freshness.addMetrics(report, "freshness", "Freshness")
	r.prober.acceptedFreshness.addMetrics(report, "accepted_freshness", "Accepted freshness")
	r.queries.countLatencies.addMetrics(report, "count_query", "Count query")
	r.queries.inlinkLatencies.addMetrics(report, "inlinks_query", "Inlinks query")
	r.ranking.addMetrics(report)
	r.addFaultMetrics()
	r.addTimelineMetrics()
	r.report.addTrends()
	return r.addLivePageCounts(ctx)
}

func formatCrawlHeadline(metrics map[string]float64) string {
	headline := fmt.Sprintf("%s changes/s at p99 freshness %s ms", formatNumber(metrics[metricChangesPerSecond]), formatNumber(metrics[metricFreshnessP99]))
	if efficiency, isMeasured := metrics[metricChangesPerCPUSecond]; isMeasured {
		headline += fmt.Sprintf(": %.0f changes per CPU-second", efficiency)
	}
	return headline
}
