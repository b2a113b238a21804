package multiraft

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// Move describes the replacement of one replica.
type Move = replica.Move

// AdvanceMove takes the next step of a move, if it can: add a learner, make it a voter
// once it has caught up, transfer the leadership if the leader is leaving, remove.
// A learner that replaces a voter does so through a joint membership.
// The step follows from the membership alone, so any leader can continue a move.
// Call it until it reports that the move is complete.
func (g *Group) AdvanceMove(term uint64, move Move) (isComplete bool, err error) {
	var step replica.MoveStep
	g.host.runOnEventLoop(func() { step, err = g.replica.PlanMove(term, move) })
	if step.SuccessorNodeID != 0 {
		g.transferBeforeRemoval(step.SuccessorNodeID)
	}
	if step.Change == nil {
		return step.IsComplete, err
	}
	if move.PrepareChange != nil {
		if err := move.PrepareChange(); err != nil {
			return false, err
		}
	}
	if err = g.submitProposal(term, &replica.Proposal{Entry: step.Change}); errors.Is(err, ErrRejected) {
		return false, nil
	}
	return false, err
}

// Resize changes several members through one joint membership: it promotes the learners and removes
// the voters on nodeIDs. So an even number of voters need not become odd in between. It does nothing
// until those learners and a quorum of the result have caught up. prepareChange is Move.PrepareChange.
func (g *Group) Resize(term uint64, nodeIDs []uint64, prepareChange func() error) error {
	var change *raftpb.Entry
	g.host.runOnEventLoop(func() { change = g.replica.PlanResize(term, nodeIDs) })
	if change == nil {
		return nil
	}
	if err := prepareChange(); err != nil {
		return err
	}
	return g.submitProposal(term, &replica.Proposal{Entry: change})
}

// ReadCommittedMembership is replica.Replica.GetCommittedMembership.
func (g *Group) ReadCommittedMembership() (membership *pb.Membership, err error) {
	g.host.runOnEventLoop(func() {
		if err = ErrStopped; !g.isStopped {
			membership, err = g.replica.GetCommittedMembership()
		}
	})
	return membership, err
}
