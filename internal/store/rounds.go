package store

import (
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/pacing"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/rpc"
)

// A store's periodic work comes in rounds. What an idle store pays for is each
// wake-up and each message, so the rounds are few, and all begin at the same instants.
const (
	// maintenanceInterval is how often active shards are maintained.
	maintenanceInterval = 100 * time.Millisecond
	// idleRoundInterval applies while no shard of the store is active. Its stable rounds
	// are then Raft's heartbeats, and so cost no further message to a peer.
	idleRoundInterval = multiraft.HeartbeatInterval
	// A shard is active for activeRoundCount rounds after a request, which outlasts
	// the lock or claim of a client that died then.
	activeRoundCount = 30
	// idleMaintenanceInterval applies to the other shards.
	idleMaintenanceInterval = time.Second
)

// recordRequest makes the shard active, and starts a stable round in an idle store.
func (l *leader) recordRequest() {
	if l.activeRoundsLeft.Load() == activeRoundCount {
		return
	}
	l.activeRoundsLeft.Store(activeRoundCount)
	if l.store.activeRoundsLeft.Swap(activeRoundCount) <= 0 {
		queue.Signal(l.store.stableSignal)
	}
}

func (s *store) getMaintenanceDelay() time.Duration {
	if s.activeRoundsLeft.Load() > 0 {
		return pacing.GetAlignedDelay(time.Now(), maintenanceInterval)
	}
	return pacing.GetAlignedDelay(time.Now(), idleRoundInterval)
}

// getStableRoundDelay aligns the rounds of all stores: a query of many shards finds them
// equally fresh, and the oracle confirms its leadership once for many stores.
func (s *store) getStableRoundDelay() time.Duration {
	if s.activeRoundsLeft.Load() > 0 {
		return s.router.GetSchedule().GetPhaseDelay(time.Now(), pacing.PhaseStable)
	}
	return pacing.GetAlignedDelay(time.Now(), idleRoundInterval)
}

// runMaintenance does the periodic work of the shards that the store leads.
func (s *store) runMaintenance() {
	queueMemoryLimit := s.getQueueMemoryLimit()
	for lastFullRound := time.Now(); rpc.Sleep(s.ctx, s.getMaintenanceDelay()) == nil; {
		now := time.Now()
		isFullRound := now.Sub(lastFullRound) >= idleMaintenanceInterval
		if isFullRound {
			lastFullRound, queueMemoryLimit = now, s.getQueueMemoryLimit()
		}
		if s.activeRoundsLeft.Load() > 0 {
			s.activeRoundsLeft.Add(-1)
		}
		s.claims.Expire(now)
		for _, l := range s.listLeaders() {
			isActive := l.activeRoundsLeft.Load() > 0
			if isActive {
				l.activeRoundsLeft.Add(-1)
			}
			if (isActive || isFullRound) && !l.isFrozen {
				l.maintain(now, queueMemoryLimit)
				l.maintainGaps()
			}
		}
	}
}
