package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// seedAbsentVoter asks for a snapshot although the group has no leader. If a majority
// skipped the split that created the group, by installing later snapshots of its
// parent, no leader can be elected until one of them has a replica.
func (e *election) seedAbsentVoter(replicaID uint64) {
	if e.leaderlessTicks > 2*electionTicks && isVoter(e.membership.FindReplica(replicaID)) {
		// The next offer follows after another election timeout.
		e.leaderlessTicks, e.getOutput().AbsentVoterID = electionTicks, replicaID
	}
}

// ReportSnapshot notes the end of a transfer to replicaID.
func (r *Replica) ReportSnapshot(replicaID uint64, status raft.SnapshotStatus) {
	r.node.ReportSnapshot(replicaID, status)
	r.markChanged()
}

// VisitFollowers calls visit for each member, if the replica leads. A live one responds, or is receiving a snapshot.
func (r *Replica) VisitFollowers(visit func(replicaID, matchIndex uint64, isLive bool)) {
	if r.leader != nil {
		r.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
			visit(replicaID, progress.Match, r.probe.IsActive(replicaID) || progress.State == tracker.StateSnapshot)
		})
	}
}
