package store

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
)

// runStableRounds keeps the stable timestamps moving in the shards where neither a commit
// nor a claim does.
func (s *store) runStableRounds() {
	for {
		select {
		case <-time.After(s.getStableRoundDelay()):
			if s.hasClaimStartedStableRound.Swap(false) {
				continue
			}
		case <-s.stableSignal:
		case <-s.ctx.Done():
			return
		}
		leaders := s.listLeaders()
		if len(leaders) == 0 {
			continue
		}
		// If the coordinators go on refusing the store, its heartbeat stops it.
		if timestamp, err := s.router.AllocateTimestamp(s.ctx); err == nil {
			s.startStableRound(leaders, timestamp)
		}
	}
}

// startClaimStableRound is startStableRound for the timestamp of a claim, which may be of any
// age. A leader without a stable timestamp is left to runStableRounds.
func (s *store) startClaimStableRound(timestamp uint64) <-chan struct{} {
	leaders := s.listLeaders()
	stableLeaders := slices.DeleteFunc(slices.Clone(leaders), func(l *leader) bool { return !l.isFrozen && !l.isReady() })
	s.hasClaimStartedStableRound.Store(len(stableLeaders) == len(leaders))
	return s.startStableRound(stableLeaders, timestamp)
}

// startStableRound advances the stable timestamp of leaders toward timestamp, which must have
// been allocated, with at most one probe to each peer. For a leader's first stable timestamp
// it must have been allocated after that leader began, or it could be below the previous
// leader's. Leadership is confirmed first, and only then are the locks read: see
// concurrency.Timestamps. The result is closed once all confirmations have ended.
func (s *store) startStableRound(leaders []*leader, timestamp uint64) <-chan struct{} {
	type result struct {
		leader *leader
		err    error
	}
	s.router.RecordTimestamp(timestamp)
	// The Raft event loop must not wait for a leader's mutex.
	results, done := make(chan result, len(leaders)), make(chan struct{})
	confirmations := make([]multiraft.Confirmation, 0, len(leaders))
	for _, l := range leaders {
		// A frozen shard's rows may already be written through its left neighbor.
		if !l.isFrozen && l.isAdvancingStable.CompareAndSwap(false, true) {
			confirmations = append(confirmations, multiraft.Confirmation{Group: l.replica.group, Term: l.term, Done: func(err error) { results <- result{l, err} }})
		}
	}
	s.host.ConfirmAll(confirmations)
	s.tasks.Go(func() {
		defer close(done)
		for range confirmations {
			r := <-results
			r.leader.advanceStable(timestamp, r.err == nil)
		}
	})
	return done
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
		defer close(l.hasStable)
	}
	l.concurrency.AdvanceStableTimestamp(timestamp)
	l.publishTimestamps()
}

// publishTimestamps shows readers the timestamps of l.concurrency. The caller holds the mutex.
func (l *leader) publishTimestamps() {
	timestamps := l.concurrency.GetTimestamps()
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	if timestamps.Stable != l.stableTimestamp {
		clear(l.stableSums)
	}
	l.stableTimestamp, l.confirmedTimestamp = timestamps.Stable, timestamps.Confirmed
}
