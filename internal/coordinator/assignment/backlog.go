package assignment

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

// mayActivateFor applies the bound by throughput to a single worker. Otherwise the throughput of all
// others would activate workers for one saturated store.
func (p *pool) mayActivateFor(w *worker, storeCount int) bool {
	return w.throughput*workersPerThroughput >= 1 || len(p.active) < max(baseWorkerLimit, getInitialWorkerLimit(storeCount))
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
