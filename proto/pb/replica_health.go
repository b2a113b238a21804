package pb

import (
	"fmt"
	"slices"
)

// DescribeStall returns why a running store has replicas that cannot commit, or "".
func (s *StoreStatus) DescribeStall() string {
	if s.GetStallCause() == "" && len(s.GetLaggingShardIds()) > 0 {
		return fmt.Sprintf("%d of its replicas lack entries that their leaders committed seconds ago", len(s.LaggingShardIds))
	}
	return s.GetStallCause()
}

// ReplicaHealth tells which replicas of a ClusterStatus can commit. It is keyed by node ID.
type ReplicaHealth map[uint64]*StoreStatus

// NewReplicaHealth indexes the stores of cluster.
func NewReplicaHealth(cluster *ClusterStatus) ReplicaHealth {
	health := make(ReplicaHealth, len(cluster.Stores))
	for _, store := range cluster.Stores {
		health[store.Store.NodeId] = store
	}
	return health
}

// CanCommit reports whether the replica of shardID on the store nodeID would acknowledge a new entry promptly.
func (h ReplicaHealth) CanCommit(shardID, nodeID uint64) bool {
	return h.isRunning(nodeID) && !h.isStalled(shardID, nodeID)
}

// HasDiskSpace reports whether the store nodeID runs, stalled or not, and its disk is not full.
func (h ReplicaHealth) HasDiskSpace(nodeID uint64) bool {
	return h.isRunning(nodeID) && h[nodeID].Disk.GetLevel() <= DiskStatus_LOW
}

func (h ReplicaHealth) isRunning(nodeID uint64) bool {
	return h[nodeID] != nil && h[nodeID].IsRunning()
}

func (h ReplicaHealth) isStalled(shardID, nodeID uint64) bool {
	_, isLagging := slices.BinarySearch(h[nodeID].GetLaggingShardIds(), shardID)
	return isLagging || h[nodeID].GetStallCause() != ""
}

// IsUnderReplicated reports whether shard has fewer than replicaCount voters on running stores.
func (h ReplicaHealth) IsUnderReplicated(shard *ShardDescriptor, replicaCount uint32) bool {
	var runningCount uint32
	for _, member := range shard.Membership.Members {
		if !member.IsLearner && h.isRunning(member.NodeId) {
			runningCount++
		}
	}
	return runningCount < replicaCount
}

// HasStalledQuorum reports whether shard needs a running voter that cannot commit. Its leader may then
// still respond to requests that write nothing.
func (h ReplicaHealth) HasStalledQuorum(shard *ShardDescriptor) bool {
	return slices.ContainsFunc(shard.Membership.Members, func(member *Member) bool { return !member.IsLearner && h.isStalled(shard.Id, member.NodeId) }) &&
		!shard.Membership.HasQuorum(func(nodeID uint64) bool { return h.CanCommit(shard.Id, nodeID) })
}

// HasStalledCoordinatorQuorum reports whether membership needs a running voter that cannot commit. Its
// leader keeps its term, since a follower acknowledges heartbeats without its disk, but no shard can commit.
func HasStalledCoordinatorQuorum(membership *Membership, coordinators []*CoordinatorStatus) bool {
	hasStalledVoter, canCommit := false, map[uint64]bool{}
	for _, coordinator := range coordinators {
		if member := membership.FindNode(coordinator.NodeId); member != nil && !member.IsLearner && coordinator.IsRunning() {
			hasStalledVoter = hasStalledVoter || coordinator.StallCause != ""
			canCommit[coordinator.NodeId] = coordinator.StallCause == ""
		}
	}
	return hasStalledVoter && !membership.HasQuorum(func(nodeID uint64) bool { return canCommit[nodeID] })
}
