package drainrate

import (
	"math"
	"time"

	"github.com/cutwater/cutwater/internal/base/invariants"
)

const (
	// maxDelay is the longest wait of an admitted request. A client with a few requests in flight is slowed by such
	// waits and never refused, so it leaves no capacity unused.
	maxDelay = 500 * time.Millisecond
	// burstTime bounds the unused rate that a limiter saves.
	burstTime = 250 * time.Millisecond
	// gracePeriod is the start of a limit, in which requests are held and not refused. It covers a failover, or the
	// activation of workers after a step in the load. The target wait is raised by half of what remains of it.
	gracePeriod = 4 * time.Second
	// releaseTime is how long a limit outlasts the last late queue, delayed request and expected retry.
	releaseTime = 2 * time.Second
	// minRetryAfter and maxRetryAfter bound Decision.RetryAfter. The latter bounds the time until all clients have
	// noticed the end of an overload.
	minRetryAfter, maxRetryAfter = time.Second, 10 * time.Second
	// peakTime is the time constant with which the greatest drain rate is forgotten.
	peakTime = 8 * time.Second
	// doublingTime is how fast a rate grows that delays requests while the queues are empty.
	doublingTime = time.Second
	// Reports come only with writes. So the rate is at least minRateFraction of the peak, and a limiter that has
	// admitted nothing for probeInterval admits one request.
	minRateFraction = 0.125
	probeInterval   = maxRetryAfter
	// A gateway adds the geometric mean of its drain rate and fairnessBytesPerSecond to that rate. The shares of small
	// gateways then grow at the expense of large ones, until all that have demand are equal.
	fairnessBytesPerSecond = 4 << 10
	// maxFairnessGain bounds that addition, and so the backlog that any number of gateways can add.
	maxFairnessGain = 0.15
)

// limiter is a token bucket whose rate follows one gateway's share of a backlog. Amounts are in bytes.
type limiter struct {
	// targetWait and correctionTime are the parameters of the formula in the package comment.
	targetWait, correctionTime time.Duration
	// drainRate, peakRate and backlog are as of measurementTime.
	drainRate, peakRate, backlog float64
	measurementTime              time.Time

	// The limiter is active from startTime until endTime. delayTime is when it last delayed a request.
	startTime, endTime, delayTime time.Time
	// debt is what has been admitted ahead of the rate. A negative debt is saved rate.
	debt float64
	// deferred is the size of the refused requests that are yet to return.
	deferred float64
	// updateTime is when debt and deferred were last reduced, and chargeTime when debt was last raised.
	updateTime, chargeTime time.Time
}

func (l *limiter) isActive(now time.Time) bool { return now.Before(l.endTime) }

// extendLimit keeps the limiter active until releaseTime after pressureTime.
func (l *limiter) extendLimit(pressureTime time.Time) {
	if endTime := pressureTime.Add(releaseTime); endTime.After(l.endTime) {
		l.endTime = endTime
	}
}

func (l *limiter) getRemainingGrace(now time.Time) time.Duration {
	return max(gracePeriod-now.Sub(l.startTime), 0)
}

// estimateBacklog returns the last measurement. A gateway that has stopped writing gets no new one, and so assumes
// that the backlog has drained at the peak rate since.
func (l *limiter) estimateBacklog(now time.Time) (drainRate, backlog float64) {
	if silence := now.Sub(l.measurementTime) - time.Second; silence > 0 {
		return l.peakRate, max(l.backlog-l.peakRate*silence.Seconds(), 0)
	}
	return l.drainRate, l.backlog
}

// getRate returns the bytes per second to admit, which may be zero.
func (l *limiter) getRate(now time.Time) float64 {
	drainRate, backlog := l.estimateBacklog(now)
	drainRate += min(math.Sqrt(drainRate*fairnessBytesPerSecond), maxFairnessGain*drainRate)
	target := l.targetWait + l.getRemainingGrace(now)/2
	return max(drainRate+(drainRate*target.Seconds()-backlog)/l.correctionTime.Seconds(), minRateFraction*l.peakRate)
}

// queueState classifies the queues of a measurement.
type queueState int

const (
	// queueEmpty means that workers claim all rows at once, so the drain rate understates their capacity.
	queueEmpty queueState = iota
	queueBusy
	// queueLate activates a limiter, or keeps it active.
	queueLate
)

// setBacklog takes a new measurement.
func (l *limiter) setBacklog(drainRate, backlog float64, state queueState, now time.Time) {
	if invariants.Enabled {
		invariants.Check(drainRate >= 0 && backlog >= 0, "drainRate is %v and backlog %v", drainRate, backlog)
	}
	l.repayDebt(now)
	elapsed := min(now.Sub(l.measurementTime), time.Second).Seconds()
	l.peakRate = max(l.peakRate*math.Exp(-elapsed/peakTime.Seconds()), drainRate)
	if state == queueEmpty && l.isActive(now) {
		drainRate = max(l.drainRate, l.peakRate)
		if l.delayTime.After(l.measurementTime) {
			drainRate *= math.Exp2(elapsed / doublingTime.Seconds())
		}
	}
	l.drainRate, l.backlog, l.measurementTime = drainRate, backlog, now
	if state == queueLate {
		if !l.isActive(now) {
			l.startTime, l.chargeTime, l.debt, l.deferred = now, now, 0, 0
		}
		l.extendLimit(now)
	}
}

func (l *limiter) repayDebt(now time.Time) {
	rate, seconds := l.getRate(now), now.Sub(l.updateTime).Seconds()
	l.debt = max(l.debt-rate*seconds, -rate*burstTime.Seconds())
	l.deferred, l.updateTime = max(l.deferred-rate*seconds, 0), now
}

// getDelay returns the time until the debt is repaid, or until a probe is due.
func (l *limiter) getDelay(now time.Time) time.Duration {
	if !l.isActive(now) {
		return 0
	}
	if l.repayDebt(now); l.debt <= 0 && l.getRate(now) > 0 {
		return 0
	}
	l.delayTime = now
	l.extendLimit(now)
	if now.Sub(l.chargeTime) >= probeInterval {
		l.debt = 0
		return 0
	}
	return clampDuration(max(l.debt, 1)/l.getRate(now), 0, probeInterval)
}

// addDebt charges byteCount, or refunds it if it is negative.
func (l *limiter) addDebt(byteCount float64, now time.Time) {
	if l.debt += byteCount; byteCount > 0 {
		l.chargeTime = now
	}
}

// refuse returns the decision for a request of byteCount whose delay exceeds maxDelay. Each refused request is told a
// later time than the one before, so clients return at the drain rate and not all at once.
func (l *limiter) refuse(byteCount float64, now time.Time) Decision {
	if l.getRemainingGrace(now) > 0 {
		return Decision{IsHeld: true, Delay: sampleInterval / 2}
	}
	drainRate, backlog := l.estimateBacklog(now)
	excess := max(backlog-drainRate*l.targetWait.Seconds(), 0)
	seconds := (excess + l.debt + l.deferred) / max(drainRate, l.peakRate/2, 1)
	if seconds < maxRetryAfter.Seconds() {
		l.deferred += byteCount
	}
	retryAfter := clampDuration(seconds, minRetryAfter, maxRetryAfter)
	l.extendLimit(now.Add(retryAfter))
	return Decision{RetryAfter: retryAfter}
}

// clampDuration converts seconds, which may be infinite.
func clampDuration(seconds float64, minimum, maximum time.Duration) time.Duration {
	return time.Duration(min(max(seconds, minimum.Seconds()), maximum.Seconds()) * float64(time.Second))
}
