package replica

import "github.com/cutwater/cutwater/proto/pb"

// The membership on a disk that was rolled back may be any earlier one, and so may that of
// each peer that it names. So a replica recovers only under a membership that a source outside
// its disk has confirmed. Two rules keep that source current:
//
//   - A leader appends nothing after a change until it has applied the change. So each replica
//     that acknowledges a later entry has stored the commit index of the change.
//   - With a registry, a replica neither requests votes nor appends a proposal under a membership
//     that the source lacks.

func (s *raftState) callMembershipSource(onDone func(current *pb.Membership)) {
	output, appliedVersion := s.getOutput(), s.membership.Version
	output.MembershipRequests = append(output.MembershipRequests, func(current *pb.Membership) {
		s.markChanged()
		s.registeredVersion = max(s.registeredVersion, appliedVersion)
		onDone(current)
	})
}

// registerMembership reports whether a quorum may form under the applied membership.
// Otherwise it starts the registration.
func (s *raftState) registerMembership() (isRegistered bool) {
	if !s.config.HasRegistry || !s.config.HasMembershipSource || s.registeredVersion >= s.membership.Version {
		return true
	}
	if !s.isRegisteringMembership {
		s.isRegisteringMembership = true
		s.callMembershipSource(func(*pb.Membership) {
			s.isRegisteringMembership = false
			s.onMembershipRegistered()
		})
	}
	return false
}

// GetCommittedMembership returns the newest membership that the replica has stored as
// committed, applied or not. It is for a state machine that rejects no change.
func (r *Replica) GetCommittedMembership() (*pb.Membership, error) {
	memberships, err := r.log.tail.listMemberships(r.membership, r.log.getStoredState().HardState.Commit)
	if err != nil {
		return nil, err
	}
	return memberships[len(memberships)-1], nil
}
