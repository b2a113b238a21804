package placement

import (
	"math"
	"slices"
)

// Limits on the operations, running and new, in which one store takes part. A
// move involves its To, its From unless that is dead, and the shard's leader,
// which sends the snapshot.
const (
	// A move costs one for each moveCostBytes of its shard, up to fullMoveCost. Small
	// moves take round trips and not bandwidth, so more of them can run at once.
	moveCostBytes = 4 << 20
	fullMoveCost  = 32
	// maxUrgentMoveCost applies to repair, drain and a lack of disk space.
	maxUrgentMoveCost = 4 * fullMoveCost
	// maxOptionalMoveCost applies to all other moves, and leaves room for repair.
	maxOptionalMoveCost  = 2 * fullMoveCost
	maxTransfersPerStore = 32
	// A split or a merge costs as much as a move. It flushes its shard on all voters, and stops it until the
	// second, smaller flush has ended. So that must not wait for the flushes of other large shards.
	maxRangeChangeCost = 4
)

// ChooseInitialStores returns replicaCount live stores for the first shard,
// spread over as many failure domains as possible, or nil if too few are live.
func ChooseInitialStores(stores []Store, replicaCount int) []uint64 {
	p := newRound(stores, nil, nil, replicaCount)
	if len(p.liveStores) < replicaCount {
		return nil
	}
	// The first shard is empty, and needs no spare space.
	chosen := shardView{Shard: &Shard{DiskBytes: math.MinInt64}}
	var ids []uint64
	for range replicaCount {
		store := p.chooseTarget(&chosen, noStore, maxUrgentMoveCost)
		chosen.voters = append(chosen.voters, store)
		ids = append(ids, p.stores[store].id)
	}
	slices.Sort(ids)
	return ids
}

// planOperations plans for repair, drain, disk space and failure-domain diversity, in that
// order, and then for target, which may be nil. It reports whether target is reached.
func (p *round) planOperations(target layout) (isReached bool) {
	p.planRepairs()
	p.planDiskRelief()
	p.planDiversity()
	isReached = target == nil || p.planLayout(target)
	p.planLeaderBalance(false)
	return isReached
}
