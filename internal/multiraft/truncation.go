package multiraft

import (
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
)

// Every group notes its applied index at each checkpoint, which comes after a
// fixed number of bytes in the shared log. Truncating all groups to one old
// checkpoint frees the oldest part of that log, whichever groups wrote it.
const (
	retainedCheckpointCount = 4
	// maxCheckpointCount bounds how long a live follower can delay truncation.
	maxCheckpointCount = 4 * retainedCheckpointCount
	// installationGracePeriod is how long a follower counts as live after it has installed a snapshot. It
	// restarts its replica for that, and does not respond until the replica has recovered.
	installationGracePeriod = 5 * time.Second
)

func (h *Host) takeCheckpoint() {
	for _, group := range h.groups {
		group.deleteFinishedSnapshots()
		group.checkpoints = append(group.checkpoints[1:], group.getAppliedIndex())
	}
	h.isTruncationDue = true
	h.truncateLogs()
}

// estimateCheckpoints derives all checkpoints from the stored log.
func (g *Group) estimateCheckpoints() {
	g.checkpoints = nil
	for age := int64(maxCheckpointCount - 1); age >= 0; age-- {
		g.checkpoints = append(g.checkpoints, g.host.config.Log.FindIndexBefore(g.id, age*g.host.retentionBytes.Load()/retainedCheckpointCount))
	}
}

// updateRetention applies the bound of Config.LogSpace. Once that has halved the retention, the
// checkpoints are estimated again, since no further write may cause one.
func (h *Host) updateRetention() {
	retentionBytes := h.limitRetention(h.config.LogRetentionBytes)
	h.retentionBytes.Store(retentionBytes)
	if h.checkpointedRetentionBytes = max(h.checkpointedRetentionBytes, retentionBytes); 2*retentionBytes < h.checkpointedRetentionBytes {
		h.checkpointedRetentionBytes, h.isTruncationDue = retentionBytes, true
		for _, group := range h.groups {
			group.estimateCheckpoints()
		}
	}
}

func (h *Host) limitRetention(retentionBytes int64) int64 {
	if h.config.LogSpace == nil {
		return retentionBytes
	}
	return min(retentionBytes, h.config.LogSpace.GetMaxRetentionBytes())
}

// truncateLogs is called at each tick too. A flush or a follower that delays a truncation then
// costs only the log that is written meanwhile, and the log shrinks without further writes.
func (h *Host) truncateLogs() {
	h.updateRetention()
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
		if index := min(group.getTruncationIndex(), group.getAppliedIndex()); index > baseIndex {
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
		return err
	}
	g.enqueueEvent(func() {
		g.writeLog(replica.LogWrite{Update: &raftlog.Update{ID: g.id, TruncateThrough: index, BaseChecksum: base.Checksum}})
	})
	return nil
}

// getRetainedIndex returns the last index that is older than the retention.
func (g *Group) getRetainedIndex() uint64 {
	return g.checkpoints[maxCheckpointCount-retainedCheckpointCount]
}

// getTruncationIndex lowers the retained index to the last entry that no live follower needs, within bounds.
func (g *Group) getTruncationIndex() uint64 {
	index := g.getRetainedIndex()
	g.replica.VisitFollowers(func(replicaID, matchIndex uint64, isLive bool) {
		snapshotIndex, hasSnapshot := g.snapshotIndexes[replicaID]
		neededIndex := max(matchIndex, snapshotIndex)
		if neededIndex >= index || (!isLive && time.Since(g.installationTimes[replicaID]) >= installationGracePeriod) {
			return
		}
		minIndex := g.checkpoints[0]
		// Without the entries after its snapshot, a follower needs another, whose installation takes as long.
		if h := g.host; hasSnapshot && neededIndex < minIndex {
			if catchUpBytes := h.limitRetention(h.config.CatchUpRetentionBytes); catchUpBytes > h.retentionBytes.Load() {
				minIndex = min(minIndex, h.config.Log.FindIndexBefore(g.id, catchUpBytes*maxCheckpointCount/retainedCheckpointCount))
			}
		}
		index = min(index, max(neededIndex, minIndex))
	})
	return index
}

// deleteFinishedSnapshots forgets the snapshots of the followers that have caught up with the retained log.
func (g *Group) deleteFinishedSnapshots() {
	if len(g.snapshotIndexes) == 0 {
		return
	}
	g.replica.VisitFollowers(func(replicaID, matchIndex uint64, _ bool) {
		if matchIndex >= max(g.getRetainedIndex(), g.snapshotIndexes[replicaID]) {
			delete(g.snapshotIndexes, replicaID)
			delete(g.installationTimes, replicaID)
		}
	})
}
