package observer

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
)

const (
	// A batch costs messages in each store that it touches, while its size costs freshness.
	// So it has a row for each tickTimePerRow of a tick, which the link observer processes
	// in under two ticks.
	tickTimePerRow = 30 * time.Microsecond
	// rateWindow is the time constant of a store's measured rate.
	rateWindow = time.Second
	// Below minStreamRate rows a second, writers may be waiting for each run. A worker then claims
	// twice a round.
	minStreamRate = 12
	// A worker with at most maxUnpacedSlotCount slots cannot afford to have them wait for ticks during a backlog.
	maxUnpacedSlotCount = 4
)

// source is an assigned store. The gatherer's mutex guards all fields but failureTime.
type source struct {
	storeID   workerclient.StoreID
	isPolling bool
	// claimedCount and remainingCount are the rows that the last claim took and left.
	claimedCount, remainingCount int
	// isRetry is set if that claim had rows that have failed before, and so no fresh one.
	isRetry bool
	// rowsPerSecond is the rate of claimed rows as of rateTime.
	rowsPerSecond float64
	rateTime      time.Time
	// failureTime is the Unix time in nanoseconds of the last failure to claim or commit.
	failureTime atomic.Int64
}

func (s *source) recordFailure() { s.failureTime.Store(time.Now().UnixNano()) }

func (s *source) recordClaim(claim *workerclient.Claim, now time.Time) {
	s.claimedCount, s.remainingCount, s.isRetry = len(claim.Rows), claim.RemainingRowCount, claim.IsRetry
	s.rowsPerSecond, s.rateTime = s.getRate(now)+float64(len(claim.Rows))/rateWindow.Seconds(), now
}

func (s *source) getRate(now time.Time) float64 {
	return s.rowsPerSecond * math.Exp(-now.Sub(s.rateTime).Seconds()/rateWindow.Seconds())
}

func (g *gatherer) getTargetBatchRows() int {
	return min(int(g.client.GetSchedule().GetTick()/tickTimePerRow), g.getFullBatchRows())
}

// divideRows returns batches of equal length, except where GetRowWeight ends one sooner.
func (g *gatherer) divideRows(rows []claimedRow) (batches [][]claimedRow) {
	maxLength := (len(rows)-1)/g.countBatches(len(rows)) + 1
	start, batchWeight := 0, 0.0
	for index, row := range rows {
		var weight float64
		if g.observer.GetRowWeight != nil {
			weight = g.observer.GetRowWeight(row.Row)
		}
		if batchWeight += weight; index-start == maxLength || index > start && batchWeight > 1 {
			batches, start, batchWeight = append(batches, rows[start:index]), index, weight
		}
	}
	return append(batches, rows[start:])
}

// countBatches returns into how many batches to divide rowCount rows. Batches exceed the target
// size if rows would otherwise wait, in the stores or for a slot.
func (g *gatherer) countBatches(rowCount int) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	minCount := (rowCount-1)/g.getFullBatchRows() + 1
	if _, remainingCount := g.sumSources(time.Now()); remainingCount >= g.getTargetBatchRows() {
		return minCount
	}
	return max(min((rowCount-1)/g.getTargetBatchRows()+1, g.slots.countFree()), minCount)
}

// sumSources returns the rate of all stores and the rows that they have left. The
// caller holds the mutex.
func (g *gatherer) sumSources(now time.Time) (rowsPerSecond float64, remainingCount int) {
	for _, s := range g.sources {
		rowsPerSecond, remainingCount = rowsPerSecond+s.getRate(now), remainingCount+s.remainingCount
	}
	return rowsPerSecond, remainingCount
}

// hasClaimedRetries requires the mutex.
func (g *gatherer) hasClaimedRetries() bool {
	for _, s := range g.sources {
		if s.isRetry && s.claimedCount > 0 {
			return true
		}
	}
	return false
}

// getRoundDelay returns the time until the next round. Neither the first change after a
// pause nor a backlog waits for the schedule.
func (g *gatherer) getRoundDelay(now time.Time) (delay time.Duration, isPaced bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	schedule := g.client.GetSchedule()
	rowsPerSecond, remainingCount := g.sumSources(now)
	if now.Sub(g.lastRoundTime) > schedule.GetPeriod() {
		return 0, false
	}
	if 2*remainingCount >= g.getTargetBatchRows() {
		// Ticks would limit the throughput of small batches.
		return 0, g.maxBatchRows >= defaultMaxBatchRows && g.slots.getCapacity() > maxUnpacedSlotCount
	}
	delay = schedule.GetPhaseDelay(now, pacing.PhaseClaim)
	if (rowsPerSecond < minStreamRate || g.hasClaimedRetries()) && delay > schedule.GetPeriod()/2 {
		delay -= schedule.GetPeriod() / 2
	}
	return delay, true
}

// awaitInterval returns once GetRoundInterval has passed, and reports whether it has waited.
func (g *gatherer) awaitInterval(ctx context.Context) (hasWaited bool) {
	// The runs of the last round may still change the interval.
	for ctx.Err() == nil && !g.hasIntervalPassed(time.Now()) {
		hasWaited = true
		_ = rpc.Sleep(ctx, g.client.GetSchedule().GetPhaseDelay(time.Now(), pacing.PhaseClaim))
	}
	return hasWaited
}

// hasIntervalPassed gives a round that has claimed a part of the rows that part of the interval.
func (g *gatherer) hasIntervalPassed(now time.Time) bool {
	if g.observer.GetRoundInterval == nil {
		return true
	}
	interval := g.observer.GetRoundInterval()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return now.Sub(g.lastRoundTime).Seconds() >= interval.Seconds()*(1-g.unclaimedShare)
}
