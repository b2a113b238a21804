package directory

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/proto/pb"
)

// RetireStore drains a store, or declares it lost.
func (m *Manager) RetireStore(request *pb.RetireStoreRequest) error {
	if err := m.checkHeartbeatsReceived(); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var target *pb.StoreRecord
	var otherLiveStores []*pb.StoreRecord
	for _, store := range m.term.State.GetDirectory().GetStores() {
		isNamed := store.Name == request.Name || metadata.FormatNodeID(store.NodeId) == request.Name
		switch {
		case isNamed && (target == nil || target.IsLost):
			target = store.CloneVT()
		case isNamed && !store.IsLost:
			return status.Errorf(codes.FailedPrecondition, "the stores %016x at %s and %016x at %s are both named %q; give the ID instead",
				target.NodeId, target.Address, store.NodeId, store.Address, request.Name)
		case m.stores.getPlacementState(store) == placement.StoreLive:
			otherLiveStores = append(otherLiveStores, store)
		}
	}
	switch {
	case target == nil:
		return status.Errorf(codes.NotFound, "no store is named %q", request.Name)
	case request.IsLost && !target.IsLost && m.stores.HasRecentHeartbeat(target.NodeId):
		return status.Errorf(codes.FailedPrecondition, "store %q is running; drain it instead", request.Name)
	case request.IsLost:
		target.IsLost = true
	case len(otherLiveStores) < m.replicaCount:
		return status.Errorf(codes.FailedPrecondition, "draining store %q would leave %d live stores for %d replicas of each shard; add a store first",
			request.Name, len(otherLiveStores), m.replicaCount)
	default:
		if err := m.checkDrainSpace(target, otherLiveStores); err != nil {
			return err
		}
		target.IsDraining = true
	}
	return m.term.Propose(&pb.CoordinatorCommand{Stores: []*pb.StoreRecord{target}})
}

// checkDrainSpace fails if the replicas of a store that is not draining yet do not fit on targets,
// beside those that running drains have yet to move.
func (m *Manager) checkDrainSpace(store *pb.StoreRecord, targets []*pb.StoreRecord) error {
	if store.IsDraining {
		return nil
	}
	spareBytes := map[uint64]int64{}
	for _, target := range targets {
		// Placement also sets no limit for a store that has reported no disk.
		spareBytes[target.NodeId] = cmp.Or(m.stores.GetHeartbeat(target.NodeId).Disk, &pb.DiskStatus{SpareBytes: math.MaxInt64}).SpareBytes
	}
	stores, domains := m.term.State.GetDirectory().GetStores(), map[uint64]string{}
	for index, domain := range resolvePlacementDomains(stores) {
		other := stores[index]
		domains[other.NodeId] = domain
		// A silent store still represents its failure domain, but can take no replica.
		if other.NodeId != store.NodeId && !other.IsDraining && m.stores.getPlacementState(other) == placement.StoreSuspect {
			targets, spareBytes[other.NodeId] = append(targets, other), -1
		}
	}
	shards, plannedNodeIDs := m.stores.ListShardStatuses(nil, math.MaxInt), map[uint64][]uint64{}
	runningDrains := slices.DeleteFunc(slices.Clone(stores), func(other *pb.StoreRecord) bool { return !other.IsDraining || other.IsLost })
	for _, drained := range append(runningDrains, store) {
		for _, shard := range shards {
			shardID, membership := shard.Report.Shard.Id, shard.Report.Shard.Membership
			if membership.FindNode(drained.NodeId) == nil {
				continue
			}
			candidates := slices.DeleteFunc(slices.Clone(targets), func(target *pb.StoreRecord) bool {
				return membership.FindNode(target.NodeId) != nil || slices.Contains(plannedNodeIDs[shardID], target.NodeId)
			})
			if len(targets)-len(candidates) >= m.replicaCount {
				continue
			}
			// RetireStore has checked that there are at least replicaCount targets.
			candidates = keepFailureDomain(candidates, membership, drained.NodeId, domains)
			best := slices.MaxFunc(candidates, func(first, second *pb.StoreRecord) int {
				return cmp.Compare(spareBytes[first.NodeId], spareBytes[second.NodeId])
			})
			plannedNodeIDs[shardID] = append(plannedNodeIDs[shardID], best.NodeId)
			// A running drain may have added its replacement already, so this one can be that of store.
			if spareBytes[best.NodeId] -= shard.Report.DiskBytes; spareBytes[best.NodeId] < 0 && membership.FindNode(store.NodeId) != nil {
				return status.Errorf(codes.FailedPrecondition, "store %q cannot be drained: no other live store has disk space for its replica of shard %d, "+
					"in a failure domain that keeps the replicas apart; start or add a store, or add disk space first", store.Name, shardID)
			}
		}
	}
	return nil
}

// keepFailureDomain removes the candidates that should not replace drainedID in membership:
// those that share their domain with more of the other members than that store and another candidate do.
func keepFailureDomain(candidates []*pb.StoreRecord, membership *pb.Membership, drainedID uint64, domains map[uint64]string) []*pb.StoreRecord {
	countConflicts := func(nodeID uint64) (count int) {
		for _, member := range membership.Members {
			if member.NodeId != drainedID && !member.IsLearner && domains[nodeID] != "" && domains[member.NodeId] == domains[nodeID] {
				count++
			}
		}
		return count
	}
	minCount := math.MaxInt
	for _, candidate := range candidates {
		minCount = min(minCount, countConflicts(candidate.NodeId))
	}
	return slices.DeleteFunc(candidates, func(candidate *pb.StoreRecord) bool {
		return countConflicts(candidate.NodeId) > max(minCount, countConflicts(drainedID))
	})
}
