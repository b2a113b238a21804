package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Resize changes several members through one joint membership: it promotes the learners and removes
// the voters on nodeIDs. So an even number of voters need not become odd in between. It does nothing
// until those learners and a quorum of the result have caught up. prepareChange is Move.PrepareChange.
func (g *Group) Resize(term uint64, nodeIDs []uint64, prepareChange func() error) error {
	var change *raftpb.Entry
	g.host.call(func() {
		if g.leadership != nil && g.leadership.term == term && !g.membership.IsJoint() {
			change = g.planResize(nodeIDs)
		}
	})
	if change == nil {
		return nil
	}
	if err := prepareChange(); err != nil {
		return err
	}
	return g.submitProposal(term, &proposal{entry: change})
}

// planResize returns nil if the change has to wait.
func (g *Group) planResize(nodeIDs []uint64) *raftpb.Entry {
	next := g.membership.CloneVT()
	next.Version, next.Term = next.Version+1, g.leadership.term
	for _, nodeID := range nodeIDs {
		member := next.FindNode(nodeID)
		if member == nil || (member.IsLearner && !slices.Contains(g.listCaughtUpReplicas(), member.ReplicaId)) {
			return nil
		}
		member.IsIncoming, member.IsOutgoing, member.IsLearner = member.IsLearner, !member.IsLearner, false
	}
	if _, hasQuorum := g.planRemoval(next.WithoutOutgoingVoter()); !hasQuorum {
		return nil
	}
	return newJointEntry(next)
}
