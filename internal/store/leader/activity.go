package leader

import (
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
)

// A store's periodic work comes in passes. What an idle store pays for is each
// wake-up and each message, so the passes are few, and all begin at the same instants.
const (
	// maintenanceInterval is how often active shards are maintained.
	maintenanceInterval = 100 * time.Millisecond
	// IdleInterval applies while no shard of the store is active. Its stable updates
	// are then Raft's heartbeats, and so cost no further message to a peer.
	IdleInterval = multiraft.HeartbeatInterval
	// A shard is active for activePassCount passes after a request, which outlasts
	// the lock or claim of a client that died then.
	activePassCount = 30
	// IdleMaintenanceInterval applies to the other shards.
	IdleMaintenanceInterval = time.Second
)

// RecordRequest makes the shard active, and starts an update of the stable timestamps in an idle store.
func (l *Leader) RecordRequest() {
	if l.activePassesLeft.Load() == activePassCount {
		return
	}
	l.activePassesLeft.Store(activePassCount)
	if l.set.activePassesLeft.Swap(activePassCount) <= 0 {
		l.set.RequestStableUpdate()
	}
}

func (s *Set) getMaintenanceDelay() time.Duration {
	if s.activePassesLeft.Load() > 0 {
		return pacing.GetAlignedDelay(time.Now(), maintenanceInterval)
	}
	return pacing.GetAlignedDelay(time.Now(), IdleInterval)
}

// getStableUpdateDelay aligns the updates of all stores: a query of many shards finds them
// equally fresh, and the oracle confirms its leadership once for many stores.
func (s *Set) getStableUpdateDelay() time.Duration {
	if s.activePassesLeft.Load() > 0 {
		return s.Router.GetSchedule().GetPhaseDelay(time.Now(), pacing.PhaseStable)
	}
	return pacing.GetAlignedDelay(time.Now(), IdleInterval)
}
