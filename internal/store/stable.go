package store

import (
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/queue"
)

// runStableRounds advances the stable timestamp of every shard that the store
// leads, with one timestamp for the store and at most one probe to each peer.
//
// The timestamp is allocated first, then leadership is confirmed, and only then are the
// locks read: see concurrency.Manager.AdvanceStableTimestamp.
func (s *store) runStableRounds() {
	// The Raft event loop must not wait for a leader's mutex.
	advances := queue.New[stableAdvance]()
	s.tasks.Go(func() { s.runStableAdvances(advances) })
	for {
		select {
		case <-time.After(s.getRoundDelay()):
		case <-s.stableSignal:
		case <-s.ctx.Done():
			return
		}
		leaders := s.listLeaders()
		if len(leaders) == 0 {
			continue
		}
		timestamp, err := s.router.AllocateTimestamp(s.ctx)
		if err != nil {
			// If the coordinators go on refusing the store, its heartbeat stops it.
			continue
		}
		confirmations := make([]multiraft.Confirmation, 0, len(leaders))
		for _, l := range leaders {
			// A frozen shard's rows may already be written through its left neighbor.
			if l.isFrozen || !l.isAdvancingStable.CompareAndSwap(false, true) {
				continue
			}
			confirmations = append(confirmations, multiraft.Confirmation{Group: l.replica.group, Term: l.term, Done: func(err error) {
				advances.Push(stableAdvance{leader: l, timestamp: timestamp, isConfirmed: err == nil})
			}})
		}
		s.host.ConfirmAll(confirmations)
	}
}

// stableAdvance is the result of one shard's confirmation.
type stableAdvance struct {
	leader      *leader
	timestamp   uint64
	isConfirmed bool
}

func (s *store) runStableAdvances(advances *queue.Queue[stableAdvance]) {
	for {
		select {
		case <-advances.Ready():
		case <-s.ctx.Done():
			return
		}
		for _, advance := range advances.Take() {
			advance.leader.advanceStable(advance.timestamp, advance.isConfirmed)
		}
	}
}

func (l *leader) getStableTimestamp() uint64 {
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	return l.stableTimestamp
}

func (l *leader) advanceStable(timestamp uint64, isConfirmed bool) {
	defer l.isAdvancingStable.Store(false)
	if !isConfirmed || l.ctx.Err() != nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stableTimestamp == 0 {
		close(l.hasStable)
	}
	if timestamp = l.concurrency.AdvanceStableTimestamp(timestamp); timestamp > l.stableTimestamp {
		l.readMutex.Lock()
		defer l.readMutex.Unlock()
		l.stableTimestamp = timestamp
		clear(l.stableSums)
	}
}
