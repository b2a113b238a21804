package rebuild

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// Coordinators that restart empty create a new cluster, which empty stores join, while the stores
// with the data exit. If those were down, that accidental cluster has no trace of them, and neither
// has a cluster of its replacement. So no report shows which cluster is meant, and the operator names it.
// To help with that, each store remembers the clusters whose stores its coordinators have rejected.

// candidate is the last report of a store to a group that has no cluster yet.
type candidate struct {
	store              *pb.StoreRecord
	clusterID          uint64
	rejectedClusterIDs []uint64
	reportTime         time.Time
}

// candidateTimeout is how long a store that has stopped still counts. It exceeds the backoff of a heartbeat.
const candidateTimeout = 5 * timing.StoreSuspectTimeout

// reportedCluster describes the candidates of one cluster.
type reportedCluster struct {
	storeNames         []string
	rejectedClusterIDs []uint64
}

func (r *Rebuilder) recordCandidate(request *pb.HeartbeatRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.candidates[request.Store.GetNodeId()] = candidate{request.Store, request.ClusterId, request.Barriers.GetRejectedClusterIds(), time.Now()}
}

// groupCandidates returns the clusters of the running candidates, by ID.
func (r *Rebuilder) groupCandidates() map[uint64]reportedCluster {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clusters := map[uint64]reportedCluster{}
	for _, reported := range r.candidates {
		if cluster := clusters[reported.clusterID]; time.Since(reported.reportTime) < candidateTimeout {
			clusters[reported.clusterID] = reportedCluster{append(cluster.storeNames, reported.store.GetName()), pb.MergeIDs(cluster.rejectedClusterIDs, reported.rejectedClusterIDs)}
		}
	}
	return clusters
}

// selectCluster returns the cluster to take over, or zero. The remedy is set if only an operator can decide.
func (r *Rebuilder) selectCluster() (clusterID uint64, remedy string) {
	clusters, selectedID := r.groupCandidates(), r.config.GetClusterID()
	switch _, hasReported := clusters[selectedID]; {
	case hasReported:
		return selectedID, ""
	case len(clusters) == 0 || r.term.IsNew():
		// A running store may not have reported yet.
		return 0, ""
	case selectedID != 0:
		return 0, fmt.Sprintf("start the stores of --rebuild-cluster-id %x; %s", selectedID, describeClusters(clusters))
	}
	return 0, fmt.Sprintf("start all stores, and restart the coordinators with --rebuild-cluster-id ID, for the cluster whose stores have the data: %s", describeClusters(clusters))
}

func describeClusters(clusters map[uint64]reportedCluster) string {
	var descriptions []string
	for _, clusterID := range slices.Sorted(maps.Keys(clusters)) {
		cluster := clusters[clusterID]
		description := fmt.Sprintf("cluster %x has the stores %s", clusterID, strings.Join(slices.Sorted(slices.Values(cluster.storeNames)), ","))
		for _, rejectedID := range cluster.rejectedClusterIDs {
			description += fmt.Sprintf(", and its coordinators rejected a store of cluster %x", rejectedID)
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, "; ")
}

// isReplacedByCandidate reports whether an empty store has taken the name of store, which may be nil,
// and joined a cluster that displaced this one. In this cluster, it would have marked store as lost.
func (r *Rebuilder) isReplacedByCandidate(store *pb.StoreRecord) bool {
	clusterID := r.generation.GetStoreClusterID()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, reported := range r.candidates {
		if store != nil && slices.Contains(reported.rejectedClusterIDs, clusterID) && reported.store.GetName() == store.Name && store.Name != store.Address {
			return true
		}
	}
	return false
}
