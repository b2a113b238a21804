package assignment

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// A worker with a load above 1 is relieved by workers that take targetLoad each.
	targetLoad = 0.7
	// Each report moves a load by these fractions of the difference. It rises within a
	// second and halves in about 9 s, so that a pause of the input keeps the workers.
	loadRiseWeight, loadFallWeight = 0.3, 0.02
	// maxFailingWorkers bounds the workers that try a store whose rows keep failing.
	// The cause may be the network of one worker, or a shard that none can reach.
	maxFailingWorkers = 2
)

// load is a demand for workers, in shares of one.
type load struct {
	// sustained is for the rows that are claimed. backlog is for those that wait; it is not
	// smoothed, so that it activates no worker after its end.
	sustained, backlog float64
}

func (l load) getTotal() float64 { return l.sustained + l.backlog }

func (l load) addLoad(other load) load {
	return load{l.sustained + other.sustained, l.backlog + other.backlog}
}

func (l load) scaleBy(factor float64) load { return load{l.sustained * factor, l.backlog * factor} }

func smoothLoad(previous, reported float64) float64 {
	if reported > previous {
		return previous + loadRiseWeight*(reported-previous)
	}
	return previous + loadFallWeight*(reported-previous)
}

func (w *worker) sumLoads() (total load) {
	for _, storeLoad := range w.loads {
		total = total.addLoad(storeLoad)
	}
	return total
}

// takeStore moves a store to taker, if source has it.
func (p *pool) takeStore(taker, source *worker, nodeID uint64) {
	if moved, isAssigned := source.loads[nodeID]; isAssigned {
		taker.loads[nodeID] = taker.loads[nodeID].addLoad(moved)
		if delete(source.loads, nodeID); len(source.loads) == 0 {
			p.deactivateWorker(source)
		}
	}
}

// rebalance gives caller the stores that it should take from nobody or from others.
func (p *pool) rebalance(caller *worker, stores Stores, now time.Time) {
	isStandby := len(caller.loads) == 0
	// Failures must not activate workers, whose new connections would cause more.
	if (!isStandby || len(p.active) < maxFailingWorkers) && now.Sub(stores.TermStart) >= registrationPeriod {
		p.takeUnservedStores(caller, stores)
	}
	storeCount := len(stores.Directory.GetStores())
	availableCount := p.countAvailableForBacklog(storeCount)
	if isStandby = len(caller.loads) == 0; isStandby && p.countWarmerWorkers(caller) >= max(min(p.countMissingWorkers(), availableCount), 1) {
		return
	}
	var relieved *worker
	// Stores would move back and forth between workers that both have a backlog.
	if !caller.isBacklogged {
		relieved = p.relieveHeaviest(caller, load.getTotal, func(w *worker) int {
			if p.mayActivateFor(w, storeCount) {
				return availableCount
			}
			return 0
		})
	}
	if relieved == nil {
		relieved = p.relieveHeaviest(caller, func(l load) float64 { return l.sustained }, func(*worker) int { return p.countStandby() })
	}
	switch {
	case relieved != nil && isStandby:
		p.recordActivation(relieved, now)
	case relieved == nil && !isStandby:
		p.mergeLightest(caller, stores, now)
	}
}

// countMissingWorkers returns how many more workers the overloaded ones need.
func (p *pool) countMissingWorkers() (workerCount int) {
	for _, w := range p.active {
		if total := w.sumLoads().getTotal(); total > 1 {
			workerCount += int(math.Ceil(total/targetLoad)) - 1
		}
	}
	return workerCount
}

// relieveHeaviest moves to caller a part of the highest load by measure, and returns its worker or nil.
// countAvailable returns how many workers may be activated for one. An active caller relieves only
// those for which that is zero.
func (p *pool) relieveHeaviest(caller *worker, measure func(load) float64, countAvailable func(*worker) int) (heaviest *worker) {
	isStandby, callerLoad := len(caller.loads) == 0, measure(caller.sumLoads())
	heaviestLoad := max(1, 2*callerLoad)
	for _, other := range p.active {
		if otherLoad := measure(other.sumLoads()); otherLoad > heaviestLoad && isStandby == (countAvailable(other) > 0) {
			heaviest, heaviestLoad = other, otherLoad
		}
	}
	if heaviest != nil {
		partCount := min(math.Ceil(heaviestLoad/targetLoad), float64(max(countAvailable(heaviest), 1)+1))
		p.relieveWorker(caller, heaviest, measure, (heaviestLoad-callerLoad)/partCount)
	}
	return heaviest
}

// takeUnservedStores gives caller the stores without a worker, and those that are
// live while their worker fails. It also takes away the stores that are lost.
func (p *pool) takeUnservedStores(caller *worker, stores Stores) {
	records := stores.Directory.GetStores()
	workerCounts, isServed := make(map[uint64]int, len(records)), make(map[uint64]bool, len(records))
	var servedLoad float64
	for _, w := range p.active {
		servedLoad += w.sumLoads().sustained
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
			storeLoad, isKnown := p.orphanLoads[store.NodeId]
			if !isKnown && count == 0 {
				// Its worker may have failed together with the previous leader.
				storeLoad.sustained = servedLoad / float64(max(len(workerCounts), 1))
			}
			caller.loads[store.NodeId] = storeLoad
		}
	}
	clear(p.orphanLoads)
}

// relieveWorker moves about amount of load, by measure, from source to taker. A standby taker
// shares source's busiest store if the others are too few.
func (p *pool) relieveWorker(taker, source *worker, measure func(load) float64, amount float64) {
	isStandby := len(taker.loads) == 0
	// It takes a few reports to measure the new stores.
	taker.recentLoad += amount
	nodeIDs := slices.SortedFunc(maps.Keys(source.loads), func(first, second uint64) int {
		return cmp.Or(cmp.Compare(measure(source.loads[second]), measure(source.loads[first])), cmp.Compare(first, second))
	})
	remaining := amount
	for _, nodeID := range nodeIDs[1:] {
		// A store is taken if that brings the total nearer to amount.
		if storeLoad := measure(source.loads[nodeID]); storeLoad > 0 && storeLoad < 2*remaining {
			remaining -= storeLoad
			p.takeStore(taker, source, nodeID)
		}
	}
	if busiest := nodeIDs[0]; isStandby && remaining > amount/2 {
		shared := source.loads[busiest]
		fraction := min(remaining/measure(shared), 0.5)
		source.loads[busiest], taker.loads[busiest] = shared.scaleBy(1-fraction), shared.scaleBy(fraction)
	}
}
