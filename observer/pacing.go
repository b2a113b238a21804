package observer

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
)

const (
	// Rounds are intervalDurationRatio times the duration of a batch apart, within
	// these bounds, so they slow down as the cluster gets busy. The first change after
	// a pause is not delayed.
	intervalDurationRatio              = 1.5
	minRoundInterval, maxRoundInterval = 80 * time.Millisecond, 400 * time.Millisecond
	// A batch costs messages in each store that it touches, while its size costs
	// freshness. So the longest interval, and the size above which another worker is
	// activated, grow with the number of stores, from those of smallClusterStoreCount.
	intervalPerStore       = 10 * time.Millisecond
	batchRowsPerStore      = 32
	smallClusterStoreCount = 16
	// durationWindow is the number of recent batches that dominate their mean duration.
	durationWindow = 4
	// targetBatchFill is the share of the batch limit at which a round starts early.
	targetBatchFill = 0.8
	// failureMemory is how long a store counts as failing. It exceeds the delay with
	// which a store offers failed rows again.
	failureMemory = 3 * time.Second
	// rateWindow is the time constant of a store's measured rate.
	rateWindow = time.Second
	// A worker whose slots are all busy reports saturatedLoad, if the cause is its
	// observer's own code. If the cause is the cluster, more workers would add to it.
	// stallTimeout is for calls of Observe that do not return at all.
	stallTimeout  = 10 * time.Second
	saturatedLoad = 2
)

// source is an assigned store. The gatherer's mutex guards all fields but failureTime.
type source struct {
	storeID   client.StoreID
	isPolling bool
	// claimedCount and remainingCount are the rows that the last claim took and left.
	claimedCount, remainingCount int
	// rowsPerSecond is the rate of claimed rows as of rateTime.
	rowsPerSecond float64
	rateTime      time.Time
	// failureTime is the Unix time in nanoseconds of the last failure to claim or commit.
	failureTime atomic.Int64
}

func (s *source) recordFailure() { s.failureTime.Store(time.Now().UnixNano()) }

func (s *source) recordClaim(claim *client.Claim, now time.Time) {
	s.claimedCount, s.remainingCount = len(claim.Rows), claim.RemainingRowCount
	s.rowsPerSecond, s.rateTime = s.getRate(now)+float64(len(claim.Rows))/rateWindow.Seconds(), now
}

func (s *source) getRate(now time.Time) float64 {
	return s.rowsPerSecond * math.Exp(-now.Sub(s.rateTime).Seconds()/rateWindow.Seconds())
}

// pacer holds what a gatherer has measured of itself.
type pacer struct {
	meanDuration time.Duration
	storeCount   int
	// slotWaitStart is zero unless the gatherer is waiting for a slot.
	slotWaitStart time.Time
}

func (p *pacer) getFanOut() int { return max(p.storeCount, smallClusterStoreCount) }

// getTargetInterval returns the time between rounds whose batches are not full.
func (p *pacer) getTargetInterval() time.Duration {
	return min(max(time.Duration(intervalDurationRatio*float64(p.meanDuration)), minRoundInterval), maxRoundInterval, time.Duration(p.getFanOut())*intervalPerStore)
}

func (g *gatherer) recordDuration(duration time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// The bounds keep a failover, or a burst that has ended, from slowing many later rounds.
	mean := g.pacer.meanDuration
	g.pacer.meanDuration = min(mean+(min(duration, maxRoundInterval)-mean)/durationWindow, 2*duration)
}

func (g *gatherer) setSlotWaitStart(startTime time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pacer.slotWaitStart = startTime
}

// sumSources returns the rate of all stores and the rows that they have left. The
// caller holds the mutex.
func (g *gatherer) sumSources(now time.Time) (rowsPerSecond float64, remainingCount int) {
	for _, s := range g.sources {
		rowsPerSecond, remainingCount = rowsPerSecond+s.getRate(now), remainingCount+s.remainingCount
	}
	return rowsPerSecond, remainingCount
}

// getRoundInterval returns the time from the last round to the next.
func (g *gatherer) getRoundInterval(now time.Time) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	rowsPerSecond, remainingCount := g.sumSources(now)
	interval, missingCount := g.pacer.getTargetInterval(), targetBatchFill*float64(g.maxBatchRows)-float64(remainingCount)
	if rowsPerSecond*interval.Seconds() > missingCount {
		interval = time.Duration(max(missingCount, 0) / max(rowsPerSecond, 1) * float64(time.Second))
	}
	return interval
}

// measureLoads returns the load of each store: 1 is one batch of the target size per target interval.
func (g *gatherer) measureLoads(now time.Time) (loads []client.StoreLoad) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pacer.storeCount = g.client.CountStores()
	targetRows := min(g.pacer.getFanOut()*batchRowsPerStore, g.maxBatchRows)
	_, remainingCount := g.sumSources(now)
	waitStart := g.pacer.slotWaitStart
	isStalled := now.Sub(waitStart) > stallTimeout && int(g.observingCount.Load()) == cap(g.slots)
	isSaturated := !waitStart.IsZero() && (remainingCount > 0 && g.isObserverBound.Load() || isStalled)
	for _, s := range g.sources {
		load := s.getRate(now) * g.pacer.getTargetInterval().Seconds() / float64(targetRows)
		if isSaturated {
			load = max(load, saturatedLoad/float64(len(g.sources)))
		}
		loads = append(loads, client.StoreLoad{StoreID: s.storeID, Load: load, IsFailing: now.Sub(time.Unix(0, s.failureTime.Load())) < failureMemory})
	}
	return loads
}
