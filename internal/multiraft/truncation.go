package multiraft

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// Every group notes its applied index at each checkpoint, which comes after a
// fixed number of bytes in the shared log. Truncating all groups to one old
// checkpoint frees the oldest part of that log, whichever groups wrote it.
const (
	retainedCheckpointCount = 4
	// maxCheckpointCount bounds how long a live follower can delay truncation.
	maxCheckpointCount = 4 * retainedCheckpointCount
	// A release of entries costs a flush in each group. So it happens at most once in
	// releaseInterval, and only if the entries of all groups have minReleaseBytes.
	releaseInterval = 5 * time.Second
	minReleaseBytes = 128 << 10
)

func (h *Host) takeCheckpoint() {
	for _, group := range h.groups {
		group.checkpoints = append(group.checkpoints, group.appliedIndex)
		group.checkpoints = group.checkpoints[max(0, len(group.checkpoints)-maxCheckpointCount):]
	}
	h.isTruncationDue = true
	h.truncateLogs()
}

// estimateCheckpoints derives the checkpoints of earlier processes from the stored log.
func (g *Group) estimateCheckpoints() {
	config := g.host.config
	for age := int64(retainedCheckpointCount - 1); age >= 0; age-- {
		g.checkpoints = append(g.checkpoints, config.Log.FindIndexBefore(g.id, age*config.LogRetentionBytes/retainedCheckpointCount))
	}
}

// truncateLogs is called at each tick too. A flush or a follower that delays a truncation then
// costs only the log that is written meanwhile, and the log shrinks without further writes.
func (h *Host) truncateLogs() {
	h.releaseAppliedEntries()
	if !h.isTruncationDue || h.isTruncating {
		return
	}
	h.isTruncationDue = false
	targets := map[*Group]uint64{}
	for _, group := range h.groups {
		baseIndex := group.getLogState().Base.Index
		if group.getRetainedIndex() <= baseIndex {
			continue
		}
		h.isTruncationDue = true
		// An estimated checkpoint may name entries that are not applied yet.
		if index := min(group.getTruncationIndex(), group.appliedIndex); index > baseIndex {
			targets[group] = index
			group.tasks.Add(1)
		}
	}
	if len(targets) == 0 {
		return
	}
	h.isTruncating = true
	h.tasks.Go(func() {
		for group, index := range targets {
			if err := group.truncateLog(index); err != nil {
				h.config.Owner.Fail(err)
			}
			group.tasks.Done()
		}
		h.events.Push(func() { h.isTruncating = false })
	})
}

// truncateLog queues the removal of the entries up to maxIndex that the state machine can do
// without. It blocks, so it must not run on the event loop.
func (g *Group) truncateLog(maxIndex uint64) error {
	index, err := g.stateMachine.MakeDurable(maxIndex)
	if err != nil {
		return fmt.Errorf("flush group %d: %w", g.id.Group, err)
	}
	base, err := g.readChecksum(index)
	if err != nil {
		return fmt.Errorf("read the Raft log of group %d: %w", g.id.Group, err)
	}
	g.post(func() {
		g.writeLog(logWrite{update: &raftlog.Update{ID: g.id, TruncateThrough: index, BaseChecksum: base.checksum}})
	})
	return nil
}

// releaseAppliedEntries suspends the retention on a critical disk, which may take no further
// write that would cause a checkpoint. Control entries are not refused there.
func (h *Host) releaseAppliedEntries() {
	if h.config.HasOnlyControlEntries || !h.config.Disk.IsCritical() {
		return
	}
	if time.Since(h.releaseTime) < releaseInterval || h.config.Log.GetLiveBytes() < minReleaseBytes {
		return
	}
	h.releaseTime = time.Now()
	for _, g := range h.groups {
		if g.leadership != nil {
			g.releaseEntries(g.getReplicatedIndex())
		} else if leaderID := g.node.BasicStatus().Lead; leaderID != raft.None && leaderID != g.id.Replica {
			g.send(&pb.RaftMessage{To: leaderID, IsReplicatedIndexQuery: true})
		}
	}
}

// getReplicatedIndex returns, in a leader, the last applied entry that all replicas have. No replica
// releases a later one: any of them may lead next, and no snapshot may fit on the disk of one that lags.
func (g *Group) getReplicatedIndex() uint64 {
	index := g.appliedIndex
	g.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) { index = min(index, progress.Match) })
	return index
}

// releaseEntries exempts the applied entries up to index from the retention.
func (g *Group) releaseEntries(index uint64) {
	g.releasedIndex, g.host.isTruncationDue = max(g.releasedIndex, min(index, g.appliedIndex)), true
}

// receiveReleaseMessage handles a query for the replicated index, or its reply. Neither is an input to Raft.
func (h *Host) receiveReleaseMessage(message *pb.RaftMessage) {
	g := h.groups[message.GroupId]
	if g == nil || g.id.Replica != message.To {
		return
	}
	if !message.IsReplicatedIndexQuery {
		g.releaseEntries(message.ReplicatedIndex)
	} else if index := g.getReplicatedIndex(); g.leadership != nil && index > 0 {
		g.send(&pb.RaftMessage{To: message.From, ReplicatedIndex: index})
	}
}

// getRetainedIndex returns the last index that is older than the retention, or released.
func (g *Group) getRetainedIndex() uint64 {
	if len(g.checkpoints) < retainedCheckpointCount {
		return g.releasedIndex
	}
	return max(g.releasedIndex, g.checkpoints[len(g.checkpoints)-retainedCheckpointCount])
}

func (g *Group) getTruncationIndex() uint64 {
	index := g.getRetainedIndex()
	if g.leadership == nil {
		return index
	}
	g.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if snapshotIndex := g.snapshotIndexes[replicaID]; g.probe.IsActive(replicaID) || progress.State == tracker.StateSnapshot {
			index = min(index, max(progress.Match, snapshotIndex))
		}
	})
	if len(g.checkpoints) == maxCheckpointCount {
		return max(index, g.checkpoints[0])
	}
	return index
}
