package assignment

import "time"

const (
	// Two workers become one if their loads together are below mergeLoad.
	mergeLoad = 0.8
	// Each transaction costs messages in every store, so the many workers of a drain must not wait
	// for their smoothed loads. Workers that are steady merge by their recent loads, below steadyMergeLoad.
	steadyMergeLoad = 0.7
	// A worker is steady if it has had no backlog for steadyDuration, and still has minSteadyThroughput.
	// Below that the input may only have paused.
	steadyDuration      = 2 * time.Second
	minSteadyThroughput = 0.02
	// recentLoadWeight is the weight of each report in a worker's recent load, which spans about a second.
	recentLoadWeight = 0.2
)

// No workers merge for a time after an activation, and only steady ones after a backlog. An overload
// of only the workers that have just merged suggests that the merge caused it, so that time then grows.
const (
	minMergeDelay, maxMergeDelay = 5 * time.Second, 320 * time.Second
	mergeDelayFactor             = 4
	failedMergeWindow            = 10 * time.Second
)

// mergeBackoff decides when workers may merge.
type mergeBackoff struct {
	delay                       time.Duration
	backlogTime, activationTime time.Time
	// hasMerged is set if workers have merged since activationTime.
	hasMerged bool
}

func (b *mergeBackoff) hasElapsed(since, now time.Time) bool {
	return now.Sub(since) >= max(b.delay, minMergeDelay)
}

// recordActivation is called as a standby worker relieves the overloaded one.
func (p *pool) recordActivation(overloaded *worker, now time.Time) {
	b, isFailedMerge := &p.backoff, now.Sub(overloaded.mergeTime) < failedMergeWindow
	for _, w := range p.active {
		isFailedMerge = isFailedMerge && (!w.isBacklogged || now.Sub(w.mergeTime) < failedMergeWindow)
	}
	if b.hasMerged && isFailedMerge {
		b.delay = min(max(b.delay, minMergeDelay)*mergeDelayFactor, maxMergeDelay)
	} else if b.hasMerged {
		b.delay = minMergeDelay
	}
	b.activationTime, b.hasMerged = now, false
}

func (w *worker) isSteady(now time.Time) bool {
	return now.Sub(w.backlogTime) >= steadyDuration && w.throughput >= minSteadyThroughput
}

// mergeLightest may give caller all stores of another worker.
func (p *pool) mergeLightest(caller *worker, stores Stores, now time.Time) {
	if !p.backoff.hasElapsed(p.backoff.activationTime, now) || caller.hasLiveFailure(stores) {
		return
	}
	var lightest *worker
	if p.backoff.hasElapsed(p.backoff.backlogTime, now) {
		lightest = p.findLightest(caller, stores, mergeLoad, func(w *worker) float64 { return w.sumLoads().getTotal() })
	}
	if lightest == nil && caller.isSteady(now) && p.isMostlySteady(now) {
		lightest = p.findLightest(caller, stores, steadyMergeLoad, func(w *worker) float64 {
			if w.isSteady(now) {
				return w.recentLoad
			}
			return steadyMergeLoad
		})
		if lightest != nil {
			caller.limitToRecentLoad()
			lightest.limitToRecentLoad()
		}
	}
	if lightest == nil {
		return
	}
	caller.recentLoad, caller.mergeTime, p.backoff.hasMerged = caller.recentLoad+lightest.recentLoad, now, true
	for nodeID := range lightest.loads {
		p.takeStore(caller, lightest, nodeID)
	}
}

// isMostlySteady is false during an outage, after which all workers will be needed.
func (p *pool) isMostlySteady(now time.Time) bool {
	steadyCount := 0
	for _, w := range p.active {
		if w.isSteady(now) {
			steadyCount++
		}
	}
	return 2*steadyCount > len(p.active)
}

// findLightest returns nil unless the sum of that worker's load and caller's is below maxLoad.
func (p *pool) findLightest(caller *worker, stores Stores, maxLoad float64, measure func(*worker) float64) (lightest *worker) {
	lightestLoad := maxLoad - measure(caller)
	for _, other := range p.active {
		if otherLoad := measure(other); other != caller && otherLoad < lightestLoad && !other.hasLiveFailure(stores) {
			lightest, lightestLoad = other, otherLoad
		}
	}
	return lightest
}

// limitToRecentLoad keeps the smoothed loads from undoing a merge.
func (w *worker) limitToRecentLoad() {
	if total := w.sumLoads().sustained; total > w.recentLoad {
		for nodeID, storeLoad := range w.loads {
			w.loads[nodeID] = storeLoad.scaleBy(w.recentLoad / total)
		}
	}
}

func (w *worker) hasLiveFailure(stores Stores) bool {
	for nodeID := range w.failing {
		if stores.IsLive(nodeID) {
			return true
		}
	}
	return false
}
