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
	// PrepareChange, if set, must succeed before each change is proposed, except for the end of a
	// joint membership. The change has no effect if the membership has changed meanwhile.
	PrepareChange func() error
}

// AdvanceMove takes the next step of a move, if it can: add a learner, make it a voter
// once it has caught up, hand over leadership if the leader is leaving, remove.
// A learner that replaces a voter does so through a joint membership.
// The step follows from the membership alone, so any leader can continue a move.
// Call it until it reports that the move is complete.
func (g *Group) AdvanceMove(term uint64, move Move) (isComplete bool, err error) {
	var change *raftpb.Entry
	var successorNodeID uint64
	g.host.call(func() {
		if g.leadership == nil || g.leadership.term != term {
			err = ErrNotLeader
			return
		}
		isComplete = !g.membership.IsJoint() && g.membership.FindNode(move.FromNodeID) == nil &&
			(move.ToNodeID == 0 || isVoter(g.membership.FindNode(move.ToNodeID)))
		if !isComplete {
			change, successorNodeID, err = g.planMoveStep(move)
		}
	})
	if successorNodeID != 0 {
		g.transferBeforeRemoval(successorNodeID)
	}
	if change == nil {
		return isComplete, err
	}
	if move.PrepareChange != nil {
		if err := move.PrepareChange(); err != nil {
			return false, err
		}
	}
	if err = g.submitProposal(term, &proposal{entry: change}); errors.Is(err, ErrRejected) {
		return false, nil
	}
	return false, err
}

// findReplacedVoter returns the voter of membership that the learner of move replaces, or nil.
// A lost voter goes before a source that is not lost, since it raises the quorum and never votes.
func (g *Group) findReplacedVoter(membership *pb.Membership, move Move) (replaced *pb.Member) {
	source := membership.FindNode(move.FromNodeID)
	for _, member := range membership.Members {
		if isVoter(member) && member.ReplicaId != g.id.Replica && g.host.config.Owner.IsLost(member.NodeId) && (replaced == nil || member == source) {
			replaced = member
		}
	}
	if replaced == nil && isVoter(source) && membership.CountVoters() >= move.MinVoterCount {
		return source
	}
	return replaced
}

func isVoter(member *pb.Member) bool { return member != nil && !member.IsLearner }

// planMoveStep returns no change if the move has to wait, or if the leadership must
// first go to successorNodeID.
func (g *Group) planMoveStep(move Move) (change *raftpb.Entry, successorNodeID uint64, err error) {
	next := g.membership.WithoutOutgoingVoter()
	if g.membership.IsJoint() {
		successorNodeID, _ = g.planRemoval(next)
		return nil, successorNodeID, nil
	}
	next.Version, next.Term = next.Version+1, g.leadership.term
	newChange := func(changeType raftpb.ConfChangeType, member *pb.Member) (*raftpb.Entry, uint64, error) {
		return newChangeEntry(raftpb.EntryConfChange, &raftpb.ConfChange{Type: changeType.Enum(), NodeId: &member.ReplicaId, Context: pb.MustMarshal(next)}), 0, nil
	}
	switch added := next.FindNode(move.ToNodeID); {
	case move.ToNodeID == 0 || isVoter(added):
	case added == nil:
		added = &pb.Member{ReplicaId: next.NextReplicaId, NodeId: move.ToNodeID, IsLearner: true}
		next.Members = append(next.Members, added)
		next.NextReplicaId++
		return newChange(raftpb.ConfChangeAddLearnerNode, added)
	case slices.Contains(g.listCaughtUpReplicas(), added.ReplicaId):
		replaced := g.findReplacedVoter(next, move)
		if replaced == nil {
			added.IsLearner = false
			return newChange(raftpb.ConfChangeAddNode, added)
		}
		replaced.IsOutgoing, added.IsIncoming, added.IsLearner = true, true, false
		change = newJointEntry(next)
		if _, hasQuorum := g.planRemoval(next.WithoutOutgoingVoter()); !hasQuorum {
			return nil, 0, nil
		}
		return change, 0, nil
	default:
		return nil, 0, nil
	}

	removed := next.FindNode(move.FromNodeID)
	next.Members = slices.DeleteFunc(next.Members, func(member *pb.Member) bool { return member == removed })
	if !removed.IsLearner && next.CountVoters() < max(move.MinVoterCount, 1) {
		return nil, 0, fmt.Errorf("%w: %d remain of the required %d", ErrTooFewVoters, next.CountVoters(), move.MinVoterCount)
	}
	if successorNodeID, hasQuorum := g.planRemoval(next); !hasQuorum || successorNodeID != 0 {
		return nil, successorNodeID, nil
	}
	return newChange(raftpb.ConfChangeRemoveNode, removed)
}

// planRemoval reports whether a quorum of next, the membership after a removal, has caught up.
// If so, and next lacks the leader, it also returns the node of the newest such voter.
func (g *Group) planRemoval(next *pb.Membership) (successorNodeID uint64, hasQuorum bool) {
	liveVoters := slices.DeleteFunc(g.listCaughtUpReplicas(), func(replicaID uint64) bool { return !isVoter(next.FindReplica(replicaID)) })
	hasQuorum = next.HasMemberQuorum(func(member *pb.Member) bool { return slices.Contains(liveVoters, member.ReplicaId) })
	if hasQuorum && next.FindReplica(g.id.Replica) == nil {
		successorNodeID = next.FindReplica(slices.Max(liveVoters)).NodeId
	}
	return successorNodeID, hasQuorum
}

// newChangeEntry panics if change lacks a required field, of which Raft's changes have none.
func newChangeEntry(entryType raftpb.EntryType, change proto.Message) *raftpb.Entry {
	data, err := proto.Marshal(change)
	if err != nil {
		panic(err)
	}
	return &raftpb.Entry{Type: entryType.Enum(), Data: data}
}

func isChangeEntry(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }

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
		if err != nil || !isChangeEntry(entries[0]) || entries[0].GetTerm() != committed.Term {
			continue
		}
		if _, next, err := decodeMembershipChange(entries[0]); err == nil && next.EqualVT(committed) {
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

func newConfState(membership *pb.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.Members {
		if member.IsLearner {
			state.Learners = append(state.Learners, member.ReplicaId)
			continue
		}
		if !member.IsOutgoing {
			state.Voters = append(state.Voters, member.ReplicaId)
		}
		if !member.IsIncoming && membership.IsJoint() {
			state.VotersOutgoing = append(state.VotersOutgoing, member.ReplicaId)
		}
	}
	return state
}
