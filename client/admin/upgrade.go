package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrRefused reports an operator call that is invalid, or that the cluster's state does not allow.
var ErrRefused = errors.New("refused")

const statusPollInterval = 200 * time.Millisecond

// UpgradeStatus describes the progress of a rolling upgrade.
type UpgradeStatus struct {
	// ClusterVersion is the finalized version, as which all nodes behave.
	ClusterVersion uint32 `json:"cluster_version"`
	// PendingShardCount counts the shards whose leader has not reported that version in its log.
	PendingShardCount int         `json:"pending_shards"`
	Nodes             []NodeBuild `json:"nodes"`
}

// NodeBuild describes the binary with which a node last reported to the coordinators' leader. Release
// and MaxClusterVersion are zero if it has not.
type NodeBuild struct {
	Role              string `json:"role"`
	Name              string `json:"name"`
	IsRunning         bool   `json:"running"`
	Release           string `json:"release"`
	MaxClusterVersion uint32 `json:"max_cluster_version"`
}

// GetUpgradeStatus waits for no shard.
func (c *Client) GetUpgradeStatus(ctx context.Context) (*UpgradeStatus, error) {
	cluster, err := c.waitForStatus(ctx, func(*pb.ClusterStatus) bool { return true })
	if err != nil {
		return nil, err
	}
	return newUpgradeStatus(cluster), nil
}

// FinalizeUpgrade raises the cluster version to that of the coordinators and the running stores, which
// rules out a rollback. It fails with ErrRefused while one of them or a gateway lacks that version,
// or every worker of the link index would be left idle for the lack of it.
// It returns once each shard with a running quorum has activated that version.
func (c *Client) FinalizeUpgrade(ctx context.Context) (*UpgradeStatus, error) {
	if _, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.FinalizeUpgrade, &pb.Empty{}); err != nil {
		return nil, convertRefusal(err)
	}
	cluster, err := c.waitForStatus(ctx, func(cluster *pb.ClusterStatus) bool {
		isRunning := map[uint64]bool{}
		for _, store := range cluster.Stores {
			isRunning[store.Store.NodeId] = store.IsRunning()
		}
		return !slices.ContainsFunc(listPendingShards(cluster), func(shard *pb.ShardStatus) bool {
			return shard.Report.Shard.Membership.HasQuorum(func(nodeID uint64) bool { return isRunning[nodeID] })
		})
	})
	if err != nil {
		return nil, fmt.Errorf("the version is finalized, but not every shard has activated it: %w", err)
	}
	return newUpgradeStatus(cluster), nil
}

func convertRefusal(err error) error {
	if status.Code(err) == codes.FailedPrecondition {
		return fmt.Errorf("%w: %s", ErrRefused, status.Convert(err).Message())
	}
	return err
}

// waitForStatus returns the first status that has the heartbeats of all running stores, and satisfies isExpected.
func (c *Client) waitForStatus(ctx context.Context, isExpected func(*pb.ClusterStatus) bool) (*pb.ClusterStatus, error) {
	for {
		cluster, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.GetStatus, &pb.Empty{})
		if err != nil || (!cluster.IsLeaderNew && isExpected(cluster)) {
			return cluster, err
		}
		if err := rpc.Sleep(ctx, statusPollInterval); err != nil {
			return nil, err
		}
	}
}

func listPendingShards(cluster *pb.ClusterStatus) []*pb.ShardStatus {
	return slices.DeleteFunc(slices.Clone(cluster.Shards), func(shard *pb.ShardStatus) bool {
		return migration.ResolveClusterVersion(shard.Report.ClusterVersion) >= cluster.History.ClusterVersion
	})
}

func newUpgradeStatus(cluster *pb.ClusterStatus) *UpgradeStatus {
	upgrade := &UpgradeStatus{ClusterVersion: cluster.History.ClusterVersion, PendingShardCount: len(listPendingShards(cluster))}
	// A worker has a status for each of its observers.
	isListed := map[NodeBuild]bool{}
	addNode := func(role, name string, isRunning bool, build *pb.Build) {
		if node := (NodeBuild{role, name, isRunning, build.GetRelease(), build.GetMaxClusterVersion()}); !isListed[node] {
			upgrade.Nodes, isListed[node] = append(upgrade.Nodes, node), true
		}
	}
	for _, coordinator := range cluster.Coordinators {
		addNode("coordinator", coordinator.GetName(), coordinator.IsRunning(), coordinator.Usage.GetBuild())
	}
	sortStoresByName(cluster.Stores)
	for _, store := range cluster.Stores {
		addNode("store", store.Store.Name, store.IsRunning(), store.Usage.GetBuild())
	}
	for _, worker := range cluster.Workers {
		addNode("worker", worker.Name, true, worker.Usage.GetBuild())
	}
	for _, gateway := range cluster.Gateways {
		addNode("gateway", gateway.Name, true, gateway.Build)
	}
	return upgrade
}
