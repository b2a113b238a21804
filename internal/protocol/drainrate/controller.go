package drainrate

import (
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// lateWait exceeds the longest round, so a row that has waited longer was passed over by a claim.
	lateWait = 500 * time.Millisecond
	// targetWait keeps a full claim ready for each worker, and leaves the other stages 2 s of a freshness of 3 s.
	targetWait = 600 * time.Millisecond
	// correctionTime is over twice the time from an admission to its report, below which the rate would oscillate.
	correctionTime = 2 * time.Second
	// hotShardMargin is how much longer than the others a shard's rows wait once it has a limit of its own.
	hotShardMargin = 400 * time.Millisecond
	// Backlogs of fewer rows than these are never late, since they would not fill a batch.
	minClusterRowCount, minShardRowCount = 2048, 256
	// shardRetention is how long a shard without a report is remembered.
	shardRetention = 2 * probeInterval
)

// Decision is the answer to a request. Unless it is held or refused, the request is admitted after Delay.
type Decision struct {
	Delay time.Duration
	// IsHeld reports that the question is to be repeated after Delay.
	IsHeld bool
	// RetryAfter is not zero if the request is refused. It is when capacity is expected for it.
	RetryAfter time.Duration
	// IsRankingLate reports that the second stage has caused the hold or the refusal.
	IsRankingLate bool
}

// share derives a gateway's part of the backlog of some shards from their reports.
type share struct {
	limiter
	writeRate  movingRate
	sampleTime time.Time
	sample     struct {
		// drainRatio and backlogSeconds are relative to the arrival rates, and are sums weighted by byteCount.
		byteCount, drainRatio, backlogSeconds float64
		reportCount, lateCount, emptyCount    int
		totalWait                             time.Duration
	}
}

func getWait(report *pb.QueueReport) time.Duration {
	return time.Duration(report.GetWaitMs()) * time.Millisecond
}

func (s *share) addReport(report *pb.QueueReport, byteCount float64, isLate bool, now time.Time) {
	if s.sampleTime.IsZero() {
		s.sampleTime = now.Add(-sampleInterval)
	}
	// A new leader has no rates yet, and a write may notify no row.
	drainRatio, backlogSeconds := 1.0, 0.0
	if arrivalRate := float64(report.GetArrivalRate()); arrivalRate > 0 {
		drainRatio, backlogSeconds = float64(report.DrainRate)/arrivalRate, float64(report.RowCount)/arrivalRate
	}
	// One shard whose arrivals have almost stopped must not outweigh all others.
	const maxRatio = 16
	scale := byteCount * min(maxRatio/max(drainRatio, 1), 1)
	s.sample.byteCount += byteCount
	s.sample.drainRatio += scale * drainRatio
	s.sample.backlogSeconds += scale * backlogSeconds
	s.sample.totalWait += getWait(report)
	if s.sample.reportCount++; isLate {
		s.sample.lateCount++
	} else if getWait(report) < sampleInterval {
		s.sample.emptyCount++
	}
}

func (s *share) isSampleDue(now time.Time) bool {
	return s.sample.byteCount > 0 && now.Sub(s.sampleTime) >= sampleInterval
}

// finishSample passes the reports since the last call to the limiter. It is late if mayBeLate, and most of them are.
func (s *share) finishSample(mayBeLate bool, now time.Time) {
	sample := s.sample
	s.writeRate.addSample(sample.byteCount, now.Sub(s.sampleTime), averagingTime)
	scale, state := float64(s.writeRate)/sample.byteCount, queueBusy
	if mayBeLate && 2*sample.lateCount > sample.reportCount {
		state = queueLate
	} else if 2*sample.emptyCount > sample.reportCount {
		state = queueEmpty
	}
	s.setBacklog(scale*sample.drainRatio, scale*sample.backlogSeconds, state, now)
	s.sample, s.sampleTime = share{}.sample, now
}

type shardShare struct {
	share
	rowCount int
}

// Controller decides on the requests of one gateway. It is not safe for concurrent use.
//
// The cluster's limit applies before a request is read, once most shards are late. A shard that is later than the
// others has its own limit, which applies only to the requests that have one of its pages. An unavailable shard
// sends no reports, and so limits nothing.
type Controller struct {
	cluster share
	shards  map[uint64]*shardShare
	// meanWait is that of the reports of the last sample.
	meanWait time.Duration
	ranking  rankingShare
}

// NewController returns a controller without a limit. It keeps the lag of the second stage at maxRankingLag.
func NewController(maxRankingLag time.Duration) *Controller {
	return &Controller{
		cluster: share{limiter: limiter{targetWait: targetWait, correctionTime: correctionTime}},
		shards:  map[uint64]*shardShare{},
		ranking: rankingShare{limiter: limiter{targetWait: maxRankingLag, correctionTime: maxRankingLag}},
	}
}

// RecordWrite takes the response of a shard to a write of byteCount. A nil report is that of an empty queue.
func (c *Controller) RecordWrite(shardID uint64, byteCount float64, report *pb.QueueReport, now time.Time) {
	shard := c.shards[shardID]
	if shard == nil {
		shard = &shardShare{share: share{limiter: limiter{correctionTime: correctionTime}}}
		c.shards[shardID] = shard
	}
	shard.rowCount, shard.targetWait = int(report.GetRowCount()), max(targetWait, c.meanWait)+hotShardMargin
	shard.addReport(report, byteCount, getWait(report) > shard.targetWait, now)
	c.cluster.addReport(report, byteCount, getWait(report) > lateWait, now)
	c.ranking.recordWrite(byteCount, now)
}

// finishSamples runs at each decision, and has an effect once in each sampleInterval.
func (c *Controller) finishSamples(now time.Time) {
	if !c.cluster.isSampleDue(now) {
		return
	}
	rowCount := 0
	for shardID, shard := range c.shards {
		if rowCount += shard.rowCount; shard.isSampleDue(now) {
			shard.finishSample(shard.rowCount >= minShardRowCount, now)
		} else if now.Sub(shard.sampleTime) > shardRetention {
			delete(c.shards, shardID)
		}
	}
	c.meanWait = c.cluster.sample.totalWait / time.Duration(c.cluster.sample.reportCount)
	c.cluster.finishSample(rowCount >= minClusterRowCount, now)
}

// AdmitRequest decides on a new request, and charges byteCount if it admits it.
func (c *Controller) AdmitRequest(byteCount float64, now time.Time) Decision {
	c.finishSamples(now)
	for _, limiter := range [...]*limiter{&c.ranking.limiter, &c.cluster.limiter} {
		if limiter.getDelay(now) > maxDelay {
			decision := limiter.refuse(byteCount, now)
			decision.IsRankingLate = limiter == &c.ranking.limiter
			return decision
		}
	}
	return Decision{Delay: c.Charge(byteCount, now)}
}

// Charge returns how long an admitted request waits before it writes byteCount more.
func (c *Controller) Charge(byteCount float64, now time.Time) time.Duration {
	c.finishSamples(now)
	delay := max(c.ranking.getDelay(now), c.cluster.getDelay(now))
	c.ranking.addDebt(byteCount, now)
	c.cluster.addDebt(byteCount, now)
	return delay
}

// Refund returns what a request was charged and has not written.
func (c *Controller) Refund(byteCount float64, now time.Time) {
	c.ranking.addDebt(-byteCount, now)
	c.cluster.addDebt(-byteCount, now)
}

// AdmitPage decides on a page of an admitted request, and charges byteCount to its shard if it admits it. It may
// hold or refuse only the first page of the shard in a request, before the request has caused much work.
func (c *Controller) AdmitPage(shardID uint64, byteCount float64, isFirst bool, now time.Time) Decision {
	shard := c.shards[shardID]
	if shard == nil || !shard.isActive(now) {
		return Decision{}
	}
	delay := shard.getDelay(now)
	if isFirst && delay > maxDelay {
		return shard.refuse(byteCount, now)
	}
	shard.addDebt(byteCount, now)
	if !isFirst {
		// Later pages run ahead of the rate, so that it is the next request that waits.
		delay = max(delay-2*maxDelay, 0)
	}
	return Decision{Delay: delay}
}

// RecordRankingLag takes the age of the oldest change that waits for the second stage.
func (c *Controller) RecordRankingLag(lag time.Duration, now time.Time) {
	c.ranking.recordLag(lag, now)
}

// Status is the state of a Controller.
type Status struct {
	// IsLimiting reports that the cluster's limit applies, which is then BytesPerSecond.
	IsLimiting     bool
	BytesPerSecond float64
	// HotShardCount counts the shards that have their own limit.
	HotShardCount int
	// Wait is how long rows have recently waited for a claim.
	Wait time.Duration
}

// GetStatus visits each shard.
func (c *Controller) GetStatus(now time.Time) (status Status) {
	c.finishSamples(now)
	for _, limiter := range [...]*limiter{&c.ranking.limiter, &c.cluster.limiter} {
		if rate := limiter.getRate(now); limiter.isActive(now) && (!status.IsLimiting || rate < status.BytesPerSecond) {
			status.IsLimiting, status.BytesPerSecond = true, rate
		}
	}
	for _, shard := range c.shards {
		if shard.isActive(now) {
			status.HotShardCount++
		}
	}
	if now.Sub(c.cluster.sampleTime) < shardRetention {
		status.Wait = c.meanWait
	}
	return status
}
