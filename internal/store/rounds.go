package store

import (
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/rpc"
)

// A store's periodic work comes in rounds. What an idle store pays for is each
// wake-up and each message, so the rounds are few, and all begin at the same instants.
const (
	// stableInterval is how often stable timestamps advance and active shards are
	// maintained. Default queries lag commits by up to this much.
	stableInterval = 100 * time.Millisecond
	// idleStableInterval applies while no shard of the store is active. Such rounds
	// are Raft's heartbeats, and so cost no further message to a peer.
	idleStableInterval = multiraft.HeartbeatInterval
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

func (s *store) getRoundDelay() time.Duration {
	if s.activeRoundsLeft.Load() > 0 {
		return getAlignedDelay(stableInterval)
	}
	return getAlignedDelay(idleStableInterval)
}

// getAlignedDelay returns the time until the wall clock's next multiple of interval.
// That aligns the rounds of all stores: a query of many shards finds them equally
// fresh, and the oracle confirms its leadership once for many stores. Clocks that
// differ only lose that gain.
func getAlignedDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}

// runMaintenance does the periodic work of the shards that the store leads.
func (s *store) runMaintenance() {
	for lastFullRound := time.Now(); rpc.Sleep(s.ctx, s.getRoundDelay()) == nil; {
		now := time.Now()
		isFullRound := now.Sub(lastFullRound) >= idleMaintenanceInterval
		if isFullRound {
			lastFullRound = now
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
				l.maintain(now)
			}
		}
	}
}
