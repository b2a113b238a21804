package store

import (
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// activateClusterVersion proposes the store's cluster version to each led shard with an earlier one.
func (s *store) activateClusterVersion(pass leader.MaintenancePass) {
	version := s.node.GetClusterVersion()
	for _, l := range pass.Leaders {
		if pass.IsFull && migration.ResolveClusterVersion(l.Replica.GetState().ClusterVersion) < version {
			l.StartJob(leader.JobActivateVersion, func() {
				// The next pass repeats after a failure.
				_ = l.Propose(&pb.Command{Effect: &pb.Command_ClusterVersion{ClusterVersion: version}})
			})
		}
	}
}
