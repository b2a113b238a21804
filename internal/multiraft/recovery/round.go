package recovery

import (
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// round collects the replies to one nonce.
type round struct {
	nonce     uint64
	tickCount int
	// delayTicks pass before the first query.
	delayTicks int
	fence      fence
	// replies has the last of each replica.
	replies map[uint64]*pb.RecoveryReply
	// membership is the newest that any replica or the source has reported.
	membership                         *pb.Membership
	awaitsMembership, hasCalledSources bool
	// lostNodeIDs has the voters that were lost before the first query.
	lostNodeIDs []uint64
	// querierIDs has the replicas whose own queries have arrived.
	querierIDs []uint64
	// record is nil until the registry has answered.
	record            *pb.ShardCommit
	recordRefreshTick int
}

// addReply ignores a learner that reports its own removal. No round waits for a learner, and after a rebuild
// by v0.5.0 it may have the replica ID of a tombstone, whose membership is of the discarded history.
func (r *round) addReply(replicaID uint64, reply *pb.RecoveryReply) {
	if r.membership.FindReplica(replicaID).GetIsLearner() && reply.Membership.GetVersion() > r.membership.Version && reply.Membership.FindReplica(replicaID) == nil {
		return
	}
	r.replies[replicaID] = reply
	r.adoptMembership(reply.Membership)
}

// adoptMembership ignores a membership that is nil or not newer.
func (r *round) adoptMembership(membership *pb.Membership) {
	if membership.GetVersion() > r.membership.Version {
		r.membership = membership
	}
}

// listSilentNodes returns those of the other voters that have neither replied nor been lost.
func (r *round) listSilentNodes(self uint64, isLost func(nodeID uint64) bool) (nodeIDs []uint64) {
	for _, member := range r.membership.Members {
		if !member.IsLearner && member.ReplicaId != self && r.replies[member.ReplicaId] == nil && !isLost(member.NodeId) {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

// listLostVoters returns the nodes of the voters that are lost and have not replied.
func (r *round) listLostVoters(isLost func(nodeID uint64) bool) (nodeIDs []uint64) {
	for _, member := range r.membership.Members {
		if !member.IsLearner && r.replies[member.ReplicaId] == nil && isLost(member.NodeId) {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

// hasNewLoss reports whether the replies may predate the loss of a voter, and so lack a quorum
// that it has completed with a forgotten acknowledgement. With fewer than five voters, a loss
// and a rollback together are no minority.
func (r *round) hasNewLoss(isLost func(nodeID uint64) bool) bool {
	return r.membership.CountVoters() >= 5 &&
		slices.ContainsFunc(r.listLostVoters(isLost), func(nodeID uint64) bool { return !slices.Contains(r.lostNodeIDs, nodeID) })
}

// hasQuorumOfLostVoters reports whether self and the lost voters may alone have committed an entry.
func (r *round) hasQuorumOfLostVoters(self uint64, isLost func(nodeID uint64) bool) bool {
	lostNodeIDs := r.listLostVoters(isLost)
	return !r.membership.FindReplica(self).IsLearner && r.membership.HasMajorityOfAnySet(func(member *pb.Member) bool {
		return member.ReplicaId == self || slices.Contains(lostNodeIDs, member.NodeId)
	})
}

// hasIntactPeer reports whether another voter has replied, and knows of no lost writes of its own.
func (r *round) hasIntactPeer(self uint64) bool {
	return slices.ContainsFunc(r.membership.Members, func(member *pb.Member) bool {
		reply := r.replies[member.ReplicaId]
		return !member.IsLearner && member.ReplicaId != self && reply != nil && !reply.HasLostWrites
	})
}

// isComplete reports whether the replies cover every quorum that self was in. That holds
// if every other voter has answered or is lost, given that only a minority of disks are
// rolled back or lost.
//
// A majority of recovered peers does not: a silent leader or candidate may hold an
// acknowledgement or a vote of self, and complete its quorum later. It is enough for a
// learner whose promotion makes the voters even, or the membership joint, since any two
// quorums then share a peer.
func (r *round) isComplete(self uint64, isLost func(nodeID uint64) bool) bool {
	isPresent := func(member *pb.Member) bool {
		reply := r.replies[member.ReplicaId]
		return member.ReplicaId == self || (reply != nil && !reply.IsAbsent)
	}
	isRecovered := func(member *pb.Member) bool { return isPresent(member) && r.replies[member.ReplicaId].GetIsRecovered() }
	own := r.membership.FindReplica(self)
	hasAllVoters := r.membership.HasMemberQuorum(isPresent) && len(r.listSilentNodes(self, isLost)) == 0
	isCoveredLearner := own.GetIsLearner() && r.membership.GetVoterSetSize()%2 == 1 && r.membership.HasMemberQuorum(isRecovered)
	return own != nil && (hasAllVoters || isCoveredLearner)
}

// getBounds returns the greatest values in the replies. The position is that of a voter.
// Another replica may have entries that no candidate has, and no quorum had.
func (r *round) getBounds() (bounds Bounds) {
	for replicaID, reply := range r.replies {
		bounds.Term, bounds.LastIndex = max(bounds.Term, reply.Term), max(bounds.LastIndex, reply.LastIndex)
		member := r.membership.FindReplica(replicaID)
		isCounted := member != nil && !member.IsLearner
		if last := (raftlog.Position{Term: reply.LastTerm, Index: reply.LastIndex}); isCounted && last.IsAtLeast(bounds.Position) {
			bounds.Position = last
		}
	}
	return bounds
}
