package observer

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/pacing"
	"github.com/cutwater/cutwater/internal/workerclient"
)

const (
	// A batch costs messages in each store that it touches, while its size costs freshness.
	// So it has a row for each tickTimePerRow of a tick, which the link observer processes
	// in under two ticks.
	tickTimePerRow = 30 * time.Microsecond
	// Another worker is activated above batchesPerWorker batches in a round. With two, a
	// worker's batches are at least half full.
	batchesPerWorker = 2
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
	storeID   workerclient.StoreID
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

func (s *source) recordClaim(claim *workerclient.Claim, now time.Time) {
	s.claimedCount, s.remainingCount = len(claim.Rows), claim.RemainingRowCount
	s.rowsPerSecond, s.rateTime = s.getRate(now)+float64(len(claim.Rows))/rateWindow.Seconds(), now
}

func (s *source) getRate(now time.Time) float64 {
	return s.rowsPerSecond * math.Exp(-now.Sub(s.rateTime).Seconds()/rateWindow.Seconds())
}

func (g *gatherer) getTargetBatchRows() int {
	return min(int(g.client.GetSchedule().GetTick()/tickTimePerRow), g.maxBatchRows)
}

func (g *gatherer) setSlotWaitStart(startTime time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.slotWaitStart = startTime
}

// sumSources returns the rate of all stores and the rows that they have left. The
// caller holds the mutex.
func (g *gatherer) sumSources(now time.Time) (rowsPerSecond float64, remainingCount int) {
	for _, s := range g.sources {
		rowsPerSecond, remainingCount = rowsPerSecond+s.getRate(now), remainingCount+s.remainingCount
	}
	return rowsPerSecond, remainingCount
}

// getRoundDelay returns the time until the next round. Neither the first change after a
// pause nor a backlog waits for the schedule.
func (g *gatherer) getRoundDelay(now time.Time) (delay time.Duration, isPaced bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	schedule := g.client.GetSchedule()
	if now.Sub(g.lastRoundTime) > schedule.GetPeriod() {
		return 0, false
	}
	if _, remainingCount := g.sumSources(now); 2*remainingCount >= g.getTargetBatchRows() {
		// Ticks would limit the throughput of small batches.
		return 0, g.maxBatchRows >= defaultMaxBatchRows && cap(g.slots) > maxRoundBatchCount
	}
	return schedule.GetPhaseDelay(now, pacing.PhaseClaim), true
}

// measureLoads returns the load of each store: 1 is batchesPerWorker batches of the target
// size in each round.
func (g *gatherer) measureLoads(now time.Time) (loads []workerclient.StoreLoad) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	fullRate := float64(batchesPerWorker*g.getTargetBatchRows()) / g.client.GetSchedule().GetPeriod().Seconds()
	_, remainingCount := g.sumSources(now)
	waitStart := g.slotWaitStart
	isStalled := now.Sub(waitStart) > stallTimeout && int(g.observingCount.Load()) == cap(g.slots)
	isSaturated := g.waitingRunCount.Load() > maxWaitingRunCount || (!waitStart.IsZero() && (remainingCount > 0 && g.isObserverBound.Load() || isStalled))
	for _, s := range g.sources {
		load := s.getRate(now) / fullRate
		if isSaturated {
			load = max(load, saturatedLoad/float64(len(g.sources)))
		}
		loads = append(loads, workerclient.StoreLoad{StoreID: s.storeID, Load: load, IsFailing: now.Sub(time.Unix(0, s.failureTime.Load())) < failureMemory})
	}
	return loads
}
