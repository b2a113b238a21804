package placement

import (
	"cmp"
	"slices"
)

const (
	// A shard is hot from minHotLoad rows per second.
	minHotLoad = 10
	// A hot shard's leader moves only if the target, with that shard, is less busy than
	// the source was by both of these fractions: of the mean load that a store leads, and
	// of the shard's own load. They keep noise from moving leaders.
	storeLoadMargin = 0.2
	shardLoadMargin = 0.25
)

// leaderBalancer spreads the leaders of hot shards by capacity, and those of the
// other shards by count. The load step ignores the other shards and the count
// step leaves hot shards alone, so neither can undo the other.
type leaderBalancer struct {
	*round
	includesLiveStores bool
	// counts has the number of leaders of each store, and excesses the result of computeLeaderExcesses.
	counts, excesses []float64
}

// planLeaderBalance transfers leaders off draining and slow stores, and with
// includesLiveStores between the others too.
func (p *round) planLeaderBalance(includesLiveStores bool) {
	var totalLoad float64
	for i := range p.shards {
		totalLoad += p.shards[i].Load
	}
	b := leaderBalancer{
		round:              p,
		includesLiveStores: includesLiveStores,
		counts:             make([]float64, len(p.stores)),
		excesses:           p.computeLeaderExcesses(),
	}
	for i := range p.shards {
		if s := &p.shards[i]; s.leader != noStore {
			b.counts[s.leader]++
		}
	}
	b.balanceHotShards(storeLoadMargin * totalLoad / float64(len(p.liveStores)))
	getCount := func(store storeIndex) float64 { return b.counts[store] }
	countTolerance := float64(computeTolerance(int64(len(p.shards)), len(p.liveStores)))
	for i := range p.shards {
		if s := &p.shards[i]; !s.isHot() {
			b.moveLeader(s, b.chooseLeader(s, getCount, countTolerance))
		}
	}
}

// balanceHotShards places the hottest shards first, so that smaller ones fill
// the remaining differences.
func (b *leaderBalancer) balanceHotShards(minMargin float64) {
	chooseByLoad := func(s *shardView) storeIndex {
		// This is the excess utilization of store if it leads s.
		computeExcess := func(store storeIndex) float64 {
			if store == s.leader {
				return b.excesses[store] / b.stores[store].capacity
			}
			return (b.excesses[store] + s.Load) / b.stores[store].capacity
		}
		return b.chooseLeader(s, computeExcess, max(minMargin, shardLoadMargin*s.Load))
	}
	var candidates []*shardView
	for i := range b.shards {
		if s := &b.shards[i]; s.isHot() && chooseByLoad(s) != noStore {
			candidates = append(candidates, s)
		}
	}
	slices.SortStableFunc(candidates, func(x, y *shardView) int { return cmp.Compare(y.Load, x.Load) })
	for _, s := range candidates {
		b.moveLeader(s, chooseByLoad(s))
	}
}

func (s *Shard) isHot() bool { return s.Load >= minHotLoad }

// addLeader adds (sign 1) or subtracts (sign -1) s at the store of its leader.
func (b *leaderBalancer) addLeader(s *shardView, sign float64) {
	b.counts[s.leader] += sign
	if s.isHot() {
		b.excesses[s.leader] += sign * s.Load
	}
}

// chooseLeader returns the voter of s that may lead and has the lowest value of
// measure, provided that the leader may not lead or its value is higher by more
// than tolerance. Otherwise it returns noStore.
func (b *leaderBalancer) chooseLeader(s *shardView, measure func(storeIndex) float64, tolerance float64) storeIndex {
	if s.occupied || s.leader == noStore || (b.stores[s.leader].mayLead() && (!b.includesLiveStores || s.IsLoadUnknown)) {
		return noStore
	}
	best, mustMove := noStore, !b.stores[s.leader].mayLead()
	for _, voter := range s.voters {
		improvesBalance := measure(s.leader)-measure(voter) > tolerance && b.stores[voter].isBalancingTarget()
		isCandidate := (mustMove || improvesBalance) && b.stores[voter].mayLead()
		if isCandidate && (best == noStore || measure(voter) < measure(best)) {
			best = voter
		}
	}
	return best
}

func (b *leaderBalancer) moveLeader(s *shardView, to storeIndex) {
	if to != noStore {
		b.addLeader(s, -1)
		b.planTransfer(s, to)
		b.addLeader(s, 1)
	}
}

// planTransfer makes to the leader of s, unless either store has too many transfers.
func (p *round) planTransfer(s *shardView, to storeIndex) {
	if max(p.stores[s.leader].transferCount, p.stores[to].transferCount) < maxTransfersPerStore {
		p.operations = append(p.operations, Operation{Kind: TransferLeader, Shard: s.ID, From: p.getStoreID(s.leader), To: p.getStoreID(to)})
		p.applyTransfer(s, s.leader, to)
	}
}

// computeLeaderExcesses returns the load that each store leads, minus its share of every hot shard.
func (p *round) computeLeaderExcesses() []float64 {
	excesses, replicaLoads := make([]float64, len(p.stores)), p.sumReplicaLoads()
	for i := range p.shards {
		if s := &p.shards[i]; s.isHot() && s.leader != noStore {
			excesses[s.leader] += s.Load
			for position, share := range p.computeLeaderShares(s.voters, replicaLoads) {
				excesses[s.voters[position]] -= share * s.Load
			}
		}
	}
	return excesses
}
