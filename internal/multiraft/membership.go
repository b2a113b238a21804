package multiraft

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/cutwater/cutwater/proto/pb"
)

// maxCaughtUpLag is how many entries a follower may lack and still be promoted
// or be offered the leadership.
const maxCaughtUpLag = 256

// ErrTooFewVoters reports the refusal to remove a voter that the group needs.
var ErrTooFewVoters = errors.New("removal would leave too few voters")

// Move describes the replacement of one replica. Either node may be zero.
type Move struct {
	FromNodeID, ToNodeID uint64
	// MinVoterCount is the least number of voters that the move may leave.
	MinVoterCount int
	// IsFromDead reports that FromNodeID is not expected to return.
	IsFromDead bool
	// OfferLeadership, if set, reports whether a leaving leader may transfer the leadership to nodeID.
	OfferLeadership func(nodeID uint64) bool
}

// AdvanceMove takes the next step of a move, if it can: add a learner, promote it
// once it has caught up, hand over leadership if the leader is leaving, remove.
// A voter that is lost or dead is removed just before the promotion instead.
// The step follows from the membership alone, so any leader can continue a move.
// Call it until it reports that the move is complete.
func (g *Group) AdvanceMove(term uint64, move Move) (isComplete bool, err error) {
	var change *raftpb.ConfChange
	var successorNodeID uint64
	g.host.call(func() {
		if g.leadership == nil || g.leadership.term != term {
			err = ErrNotLeader
			return
		}
		isComplete = g.membership.FindNode(move.FromNodeID) == nil &&
			(move.ToNodeID == 0 || isVoter(g.membership.FindNode(move.ToNodeID)))
		if !isComplete {
			change, successorNodeID, err = g.planMoveStep(move)
		}
	})
	if successorNodeID != 0 && (move.OfferLeadership == nil || move.OfferLeadership(successorNodeID)) {
		g.TransferLeadership(successorNodeID)
	}
	if change == nil {
		return isComplete, err
	}
	isReplacement := change.GetType() == raftpb.ConfChangeRemoveNode && move.ToNodeID != 0
	if isReplacement {
		// A voter counts as live for a second after it has failed. A removal appended then
		// could be committed by its own source, and leave no quorum for the promotion.
		if err := g.ConfirmLeadership(term); err != nil {
			return false, err
		}
	}
	data, err := proto.Marshal(change)
	if err != nil {
		return false, err
	}
	err = g.submitProposal(term, &proposal{entry: &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data}})
	if errors.Is(err, ErrRejected) {
		return false, nil
	}
	if err == nil && isReplacement {
		// The group may lack a voter until the promotion, which therefore waits for no poll.
		return g.AdvanceMove(term, move)
	}
	return false, err
}

// findDeadVoter returns the voter to remove before the promotion of a move's learner, or nil.
// As a surplus voter it would raise the quorum, and so make the newest disk indispensable.
func (g *Group) findDeadVoter(move Move) *pb.Member {
	if g.membership.CountVoters() < move.MinVoterCount {
		return nil
	}
	var deadVoter *pb.Member
	for _, member := range g.membership.Members {
		isFrom := member.NodeId == move.FromNodeID
		// A source that has returned is removed last, or one more failure would end the quorum.
		isDead := (isFrom && move.IsFromDead && !g.probe.IsActive(member.ReplicaId)) || g.host.config.Owner.IsLost(member.NodeId)
		if isDead && !member.IsLearner && member.ReplicaId != g.id.Replica && (deadVoter == nil || isFrom) {
			deadVoter = member
		}
	}
	return deadVoter
}

func isVoter(member *pb.Member) bool { return member != nil && !member.IsLearner }

// planMoveStep returns no change if the move has to wait, or if the leadership must
// first go to successorNodeID.
func (g *Group) planMoveStep(move Move) (change *raftpb.ConfChange, successorNodeID uint64, err error) {
	next := g.membership.CloneVT()
	next.Version, next.Term = next.Version+1, g.leadership.term
	newChange := func(changeType raftpb.ConfChangeType, member *pb.Member) (*raftpb.ConfChange, uint64, error) {
		return &raftpb.ConfChange{Type: changeType.Enum(), NodeId: &member.ReplicaId, Context: pb.MustMarshal(next)}, 0, nil
	}
	caughtUp := g.listCaughtUpReplicas()
	removedNodeID, minVoterCount := move.FromNodeID, move.MinVoterCount
	switch added := next.FindNode(move.ToNodeID); {
	case move.ToNodeID == 0 || isVoter(added):
	case added == nil:
		added = &pb.Member{ReplicaId: next.NextReplicaId, NodeId: move.ToNodeID, IsLearner: true}
		next.Members = append(next.Members, added)
		next.NextReplicaId++
		return newChange(raftpb.ConfChangeAddLearnerNode, added)
	case slices.Contains(caughtUp, added.ReplicaId):
		if deadVoter := g.findDeadVoter(move); deadVoter != nil {
			removedNodeID, minVoterCount = deadVoter.NodeId, minVoterCount-1
			break
		}
		added.IsLearner = false
		return newChange(raftpb.ConfChangeAddNode, added)
	default:
		return nil, 0, nil
	}

	removed := next.FindNode(removedNodeID)
	next.Members = slices.DeleteFunc(next.Members, func(member *pb.Member) bool { return member == removed })
	if !removed.IsLearner && next.CountVoters() < max(minVoterCount, 1) {
		return nil, 0, fmt.Errorf("%w: %d remain of the required %d", ErrTooFewVoters, next.CountVoters(), minVoterCount)
	}
	liveVoters := slices.DeleteFunc(caughtUp, func(replicaID uint64) bool { return !isVoter(next.FindReplica(replicaID)) })
	if len(liveVoters) <= next.CountVoters()/2 {
		return nil, 0, nil
	}
	if removed.ReplicaId == g.id.Replica {
		return nil, next.FindReplica(liveVoters[len(liveVoters)-1]).NodeId, nil
	}
	return newChange(raftpb.ConfChangeRemoveNode, removed)
}

// commitRemoval lets a replica learn from a removed one, which has destroyed itself and no
// longer votes, that the removal is committed. If the leader is lost too, the old membership
// has no quorum to commit it again.
//
// A membership names its term, in which only one leader has appended. So the first entry
// that proposes it is the committed one or precedes that in the same log.
func (g *Group) commitRemoval(removedReplicaID uint64, committed *pb.Membership) {
	if committed.GetVersion() <= g.membership.Version || committed.FindReplica(removedReplicaID) != nil || g.leadership != nil {
		return
	}
	for index, last := g.appliedIndex+1, g.getLogState().Last.Index; index <= last; index++ {
		entries, err := g.host.config.Log.GetEntries(g.id, index, index+1, math.MaxUint64)
		if err != nil || entries[0].GetType() != raftpb.EntryConfChange || entries[0].GetTerm() != committed.Term {
			continue
		}
		if _, next, err := decodeMembershipChange(entries[0].Data); err == nil && next.EqualVT(committed) {
			if index > g.node.BasicStatus().GetCommit() {
				g.commitThrough(index, removedReplicaID)
			}
			return
		}
	}
}

// commitThrough raises the commit index as a heartbeat of leaderID would.
func (g *Group) commitThrough(index, leaderID uint64) {
	_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leaderID, Term: new(g.node.BasicStatus().GetTerm()), Commit: &index})
}

// listCaughtUpReplicas returns the leader and the followers that keep up with it.
func (g *Group) listCaughtUpReplicas() []uint64 {
	var replicaIDs []uint64
	g.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if g.probe.IsActive(replicaID) && progress.State == tracker.StateReplicate && progress.Match+maxCaughtUpLag >= g.appliedIndex {
			replicaIDs = append(replicaIDs, replicaID)
		}
	})
	return replicaIDs
}

// TransferLeadership offers the leadership to the voter on a node, and reports
// whether that voter is able to take it now.
func (g *Group) TransferLeadership(nodeID uint64) (isOffered bool) {
	g.host.call(func() {
		member := g.membership.FindNode(nodeID)
		if g.leadership != nil && isVoter(member) && slices.Contains(g.listCaughtUpReplicas(), member.ReplicaId) {
			g.node.TransferLeader(member.ReplicaId)
			g.markChanged()
			isOffered = true
		}
	})
	return isOffered
}

func newConfState(membership *pb.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.Members {
		if member.IsLearner {
			state.Learners = append(state.Learners, member.ReplicaId)
		} else {
			state.Voters = append(state.Voters, member.ReplicaId)
		}
	}
	return state
}
