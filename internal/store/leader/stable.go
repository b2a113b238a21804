package leader

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft"
)

// maxUpdateRequestAge bounds how long the updates of claims replace the periodic ones.
const maxUpdateRequestAge = time.Second

// RunStableUpdates keeps the stable timestamps moving in the shards where neither a commit
// nor a claim does.
func (s *Set) RunStableUpdates() {
	var startTime time.Time
	for {
		select {
		case <-time.After(s.getStableUpdateDelay()):
			// The update of a claim confirms no new stream, which must not wait for its first View.
			if s.hasClaimStartedUpdate.Swap(false) && time.Since(startTime) < maxUpdateRequestAge {
				continue
			}
		case <-s.stableSignal:
		case <-s.ctx.Done():
			return
		}
		leaders := s.ListLeaders()
		if len(leaders) == 0 {
			continue
		}
		// If the coordinators keep rejecting the store, its heartbeat stops it.
		startTime = time.Now()
		if timestamp, err := s.Router.AllocateTimestamp(s.ctx); err == nil {
			s.startStableUpdate(leaders, timestamp, startTime, 1)
		}
	}
}

// AdvanceStableTimestampsTo is startStableUpdate for the timestamp of a claim, which may be of any
// age. A leader without a stable timestamp is left to RunStableUpdates.
func (s *Set) AdvanceStableTimestampsTo(timestamp uint64) <-chan struct{} {
	leaders := s.ListLeaders()
	stableLeaders := slices.DeleteFunc(slices.Clone(leaders), func(l *Leader) bool { return !l.isFrozen && !l.IsReady() })
	s.hasClaimStartedUpdate.Store(len(stableLeaders) == len(leaders))
	// The claims of two observers arrive together, and each needs its own timestamp confirmed.
	return s.startStableUpdate(stableLeaders, timestamp, time.Time{}, 2)
}

// startStableUpdate advances the stable timestamp of leaders toward timestamp, which must have
// been allocated, with at most one probe to each peer. For a leader's first stable timestamp
// it must have been allocated after that leader began, or it could be below the previous
// leader's. Leadership is confirmed first, and only then are the locks read: see
// concurrency.Timestamps. The result is closed once all confirmations have ended. It skips a leader
// with maxUpdateCount updates in flight, since each further one postpones their quorum.
// startTime precedes the request for timestamp.
func (s *Set) startStableUpdate(leaders []*Leader, timestamp uint64, startTime time.Time, maxUpdateCount int32) <-chan struct{} {
	type result struct {
		leader *Leader
		err    error
	}
	s.Router.RecordTimestamp(timestamp)
	// The Raft event loop must not wait for a leader's mutex.
	results, done := make(chan result, len(leaders)), make(chan struct{})
	confirmations := make([]multiraft.Confirmation, 0, len(leaders))
	for _, l := range leaders {
		// A frozen shard's rows may already be written through its left neighbor.
		if count := l.stableUpdateCount.Load(); !l.isFrozen && count < maxUpdateCount && l.stableUpdateCount.CompareAndSwap(count, count+1) {
			confirmations = append(confirmations, multiraft.Confirmation{Group: l.Replica.Group, Term: l.Term, Done: func(err error) { results <- result{l, err} }})
		}
	}
	s.ConfirmAll(confirmations)
	s.Tasks.Go(func() {
		defer close(done)
		for range confirmations {
			r := <-results
			if r.leader.AdvanceStableTimestamp(timestamp, r.err == nil); r.err == nil {
				r.leader.reads.recordUpdateStart(startTime)
			}
		}
	})
	return done
}

// GetStableTimestamp returns zero until IsReady holds.
func (l *Leader) GetStableTimestamp() uint64 {
	l.reads.mutex.Lock()
	defer l.reads.mutex.Unlock()
	return l.reads.stableTimestamp
}

// AdvanceStableTimestamp ends the leader's part of startStableUpdate, whose contract applies.
func (l *Leader) AdvanceStableTimestamp(timestamp uint64, isConfirmed bool) {
	defer l.stableUpdateCount.Add(-1)
	if !isConfirmed || l.Context.Err() != nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.reads.stableTimestamp == 0 {
		// Only an oracle that was rolled back allocates such a timestamp, and reads at it would miss commits.
		if timestamp < l.minFirstTimestamp {
			l.logOldTimestampOnce.Do(func() {
				l.set.Logger.Error("the shard serves nothing until timestamps pass its last commit; check the coordinators' clocks and data directories",
					"shard", l.Shard.Id, "timestamp", timestamp, "last_commit_timestamp", l.minFirstTimestamp)
			})
			return
		}
		// This exceeds every stable timestamp that an earlier leader of these rows has reported.
		l.RaiseViewFloor(timestamp)
		l.indexes.Locks.DisconnectInheritedLocks(time.Now())
		defer close(l.hasStable)
	}
	l.indexes.Locks.AdvanceStableTimestamp(timestamp)
	l.reads.publishTimestamps(l.indexes.Locks.GetTimestamps())
}

// RequestStableUpdate starts the next update of RunStableUpdates immediately.
func (s *Set) RequestStableUpdate() { queue.Signal(s.stableSignal) }
