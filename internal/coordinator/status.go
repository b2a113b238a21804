package coordinator

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/timing"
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
func (c *coordinator) GetStatus(context.Context, *pb.Empty) (*pb.ClusterStatus, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	if err := l.confirm(); err != nil {
		return nil, err
	}
	return l.buildStatus(), nil
}

// buildStatus waits for no disk or peer, and so does not confirm the leadership.
func (l *leader) buildStatus() *pb.ClusterStatus {
	c := l.coordinator
	cluster := &pb.ClusterStatus{History: l.getHistory(), Shards: l.listShardStatuses(nil, math.MaxInt), SafePoint: l.collector.safePoint.Load(), Pins: l.collector.pins.listHolding(), Workers: l.workers.ListWorkers(time.Now())}
	cluster.ImportedRestoreTimestamp = l.replica.getImportedRestoreTimestamp()
	cluster.CoordinatorMembership = l.replica.getMembership()
	cluster.IsLeaderNew = time.Since(l.startTime) < timing.StoreSuspectTimeout
	cluster.LinkFaults = l.linkFaults.listFaults(time.Now())
	stores, hasReplicas := l.replica.getDirectory().GetStores(), collectMemberNodeIDs(cluster.Shards)
	cluster.Stores = listUnknownStores(stores, hasReplicas)
	for _, store := range stores {
		if store.IsLost && !hasReplicas[store.NodeId] {
			continue
		}
		status := &pb.StoreStatus{Store: store, State: describeStoreState(store, l.getStoreState(store), hasReplicas[store.NodeId] || !store.HasNoPendingMove, cluster.IsLeaderNew)}
		if hasReplicas[store.NodeId] && l.isAddressTaken(store) {
			// A replacement is complete once no store has this state.
			status.State = "lost"
		}
		l.mutex.Lock()
		status.SlowCause = l.slowCauses[store.NodeId]
		status.Events = l.heartbeats[store.NodeId].events
		status.UptimeMs = l.heartbeats[store.NodeId].uptimeMilliseconds
		status.Disk = l.heartbeats[store.NodeId].disk
		status.Usage = l.heartbeats[store.NodeId].usage
		l.mutex.Unlock()
		cluster.Stores = append(cluster.Stores, status)
	}
	peers := c.peers.listPeers()
	for _, p := range peers {
		status := &pb.CoordinatorStatus{NodeId: p.identity.GetNodeId(), Address: p.address, State: "follower", Usage: p.identity.GetUsage()}
		if p.isUp {
			status.StallCause = p.identity.StallCause
		}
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
	for _, nodeID := range listSurplusVoters(l.replica.getMembership(), peers) {
		cluster.Coordinators = append(cluster.Coordinators, &pb.CoordinatorStatus{NodeId: nodeID, State: "down"})
	}
	return cluster
}

// collectMemberNodeIDs returns the set of the stores that have a voter or a learner.
func collectMemberNodeIDs(shards []*pb.ShardStatus) map[uint64]bool {
	isMember := map[uint64]bool{}
	for _, shard := range shards {
		for _, member := range shard.Report.Shard.Membership.Members {
			isMember[member.NodeId] = true
		}
	}
	return isMember
}

// listUnknownStores describes the members of shards that have not reported since a rebuild.
// Placement counts them as dead.
func listUnknownStores(stores []*pb.StoreRecord, hasReplicas map[uint64]bool) (statuses []*pb.StoreStatus) {
	for _, nodeID := range slices.Sorted(maps.Keys(hasReplicas)) {
		if findStore(stores, nodeID) == nil {
			statuses = append(statuses, &pb.StoreStatus{Store: &pb.StoreRecord{NodeId: nodeID, Name: formatNodeID(nodeID)}, State: storeStateNames[placement.StoreDead]})
		}
	}
	return statuses
}

// formatNodeID returns the form in which commands print and accept an ID.
func formatNodeID(nodeID uint64) string { return fmt.Sprintf("%016x", nodeID) }
