package bench

import (
	"context"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/launcher"
)

// crawlResult is what one partition has measured of a crawl.
type crawlResult struct {
	AcknowledgedCount, UnchangedCount, RetriedUnchangedCount, RetryCount int64
	QueryFailures                                                        queryFailures
	Elapsed, DrainTime                                                   time.Duration
	Probes                                                               []probeResult
	CountLatencies, InlinkLatencies                                      []time.Duration
	Timeline                                                             []TimelineEntry
	// Gateway is the last usage of the partition's gateway.
	Gateway admin.ProcessUsage
}

// probeResult holds times since the start of the load, so that no two clocks are compared.
type probeResult struct{ Scheduled, Accepted, Visible time.Duration }

// mergePartitions adds the measurements of the other partitions to those of the first.
func (r *crawlRun) mergePartitions(ctx context.Context) error {
	r.readStatus(ctx)
	own := crawlResult{
		AcknowledgedCount: r.load.acknowledgedCount.Load(), UnchangedCount: r.load.unchangedCount.Load(), RetryCount: r.load.retryCount.Load(),
		RetriedUnchangedCount: r.load.retriedUnchangedCount.Load(),
		QueryFailures:         r.queries.failures, Elapsed: r.elapsed, DrainTime: r.drainTime, Timeline: r.report.Timeline,
		CountLatencies: r.queries.countLatencies.samples, InlinkLatencies: r.queries.inlinkLatencies.samples, Gateway: r.counters.getGatewayUsage(),
	}
	startTime := r.load.startTime
	for _, current := range r.prober.results {
		own.Probes = append(own.Probes, probeResult{
			current.scheduledTime.Sub(startTime), current.acceptedTime.Sub(startTime), current.visibleTime.Sub(startTime),
		})
	}
	results, err := exchange(ctx, r.session, "result", own)
	if err != nil {
		return err
	}
	if err := r.completePrefix(ctx); err != nil {
		return err
	}
	if !r.Partition.isFirst() {
		r.report.addMetric(metricEndIndex, "Changes of the stream in the index", float64(r.endIndex), "")
		return nil
	}
	for _, result := range results[1:] {
		r.mergeResult(result)
	}
	r.unsentCount = r.load.endIndex - r.load.firstIndex - r.load.acknowledgedCount.Load()
	return nil
}

// completePrefix makes the partitions that stopped early send up to the end of the
// furthest, unmeasured, since the checks need a whole prefix of the stream.
func (r *crawlRun) completePrefix(ctx context.Context) error {
	ends, err := exchange(ctx, r.session, "end", r.load.getSentEnd())
	if err != nil {
		return err
	}
	if r.endIndex = slices.Max(ends); r.endIndex == slices.Min(ends) {
		return nil
	}
	// With the same rate the requests fall as before, and all are overdue.
	rest := &load{gateway: r.gateway, generator: r.generator, firstIndex: r.load.firstIndex, endIndex: r.endIndex, rate: r.Rate, partition: r.Partition}
	rest.claimedCount.Store(r.load.claimedCount.Load())
	if err := rest.sendChanges(ctx); err != nil {
		return err
	}
	// These requests fill gaps between those of the other partitions.
	priorTimestamp := r.load.getLastCommitTimestamp()
	for _, request := range rest.requests {
		request.PriorTimestamp = priorTimestamp
		r.load.recordRequest(request)
	}
	if err := r.waitForPartitions(ctx, "completed"); err != nil {
		return err
	}
	return r.waitForIndex(ctx)
}

func (r *crawlRun) mergeResult(result crawlResult) {
	r.load.acknowledgedCount.Add(result.AcknowledgedCount)
	r.load.unchangedCount.Add(result.UnchangedCount)
	r.load.retriedUnchangedCount.Add(result.RetriedUnchangedCount)
	r.load.retryCount.Add(result.RetryCount)
	r.queries.failures.addFailures(result.QueryFailures)
	r.elapsed, r.drainTime = max(r.elapsed, result.Elapsed), max(r.drainTime, result.DrainTime)
	r.queries.countLatencies.samples = append(r.queries.countLatencies.samples, result.CountLatencies...)
	r.queries.inlinkLatencies.samples = append(r.queries.inlinkLatencies.samples, result.InlinkLatencies...)
	startTime := r.load.startTime
	for _, current := range result.Probes {
		r.prober.freshness.addSample(current.Visible - current.Scheduled)
		r.prober.acceptedFreshness.addSample(current.Visible - current.Accepted)
		r.prober.results = append(r.prober.results, probe{
			scheduledTime: startTime.Add(current.Scheduled), acceptedTime: startTime.Add(current.Accepted),
			visibleTime: startTime.Add(current.Visible),
		})
	}
	for index := range r.report.Timeline {
		entry, count := &r.report.Timeline[index], result.AcknowledgedCount
		if index < len(result.Timeline) {
			count = result.Timeline[index].AcknowledgedCount
		}
		entry.AcknowledgedCount += count
	}
	r.counters.recordProcess(launcher.RoleGateway, result.Gateway, nil)
}

// shareGateways makes the usage of all partitions' gateways known to each.
func (s *session) shareGateways(ctx context.Context, step string) error {
	s.readStatus(ctx)
	usages, err := exchange(ctx, s, step, s.counters.getGatewayUsage())
	for _, usage := range usages {
		s.counters.recordProcess(launcher.RoleGateway, usage, nil)
	}
	return err
}

// measurePartitionedOperations is measureOperations for a load whose rate is that of
// all partitions. The result covers all of them.
func (s *session) measurePartitionedOperations(ctx context.Context, step string, load operationLoad, meter *usageMeter) (*operationResult, error) {
	if s.exchangeClient == nil {
		return measureOperations(ctx, load, meter)
	}
	if err := s.shareGateways(ctx, step+" start"); err != nil {
		return nil, err
	}
	if load.rate > 0 {
		load.rate = max(s.Partition.getShare(load.rate), 1)
	}
	result, err := measureOperations(ctx, load, meter)
	if err != nil {
		return nil, err
	}
	type partialResult struct {
		TotalCount   int64
		PerSecond    float64
		LongestPause time.Duration
		Latencies    []time.Duration
	}
	parts, err := exchange(ctx, s, step, partialResult{result.totalCount, result.perSecond, result.longestPause, result.latencies.samples})
	for index, part := range parts {
		if index != s.Partition.Index {
			result.totalCount, result.perSecond = result.totalCount+part.TotalCount, result.perSecond+part.PerSecond
			result.longestPause = max(result.longestPause, part.LongestPause)
			result.latencies.samples = append(result.latencies.samples, part.Latencies...)
		}
	}
	if err == nil {
		err = s.shareGateways(ctx, step+" end")
	}
	if meter != nil {
		result.lastUsage = meter.takeSnapshot()
	}
	return result, err
}

// mergeAnswers adds the comparisons of the other partitions to those of the first.
// In the others it returns errPartitionFinished.
func (s *session) mergeAnswers(ctx context.Context, check *answerCheck) error {
	type answers struct {
		TotalCount, WrongCount int64
		FirstMismatch          *string
	}
	parts, err := exchange(ctx, s, "answers", answers{check.totalCount.Load(), check.wrongCount.Load(), check.firstMismatch.Load()})
	if err != nil {
		return err
	} else if !s.Partition.isFirst() {
		return errPartitionFinished
	}
	for _, part := range parts[1:] {
		check.totalCount.Add(part.TotalCount)
		check.wrongCount.Add(part.WrongCount)
		check.firstMismatch.CompareAndSwap(nil, part.FirstMismatch)
	}
	return nil
}
