package multiraft

import (
	"context"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/timing"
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

// newJointEntry returns the entry that adds the incoming voters of next, and removes its outgoing ones.
func newJointEntry(next *pb.Membership) *raftpb.Entry {
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Context: pb.MustMarshal(next)}
	for _, member := range next.Members {
		if member.IsIncoming {
			change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &member.ReplicaId})
		} else if member.IsOutgoing {
			change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &member.ReplicaId})
		}
	}
	return newChangeEntry(raftpb.EntryConfChangeV2, change)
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
	l.outgoingTicks = 0
	g.tasks.Go(func() { g.transferBeforeRemoval(0) })
}

// transferBeforeRemoval is TransferLeadership with a timeout below outgoingLeaderTicks.
func (g *Group) transferBeforeRemoval(targetNodeID uint64) {
	ctx, cancel := context.WithTimeout(g.ctx, timing.ElectionTimeout)
	defer cancel()
	g.TransferLeadership(ctx, targetNodeID)
}
