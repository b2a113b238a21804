package coordinator

import (
	"context"
	"math"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/proto/pb"
)

// LocateShards implements pb.CoordinatorServer. The answer is a hint: each store
// checks that it leads the rows of a request.
func (c *coordinator) LocateShards(_ context.Context, request *pb.LocateShardsRequest) (*pb.LocateShardsResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	response := &pb.LocateShardsResponse{}
	for _, shard := range l.listShardStatuses(request.Start, int(request.Limit)) {
		response.Locations = append(response.Locations, &pb.ShardLocation{Shard: shard.Report.Shard, LeaderNodeId: shard.LeaderNodeId})
	}
	response.Directory = l.getNewerDirectory(request.DirectoryVersion)
	return response, nil
}

// AllocateShardID implements pb.CoordinatorServer.
func (c *coordinator) AllocateShardID(context.Context, *pb.Empty) (*pb.AllocateShardIDResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	var shardID uint64
	if err := l.propose(&pb.CoordinatorCommand{AllocatesShardId: true}, &shardID); err != nil {
		return nil, err
	}
	return &pb.AllocateShardIDResponse{ShardId: shardID}, nil
}

// listShardStatuses joins the shard map with what the leaders last reported.
func (l *leader) listShardStatuses(row []byte, limit int) []*pb.ShardStatus {
	shards := l.replica.listShards(row, limit)
	statuses := make([]*pb.ShardStatus, len(shards))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, shard := range shards {
		statuses[index] = l.reports[shard.Id]
		if reported := statuses[index].GetReport().GetShard(); reported == nil || shard.Supersedes(reported) || reported.Supersedes(shard) {
			statuses[index] = &pb.ShardStatus{Report: &pb.ShardReport{Shard: shard}}
		}
	}
	return statuses
}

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
			if status.State = "lost"; !hasReplicas[store.NodeId] {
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
