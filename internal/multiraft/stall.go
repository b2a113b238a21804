package multiraft

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// A leader sends heartbeats without its disk or its state machine, so no follower times it
// out when one of those hangs. A replica therefore measures how long it has applied nothing
// while a committed entry was waiting. It applies only what it has written, so that covers
// its log too. If all disks are equally slow, a leader can be one write behind its followers. So its
// write counts only once that has taken longer than the last commit did.

// minLaggingWriteAge is the age from which a pending log write counts toward lagDuration.
const minLaggingWriteAge = 50 * time.Millisecond

// applyProgress counts ticks, so that a pause of the process is not taken for a stall.
type applyProgress struct {
	// previous is as of the last tick.
	previous      replica.Progress
	stallDuration atomic.Int64
	// appliedIndex is that of the replica, as of the last Ready.
	appliedIndex atomic.Uint64
	// suspensionCount is the number of calls of SuspendStallTimer that have not been resumed.
	suspensionCount atomic.Int32
	// lagDuration grows while only a leader's own log write delays its applies, and shrinks while
	// no entry waits. A quorum that takes a whole tick to commit resets it.
	lagDuration atomic.Int64
	// uncommittedIndexes has a leader's last index at each tick, from the first that is not committed.
	uncommittedIndexes []uint64
	// uncommittedAge is the time.Duration that uncommittedIndexes spans.
	uncommittedAge atomic.Int64
	// commitDuration is the age of the oldest entry of the last commit.
	commitDuration time.Duration
}

// updateCommitDuration runs at every tick.
func (p *applyProgress) updateCommitDuration(current replica.Progress) {
	if !current.IsLeader {
		p.uncommittedIndexes, p.commitDuration = nil, 0
		return
	}
	if current.CommitIndex > p.previous.CommitIndex {
		committedCount, _ := slices.BinarySearch(p.uncommittedIndexes, current.CommitIndex+1)
		p.commitDuration = time.Duration(len(p.uncommittedIndexes)) * tickInterval
		p.uncommittedIndexes = slices.Delete(p.uncommittedIndexes, 0, committedCount)
	}
	if current.LastIndex > current.CommitIndex {
		p.uncommittedIndexes = append(p.uncommittedIndexes, current.LastIndex)
	}
}

// updateLag runs at every tick. writeAge is that of the host's pending log write.
func (p *applyProgress) updateLag(current replica.Progress, writeAge time.Duration) {
	switch {
	case !current.IsLeader || current.CommitIndex < p.previous.LastIndex:
		p.lagDuration.Store(0)
	case current.AppliedIndex >= current.CommitIndex:
		p.lagDuration.Store(max(p.lagDuration.Load()-int64(tickInterval), 0))
	case writeAge >= minLaggingWriteAge:
		p.lagDuration.Add(int64(tickInterval))
	}
}

// updateStalls runs at every tick, also for quiescent replicas.
func (h *Host) updateStalls() {
	var longest int64
	writeAge := h.getPendingWriteAge()
	for _, g := range h.groups {
		p, current := &g.progress, g.replica.GetProgress()
		p.updateCommitDuration(current)
		p.uncommittedAge.Store(int64(len(p.uncommittedIndexes)) * int64(tickInterval))
		if current.AppliedIndex != p.previous.AppliedIndex || current.AppliedIndex >= current.CommitIndex {
			p.stallDuration.Store(0)
		} else if p.suspensionCount.Load() == 0 && (writeAge == 0 || writeAge > p.commitDuration) {
			p.stallDuration.Add(int64(tickInterval))
		}
		longest = max(longest, p.stallDuration.Load())
		p.updateLag(current, writeAge)
		p.previous = current
	}
	h.longestStall.Store(longest)
}

// SuspendStallTimer excludes the time until the call of resume from the replica's stall duration.
// It is for finite work without I/O that delays applies, and whose size depends on the replicated
// state. A successor would repeat that work, so handovers because of it might never end.
func (g *Group) SuspendStallTimer() (resume func()) {
	g.progress.suspensionCount.Add(1)
	return func() { g.progress.suspensionCount.Add(-1) }
}

// GetHealthSample returns what the replica measures of itself. It does not block.
func (g *Group) GetHealthSample() health.ReplicaSample {
	return health.ReplicaSample{
		GroupID: g.id.Group, IsLeader: g.GetLeaderNodeID() == g.host.config.NodeID, HasCaughtUp: g.IsUpToDate(),
		AppliedIndex: g.progress.appliedIndex.Load(), StallDuration: time.Duration(g.progress.stallDuration.Load()),
	}
}

// GetLogLagDuration returns health.ReplicaSample.LogLagDuration, which GetHealthSample omits.
func (g *Group) GetLogLagDuration() time.Duration {
	return time.Duration(g.progress.lagDuration.Load())
}

// IsCommitOverdue reports whether the replica leads, and has had an uncommitted entry for timing.StallTimeout.
func (g *Group) IsCommitOverdue() bool {
	return time.Duration(g.progress.uncommittedAge.Load()) >= timing.StallTimeout
}

// CheckLogWrite fails while a log write is overdue. It does not block.
func (h *Host) CheckLogWrite() error {
	if age := h.getPendingWriteAge(); age >= timing.StallTimeout {
		return fmt.Errorf("a write of the Raft log has been pending for %s", age.Round(time.Second))
	}
	return nil
}

// CheckProgress fails while a log write or an apply is overdue, and between overdue writes. It does not block.
func (h *Host) CheckProgress() error {
	if err := h.CheckLogWrite(); err != nil {
		return err
	}
	if duration := time.Duration(h.longestStall.Load()); duration >= timing.StallTimeout {
		return fmt.Errorf("a replica has applied no committed entry for %s", duration.Round(time.Second))
	}
	return h.overdueWrite.CheckLastWrite("the Raft log", h.getPendingWriteAge())
}

// SetSlow makes the replicas of this node campaign after all other followers of a failed leader.
func (h *Host) SetSlow(isSlow bool) { h.isSlow.Store(isSlow) }
