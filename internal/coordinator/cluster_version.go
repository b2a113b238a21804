package coordinator

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/upgrade"
	"github.com/cutwater/cutwater/proto/pb"
)

// FinalizeUpgrade implements pb.CoordinatorServer. A node that is rolled back during the call exits.
func (s server) FinalizeUpgrade(context.Context, *pb.Empty) (*pb.Empty, error) {
	return s.callWithCompleteStatus(func(l *leader, cluster *pb.ClusterStatus) error {
		version, err := upgrade.SelectFinalVersion(cluster)
		if err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
		return l.raiseClusterVersion(version)
	})
}

func (l *leader) raiseClusterVersion(version uint32) error {
	if version <= l.term.State.GetClusterVersion() {
		return nil
	}
	return l.term.Propose(&pb.CoordinatorCommand{ClusterVersion: version})
}

// setInitialClusterVersion sets the version of a new cluster before its first shard.
func (c *coordinator) setInitialClusterVersion(l *leader) error {
	if l.term.State.HasShards() {
		return nil
	}
	return l.raiseClusterVersion(upgrade.SelectInitialVersion(c.buildStatus(l).Coordinators))
}

// learnClusterVersion records the version of the peers before this node votes, since its disk may be old.
func (c *coordinator) learnClusterVersion() error {
	var version uint32
	for _, p := range c.peers.ListPeers() {
		if p.Identity.GetClusterId() == c.node.GetClusterID() {
			version = max(version, p.Identity.ClusterVersion)
		}
	}
	return c.node.RaiseClusterVersion(version)
}
