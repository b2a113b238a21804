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
	moveCostBytes = 8 << 20
	fullMoveCost  = 8
	// maxUrgentMoveCost applies to repair, drain and a lack of disk space.
	maxUrgentMoveCost = 4 * fullMoveCost
	// maxOptionalMoveCost applies to all other moves, and leaves room for repair.
	maxOptionalMoveCost  = 2 * fullMoveCost
	maxTransfersPerStore = 32
	maxMergesPerStore    = 4
)

// ChooseInitialStores returns replicaCount live stores for the first shard,
// spread over as many failure domains as possible, or nil if too few are live.
func ChooseInitialStores(stores []Store, replicaCount int) []uint64 {
	p := newPlanner(stores, nil, nil, replicaCount)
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

// Plan returns the operations to start now, most urgent first, so that every
// shard ends with replicaCount voters. shards is in key order, and running
// lists the operations that have been started and have not ended.
//
// The priorities are repair, drain, disk space, failure-domain diversity, merges, replica
// balance by load and by count, and leader balance. Plan returns at most one operation per shard, and
// none for a shard that is Busy, is named by running or lacks a quorum. It
// never gives a replica or a leader to a store that is not live. While its input
// changes only through its own operations, it returns nothing after finitely
// many calls. It is deterministic and does not modify its arguments.
func Plan(stores []Store, shards []Shard, running []Operation, replicaCount int) []Operation {
	p := newPlanner(stores, shards, running, replicaCount)
	if len(p.liveStores) == 0 {
		return nil
	}
	p.planRepairs()
	p.planDiskRelief()
	p.planDiversity()
	p.planMerges()
	p.planLoadBalance()
	p.planReplicaBalance()
	p.planLeaderBalance()
	return p.operations
}
