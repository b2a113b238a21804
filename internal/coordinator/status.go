package coordinator

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/directory"
	"github.com/cutwater/cutwater/internal/coordinator/membership"
	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/proto/pb"
)

var storeStateNames = map[placement.StoreState]string{
	placement.StoreLive: "live", placement.StoreSuspect: "suspect", placement.StoreDead: "dead", placement.StoreDraining: "draining",
}

// describeStoreState returns the value of pb.StoreStatus.State. hasReplicas includes those
// that a pending move may still add.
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
func (s server) GetStatus(context.Context, *pb.Empty) (*pb.ClusterStatus, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	if err := l.term.ConfirmLeadership(); err != nil {
		return nil, err
	}
	return s.buildStatus(l), nil
}

// buildStatus waits for no disk or peer, and so does not confirm the leadership.
func (c *coordinator) buildStatus(l *leader) *pb.ClusterStatus {
	cluster := &pb.ClusterStatus{History: l.term.State.GetHistory(), Shards: l.stores.ListShardStatuses(nil, math.MaxInt), Workers: l.workers.ListWorkers(time.Now())}
	l.collector.AddStatus(cluster)
	cluster.CoordinatorMembership, cluster.ReplicaCount = l.term.State.GetMembership(), uint32(c.config.ReplicaCount)
	cluster.IsLeaderNew, cluster.TimestampDelayMs = l.term.IsNew(), l.oracle.GetTimestampDelay().Milliseconds()
	cluster.LinkFaults = l.linkFaults.listFaults(time.Now())
	cluster.Gateways, cluster.MaintenanceWindows = l.gateways.listReports(time.Now()), l.term.State.ListMaintenanceWindows(l.term.Clock())
	stores, hasReplicas := l.term.State.GetDirectory().GetStores(), directory.CollectMemberNodeIDs(cluster.Shards)
	for _, store := range stores {
		if store.IsLost && !hasReplicas[store.NodeId] {
			continue
		}
		status := &pb.StoreStatus{Store: store, State: describeStoreState(store, l.stores.GetStoreState(store), hasReplicas[store.NodeId] || !store.HasNoPendingMove, cluster.IsLeaderNew)}
		if hasReplicas[store.NodeId] && l.stores.IsAddressTaken(store) {
			// A replacement is complete once no store has this state.
			status.State = "lost"
		}
		last := l.stores.GetHeartbeat(store.NodeId)
		status.Events, status.UptimeMs, status.Disk, status.Usage = last.Events, last.UptimeMilliseconds, last.Disk, last.Usage
		status.SlowCause, status.IsCatchingUp = l.balancer.GetSlowCause(store.NodeId), last.Health.IsCatchingUp
		if status.IsRunning() {
			status.Cpu, status.Load = last.CPU, l.balancer.GetStoreLoad(store.NodeId)
			status.StallCause, status.LaggingShardIds = last.StallCause, l.stores.ListLaggingShards(store.NodeId)
		}
		cluster.Stores = append(cluster.Stores, status)
	}
	cluster.Coordinators = c.listCoordinators(l.term.Group, cluster.CoordinatorMembership)
	return cluster
}

// listCoordinators describes the peers as their leader sees them, which it takes this node to be.
func (c *coordinator) listCoordinators(group *multiraft.Group, members *pb.Membership) (statuses []*pb.CoordinatorStatus) {
	peers := c.peers.ListPeers()
	for _, p := range peers {
		status := &pb.CoordinatorStatus{NodeId: p.Identity.GetNodeId(), Address: p.Address, State: "follower", Usage: p.Identity.GetUsage(), FailureDomain: p.Identity.GetFailureDomain()}
		if p.IsUp {
			status.StallCause, status.DiskWarning = p.Identity.StallCause, p.Identity.DiskWarning
			if status.StallCause == "" && slices.Contains(group.ListLaggingVoters(), status.NodeId) {
				status.StallCause = errLagging.Error()
			}
		}
		switch member := members.FindNode(status.NodeId); {
		case status.NodeId == c.node.GetID():
			status.State = "leader"
		case !p.IsUp || p.Identity.ClusterId != c.node.GetClusterID():
			status.State = "down"
		case member == nil || member.IsLearner:
			status.State = "learner"
		}
		statuses = append(statuses, status)
	}
	for _, nodeID := range membership.ListSurplusVoters(members, peers) {
		statuses = append(statuses, &pb.CoordinatorStatus{NodeId: nodeID, State: "down"})
	}
	return statuses
}

// listStoreWaits returns those of a recovery and of the stores' recent heartbeats, which only the leader has.
func (c *coordinator) listStoreWaits() (waits []*pb.RecoveryWait) {
	l, err := c.getLeader()
	if err != nil {
		return nil
	}
	waits = c.listReplicationWaits()
	for nodeID, last := range l.stores.CopyHeartbeats() {
		if len(last.RecoveryWaits) > 0 && l.stores.HasRecentHeartbeat(nodeID) {
			waits = append(waits, last.RecoveryWaits...)
		}
	}
	return waits
}
