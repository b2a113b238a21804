// Package upgrade decides the cluster version. It has no I/O or clock.
package upgrade

import (
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxNamedNodeCount bounds the nodes that an error names.
const maxNamedNodeCount = 10

// SelectInitialVersion returns the version of a new cluster: the greatest that all coordinators support.
func SelectInitialVersion(coordinators []*pb.CoordinatorStatus) uint32 {
	version := uint32(migration.MaxClusterVersion)
	for _, coordinator := range coordinators {
		version = min(version, getMaxVersion(coordinator.Usage))
	}
	return version
}

// SelectFinalVersion returns the greatest version of the coordinators and the running stores. It
// fails if one of them or a gateway lacks that version, or a coordinator is down. A store that is down
// is not waited for: it exits at its return until it is upgraded.
func SelectFinalVersion(cluster *pb.ClusterStatus) (uint32, error) {
	type node struct {
		name       string
		maxVersion uint32
	}
	var nodes []node
	var obstacles []string
	for _, coordinator := range cluster.Coordinators {
		if name := "coordinator " + coordinator.GetName(); coordinator.IsRunning() {
			nodes = append(nodes, node{name, getMaxVersion(coordinator.Usage)})
		} else {
			obstacles = append(obstacles, name+" is down")
		}
	}
	for _, store := range cluster.Stores {
		if store.IsRunning() {
			nodes = append(nodes, node{"store " + store.Store.Name, getMaxVersion(store.Usage)})
		}
	}
	version := cluster.History.ClusterVersion
	for _, n := range nodes {
		version = max(version, n.maxVersion)
	}
	for _, gateway := range cluster.Gateways {
		nodes = append(nodes, node{"gateway " + gateway.Name, migration.ResolveClusterVersion(gateway.Build.GetMaxClusterVersion())})
	}
	for _, n := range nodes {
		if n.maxVersion < version {
			obstacles = append(obstacles, fmt.Sprintf("%s supports only version %d", n.name, n.maxVersion))
		}
	}
	if len(obstacles) == 0 {
		return version, nil
	}
	if omittedCount := len(obstacles) - maxNamedNodeCount; omittedCount > 0 {
		obstacles = append(obstacles[:maxNamedNodeCount], fmt.Sprintf("and %d more", omittedCount))
	}
	return 0, fmt.Errorf("cluster version %d needs all coordinators and all running stores and gateways: %s", version, strings.Join(obstacles, ", "))
}

func getMaxVersion(usage *pb.ProcessUsage) uint32 {
	return migration.ResolveClusterVersion(usage.GetBuild().GetMaxClusterVersion())
}
