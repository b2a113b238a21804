package placement

import (
	"cmp"
	"slices"
)

const (
	// A shard is heavy if its load reaches both minHeavyLoad, in rows per second, and
	// heavyLoadFraction of the mean load of a store's replicas. The other shards are
	// many and light, so balancing their count balances their load.
	minHeavyLoad      = 500
	heavyLoadFraction = 1.0 / 32
	// A replica moves only if its store is above the mean load, or the target below it,
	// by these fractions. They keep noise from moving data.
	overloadMargin  = 0.15
	underloadMargin = 0.25

	// Load is split into about loadedShardsPerStore shards per store, but not below
	// minSplitLoad rows per second: every shard costs each transaction a request.
	loadedShardsPerStore = 2
	minSplitLoad         = 4000
	// A shard counts as loaded from loadedFraction of the unscaled split load. Surplus
	// loaded shards multiply the split load by up to maxSplitLoadFactor.
	loadedFraction     = 1.0 / 8
	maxSplitLoadFactor = 3
)

// ComputeSplitLoad returns the rows per second at which a shard should split, so that
// totalLoad can be balanced. It is zero if every store holds every shard anyway.
//
// A split does not divide the requests of large transactions, which go to both halves.
// So the result grows with the number of loaded shards, or splits would not end.
func ComputeSplitLoad(stores []Store, shards []Shard, totalLoad float64, replicaCount int) float64 {
	var storeCount, loadedCount int
	for _, store := range stores {
		if store.State == StoreLive || store.State == StoreSuspect {
			storeCount++
		}
	}
	if storeCount <= replicaCount {
		return 0
	}
	splitLoad := max(minSplitLoad, totalLoad/float64(loadedShardsPerStore*(storeCount-replicaCount)))
	for i := range shards {
		if shards[i].Load >= loadedFraction*splitLoad {
			loadedCount++
		}
	}
	loadedRatio := float64(loadedCount) / float64(loadedShardsPerStore*storeCount)
	return splitLoad * min(max(loadedRatio*loadedRatio, 1), maxSplitLoadFactor)
}

// loadBalancer spreads the replicas of heavy shards by load. It ignores the other
// shards, and planReplicaBalance moves no heavy one, so neither undoes the other.
type loadBalancer struct {
	*planner
	// targets has the stores that can take load, in ascending order of heavyLoad.
	targets  []storeIndex
	meanLoad float64
}

func computeHeavyLoadThreshold(shards []Shard, replicaCount, storeCount int) float64 {
	var totalLoad float64
	for i := range shards {
		totalLoad += shards[i].Load
	}
	return max(minHeavyLoad, heavyLoadFraction*totalLoad*float64(replicaCount)/float64(max(1, storeCount)))
}

func (p *planner) isHeavy(s *shardView) bool { return s.Load >= p.heavyLoadThreshold }

// planLoadBalance moves the heaviest shards first. Each move lowers the sum of the
// stores' squared heavy loads and keeps the shard's diversity, so balancing ends.
func (p *planner) planLoadBalance() {
	var candidates []*shardView
	for i := range p.shards {
		if s := &p.shards[i]; p.isHeavy(s) && p.isMovable(i) {
			candidates = append(candidates, s)
		}
	}
	slices.SortStableFunc(candidates, func(x, y *shardView) int { return cmp.Compare(y.Load, x.Load) })
	b := loadBalancer{planner: p}
	for _, store := range p.liveStores {
		b.meanLoad += p.stores[store].heavyLoad / float64(len(p.liveStores))
		if !p.stores[store].isSlow {
			b.targets = append(b.targets, store)
		}
	}
	slices.SortStableFunc(b.targets, b.compareLoads)
	for _, s := range candidates {
		if from, to := b.chooseLoadMove(s); to != noStore {
			p.planMove(s, from, to, maxOptionalMoveCost)
			slices.SortStableFunc(b.targets, b.compareLoads)
		}
	}
}

func (b *loadBalancer) compareLoads(x, y storeIndex) int {
	return cmp.Compare(b.stores[x].heavyLoad, b.stores[y].heavyLoad)
}

// chooseLoadMove prefers a target that stays below the mean load, then the fewest
// new peers, then the greatest difference in load. to is noStore if no move helps.
func (b *loadBalancer) chooseLoadMove(s *shardView) (from, to storeIndex) {
	from, to = noStore, noStore
	var bestRank [3]float64
	minDifference := s.Load + shardLoadMargin*s.Load
	for _, source := range s.voters {
		// Taking from a store near the mean would force another move to refill it.
		excess := b.stores[source].heavyLoad - b.meanLoad
		if excess <= s.Load/2 || !b.hasMoveCapacity(s, source, noStore, maxOptionalMoveCost) {
			continue
		}
		for _, target := range b.targets {
			difference := b.stores[source].heavyLoad - b.stores[target].heavyLoad
			if difference <= minDifference || (excess <= overloadMargin*b.meanLoad && difference-excess <= underloadMargin*b.meanLoad) {
				break
			}
			if b.stores[target].moveCost >= maxOptionalMoveCost || s.hasReplica(target) || b.computeConflictChange(s, source, target) > 0 {
				continue
			}
			rank := [3]float64{max(0, b.stores[target].heavyLoad+s.Load/2-b.meanLoad), float64(b.countNewPeers(s, source, target)), -difference}
			if to == noStore || slices.Compare(rank[:], bestRank[:]) < 0 {
				from, to, bestRank = source, target, rank
			}
		}
	}
	return from, to
}
