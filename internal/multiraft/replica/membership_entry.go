package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/cutwater/cutwater/proto/pb"
)

func isVoter(member *pb.Member) bool { return member != nil && !member.IsLearner }

func isChangeEntry(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }

// newChangeEntry panics if change lacks a required field, of which Raft's changes have none.
func newChangeEntry(entryType raftpb.EntryType, change proto.Message) *raftpb.Entry {
	data, err := proto.Marshal(change)
	if err != nil {
		panic(err)
	}
	return &raftpb.Entry{Type: entryType.Enum(), Data: data}
}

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

// DecodeMembershipChange returns Raft's change in entry, and the membership that it proposes.
func DecodeMembershipChange(entry *raftpb.Entry) (raftpb.ConfChangeI, *pb.Membership, error) {
	var change interface {
		raftpb.ConfChangeI
		proto.Message
		GetContext() []byte
	} = &raftpb.ConfChange{}
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		change = &raftpb.ConfChangeV2{}
	}
	membership := &pb.Membership{}
	if err := errors.Join(proto.Unmarshal(entry.Data, change), membership.UnmarshalVT(change.GetContext())); err != nil {
		return nil, nil, fmt.Errorf("decode membership change: %w", err)
	}
	return change, membership, nil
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
