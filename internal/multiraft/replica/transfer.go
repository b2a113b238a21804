package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// ForcedElectionTicks is how long the followers may need to replace a leader whose messages they ignore.
const ForcedElectionTicks = leaderTimeoutTicks + campaignSpacingTicks

// syncsPerTransfer covers the target's last append, its term, its registration and a vote, each of
// which waits for the fsync in progress and then for its own.
const syncsPerTransfer = 8

// isAwaitingSuccessor reports whether the replica's leadership transfer is extended for slow fsyncs. Raft
// gets no tick then: it would abort the transfer, and append entries that the target lacks. Once deposed,
// the replica neither campaigns nor grants a pre-vote, which would compete with the target.
func (e *election) isAwaitingSuccessor() bool { return e.transferExtensionTicks > 0 }

// ListTransferTargets counts a leader's active, eligible voters, and returns the nodes of those
// whose logs have caught up.
func (r *Replica) ListTransferTargets(isEligible func(nodeID uint64) bool) (nodeIDs []uint64, activeCount int) {
	if r.leader == nil {
		return nil, 0
	}
	caughtUp := r.leader.listCaughtUpReplicas()
	for _, member := range r.membership.Members {
		if member.IsLearner || member.IsOutgoing || member.ReplicaId == r.id.Replica || !isEligible(member.NodeId) || !r.probe.IsActive(member.ReplicaId) {
			continue
		}
		activeCount++
		if slices.Contains(caughtUp, member.ReplicaId) {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs, activeCount
}

// StartTransfer starts a transfer to the first of ListTransferTargets, or returns raft.None. It does
// not replace a pending transfer, since two targets would split the vote.
func (r *Replica) StartTransfer(isEligible func(nodeID uint64) bool) (replicaID uint64) {
	if nodeIDs, _ := r.ListTransferTargets(isEligible); len(nodeIDs) > 0 && r.node.BasicStatus().LeadTransferee == raft.None {
		replicaID = r.membership.FindNode(nodeIDs[0]).ReplicaId
		r.node.TransferLeader(replicaID)
		r.election.transferExtensionTicks = int(min(syncsPerTransfer*r.election.syncDuration, maxSyncExtension) / timing.RaftTick)
		r.markChanged()
	}
	return replicaID
}

// IsTransferPending reports whether the replica is transferring its leadership, or knows no leader.
func (r *Replica) IsTransferPending() bool {
	return r.status.GetLeaderNodeID() == 0 || r.node.BasicStatus().LeadTransferee != raft.None
}

// RequestTransfer asks leaderNodeID, if that leads, for the leadership. It does so only if ForceElection
// would lack a quorum, since the election needs the vote of that node. The caller repeats the request.
func (r *Replica) RequestTransfer(leaderNodeID uint64, isCandidate func(nodeID uint64) bool) {
	status := r.node.BasicStatus()
	isOtherCandidate := func(nodeID uint64) bool { return nodeID != leaderNodeID && isCandidate(nodeID) }
	if status.Lead != raft.None && r.status.GetLeaderNodeID() == leaderNodeID && isOtherCandidate(r.config.NodeID) &&
		r.recovery.IsCaughtUp() && !r.membership.HasQuorum(isOtherCandidate) {
		r.sendMessage(&pb.RaftMessage{To: status.Lead, Term: status.GetTerm(), Type: int32(raftpb.MsgTransferLeader)})
	}
}

// receiveTransferRequest transfers the leadership to followerID, which needs no call to the registry.
func (l *leader) receiveTransferRequest(followerID uint64) {
	if member := l.membership.FindReplica(followerID); !isVoter(member) || member.IsOutgoing {
		return
	}
	if l.node.BasicStatus().LeadTransferee == raft.None {
		l.node.TransferLeader(followerID)
	}
	l.releaseMinorityAcknowledgement(followerID)
}

// ForceElection starts an election if leaderNodeID leads, without a round trip to that node. A follower
// must then get no message of it for ForcedElectionTicks. isCandidate selects the nodes that may campaign.
func (r *Replica) ForceElection(leaderNodeID uint64, isCandidate func(nodeID uint64) bool) (isStarted bool) {
	isOtherCandidate := func(nodeID uint64) bool { return nodeID != leaderNodeID && isCandidate(nodeID) }
	switch status := r.node.BasicStatus(); {
	case status.Lead == raft.None || r.status.GetLeaderNodeID() != leaderNodeID:
	case status.RaftState == raft.StateLeader:
		// The transfer stops further appends, which the candidate would lack.
		if replicaID := r.StartTransfer(isCandidate); replicaID != raft.None {
			r.sendMessage(&pb.RaftMessage{To: replicaID, Term: status.GetTerm(), Type: int32(raftpb.MsgTimeoutNow)})
			return true
		}
	case isOtherCandidate(r.config.NodeID) && r.membership.HasQuorum(isOtherCandidate):
		r.election.forgetLeader(status.Lead)
		r.markChanged()
		return true
	}
	return false
}
