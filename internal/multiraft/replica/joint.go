package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// A voter is replaced by joint consensus. A removal before the promotion would make each remaining
// voter indispensable, and a promotion before the removal the newest disk. A joint membership
// survives each single loss that the memberships before and after it survive.
//
// Any leader leaves a joint membership, whether or not the move is still requested. Raft's own
// automatic transition is not used: its entry has no pb.Membership, and bypasses the rules of
// membership_registry.go.

// outgoingLeaderTicks separates the transfers of an outgoing leader. It exceeds the duration of a
// transfer that fails, during which Raft takes no proposal.
const outgoingLeaderTicks = 2 * electionTicks

// PlanResize returns the entry that promotes the learners and removes the voters on nodeIDs, or nil if that has to wait.
func (r *Replica) PlanResize(term uint64, nodeIDs []uint64) *raftpb.Entry {
	l := r.findLeader(term)
	if l == nil || r.membership.IsJoint() {
		return nil
	}
	next := r.membership.CloneVT()
	next.Version, next.Term = next.Version+1, term
	for _, nodeID := range nodeIDs {
		member := next.FindNode(nodeID)
		if member == nil || (member.IsLearner && !slices.Contains(l.listCaughtUpReplicas(), member.ReplicaId)) {
			return nil
		}
		member.IsIncoming, member.IsOutgoing, member.IsLearner = member.IsLearner, !member.IsLearner, false
	}
	if _, hasQuorum := l.planRemoval(next.WithoutOutgoingVoter()); !hasQuorum {
		return nil
	}
	return newJointEntry(next)
}

func (l *leader) isOutgoing() bool { return l.membership.FindReplica(l.id.Replica).GetIsOutgoing() }

// queueJointExit puts the entry that leaves a joint membership before a leader's other proposals.
func (l *leader) queueJointExit() {
	if !l.membership.IsJoint() || l.isOutgoing() || !l.hasCommittedInTerm || l.jointExit != nil {
		return
	}
	next := l.membership.WithoutOutgoingVoter()
	next.Version, next.Term = next.Version+1, l.term
	entry := newChangeEntry(raftpb.EntryConfChangeV2, &raftpb.ConfChangeV2{Context: pb.MustMarshal(next)})
	// Raft rejects the entry until the leader has applied those of earlier terms. It is then queued again.
	l.jointExit = &Proposal{Entry: entry, Done: func(error) {}}
	l.queued = append([]*Proposal{l.jointExit}, l.queued...)
}

// tickOutgoingLeader transfers the leadership of an outgoing voter, which cannot remove itself,
// unless a move has done so within outgoingLeaderTicks.
func (l *leader) tickOutgoingLeader() {
	if !l.isOutgoing() {
		return
	}
	if l.outgoingTicks++; l.outgoingTicks < outgoingLeaderTicks || l.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	l.outgoingTicks = 0
	l.getOutput().NeedsLeadershipTransfer = true
}
