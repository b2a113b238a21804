// Package assignment decides from which stores each worker claims notified rows.
//
// A transaction costs messages in every store that it touches, so the rows of all
// stores go to as few workers as can fill their batches. The other workers stand
// by, and ask for work often enough that one of them arrives every few milliseconds.
// Only the next ones to be activated connect to the stores.
//
// A caller learns of its new stores before their previous worker learns of the loss.
// So a change leaves no store unserved, unless its worker could not commit. All
// state is soft, and no safety property depends on it. journal/decisions/fan-out.md and
// journal/decisions/worker-scaling.md have the alternatives.
package assignment

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// renewalInterval separates the calls of an active worker, whose stores go to
	// others after leaseTimeout without one.
	renewalInterval = 250 * time.Millisecond
	leaseTimeout    = 5 * renewalInterval
	// registrationPeriod is how long after an election the active workers need to report their stores.
	// A worker that took those meanwhile would claim more rows than it can process.
	registrationPeriod = renewalInterval + 100*time.Millisecond
	// standbyCallInterval separates the calls of all standby workers together, unless
	// that leaves one silent for more than maxStandbyDelay.
	standbyCallInterval = 10 * time.Millisecond
	maxStandbyDelay     = 5 * time.Second
)

// Stores describes the stores of the cluster.
type Stores struct {
	Directory *pb.Directory
	// IsLive reports whether a store is sending heartbeats.
	IsLive func(nodeID uint64) bool
	// IsLeader reports whether it leads any shard.
	IsLeader func(nodeID uint64) bool
	// TermStart is when the coordinator became the leader, or zero if no earlier one can have assigned stores.
	TermStart time.Time
}

// Table holds the assignments of all observers. The zero value is empty. It is
// safe for concurrent use.
type Table struct {
	mutex sync.Mutex
	pools map[string]*pool
}

// pool is the workers of one observer.
type pool struct {
	workers map[uint64]*worker
	// active has the workers with stores.
	active map[uint64]*worker
	// warm has the standby workers that have been active, and spare ones. They have connections
	// to the stores and a shard map, so they are activated before any other.
	warm map[uint64]*worker
	// orphanLoads has the last load of the stores whose worker is gone.
	orphanLoads map[uint64]load
	// expiredCutOff has the workers that expired while cut off or excluded.
	expiredCutOff map[uint64]*worker
	backoff       mergeBackoff
}

type worker struct {
	id            uint64
	status        *pb.WorkerStatus
	hostName      string
	hasBeenActive bool
	// expiry is when the worker counts as gone.
	expiry time.Time
	// loads has the load of each assigned store, and failing those that the worker cannot serve.
	loads   map[uint64]load
	failing map[uint64]bool
	// throughput and isBacklogged are from its last report.
	throughput   float64
	isBacklogged bool
	// recentLoad is a short moving mean of its reported loads.
	recentLoad float64
	// backlogTime is when it last reported a backlog, and mergeTime when it last took another's stores in a merge.
	backlogTime, mergeTime time.Time
	// cutOffTime is zero unless the worker has been cut off since then. It is given no
	// store before exclusionEnd, if another worker can serve.
	cutOffTime, exclusionEnd time.Time
}

// Assign records a worker's report, and returns its stores and the delay until its next call.
func (t *Table) Assign(request *pb.AssignmentRequest, stores Stores, now time.Time) (nodeIDs []uint64, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPool(request.Observer, now)
	p.removeExpired(p.active, now)
	p.removeExpired(p.warm, now)
	caller := p.recordReport(request, now)
	if request.IsLeaving {
		p.removeWorker(caller)
		return nil, 0
	}
	caller.expiry = now.Add(leaseTimeout)
	if p.updateExclusion(caller, request, stores, now) {
		maps.Copy(p.orphanLoads, caller.loads)
		clear(caller.loads)
	} else {
		p.rebalance(caller, stores, now)
	}
	if len(caller.loads) > 0 {
		p.active[caller.id] = caller
		delete(p.warm, caller.id)
		return slices.Sorted(maps.Keys(caller.loads)), renewalInterval
	}
	if p.active[caller.id] != nil {
		p.deactivateWorker(caller)
	}
	if caller.isExcluded(now) {
		// A warm worker keeps the others from being activated.
		delete(p.warm, caller.id)
	}
	p.removeExpired(p.workers, now)
	if !caller.isExcluded(now) && p.needsSpare(caller, len(stores.Directory.GetStores())) {
		p.warm[caller.id] = caller
	}
	peerCount := p.countStandby()
	if p.warm[caller.id] != nil {
		peerCount = len(p.warm)
	}
	delay = min(max(time.Duration(peerCount)*standbyCallInterval, renewalInterval), maxStandbyDelay)
	caller.expiry = now.Add(delay + leaseTimeout)
	return nil, delay
}

// IsWarm reports whether a standby worker is among the next to be activated.
func (t *Table) IsWarm(observer string, workerID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pools[observer] != nil && t.pools[observer].warm[workerID] != nil
}

// ListWorkers returns the workers that are not overdue, by name and observer.
func (t *Table) ListWorkers(now time.Time) (statuses []*pb.WorkerStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.pools {
		p.removeExpired(p.workers, now)
		for _, w := range p.workers {
			status := w.status.CloneVT()
			status.StoreCount, status.Load = uint32(len(w.loads)), w.sumLoads().sustained
			statuses = append(statuses, status)
		}
	}
	slices.SortFunc(statuses, func(first, second *pb.WorkerStatus) int {
		return cmp.Or(cmp.Compare(first.Name, second.Name), cmp.Compare(first.Observer, second.Observer))
	})
	return statuses
}

func (t *Table) getPool(observer string, now time.Time) *pool {
	if t.pools == nil {
		t.pools = map[string]*pool{}
	}
	if t.pools[observer] == nil {
		t.pools[strings.Clone(observer)] = &pool{
			workers: map[uint64]*worker{}, active: map[uint64]*worker{}, warm: map[uint64]*worker{}, orphanLoads: map[uint64]load{}, expiredCutOff: map[uint64]*worker{},
			// No worker could claim rows during the election, so the first reports show too little load.
			backoff: mergeBackoff{activationTime: now},
		}
	}
	return t.pools[observer]
}

func (p *pool) countStandby() int { return len(p.workers) - len(p.active) }

func (p *pool) removeExpired(candidates map[uint64]*worker, now time.Time) {
	for _, w := range candidates {
		if now.After(w.expiry) {
			p.removeWorker(w)
			p.saveExclusion(w, now)
		}
	}
}

func (p *pool) removeWorker(w *worker) {
	maps.Copy(p.orphanLoads, w.loads)
	delete(p.workers, w.id)
	delete(p.active, w.id)
	delete(p.warm, w.id)
}

func (p *pool) deactivateWorker(w *worker) {
	delete(p.active, w.id)
	p.warm[w.id], w.hasBeenActive = w, true
}

// recordReport returns the calling worker, which is in p.workers but not always in p.active.
func (p *pool) recordReport(request *pb.AssignmentRequest, now time.Time) *worker {
	w := p.workers[request.WorkerId]
	if w == nil {
		w = &worker{id: request.WorkerId, loads: map[uint64]load{}, failing: map[uint64]bool{}}
		p.workers[w.id] = w
		p.restoreExclusion(w)
		// A worker keeps its stores through a change of the coordinators' leader.
		for _, store := range request.Stores {
			for _, other := range p.active {
				p.takeStore(w, other, store.NodeId)
			}
			w.loads[store.NodeId] = load{sustained: store.Load}
		}
	}
	w.status = &pb.WorkerStatus{Name: request.WorkerName, Observer: request.Observer, Usage: request.Usage, RepeatedRowCount: request.RepeatedRowCount}
	w.hostName = strings.Clone(request.HostName)
	w.throughput, w.isBacklogged = request.Throughput, request.IsBacklogged && len(w.loads) > 0
	if w.isBacklogged {
		p.backoff.backlogTime, w.backlogTime = now, now
	}
	clear(w.failing)
	w.recentLoad *= 1 - recentLoadWeight
	for _, store := range request.Stores {
		if previous, isAssigned := w.loads[store.NodeId]; isAssigned {
			w.recentLoad += recentLoadWeight * (store.Load + store.Backlog)
			// Each worker of a store reports all of its backlog.
			w.loads[store.NodeId] = load{smoothLoad(previous.sustained, store.Load), store.Backlog / float64(p.countWorkers(store.NodeId))}
			if store.IsFailing {
				w.failing[store.NodeId] = true
			}
		}
	}
	return w
}
