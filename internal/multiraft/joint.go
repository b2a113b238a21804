package multiraft

import (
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

// newJointEntry returns the entry that replaces the voter outgoing by the learner incoming.
// Both are members of next, and are modified.
func newJointEntry(next *pb.Membership, outgoing, incoming *pb.Member) *raftpb.Entry {
	outgoing.IsOutgoing, incoming.IsIncoming, incoming.IsLearner = true, true, false
	return newChangeEntry(raftpb.EntryConfChangeV2, &raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
		Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &incoming.ReplicaId},
			{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &outgoing.ReplicaId},
		},
		Context: pb.MustMarshal(next),
	})
}

func (g *Group) isOutgoing() bool { return g.membership.FindReplica(g.id.Replica).GetIsOutgoing() }

// queueJointExit puts the entry that leaves a joint membership before a leader's other proposals.
func (g *Group) queueJointExit() {
	l := g.leadership
	if !g.membership.IsJoint() || g.isOutgoing() || !l.hasCommittedInTerm || l.hasQueuedJointExit {
		return
	}
	next := g.membership.WithoutOutgoingVoter()
	next.Version, next.Term = next.Version+1, l.term
	entry := newChangeEntry(raftpb.EntryConfChangeV2, &raftpb.ConfChangeV2{Context: pb.MustMarshal(next)})
	l.hasQueuedJointExit = true
	// Raft rejects the entry until the leader has applied those of earlier terms. It is then queued again.
	exit := &proposal{entry: entry, done: func(error) { g.post(func() { l.hasQueuedJointExit = false }) }}
	l.queued = append([]*proposal{exit}, l.queued...)
}

// tickOutgoingLeader transfers the leadership of an outgoing voter, which cannot remove itself,
// unless AdvanceMove has done so within outgoingLeaderTicks.
func (g *Group) tickOutgoingLeader() {
	l := g.leadership
	if l == nil || !g.isOutgoing() {
		return
	}
	if l.outgoingTicks++; l.outgoingTicks < outgoingLeaderTicks || g.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	if successorNodeID, _ := g.chooseSuccessor(nil); successorNodeID != 0 {
		l.outgoingTicks = 0
		g.node.TransferLeader(g.membership.FindNode(successorNodeID).ReplicaId)
	}
}
