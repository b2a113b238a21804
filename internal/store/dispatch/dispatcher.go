// Package dispatch leases notified rows to workers, and runs the backfills and spills that fill
// and bound the leaders' notification queues. Package notification has the rules, without I/O.
package dispatch

import (
	"strings"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/internal/store/replica"
)

// Config has the dependencies of a Dispatcher.
type Config struct {
	// MaxBacklog is the number of notified rows at which a queue spills or throttles writes.
	MaxBacklog int
	Replicas   *replica.Set
	Leaders    *leader.Set
	Admission  *admission.Controller
	Router     *routing.Router
	Events     *events.Counters
}

// Dispatcher serves the notifications of all shards that one store leads.
type Dispatcher struct {
	Config
	registrations registrationCache
	// waiters maps each observer to its *claimWaiters.
	waiters sync.Map
	// queueMemoryLimit belongs to MaintainQueues.
	queueMemoryLimit int64
}

// NewDispatcher returns the dispatcher of one store.
func NewDispatcher(config Config) *Dispatcher {
	return &Dispatcher{Config: config, registrations: registrationCache{timestamps: map[registrationID]uint64{}}}
}

// LoadQueues returns the notification queues of a new leader of r. It must run on the apply goroutine.
func (d *Dispatcher) LoadQueues(r *replica.Replica) *notification.Queues {
	now := time.Now()
	queues := notification.NewQueues(r.GetState(), d.MaxBacklog, func(observer string) func() { return d.getWaiters(observer).wakeUp })
	queues.Add(r.GetWriter().ListNotifications(), now)
	queues.WithholdRows(now)
	return queues
}

// MaintainQueues expires claims, and starts the spills, deletions and backfills that are due.
func (d *Dispatcher) MaintainQueues(pass leader.MaintenancePass) {
	if pass.IsFull || d.queueMemoryLimit == 0 {
		d.queueMemoryLimit = d.getQueueMemoryLimit()
	}
	backlogRowCounts, unthrottledRowCount := map[string]int64{}, int64(0)
	for _, l := range pass.Leaders {
		state := l.Replica.GetState()
		queues := l.LockIndexes().Notifications
		queues.Expire(pass.Time)
		queues.SetMemoryLimit(d.queueMemoryLimit)
		startSpills(l, queues)
		d.startCoalescing(l, queues)
		if !replica.IsRestoring(state) {
			d.startBackfill(l, queues)
		}
		unthrottledRowCount += queues.AddThrottlingRows(backlogRowCounts)
		l.UnlockIndexes()
	}
	if pass.IsFull {
		d.Admission.SetBacklogs(backlogRowCounts, unthrottledRowCount)
	}
}

// claimWaiters orders the claim requests of one observer.
type claimWaiters struct {
	// turn is held by the request that is forming the next batch.
	turn   chan struct{}
	signal chan struct{}
}

func (w *claimWaiters) wakeUp() { queue.Signal(w.signal) }

func (d *Dispatcher) getWaiters(observer string) *claimWaiters {
	value, exists := d.waiters.Load(observer)
	if !exists {
		value, _ = d.waiters.LoadOrStore(strings.Clone(observer), &claimWaiters{turn: make(chan struct{}, 1), signal: make(chan struct{}, 1)})
	}
	return value.(*claimWaiters)
}

// getQueueMemoryLimit divides the memory for notifications among the queues that the store's replicas can have.
// Followers count too: their leaders, on stores with as many replicas, apply the same limit.
func (d *Dispatcher) getQueueMemoryLimit() int64 {
	queueCount := int64(0)
	for _, r := range d.Replicas.ListReplicas() {
		state := r.GetState()
		for _, column := range state.GetObservedColumns() {
			if registration.HasTableRows(state.Shard, column) {
				queueCount++
			}
		}
	}
	return d.Admission.GetNotificationMemoryBytes() / max(queueCount, 1)
}
