package drainrate

import (
	"math"
	"time"

	"github.com/cutwater/cutwater/internal/base/invariants"
)

const (
	// maxDelay is how far admissions may run ahead of the rate. Their responses are delayed by as much, so a client
	// with a few requests in flight is slowed and not refused, and leaves no capacity unused.
	maxDelay = time.Second
	// gracePeriod is the start of a limit. It covers a failover, or the activation of workers after a step in the
	// load. The target lag is raised by half of what remains of it.
	gracePeriod = 4 * time.Second
	// releaseTime is how long a limit outlasts the last late queue, delayed request and expected retry.
	releaseTime = 2 * time.Second
	// minRetryAfter and maxRetryAfter bound Decision.RetryAfter. The latter bounds the time until all clients have
	// noticed the end of an overload.
	minRetryAfter, maxRetryAfter = time.Second, 10 * time.Second
	// Measurements come only with writes. So the rate is at least minRateFraction of the drain rate, and a limiter that
	// has admitted nothing for a third of the lag, and at most maxProbeInterval, admits one request.
	minRateFraction, maxProbeInterval = 0.125, 3 * time.Second
	// A capacity that is too low doubles each second up to recoveryFraction of its peak, which decays with
	// peakForgetting. Beyond that, its logarithm grows by cubicGrowth times the cube of the seconds without a late
	// queue, as in TCP CUBIC: slowly near a measured limit, and fast once that is evidently gone.
	recoveryFraction, peakForgetting, cubicGrowth = 0.8, time.Minute, 0.02
	// maxReportInterval exceeds the longest round, so a gateway that writes in each has no longer silence.
	maxReportInterval = 500 * time.Millisecond
	// A gateway adds the geometric mean of its capacity and fairnessBytesPerSecond to that capacity. The shares of
	// small gateways then grow at the expense of large ones, until all that have demand are equal.
	fairnessBytesPerSecond = 16 << 10
	// maxFairnessGain bounds that addition, and so the backlog that any number of gateways can add.
	maxFairnessGain = 0.25
)

// timeConstants sets how fast a limiter reacts.
type timeConstants struct {
	// correction is the time in which the backlog moves to its target.
	correction time.Duration
	// averaging is that of the drain rate, and forgetting that with which its peak decays.
	averaging, forgetting time.Duration
}

// limiter is a token bucket whose rate keeps one gateway's backlog near what drains within targetLag. Amounts are
// in bytes.
//
// Invariant: backlog is the sum of unprocessed.
type limiter struct {
	timeConstants
	targetLag time.Duration

	// unprocessed has what was admitted within lag of measurementTime or since, oldest first.
	unprocessed     []admittedBytes
	backlog         float64
	lag             time.Duration
	measurementTime time.Time
	// drainRate is a moving average, and capacity its recent peak. A stall thus stops the admissions
	// by its backlog, and they resume at the earlier rate.
	drainRate, capacity float64
	// peakRate is the greatest drain rate of the last minutes, and growthSeconds how long the capacity has grown.
	peakRate, growthSeconds float64
	// isLimiting reports that a request has found the limiter full, or nearly so, since measurementTime.
	isLimiting bool
	// drainTime is when the backlog last fell.
	drainTime time.Time

	// The limiter is active from startTime until endTime.
	startTime, endTime time.Time
	// debt is what has been admitted ahead of the rate.
	debt float64
	// deferred is the size of the refused requests that are yet to return.
	deferred float64
	// updateTime is when debt and deferred were last reduced, and chargeTime when debt was last raised.
	updateTime, chargeTime time.Time
}

// admittedBytes sums the admissions of one sampleInterval.
type admittedBytes struct {
	startTime time.Time
	byteCount float64
}

func (l *limiter) isActive(now time.Time) bool { return now.Before(l.endTime) }

// activate starts the limit unless it is active, and keeps it active for releaseTime.
func (l *limiter) activate(now time.Time) {
	if !l.isActive(now) {
		l.debt, l.deferred = 0, 0
		// Under an overload, one grace period must not follow another.
		if now.Sub(l.startTime) > 2*gracePeriod {
			l.startTime = now
		}
	}
	l.extendLimit(now)
}

// extendLimit keeps the limiter active until releaseTime after pressureTime.
func (l *limiter) extendLimit(pressureTime time.Time) {
	if endTime := pressureTime.Add(releaseTime); endTime.After(l.endTime) {
		l.endTime = endTime
	}
}

func (l *limiter) getRemainingGrace(now time.Time) time.Duration {
	return max(gracePeriod-now.Sub(l.startTime), 0)
}

// recordLag takes the age of the oldest admission that is not processed. isLate reports that rows wait for claims.
func (l *limiter) recordLag(lag time.Duration, isLate bool, now time.Time) {
	elapsed := now.Sub(l.measurementTime).Seconds()
	if elapsed <= 0 {
		return
	}
	l.repayDebt(now)
	drainedBytes, previousLag := 0.0, l.lag
	for ; len(l.unprocessed) > 0 && now.Sub(l.unprocessed[0].startTime) >= lag; l.unprocessed = l.unprocessed[1:] {
		drainedBytes += l.unprocessed[0].byteCount
	}
	l.backlog, l.lag, l.measurementTime = l.backlog-drainedBytes, lag, now
	if len(l.unprocessed) == 0 {
		l.backlog = 0
	}
	// At the start of a limit, the earlier and lower load must not dominate the average. A burst leaves the backlog at
	// once, although it has drained during its whole lag.
	averaging := l.averaging / 4
	if l.isActive(now) {
		averaging = min(averaging+now.Sub(l.startTime)/2, l.averaging)
	}
	weight := -math.Expm1(-elapsed / max(averaging, previousLag).Seconds())
	l.drainRate = max(l.drainRate+weight*(drainedBytes/elapsed-l.drainRate), 0)
	if drainedBytes > 0 {
		l.drainTime = now
	}
	// Neither a silence, a stall nor a low demand shows that the capacity has fallen.
	if !l.isActive(now) || (lag > l.targetLag && now.Sub(l.drainTime) < l.correction) {
		l.capacity *= math.Exp(-min(elapsed, 1) / l.forgetting.Seconds())
	}
	l.capacity = max(l.capacity, l.drainRate)
	l.peakRate = max(l.peakRate*math.Exp(-min(elapsed, 1)/peakForgetting.Seconds()), l.drainRate)
	l.growCapacity(isLate || lag > l.targetLag, min(elapsed, 1))
	if invariants.Enabled {
		invariants.Check(l.drainRate >= 0 && l.capacity >= l.drainRate, "drainRate %v exceeds capacity %v",
			l.drainRate, l.capacity)
	}
}

// growCapacity raises a capacity that has limited requests in the last seconds, unless isCongested. The backlog alone
// raises the rate by the ratio of the target to the lag, which in a large cluster is near one under any load.
func (l *limiter) growCapacity(isCongested bool, seconds float64) {
	wasLimiting := l.isLimiting
	if l.isLimiting = false; isCongested && l.growthSeconds > 0 {
		// The growth has found the present limit, so the next one does not return to an earlier peak.
		l.growthSeconds, l.peakRate = 0, min(l.peakRate, l.capacity)
	}
	if isCongested || !wasLimiting {
		return
	}
	l.growthSeconds += seconds
	recovered := min(l.capacity*math.Exp2(seconds), recoveryFraction*l.peakRate)
	growthRate := min(3*cubicGrowth*l.growthSeconds*l.growthSeconds, 2*math.Ln2)
	l.capacity = max(l.capacity*math.Exp(growthRate*seconds), recovered)
}

// getRate returns the bytes per second to admit, which may be zero.
func (l *limiter) getRate(now time.Time) float64 {
	capacity := l.capacity + min(math.Sqrt(l.capacity*fairnessBytesPerSecond), maxFairnessGain*l.capacity)
	targetBacklog := capacity * (l.targetLag + l.getRemainingGrace(now)/2).Seconds()
	// A gateway that writes little gets few measurements, and must not take that for a stall.
	backlog := max(l.backlog-l.drainRate*max(now.Sub(l.measurementTime)-maxReportInterval, 0).Seconds(), 0)
	return max(capacity+(targetBacklog-backlog)/l.correction.Seconds(), minRateFraction*l.drainRate)
}

func (l *limiter) repayDebt(now time.Time) {
	seconds := now.Sub(l.updateTime).Seconds()
	if seconds <= 0 {
		return
	}
	l.debt = max(l.debt-l.getRate(now)*seconds, 0)
	l.deferred, l.updateTime = max(l.deferred-l.capacity*seconds, 0), now
	if l.debt == 0 {
		// The refused clients were told to wait for too long, and the next ones need not wait behind them.
		l.deferred = 0
	}
}

// isFull reports whether admissions are more than maxLead and extraBytes ahead of the rate, and no probe is due.
func (l *limiter) isFull(maxLead time.Duration, extraBytes float64, now time.Time) bool {
	if !l.isActive(now) {
		return false
	}
	l.repayDebt(now)
	maxDebt := l.capacity * maxLead.Seconds()
	l.isLimiting = l.isLimiting || l.debt > maxDebt/2
	if now.Sub(l.chargeTime) >= min(max(l.lag/3, minRetryAfter), maxProbeInterval) {
		l.debt = min(l.debt, maxDebt)
	} else if l.debt > maxDebt+extraBytes {
		l.extendLimit(now)
		return true
	}
	return false
}

// getDelay returns that of the response to a request that is admitted now.
func (l *limiter) getDelay(now time.Time) time.Duration {
	if !l.isActive(now) || l.debt <= 0 {
		return 0
	}
	delay := clampDuration(l.debt/l.getRate(now), 0, maxDelay)
	if delay > sampleInterval {
		l.extendLimit(now)
	}
	return delay
}

// charge adds byteCount, or refunds it if it is negative.
func (l *limiter) charge(byteCount float64, now time.Time) {
	if l.debt += byteCount; byteCount > 0 {
		l.chargeTime = now
	}
	if len(l.unprocessed) == 0 || now.Sub(l.unprocessed[len(l.unprocessed)-1].startTime) >= sampleInterval {
		l.unprocessed = append(l.unprocessed, admittedBytes{startTime: now})
	}
	l.unprocessed[len(l.unprocessed)-1].byteCount += byteCount
	l.backlog += byteCount
	// Without a measurement, as while no shard answers, the list must not grow.
	if len(l.unprocessed) > int(time.Minute/sampleInterval) {
		l.unprocessed[1].byteCount += l.unprocessed[0].byteCount
		l.unprocessed = l.unprocessed[1:]
	}
}

// refuse returns the time until a request of byteCount can expect capacity. Each refused request is told a later
// time than the one before, so clients return at the drain rate and not all at once.
func (l *limiter) refuse(byteCount float64, now time.Time) time.Duration {
	excess := max(l.backlog-l.capacity*l.targetLag.Seconds(), 0)
	seconds := (excess + l.deferred) / max(l.capacity, 1)
	if seconds < maxRetryAfter.Seconds() {
		l.deferred += byteCount
	}
	retryAfter := clampDuration(seconds, minRetryAfter, maxRetryAfter)
	l.extendLimit(now.Add(retryAfter))
	return retryAfter
}

// clampDuration converts seconds, which may be infinite.
func clampDuration(seconds float64, minimum, maximum time.Duration) time.Duration {
	return time.Duration(min(max(seconds, minimum.Seconds()), maximum.Seconds()) * float64(time.Second))
}
