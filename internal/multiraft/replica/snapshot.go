package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// seedAbsentVoter asks for a snapshot although the group has no leader. If a majority
// skipped the split that created the group, by installing later snapshots of its
// parent, no leader can be elected until one of them has a replica.
func (r *Replica) seedAbsentVoter(replicaID uint64) {
	if r.leaderlessTicks > 2*electionTicks && isVoter(r.membership.FindReplica(replicaID)) {
		// The next offer follows after another election timeout.
		r.leaderlessTicks, r.getOutput().AbsentVoterID = electionTicks, replicaID
	}
}

// ReportSnapshot notes the end of a transfer to replicaID.
func (r *Replica) ReportSnapshot(replicaID uint64, status raft.SnapshotStatus) {
	r.node.ReportSnapshot(replicaID, status)
	r.markChanged()
}

// CanServeSnapshot reports whether the replica's state can replace the snapshot that its leader has offered.
func (r *Replica) CanServeSnapshot(offer *pb.SnapshotHeader) bool {
	return r.status.GetLeaderNodeID() == offer.FromNodeId && r.recovery.IsCaughtUp() && r.membership.FindReplica(offer.ToReplicaId) != nil &&
		r.appliedIndex >= offer.AppliedIndex && r.log.HasPosition(raftlog.Position{Term: offer.AppliedTerm, Index: offer.AppliedIndex})
}

// LimitTruncation lowers index to the last entry that no live follower of a leader needs.
// snapshotIndexes has, by replica ID, the index of the last snapshot that was begun.
func (r *Replica) LimitTruncation(index uint64, snapshotIndexes map[uint64]uint64) uint64 {
	if r.leader != nil {
		r.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
			if r.probe.IsActive(replicaID) || progress.State == tracker.StateSnapshot {
				index = min(index, max(progress.Match, snapshotIndexes[replicaID]))
			}
		})
	}
	return index
}
