package coordinator

import (
	"context"
	"math"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/proto/pb"
)

var storeStateNames = map[placement.StoreState]string{
	placement.StoreLive: "live", placement.StoreSuspect: "suspect", placement.StoreDead: "dead", placement.StoreDraining: "draining",
}

// GetStatus implements pb.CoordinatorServer.
func (c *coordinator) GetStatus(context.Context, *pb.Empty) (*pb.ClusterStatus, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	if err := l.confirm(); err != nil {
		return nil, err
	}
	cluster := &pb.ClusterStatus{Shards: l.listShardStatuses(nil, math.MaxInt), SafePoint: l.collector.safePoint.Load(), Workers: l.workers.ListWorkers(time.Now())}
	hasReplicas := map[uint64]bool{}
	for _, shard := range cluster.Shards {
		for _, member := range shard.Report.Shard.Membership.Members {
			hasReplicas[member.NodeId] = true
		}
	}
	for _, store := range l.replica.getDirectory().GetStores() {
		status := &pb.StoreStatus{Store: store, State: storeStateNames[l.getStoreState(store)]}
		if store.IsLost {
			status.State = "lost"
			if !hasReplicas[store.NodeId] {
				continue
			}
		}
		l.mutex.Lock()
		status.Events = l.heartbeats[store.NodeId].events
		status.UptimeMs = l.heartbeats[store.NodeId].uptimeMilliseconds
		status.Usage = l.heartbeats[store.NodeId].usage
		l.mutex.Unlock()
		cluster.Stores = append(cluster.Stores, status)
	}
	for _, p := range c.peers.listPeers() {
		status := &pb.CoordinatorStatus{NodeId: p.identity.GetNodeId(), Address: p.address, State: "follower", Usage: p.identity.GetUsage()}
		switch member := l.replica.getMembership().FindNode(status.NodeId); {
		case status.NodeId == c.GetID():
			status.State = "leader"
		case !p.isUp || p.identity.ClusterId != c.GetClusterID():
			status.State = "down"
		case member == nil || member.IsLearner:
			status.State = "learner"
		}
		cluster.Coordinators = append(cluster.Coordinators, status)
	}
	return cluster, nil
}
