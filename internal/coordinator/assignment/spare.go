package assignment

// The first batch of a worker without connections and a shard map takes a second longer on 400 stores.
// So as many standby workers are warm as a step from idle may activate. Activations take those first,
// so their choice also spreads the active workers over the hosts.

// needsSpare reports whether caller, which stands by, is to become warm.
func (p *pool) needsSpare(caller *worker, storeCount int) bool {
	if p.warm[caller.id] != nil || len(p.warm) >= getInitialWorkerLimit(storeCount) {
		return false
	}
	usedCountByHost, hasCandidate := map[string]int{}, map[string]bool{}
	for id, w := range p.workers {
		if p.active[id] != nil || p.warm[id] != nil {
			usedCountByHost[w.hostName]++
		} else if w.exclusionEnd.IsZero() {
			hasCandidate[w.hostName] = true
		}
	}
	for hostName := range hasCandidate {
		if usedCountByHost[hostName] < usedCountByHost[caller.hostName] {
			return false
		}
	}
	return true
}

// countWarmerWorkers returns how many standby workers are to be activated before caller. One that has
// been active precedes a spare, since its heap and its observer's caches are filled too.
func (p *pool) countWarmerWorkers(caller *worker) (workerCount int) {
	if p.warm[caller.id] == nil {
		return len(p.warm)
	}
	for _, w := range p.warm {
		if w.hasBeenActive && !caller.hasBeenActive {
			workerCount++
		}
	}
	return workerCount
}
