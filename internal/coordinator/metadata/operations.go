package metadata

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// applyOperations applies the cluster version, the maintenance window, the outages and the events of command.
func (s *State) applyOperations(command *pb.CoordinatorCommand) {
	state := s.stored
	state.ClusterVersion = max(state.ClusterVersion, command.ClusterVersion)
	if window := command.MaintenanceWindow; window != nil {
		others := slices.DeleteFunc(slices.Clone(state.MaintenanceWindows), func(other *pb.MaintenanceWindow) bool { return other.FailureDomain == window.FailureDomain })
		state.MaintenanceWindows = slices.Concat(others, []*pb.MaintenanceWindow{window})
	}
	if command.StoreOutages != nil {
		state.StoreOutages = command.StoreOutages
	}
	s.Events.Append(command.EventLog)
}

// GetClusterVersion returns the finalized cluster version.
func (s *State) GetClusterVersion() uint32 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return migration.ResolveClusterVersion(s.stored.ClusterVersion)
}

// ListMaintenanceWindows returns those that have not ended at now.
func (s *State) ListMaintenanceWindows(now time.Time) []*pb.MaintenanceWindow {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(s.stored.MaintenanceWindows), func(window *pb.MaintenanceWindow) bool { return window.EndMs <= now.UnixMilli() })
}

// GetMaintenanceEnd returns the end of the last window of failureDomain, or the zero time.
func (s *State) GetMaintenanceEnd(failureDomain string) time.Time {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, window := range s.stored.MaintenanceWindows {
		if window.FailureDomain == failureDomain {
			return time.UnixMilli(window.EndMs)
		}
	}
	return time.Time{}
}

// GetStoreOutages returns nil before a leader has stored any.
func (s *State) GetStoreOutages() *pb.StoreOutages {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.stored.StoreOutages
}
