package coordinator

import (
	"context"
	"regexp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/upgrade"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// FinalizeUpgrade implements pb.CoordinatorServer. A node that is rolled back during the call exits.
func (s server) FinalizeUpgrade(context.Context, *pb.Empty) (*pb.Empty, error) {
	return s.callWithCompleteStatus(func(l *leader, cluster *pb.ClusterStatus) error {
		version, err := upgrade.SelectFinalVersion(cluster, s.node.WorkerRequirements)
		if err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
		return l.raiseClusterVersion(version)
	})
}

// earlierGatewayHolderPattern matches the pins that a gateway of v0.4.0 takes before a backup, a change feed,
// an export or a step of a revert. Only that holder distinguishes it from a Go program of v0.4.0.
var earlierGatewayHolderPattern = regexp.MustCompile(`^(/v1/(backup/begin|changes|export|export/\S+) from |a revert, in )`)

// checkPinHolder refuses those pins at cluster version 8. That gateway does not mark the schema version of
// a backup, partitions a feed by another rule, exports other rows, and reverts no digest or not-modified record.
func (l *leader) checkPinHolder(request *pb.PinRequest) error {
	if version := l.term.State.GetClusterVersion(); version >= migration.ClusterVersion8 && request.Timestamp != 0 && earlierGatewayHolderPattern.MatchString(request.Holder) {
		// v0.4.0 reports FailedPrecondition as an expired snapshot, and retries each other code.
		return status.Errorf(codes.NotFound, "the cluster has version %d, so a gateway of v0.4.0 cannot serve backups, change feeds, exports or reverts; upgrade this gateway, or use another", version)
	}
	return nil
}

func (l *leader) raiseClusterVersion(version uint32) error {
	if version <= l.term.State.GetClusterVersion() {
		return nil
	}
	return l.term.Propose(&pb.CoordinatorCommand{ClusterVersion: version})
}

// adoptClusterVersion sets the version of a new cluster before its first shard, and restores that of
// a rebuilt group from an admitted store, which reports only a finalized version.
func (c *coordinator) adoptClusterVersion(l *leader, request *pb.HeartbeatRequest) error {
	if state := l.term.State; state.GetFirstShard() == nil && state.GetRebuild() == nil {
		return l.raiseClusterVersion(upgrade.SelectInitialVersion(c.buildStatus(l).Coordinators))
	}
	return l.raiseClusterVersion(request.ClusterVersion)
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
