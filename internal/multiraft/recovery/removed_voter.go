package recovery

import (
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// A round does not wait for a removed voter. That may not know of its removal, be a candidate, hold
// a vote that the recovering replica has forgotten, and get its other votes later. With a registry,
// no other candidate can win that term. Without one, two rules bound it:
//
//   - A replica raises its term to that of a pre-candidate before it answers. So no candidate's term
//     exceeds by more than one that of each replica in some quorum.
//   - Unless every peer would refuse the removed voter, the bound is one above the peers' terms.

// mayElectRemovedVoter reports whether a forgotten vote of self and that of a peer may yet elect a
// voter that the membership lacks. A peer with a command after the removal refuses it, since it lacks that.
func (r *round) mayElectRemovedVoter(self uint64) bool {
	hasRemoval := r.membership.NextReplicaId > uint64(len(r.membership.Members))+1
	return hasRemoval && !r.membership.FindReplica(self).IsLearner && slices.ContainsFunc(r.membership.Members, func(member *pb.Member) bool {
		reply := r.replies[member.ReplicaId]
		return !member.IsLearner && reply != nil && !reply.IsAbsent &&
			(!reply.HasCommandAfterMembership || reply.Membership.GetVersion() < r.membership.Version)
	})
}
