package concurrency

import (
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// The locks of a dead client hold back the stable timestamps of all their shards. So they expire
// sooner if any of those shards has seen the client's stream end, or has another leader.

func (l *Lock) hasNewlyDisconnected() bool {
	select {
	case <-l.streamDone:
		return !l.isDisconnected
	default:
		return false
	}
}

func (l *Lock) markDisconnected(now time.Time) { l.isDisconnected, l.nextCheck = true, now }

// adjustExpiry converts an expiry by timing.LockTTL to the one that applies.
func adjustExpiry(expiry time.Time, isDisconnected bool) time.Time {
	if isDisconnected {
		return expiry.Add(timing.DisconnectedLockTTL - timing.LockTTL)
	}
	return expiry
}

// DisconnectInheritedLocks is called when a new leader begins to admit prewrites, before which no owner could
// finish. Their renewals may still be on the way to its predecessor, so they get one more interval.
func (m *Manager) DisconnectInheritedLocks(now time.Time) {
	for lock := range m.locks.listAll() {
		lock.expiry = now.Add(timing.LockTTL + timing.RenewalInterval)
		lock.markDisconnected(now)
	}
}
