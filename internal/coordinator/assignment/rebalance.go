package assignment

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

const (
	// A worker with a load above 1 is relieved by workers that take targetLoad each.
	// Two workers become one if their loads together are below mergeLoad.
	targetLoad = 0.7
	mergeLoad  = 0.8
	// Each report moves a load by these fractions of the difference. It rises within a
	// second and halves in about 9 s, so that a pause of the input keeps the workers.
	loadRiseWeight, loadFallWeight = 0.3, 0.02
	// maxFailingWorkers bounds the workers that try a store whose rows keep failing.
	// The cause may be the network of one worker, or a shard that none can reach.
	maxFailingWorkers = 2
)

func smoothLoad(previous, reported float64) float64 {
	if reported > previous {
		return previous + loadRiseWeight*(reported-previous)
	}
	return previous + loadFallWeight*(reported-previous)
}

func (w *worker) sumLoads() (total float64) {
	for _, load := range w.loads {
		total += load
	}
	return total
}

// takeStore moves a store to taker, if source has it.
func (p *pool) takeStore(taker, source *worker, nodeID uint64) {
	if load, isAssigned := source.loads[nodeID]; isAssigned {
		taker.loads[nodeID] += load
		if delete(source.loads, nodeID); len(source.loads) == 0 {
			p.deactivateWorker(source)
		}
	}
}

// rebalance gives caller the stores that it should take from nobody or from others.
func (p *pool) rebalance(caller *worker, stores Stores) {
	isStandby := len(caller.loads) == 0
	// Failures must not activate workers, whose new connections would cause more.
	if !isStandby || len(p.active) < maxFailingWorkers {
		p.takeUnservedStores(caller, stores)
	}
	if isStandby = len(caller.loads) == 0; isStandby && p.warm[caller.id] == nil && len(p.warm) > 0 {
		return
	}
	var heaviest, lightest *worker
	callerLoad, heaviestLoad, lightestLoad := caller.sumLoads(), 0.0, math.Inf(1)
	for _, other := range p.active {
		if other == caller {
			continue
		}
		load := other.sumLoads()
		if load > heaviestLoad {
			heaviest, heaviestLoad = other, load
		}
		if load < lightestLoad && !other.hasLiveFailure(stores) {
			lightest, lightestLoad = other, load
		}
	}
	switch {
	case heaviestLoad > 1 && (isStandby || p.countStandby() == 0 && heaviestLoad > 2*callerLoad):
		partCount := min(math.Ceil(heaviestLoad/targetLoad), float64(max(p.countStandby(), 1)+1))
		p.relieveWorker(caller, heaviest, (heaviestLoad-callerLoad)/partCount)
	case !isStandby && callerLoad+lightestLoad < mergeLoad && !caller.hasLiveFailure(stores):
		for nodeID := range lightest.loads {
			p.takeStore(caller, lightest, nodeID)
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

// takeUnservedStores gives caller the stores without a worker, and those that are
// live while their worker fails. It also takes away the stores that are lost.
func (p *pool) takeUnservedStores(caller *worker, stores Stores) {
	records := stores.Directory.GetStores()
	workerCounts, isServed := make(map[uint64]int, len(records)), make(map[uint64]bool, len(records))
	for _, w := range p.active {
		for nodeID := range w.loads {
			workerCounts[nodeID]++
			isServed[nodeID] = isServed[nodeID] || !w.failing[nodeID]
		}
	}
	for _, store := range records {
		_, isAssigned := caller.loads[store.NodeId]
		switch count := workerCounts[store.NodeId]; {
		case store.IsLost:
			delete(caller.loads, store.NodeId)
		case isAssigned || isServed[store.NodeId]:
		case count == 0 || count < maxFailingWorkers && stores.IsLive(store.NodeId):
			caller.loads[store.NodeId] = p.orphanLoads[store.NodeId]
		}
	}
	clear(p.orphanLoads)
}

// relieveWorker moves about amount of load from source to taker. A standby taker
// shares source's busiest store if the others are too few.
func (p *pool) relieveWorker(taker, source *worker, amount float64) {
	isStandby := len(taker.loads) == 0
	nodeIDs := slices.SortedFunc(maps.Keys(source.loads), func(first, second uint64) int {
		return cmp.Or(cmp.Compare(source.loads[second], source.loads[first]), cmp.Compare(first, second))
	})
	remaining := amount
	for _, nodeID := range nodeIDs[1:] {
		// A store is taken if that brings the total nearer to amount.
		if load := source.loads[nodeID]; load > 0 && load < 2*remaining {
			remaining -= load
			p.takeStore(taker, source, nodeID)
		}
	}
	if busiest := nodeIDs[0]; isStandby && remaining > amount/2 {
		share := min(remaining, source.loads[busiest]/2)
		source.loads[busiest], taker.loads[busiest] = source.loads[busiest]-share, share
	}
}
