package observer

import (
	"cmp"
	"runtime"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/workerclient"
)

const (
	// Another worker is activated above one batch in a round for each coresPerBatch, within these bounds. With
	// two, a worker's batches are at least half full. With four they are fuller, and share more messages.
	coresPerBatch, minBatchesPerWorker, maxBatchesPerWorker = 2, 2, 4
	// failureMemory is how long a store counts as failing. It exceeds the delay with
	// which a store offers failed rows again.
	failureMemory = 3 * time.Second
	// drainTime is the time within which waiting rows are to be processed.
	drainTime = time.Second
	// Waiting rows are a surge if the worker would need over surgeDrainTime for them at its present rate. That
	// rate then says little about the demand, so they count as the arrivals of one round.
	surgeDrainTime = 500 * time.Millisecond
	// minReportInterval bounds how soon a surge is reported after the previous report.
	minReportInterval = 50 * time.Millisecond
	// maxOccupancyLoad is the load of a worker whose slots all hold full batches. It prevents a
	// merge, but activates another worker only if rows wait too.
	maxOccupancyLoad = 0.9
	// A worker whose slots are all busy reports saturatedLoad, if the cause is its observer's
	// own code. Unlike a backlog, that activates workers whatever their throughput.
	// stallTimeout is for calls of Observe that do not return at all.
	stallTimeout  = 10 * time.Second
	saturatedLoad = 2
	// With GetRoundInterval, a worker is relieved once it occupies over intervalOccupancy of its slots.
	// No store counts for more than maxIntervalLoad, so stores then move, and are not shared.
	intervalOccupancy, maxIntervalLoad = 0.3, 0.55
)

// beginSlotWait sets slotWaitStart, until the last of the concurrent waits has called endWait.
func (g *gatherer) beginSlotWait() (endWait func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.slotWaitStart, g.slotWaitCount = cmp.Or(g.slotWaitStart, time.Now()), g.slotWaitCount+1
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.slotWaitCount--; g.slotWaitCount == 0 {
			g.slotWaitStart = time.Time{}
		}
	}
}

// recordBatch is called as a batch releases the slot that it acquired at startTime.
func (g *gatherer) recordBatch(startTime time.Time, rowCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	duration := time.Since(startTime)
	g.batchDuration = (3*cmp.Or(g.batchDuration, duration) + duration) / 4
	g.meanBatchRows = (3*cmp.Or(g.meanBatchRows, float64(rowCount)) + float64(rowCount)) / 4
}

// hasSurge requires the mutex.
func (g *gatherer) hasSurge(now time.Time) bool {
	rowsPerSecond, remainingCount := g.sumSources(now)
	return g.observer.GetRoundInterval == nil && remainingCount >= g.getTargetBatchRows() && float64(remainingCount) > rowsPerSecond*surgeDrainTime.Seconds()
}

// measureDemand returns the fields of the same names of workerclient.WorkerReport. One worker's share
// is a few batches of the target size in each round, or what its slots complete if that is less.
func (g *gatherer) measureDemand(now time.Time) (stores []workerclient.StoreLoad, throughput float64, isBacklogged bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	periodSeconds, slotLimit := g.client.GetSchedule().GetPeriod().Seconds(), g.slots.getCapacity()
	isCongested, isObserverBound := g.getBottleneck()
	if isObserverBound {
		slotLimit = min(slotLimit, g.observerBoundWindow)
	}
	batchesPerWorker := min(max(runtime.GOMAXPROCS(0)/coresPerBatch, minBatchesPerWorker), maxBatchesPerWorker)
	fullRate := float64(batchesPerWorker*g.getTargetBatchRows()) / periodSeconds
	maxRate := min(fullRate, float64(slotLimit*g.maxBatchRows)/g.batchDuration.Seconds())
	totalRate, remainingCount := g.sumSources(now)
	slotWait := now.Sub(cmp.Or(g.slotWaitStart, now))
	isStalled := slotWait > stallTimeout && int(g.observingCount.Load()) >= min(slotLimit, g.observerBoundWindow)
	// Rows wait for the interval, unless they wait for a slot.
	isOnSchedule := g.observer.GetRoundInterval != nil && (slotWait == 0 || g.observer.GetRoundInterval() > 0)
	isSaturated := g.waitingRunCount.Load() > maxWaitingRunCount || isStalled ||
		!isOnSchedule && slotWait > 0 && remainingCount > 0 && isObserverBound
	var totalWaitingCount float64
	drainSeconds := drainTime.Seconds()
	if g.hasSurge(now) {
		drainSeconds = periodSeconds
	}
	for _, s := range g.sources {
		rate := s.getRate(now)
		load := max(rate/fullRate, rate/max(maxRate, totalRate/maxOccupancyLoad))
		if g.observer.GetRoundInterval != nil {
			occupiedSlotCount := rate * g.batchDuration.Seconds() / max(g.meanBatchRows, 1)
			load = min(occupiedSlotCount/float64(slotLimit)/intervalOccupancy, maxIntervalLoad)
		}
		if isSaturated {
			load = max(load, saturatedLoad/float64(len(g.sources)))
		}
		// The rows of the next round are no backlog.
		waitingCount := max(float64(s.remainingCount)-rate*periodSeconds, 0)
		// A further worker would not drain rows that wait for the stores.
		if isOnSchedule || isCongested && g.observer.GetRoundInterval == nil {
			waitingCount = 0
		}
		totalWaitingCount += waitingCount
		stores = append(stores, workerclient.StoreLoad{
			StoreID: s.storeID, Load: load, Backlog: waitingCount / drainSeconds / maxRate,
			IsFailing: now.Sub(time.Unix(0, s.failureTime.Load())) < failureMemory,
		})
	}
	isBacklogged = totalWaitingCount >= float64(g.getTargetBatchRows()) || slotWait > drainTime && !isCongested
	return stores, totalRate / fullRate, isBacklogged
}
