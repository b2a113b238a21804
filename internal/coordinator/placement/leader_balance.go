package placement

import (
	"cmp"
	"slices"
)

const (
	// A shard is hot if its load reaches both minHotLoad, in rows per second,
	// and hotLoadFraction of the mean load of a shard.
	minHotLoad      = 10
	hotLoadFraction = 0.25
	// A hot shard's leader moves only if, not counting that shard, its store is
	// busier than the target by both of these fractions: of the mean load of a
	// store, and of the shard's own load. They keep noise from moving leaders.
	storeLoadMargin = 0.2
	shardLoadMargin = 0.5
)

// leaderBalancer spreads the leaders of hot shards by load, and those of the
// other shards by count. The load step ignores the other shards and the count
// step leaves hot shards alone, so neither can undo the other.
type leaderBalancer struct {
	*planner
	hotLoadThreshold float64
	// counts and hotLoads hold each store's number of leaders and the load of
	// the hot ones.
	counts, hotLoads []float64
}

// planLeaderBalance transfers leaders off draining and slow stores, and between live ones.
func (p *planner) planLeaderBalance() {
	var totalLoad float64
	for i := range p.shards {
		totalLoad += p.shards[i].Load
	}
	b := leaderBalancer{
		planner:          p,
		hotLoadThreshold: max(minHotLoad, hotLoadFraction*totalLoad/float64(max(1, len(p.shards)))),
		counts:           make([]float64, len(p.stores)),
		hotLoads:         make([]float64, len(p.stores)),
	}
	for i := range p.shards {
		if s := &p.shards[i]; s.leader != noStore {
			b.addLeader(s, 1)
		}
	}
	b.balanceHotShards(storeLoadMargin * totalLoad / float64(len(p.liveStores)))
	countTolerance := float64(computeTolerance(int64(len(p.shards)), len(p.liveStores)))
	for i := range p.shards {
		if s := &p.shards[i]; !b.isHot(s) {
			b.planTransfer(s, b.chooseLeader(s, b.counts, countTolerance))
		}
	}
}

// balanceHotShards places the hottest shards first, so that smaller ones fill
// the remaining differences.
func (b *leaderBalancer) balanceHotShards(minMargin float64) {
	chooseByLoad := func(s *shardView) storeIndex {
		return b.chooseLeader(s, b.hotLoads, s.Load+max(minMargin, shardLoadMargin*s.Load))
	}
	var candidates []*shardView
	for i := range b.shards {
		if s := &b.shards[i]; b.isHot(s) && chooseByLoad(s) != noStore {
			candidates = append(candidates, s)
		}
	}
	slices.SortStableFunc(candidates, func(x, y *shardView) int { return cmp.Compare(y.Load, x.Load) })
	for _, s := range candidates {
		b.planTransfer(s, chooseByLoad(s))
	}
}

func (b *leaderBalancer) isHot(s *shardView) bool { return s.Load >= b.hotLoadThreshold }

// addLeader adds (sign 1) or subtracts (sign -1) s at the store of its leader.
func (b *leaderBalancer) addLeader(s *shardView, sign float64) {
	b.counts[s.leader] += sign
	if b.isHot(s) {
		b.hotLoads[s.leader] += sign * s.Load
	}
}

// chooseLeader returns the voter of s that may lead and has the lowest value in
// totals, provided that the leader may not lead or its value is higher by more
// than tolerance. Otherwise it returns noStore.
func (b *leaderBalancer) chooseLeader(s *shardView, totals []float64, tolerance float64) storeIndex {
	if s.occupied || s.leader == noStore {
		return noStore
	}
	best, mustMove := noStore, !b.stores[s.leader].mayLead()
	for _, voter := range s.voters {
		if (mustMove || totals[s.leader]-totals[voter] > tolerance) && b.stores[voter].mayLead() &&
			(best == noStore || totals[voter] < totals[best]) {
			best = voter
		}
	}
	return best
}

// planTransfer makes to the leader of s, unless it is noStore or either store
// has too many transfers.
func (b *leaderBalancer) planTransfer(s *shardView, to storeIndex) {
	if to == noStore || max(b.stores[s.leader].transferCount, b.stores[to].transferCount) >= maxTransfersPerStore {
		return
	}
	b.operations = append(b.operations, Operation{TransferLeader, s.ID, b.getStoreID(s.leader), b.getStoreID(to)})
	b.addLeader(s, -1)
	b.applyTransfer(s, s.leader, to)
	b.addLeader(s, 1)
}
