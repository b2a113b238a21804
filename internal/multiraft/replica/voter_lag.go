package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// A follower cannot tell that it lags, since a heartbeat commits only what it has acknowledged. So
// the leader compares each voter with its own earlier commit indexes.

const (
	lagSampleTicks = 5
	// A voter lags if it lacks an entry that was committed timing.StallTimeout ago.
	maxLagSampleCount = int(timing.StallTimeout/timing.RaftTick)/lagSampleTicks + 1
	// A new leader decides after an election timeout, so that an election hides a lag only briefly.
	minLagSampleCount = electionTicks/lagSampleTicks + 1
)

// commitHistory has a leader's commit index at every lagSampleTicks, oldest first.
type commitHistory struct {
	tickCount int
	indexes   []uint64
}

// ListLaggingVoters returns node IDs, and none unless the replica leads. The caller must not modify them.
func (s *Status) ListLaggingVoters() []uint64 {
	if nodeIDs := s.laggingVoters.Load(); nodeIDs != nil {
		return *nodeIDs
	}
	return nil
}

// updateLaggingVoters runs at every tick, also in a quiescent leader.
func (l *leader) updateLaggingVoters() {
	history := &l.commitHistory
	if history.tickCount++; history.tickCount%lagSampleTicks != 1 {
		return
	}
	if history.indexes = append(history.indexes, l.commitIndex); len(history.indexes) > maxLagSampleCount {
		history.indexes = slices.Delete(history.indexes, 0, 1)
	}
	if len(history.indexes) < minLagSampleCount {
		return
	}
	var nodeIDs []uint64
	l.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := l.membership.FindReplica(replicaID)
		if replicaID != l.id.Replica && isVoter(member) && max(progress.Match, l.gate.acknowledged[replicaID]) < history.indexes[0] {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	})
	l.status.laggingVoters.Store(&nodeIDs)
}
