// Package upgrade decides the cluster version. It has no I/O or clock.
package upgrade

import (
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/internal/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxNamedNodeCount bounds the nodes that an error names.
	maxNamedNodeCount = 10
	// linkObserverName is linkindex.ObserverName. From digestVersion on, its workers must write
	// the digest of each page that a block erases.
	linkObserverName = "links"
	digestVersion    = 8
)

// IsWorkerOutdated reports whether a worker with usage must not run observer at clusterVersion.
func IsWorkerOutdated(observer string, usage *pb.ProcessUsage, clusterVersion uint32) bool {
	return observer == linkObserverName && getMaxVersion(usage) < min(clusterVersion, digestVersion)
}

// listOutdatedWorkers returns the workers of the link index if none of them may run it at clusterVersion.
func listOutdatedWorkers(workers []*pb.WorkerStatus, clusterVersion uint32) (outdatedWorkers []*pb.WorkerStatus) {
	for _, worker := range workers {
		if IsWorkerOutdated(worker.Observer, worker.Usage, clusterVersion) {
			outdatedWorkers = append(outdatedWorkers, worker)
		} else if worker.Observer == linkObserverName {
			return nil
		}
	}
	return outdatedWorkers
}

// SelectInitialVersion returns the version of a new cluster: the greatest that all coordinators support.
func SelectInitialVersion(coordinators []*pb.CoordinatorStatus) uint32 {
	version := uint32(migration.MaxClusterVersion)
	for _, coordinator := range coordinators {
		version = min(version, getMaxVersion(coordinator.Usage))
	}
	return version
}

// SelectFinalVersion returns the greatest version of the coordinators and the running stores. It
// fails if one of them or a gateway lacks that version, or a coordinator is down, or if that version
// would leave the link index without any of its workers. A store that is down is not waited for: it
// exits at its return until it is upgraded.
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
	for _, worker := range listOutdatedWorkers(cluster.Workers, version) {
		obstacles = append(obstacles, fmt.Sprintf("worker %s supports only version %d and would stop indexing (upgrade or add one worker)", worker.Name, getMaxVersion(worker.Usage)))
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
