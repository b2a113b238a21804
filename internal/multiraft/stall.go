package multiraft

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/health"
	"github.com/cutwater/cutwater/internal/timing"
)

// A leader sends heartbeats without its disk or its state machine, so no follower times it
// out when one of those hangs. A replica therefore measures how long it has applied nothing
// while a committed entry was waiting. It applies only what it has written, so that covers
// its log too. If all disks are equally slow, no entry commits before the replica has it.

// minLaggingWriteAge is the age from which a pending log write counts toward lagDuration.
const minLaggingWriteAge = 50 * time.Millisecond

// applyProgress counts ticks, so that a pause of the process is not taken for a stall.
type applyProgress struct {
	// commitIndex is Raft's, as of the last process. lastAppliedIndex is as of the last tick.
	commitIndex, lastAppliedIndex uint64
	stallDuration                 atomic.Int64
	// appliedIndex is that of the Group, as of the last process.
	appliedIndex atomic.Uint64
	// lastLeaderTerm is the result of GetLastLeaderTerm. An applied entry of that term is no replay.
	lastLeaderTerm atomic.Uint64
	// suspensionCount is the number of calls of SuspendStallTimer that have not been resumed.
	suspensionCount atomic.Int32
	// appendedIndex is that of the last entry that was passed to the log writer.
	appendedIndex uint64
	// lastAppendedIndex is appendedIndex as of the last tick.
	lastAppendedIndex uint64
	// lagDuration grows while only a leader's own log write delays its applies, and shrinks while
	// no entry waits. A quorum that takes a whole tick to commit resets it.
	lagDuration atomic.Int64
}

// updateLag runs at every tick. writeAge is that of the host's pending log write.
func (p *applyProgress) updateLag(isLeader bool, appliedIndex uint64, writeAge time.Duration) {
	switch {
	case !isLeader || p.commitIndex < p.lastAppendedIndex:
		p.lagDuration.Store(0)
	case appliedIndex >= p.commitIndex:
		p.lagDuration.Store(max(p.lagDuration.Load()-int64(tickInterval), 0))
	case writeAge >= minLaggingWriteAge:
		p.lagDuration.Add(int64(tickInterval))
	}
	p.lastAppendedIndex = p.appendedIndex
}

// updateStalls runs at every tick, also for quiescent replicas.
func (h *Host) updateStalls() {
	var longest int64
	writeAge := h.getPendingWriteAge()
	for _, g := range h.groups {
		p := &g.progress
		if g.appliedIndex != p.lastAppliedIndex || g.appliedIndex >= p.commitIndex {
			p.stallDuration.Store(0)
		} else if p.suspensionCount.Load() == 0 {
			p.stallDuration.Add(int64(tickInterval))
		}
		longest = max(longest, p.stallDuration.Load())
		p.lastAppliedIndex = g.appliedIndex
		p.updateLag(g.leadership != nil, g.appliedIndex, writeAge)
	}
	h.longestStall.Store(longest)
	if time.Duration(longest) >= timing.StallTimeout {
		h.recordDelay(time.Duration(longest))
	}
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
		GroupID: g.id.Group, IsLeader: g.GetLeaderNodeID() == g.host.config.NodeID, HasCaughtUp: g.HasKeptUp(),
		AppliedIndex: g.progress.appliedIndex.Load(), StallDuration: time.Duration(g.progress.stallDuration.Load()),
	}
}

// GetLogLagDuration returns health.ReplicaSample.LogLagDuration, which GetHealthSample omits.
func (g *Group) GetLogLagDuration() time.Duration {
	return time.Duration(g.progress.lagDuration.Load())
}

// CheckProgress fails while a log write or an apply is overdue. It does not block.
func (h *Host) CheckProgress() error {
	if age := h.getPendingWriteAge(); age >= timing.StallTimeout {
		return fmt.Errorf("a write of the Raft log has been pending for %s", age.Round(time.Second))
	}
	if duration := time.Duration(h.longestStall.Load()); duration >= timing.StallTimeout {
		return fmt.Errorf("a replica has applied no committed entry for %s", duration.Round(time.Second))
	}
	return nil
}
