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

// describeStoreState returns the value of pb.StoreStatus.State.
func describeStoreState(store *pb.StoreRecord, state placement.StoreState, hasReplicas, isLeaderNew bool) string {
	switch {
	case store.IsLost:
		return "lost"
	case store.IsDraining && !hasReplicas:
		// It no longer matters whether the store runs.
		return "drained"
	case state == placement.StoreSuspect && isLeaderNew:
		return "unknown"
	default:
		return storeStateNames[state]
	}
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
	cluster := &pb.ClusterStatus{History: l.getHistory(), Shards: l.listShardStatuses(nil, math.MaxInt), SafePoint: l.collector.safePoint.Load(), Pins: l.collector.pins.listHolding(), Workers: l.workers.ListWorkers(time.Now())}
	cluster.IsLeaderNew = time.Since(l.startTime) < suspectTimeout
	cluster.LinkFaults = l.linkFaults.listFaults(time.Now())
	hasReplicas := map[uint64]bool{}
	for _, shard := range cluster.Shards {
		for _, member := range shard.Report.Shard.Membership.Members {
			hasReplicas[member.NodeId] = true
		}
	}
	for _, store := range l.replica.getDirectory().GetStores() {
		if store.IsLost && !hasReplicas[store.NodeId] {
			continue
		}
		status := &pb.StoreStatus{Store: store, State: describeStoreState(store, l.getStoreState(store), hasReplicas[store.NodeId], cluster.IsLeaderNew)}
		l.mutex.Lock()
		status.SlowCause = l.slowCauses[store.NodeId]
		status.Events = l.heartbeats[store.NodeId].events
		status.UptimeMs = l.heartbeats[store.NodeId].uptimeMilliseconds
		status.Disk = l.heartbeats[store.NodeId].disk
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
