package assignment

import "time"

// A backlog does not show whether the workers or the stores are the limit. In the second case each
// further worker only adds connections and queued transactions. So throughput bounds the workers
// that a backlog activates: their number keeps growing only while their throughput does.
const (
	baseWorkerLimit      = 4
	workersPerThroughput = 3
	// Throughput is measured too late for a step from idle. So a worker for each storesPerWorker is
	// always allowed, up to maxInitialWorkerLimit.
	storesPerWorker, maxInitialWorkerLimit = 3, 16
)

// No workers merge for a time after a backlog or an activation. An overload soon after a merge
// suggests that the merge caused it, so that time then grows.
const (
	minMergeDelay, maxMergeDelay = 5 * time.Second, 320 * time.Second
	mergeDelayFactor             = 4
	failedMergeWindow            = 10 * time.Second
)

// mergeBackoff decides when workers may merge.
type mergeBackoff struct {
	delay time.Duration
	// mergeTime is zero if an overload has activated a worker since the last merge.
	backlogTime, mergeTime time.Time
}

func (b *mergeBackoff) allowsMerge(now time.Time) bool {
	return now.Sub(b.backlogTime) >= max(b.delay, minMergeDelay)
}

// recordActivation is called as an overload activates a worker.
func (b *mergeBackoff) recordActivation(now time.Time) {
	if now.Sub(b.mergeTime) < failedMergeWindow {
		b.delay = min(max(b.delay, minMergeDelay)*mergeDelayFactor, maxMergeDelay)
	} else if !b.mergeTime.IsZero() {
		b.delay = minMergeDelay
	}
	b.backlogTime, b.mergeTime = now, time.Time{}
}

func getInitialWorkerLimit(storeCount int) int {
	return min(storeCount/storesPerWorker, maxInitialWorkerLimit)
}

// countAvailableForBacklog returns how many more workers a backlog may activate.
func (p *pool) countAvailableForBacklog(storeCount int) int {
	var throughput float64
	for _, w := range p.active {
		throughput += w.throughput
	}
	limit := max(baseWorkerLimit+int(workersPerThroughput*throughput), getInitialWorkerLimit(storeCount))
	return min(max(limit-len(p.active), 0), p.countStandby())
}

// countWorkers returns how many active workers claim from a store, and at least 1.
func (p *pool) countWorkers(nodeID uint64) (workerCount int) {
	for _, w := range p.active {
		if _, isAssigned := w.loads[nodeID]; isAssigned {
			workerCount++
		}
	}
	return max(workerCount, 1)
}
