package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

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

// MoveStep is the next step of a Move. If no field is set, the move has to wait.
type MoveStep struct {
	IsComplete bool
	// Change is an entry to propose.
	Change *raftpb.Entry
	// SuccessorNodeID is the node to which the leadership must first be transferred.
	SuccessorNodeID uint64
}

// PlanMove derives the step from the membership alone, so any leader can continue a move.
func (r *Replica) PlanMove(term uint64, move Move) (step MoveStep, err error) {
	l := r.findLeader(term)
	if l == nil {
		return step, ErrNotLeader
	}
	step.IsComplete = !r.membership.IsJoint() && r.membership.FindNode(move.FromNodeID) == nil &&
		(move.ToNodeID == 0 || isVoter(r.membership.FindNode(move.ToNodeID)))
	if !step.IsComplete {
		step.Change, step.SuccessorNodeID, err = l.planMoveStep(move)
	}
	return step, err
}

// findReplacedVoter returns the voter of membership that the learner of move replaces, or nil.
// A lost voter goes before a source that is not lost, since it raises the quorum and never votes.
func (l *leader) findReplacedVoter(membership *pb.Membership, move Move) (replaced *pb.Member) {
	source := membership.FindNode(move.FromNodeID)
	for _, member := range membership.Members {
		if isVoter(member) && member.ReplicaId != l.id.Replica && l.config.IsLost(member.NodeId) && (replaced == nil || member == source) {
			replaced = member
		}
	}
	if replaced == nil && isVoter(source) && membership.CountVoters() >= move.MinVoterCount {
		return source
	}
	return replaced
}

// planMoveStep returns no change if the move has to wait, or if the leadership must
// first go to successorNodeID.
func (l *leader) planMoveStep(move Move) (change *raftpb.Entry, successorNodeID uint64, err error) {
	next := l.membership.WithoutOutgoingVoter()
	if l.membership.IsJoint() {
		successorNodeID, _ = l.planRemoval(next)
		return nil, successorNodeID, nil
	}
	next.Version, next.Term = next.Version+1, l.term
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
	case slices.Contains(l.listCaughtUpReplicas(), added.ReplicaId):
		replaced := l.findReplacedVoter(next, move)
		if replaced == nil {
			added.IsLearner = false
			return newChange(raftpb.ConfChangeAddNode, added)
		}
		replaced.IsOutgoing, added.IsIncoming, added.IsLearner = true, true, false
		change = newJointEntry(next)
		if _, hasQuorum := l.planRemoval(next.WithoutOutgoingVoter()); !hasQuorum {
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
	if successorNodeID, hasQuorum := l.planRemoval(next); !hasQuorum || successorNodeID != 0 {
		return nil, successorNodeID, nil
	}
	return newChange(raftpb.ConfChangeRemoveNode, removed)
}

// planRemoval reports whether a quorum of next, the membership after a removal, has caught up.
// If so, and next lacks the leader, it also returns the node of the newest such voter.
func (l *leader) planRemoval(next *pb.Membership) (successorNodeID uint64, hasQuorum bool) {
	liveVoters := slices.DeleteFunc(l.listCaughtUpReplicas(), func(replicaID uint64) bool { return !isVoter(next.FindReplica(replicaID)) })
	hasQuorum = next.HasMemberQuorum(func(member *pb.Member) bool { return slices.Contains(liveVoters, member.ReplicaId) })
	if hasQuorum && next.FindReplica(l.id.Replica) == nil {
		successorNodeID = next.FindReplica(slices.Max(liveVoters)).NodeId
	}
	return successorNodeID, hasQuorum
}

// listCaughtUpReplicas returns the leader and the followers that keep up with it.
func (l *leader) listCaughtUpReplicas() []uint64 {
	var replicaIDs []uint64
	l.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if l.probe.IsActive(replicaID) && progress.State == tracker.StateReplicate && progress.Match+maxCaughtUpLag >= l.appliedIndex {
			replicaIDs = append(replicaIDs, replicaID)
		}
	})
	return replicaIDs
}
