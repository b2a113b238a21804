// Package maintenance decides whether a failure domain may be taken down. It has no I/O or clock.
package maintenance

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// MaxDuration bounds the time for which one mistaken command can suspend rebuilds.
const MaxDuration = 7 * 24 * time.Hour

// CheckRequest fails unless request is valid. A window must leave a quorum of the coordinators
// and of each shard able to commit outside all windows, unless all nodes of its domain are down already.
// Nor may it take the quorum with disk space from a shard that has one.
func CheckRequest(cluster *pb.ClusterStatus, request *pb.MaintenanceRequest) error {
	domain := request.FailureDomain
	if request.DurationMs < 0 || request.DurationMs > MaxDuration.Milliseconds() {
		return fmt.Errorf("duration is %s, expected at most %s", time.Duration(request.DurationMs)*time.Millisecond, MaxDuration)
	}
	hasWindow := map[string]bool{}
	for _, window := range cluster.MaintenanceWindows {
		hasWindow[window.FailureDomain] = true
	}
	isKnownDomain, isStopping, isRemaining := map[string]bool{}, map[uint64]bool{}, map[uint64]bool{}
	addNode := func(nodeID uint64, nodeDomain string, isRunning bool) {
		isKnownDomain[nodeDomain] = true
		isStopping[nodeID] = isRunning && nodeDomain == domain
		isRemaining[nodeID] = isRunning && nodeDomain != domain && !hasWindow[nodeDomain]
	}
	for _, store := range cluster.Stores {
		addNode(store.Store.NodeId, store.Store.ResolveFailureDomain(), store.IsRunning())
		isRemaining[store.Store.NodeId] = isRemaining[store.Store.NodeId] && !store.IsCatchingUp
	}
	for _, coordinator := range cluster.Coordinators {
		addNode(coordinator.NodeId, coordinator.FailureDomain, coordinator.IsRunning())
		isRemaining[coordinator.NodeId] = isRemaining[coordinator.NodeId] && coordinator.StallCause == ""
	}
	delete(isKnownDomain, "")
	if !isKnownDomain[domain] && !hasWindow[domain] {
		return fmt.Errorf("no node has the failure domain %.100q, expected one of %.500s", domain, fmt.Sprintf("%q", slices.Sorted(maps.Keys(isKnownDomain))))
	}
	losesQuorum := func(membership *pb.Membership, canCommit func(nodeID uint64) bool) bool {
		return request.DurationMs > 0 && slices.ContainsFunc(membership.Members, func(member *pb.Member) bool { return isStopping[member.NodeId] }) &&
			!membership.HasQuorum(func(nodeID uint64) bool { return isRemaining[nodeID] && canCommit(nodeID) })
	}
	const advice = "start the nodes that are down, wait until all nodes are ready and status lists none as stalled, and end the other windows"
	if losesQuorum(cluster.CoordinatorMembership, func(uint64) bool { return true }) {
		return fmt.Errorf("the coordinators have no quorum without failure domain %q; %s", domain, advice)
	}
	health := pb.NewReplicaHealth(cluster)
	for _, status := range cluster.Shards {
		shard := status.Report.Shard
		canCommit := func(nodeID uint64) bool { return health.CanCommit(shard.Id, nodeID) }
		if losesQuorum(shard.Membership, canCommit) {
			return fmt.Errorf("shard %d has no quorum without failure domain %q; %s", shard.Id, domain, advice)
		}
		// The admission of writes counts the disk of a stalled store too.
		acceptsWrites := func(nodeID uint64) bool { return canCommit(nodeID) && health.HasDiskSpace(nodeID) }
		if shard.Membership.HasQuorum(health.HasDiskSpace) && losesQuorum(shard.Membership, acceptsWrites) {
			return fmt.Errorf("shard %d has no quorum with disk space without failure domain %q; first add space to the stores that status lists as full", shard.Id, domain)
		}
	}
	return nil
}
