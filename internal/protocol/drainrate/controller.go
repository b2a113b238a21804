// Package drainrate admits a gateway's writes at the rate at which workers drain them. It has no I/O, goroutine or
// clock.
//
// The response of a shard to each write says how old its unprocessed rows are. From that a [Controller] knows which
// of its own admissions are unprocessed, which is its backlog, and how fast they drain. It limits nothing until rows
// wait for a claim, which shows that the workers are saturated. Then it admits
//
//	drain rate + (drain rate × target lag − backlog) / correction time
//
// which moves the backlog toward what drains within the target lag. The backlogs and drain rates of all gateways add
// up to those of the cluster, so any number of gateways keep the same lag, and need no coordination.
//
// journal/decisions/admission-by-drain-rate.md has the alternatives and the measurements.
package drainrate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// sampleInterval separates the measurements of the lag, each of which uses the reports of the last reportLifetime.
	sampleInterval, reportLifetime = 100 * time.Millisecond, 2 * time.Second
	// Without load, a page is indexed within targetRoundCount rounds of its admission. Under overload it may take
	// targetQueueingTime longer, which keeps the workers busy.
	targetRoundCount, targetQueueingTime = 3, 600 * time.Millisecond
	// Between distant zones, round trips set the lag instead of rounds. Its ingest, claim, read, prewrite and decision
	// then take a page about ten times as long as the fastest write. The target is at least targetWriteCount of those.
	targetWriteCount = 12
	// lateWait exceeds the longest round, so a row that has waited longer for a claim was passed over by one.
	lateWait = 500 * time.Millisecond
	// Backlogs of fewer rows than these are never late, since they would not fill a batch.
	minClusterRowCount, minShardRowCount = 2048, 256
	// A gateway that has added less than minRankingBytes to the lag of the second stage has not caused it.
	minRankingBytes = 1 << 20
	// initialRankingFraction is the least part of the admitted rate that a new limit assumes the stage to process.
	initialRankingFraction = 0.8
	// The cluster's lag is that of the slowest shard, once the slowest one in outlierDivisor are left out.
	outlierDivisor = 20
	// An admitted request may write minContinuedBytes to a shard between two probes, even if that has no capacity.
	minContinuedBytes = 1 << 20
	// shardRetention is how long a shard without a report is remembered.
	shardRetention = 2 * maxRetryAfter

	// Slow disks or distant zones cause a lag that admitting less does not shorten. It shows as a lag above the target
	// although no row is late and the rate has fallen to minCapacityFraction. The target is then baseLagFactor times
	// that lag, which is at most maxBaseLag, and which decays with baseLagForgetting while rows are late.
	minCapacityFraction, baseLagFactor = 0.7, 1.4
	maxBaseLag, baseLagForgetting      = 5 * time.Second, 20 * time.Second
)

var (
	pageTimeConstants = timeConstants{correction: time.Second, averaging: 4 * time.Second, forgetting: 5 * time.Second}
	// The watermark of the second stage advances in steps of seconds.
	rankingTimeConstants = timeConstants{10 * time.Second, 10 * time.Second, 10 * time.Second}
)

// HoldInterval separates the questions about a request that is held.
const HoldInterval = sampleInterval

// Config has the inputs of a Controller.
type Config struct {
	// GetPeriod returns the duration of a round.
	GetPeriod func() time.Duration
	// GetRankingLag returns the age of the oldest change that waits for the second stage, which is kept at
	// MaxRankingLag.
	GetRankingLag func() time.Duration
	MaxRankingLag time.Duration
}

// Decision is the answer to a request. Unless it is held or refused, the request is admitted.
type Decision struct {
	// ResponseDelay is how long after its commit an admitted request is answered.
	ResponseDelay time.Duration
	// IsHeld reports that the question is to be repeated after HoldInterval.
	IsHeld bool
	// RetryAfter is not zero if the request is refused. It is when capacity is expected for it.
	RetryAfter time.Duration
	// IsRankingLate reports that the second stage has caused the refusal.
	IsRankingLate bool
}

// shardState has the last report of a shard, and the limit of its pages.
type shardState struct {
	limiter
	reportedLag, claimWait time.Duration
	rowCount               int
	reportTime             time.Time
	// requestBytes is what a recent request has had in the shard, and lastRequestBytes what the last one has so far.
	requestBytes, lastRequestBytes float64
}

// Controller decides on the requests of one gateway. It is not safe for concurrent use.
//
// The cluster's limit follows all but the slowest 5% of the shards, and applies before a request is read. A shard
// that lags far behind those has its own limit, which applies only to the requests that have one of its pages.
// An unavailable shard sends no reports, and so limits nothing.
type Controller struct {
	config           Config
	cluster, ranking limiter
	shards           map[uint64]*shardState
	// baseLag is the lag without overload.
	baseLag time.Duration
	// minWriteLatency is that of the fastest write so far, or zero before the first.
	minWriteLatency time.Duration
	// saturatedCapacity is the cluster's capacity when rows were last late, or the lag was within its target.
	saturatedCapacity float64
	// reportTime is that of the last report, and sampleTime that of the last sample.
	reportTime, sampleTime time.Time
}

// NewController returns a controller without a limit.
func NewController(config Config) *Controller {
	return &Controller{
		config: config, shards: map[uint64]*shardState{}, cluster: limiter{timeConstants: pageTimeConstants},
		ranking: limiter{timeConstants: rankingTimeConstants, targetLag: config.MaxRankingLag},
	}
}

func (c *Controller) getShard(shardID uint64) *shardState {
	shard := c.shards[shardID]
	if shard == nil {
		shard = &shardState{limiter: limiter{timeConstants: pageTimeConstants}}
		c.shards[shardID] = shard
	}
	return shard
}

// RecordReport takes the response of a shard to pages that were admitted commitLatency ago. report may be nil.
func (c *Controller) RecordReport(shardID uint64, report *pb.QueueReport, commitLatency time.Duration, now time.Time) {
	shard := c.getShard(shardID)
	shard.reportedLag = commitLatency + time.Duration(report.GetAgeMs())*time.Millisecond
	shard.claimWait = time.Duration(report.GetClaimWaitMs()) * time.Millisecond
	shard.rowCount, shard.reportTime = int(report.GetRowCount()), now
	c.reportTime = now
}

// RecordWriteLatency takes the time from the sending of a write to a shard's response.
func (c *Controller) RecordWriteLatency(latency time.Duration) {
	c.minWriteLatency = min(cmp.Or(c.minWriteLatency, latency), latency)
}

// takeSample passes new reports to the limiters. It runs at decisions, so it usually sees all of one round together.
func (c *Controller) takeSample(now time.Time) {
	c.sampleRanking(now)
	if !c.reportTime.After(c.cluster.measurementTime) || now.Sub(c.sampleTime) < sampleInterval {
		return
	}
	c.sampleTime, now = now, c.reportTime
	var lags []time.Duration
	lateCount, rowCount := 0, 0
	for shardID, shard := range c.shards {
		if now.Sub(shard.reportTime) > shardRetention && now.Sub(shard.chargeTime) > shardRetention {
			delete(c.shards, shardID)
		} else if now.Sub(shard.reportTime) <= reportLifetime {
			if lags, rowCount = append(lags, shard.reportedLag), rowCount+shard.rowCount; shard.claimWait > lateWait {
				lateCount++
			}
		}
	}
	slices.Sort(lags)
	outlierCount := min((len(lags)+outlierDivisor-1)/outlierDivisor, len(lags)-1)
	c.updateClusterLimit(lags[len(lags)-1-outlierCount], lateCount > outlierCount && rowCount >= minClusterRowCount, now)
	// The claims of a saturated cluster come in bursts, so each shard is often behind the others for a moment.
	hotLag := max(c.cluster.lag, c.cluster.targetLag) + c.cluster.targetLag/2
	for _, shard := range c.shards {
		if shard.reportTime.After(shard.measurementTime) {
			shard.targetLag = hotLag - c.cluster.targetLag/4
			shard.recordLag(shard.reportedLag, shard.claimWait > lateWait, now)
			if shard.lag > hotLag && shard.claimWait > lateWait && shard.rowCount >= minShardRowCount {
				shard.activate(now)
			}
		}
	}
}

func (c *Controller) sampleRanking(now time.Time) {
	if now.Sub(c.ranking.measurementTime) < sampleInterval {
		return
	}
	lag := c.config.GetRankingLag()
	c.ranking.recordLag(lag, lag > c.config.MaxRankingLag/2, now)
	if lag > c.config.MaxRankingLag && c.ranking.backlog >= minRankingBytes {
		if !c.ranking.isActive(now) {
			// The average is slower than a rise of the load, of which the stage has processed a large part.
			c.ranking.capacity = max(c.ranking.capacity, initialRankingFraction*c.ranking.backlog/lag.Seconds())
		}
		c.ranking.activate(now)
	} else if lag < c.config.MaxRankingLag/2 {
		c.ranking.endTime = now
	}
}

func (c *Controller) updateClusterLimit(lag time.Duration, isLate bool, now time.Time) {
	cluster := &c.cluster
	decay := math.Exp(-now.Sub(cluster.measurementTime).Seconds() / baseLagForgetting.Seconds())
	if cluster.recordLag(lag, isLate, now); isLate {
		cluster.activate(now)
	} else if lag <= cluster.targetLag && cluster.getRemainingGrace(now) > 0 {
		// It was a stall, and the requests that it has held must catch up.
		cluster.endTime = now
	}
	if isLate || lag < c.baseLag/2 {
		c.baseLag = time.Duration(decay * float64(c.baseLag))
	}
	if isLate || lag <= cluster.targetLag || !cluster.isActive(now) {
		c.saturatedCapacity = cluster.capacity
	} else if cluster.capacity < minCapacityFraction*c.saturatedCapacity {
		c.baseLag = min(lag, maxBaseLag)
	}
	targetLag := targetRoundCount*c.config.GetPeriod() + targetQueueingTime
	targetLag = max(targetLag, min(targetWriteCount*c.minWriteLatency, maxBaseLag))
	cluster.targetLag = max(targetLag, time.Duration(baseLagFactor*float64(c.baseLag)))
}

// AdmitRequest decides on a new request, and charges byteCount if it admits it.
func (c *Controller) AdmitRequest(byteCount float64, now time.Time) Decision {
	c.takeSample(now)
	for _, limiter := range [...]*limiter{&c.ranking, &c.cluster} {
		if !limiter.isFull(maxDelay, 0, now) {
			continue
		}
		if limiter.getRemainingGrace(now) > 0 {
			return Decision{IsHeld: true}
		}
		return Decision{RetryAfter: limiter.refuse(byteCount, now), IsRankingLate: limiter == &c.ranking}
	}
	return c.admitBytes(byteCount, now)
}

// ContinueRequest decides whether an admitted request may write byteCount more. It refuses none.
func (c *Controller) ContinueRequest(byteCount float64, now time.Time) Decision {
	if c.takeSample(now); c.ranking.isFull(maxDelay, 0, now) || c.cluster.isFull(maxDelay, 0, now) {
		return Decision{IsHeld: true}
	}
	return c.admitBytes(byteCount, now)
}

func (c *Controller) admitBytes(byteCount float64, now time.Time) Decision {
	delay := max(c.ranking.getDelay(now), c.cluster.getDelay(now))
	c.Charge(byteCount, now)
	return Decision{ResponseDelay: delay}
}

// Charge settles what a request has written beyond its admissions, or with a negative byteCount what it has not.
func (c *Controller) Charge(byteCount float64, now time.Time) {
	c.ranking.charge(byteCount, now)
	c.cluster.charge(byteCount, now)
}

// AdmitPage decides on a page of an admitted request, and charges byteCount to its shard if it admits it. mayRefuse
// is for the first page of the shard in a request, before the request has caused much work. Other pages may run further
// ahead of the rate, and are then held.
func (c *Controller) AdmitPage(shardID uint64, byteCount float64, mayRefuse bool, now time.Time) Decision {
	shard := c.getShard(shardID)
	if mayRefuse && shard.isFull(maxDelay, 0, now) {
		return Decision{RetryAfter: shard.refuse(shard.requestBytes, now)}
	} else if !mayRefuse && shard.isFull(4*maxDelay, minContinuedBytes, now) {
		return Decision{IsHeld: true}
	}
	if mayRefuse {
		shard.requestBytes, shard.lastRequestBytes = (shard.requestBytes+shard.lastRequestBytes)/2, 0
	}
	shard.lastRequestBytes += byteCount
	delay := shard.getDelay(now)
	shard.charge(byteCount, now)
	return Decision{ResponseDelay: delay}
}

// Status is the state of a Controller.
type Status struct {
	// BytesPerSecond is the rate of the cluster's limit, or infinite if there is none.
	BytesPerSecond float64
	// HotShardCount counts the shards that have their own limit.
	HotShardCount int
	// Lag is the last measurement for the cluster.
	Lag time.Duration
}

// GetStatus visits each shard.
func (c *Controller) GetStatus(now time.Time) Status {
	c.takeSample(now)
	status := Status{BytesPerSecond: math.Inf(1), Lag: c.cluster.lag}
	for _, limiter := range [...]*limiter{&c.ranking, &c.cluster} {
		if limiter.isActive(now) {
			status.BytesPerSecond = min(status.BytesPerSecond, limiter.getRate(now))
		}
	}
	for _, shard := range c.shards {
		if shard.isActive(now) {
			status.HotShardCount++
		}
	}
	return status
}
