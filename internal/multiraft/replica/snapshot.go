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
