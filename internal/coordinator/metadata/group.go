package metadata

import (
	"github.com/cutwater/cutwater/proto/pb"
)

// GetMembership returns that of the coordinators.
func (s *State) GetMembership() *pb.Membership {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.stored.Membership
}

// DescribeGroup returns the applied membership in the form that stores keep.
func (s *State) DescribeGroup() *pb.CoordinatorGroup {
	return &pb.CoordinatorGroup{
		ClusterId: s.GetHistory().ClusterId, Generation: s.GetRebuild().GetGeneration(), MembershipVersion: s.GetMembership().Version,
	}
}

// GetRebuild returns nil unless v0.5.0 or earlier has replaced another group by this one.
func (s *State) GetRebuild() *pb.Rebuild {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.stored.Rebuild
}

// IsRecovering reports whether a recovery has created the cluster, and it has not served yet.
func (s *State) IsRecovering() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.stored.IsRecovering
}

// applyRebuild applies an entry that v0.5.0 or earlier has left in the log.
func (s *State) applyRebuild(rebuild *pb.Rebuild) {
	state := s.stored
	if rebuild.IsComplete {
		state.Rebuild = &pb.Rebuild{ClusterId: rebuild.ClusterId, Generation: state.Rebuild.GetGeneration(), IsComplete: true, Cutoffs: rebuild.Cutoffs}
	} else if !state.Rebuild.GetIsComplete() && state.Rebuild.GetGeneration() == rebuild.ReplacedGeneration {
		// Both must exceed what the former group reached. They count events, and the
		// generation counts milliseconds.
		state.Directory = &pb.Directory{Version: rebuild.Generation, Stores: state.Directory.GetStores()}
		state.LastShardId = max(state.LastShardId, rebuild.Generation)
		state.Rebuild = rebuild
	}
}
