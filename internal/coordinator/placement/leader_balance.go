package placement

import (
	"cmp"
	"slices"
)

const (
	// A shard is hot from minHotLoad rows per second.
	minHotLoad = 10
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
	countTolerance := float64(computeTolerance(int64(len(p.shards)), len(p.liveStores)))
	for i := range p.shards {
		if s := &p.shards[i]; !s.isHot() {
			b.moveLeader(s, b.chooseLeader(s, b.counts, countTolerance))
		}
	}
}

// balanceHotShards places the hottest shards first, so that smaller ones fill
// the remaining differences.
func (b *leaderBalancer) balanceHotShards(minMargin float64) {
	chooseByLoad := func(s *shardView) storeIndex {
		return b.chooseLeader(s, b.excesses, s.Load+max(minMargin, shardLoadMargin*s.Load))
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

// chooseLeader returns the voter of s that may lead and has the lowest value in
// totals, provided that the leader may not lead or its value is higher by more
// than tolerance. Otherwise it returns noStore.
func (b *leaderBalancer) chooseLeader(s *shardView, totals []float64, tolerance float64) storeIndex {
	if s.occupied || s.leader == noStore || (b.stores[s.leader].mayLead() && (!b.includesLiveStores || s.IsLoadUnknown)) {
		return noStore
	}
	best, mustMove := noStore, !b.stores[s.leader].mayLead()
	for _, voter := range s.voters {
		improvesBalance := totals[s.leader]-totals[voter] > tolerance && b.stores[voter].isBalancingTarget()
		if (mustMove || improvesBalance) && b.stores[voter].mayLead() && (best == noStore || totals[voter] < totals[best]) {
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

// computeLeaderExcesses returns the load that each store leads, minus an equal part of
// every shard that it may lead.
func (p *round) computeLeaderExcesses() []float64 {
	excesses := make([]float64, len(p.stores))
	for i := range p.shards {
		if s := &p.shards[i]; s.isHot() && s.leader != noStore {
			excesses[s.leader] += s.Load
			candidates := p.listLeaderCandidates(s.voters)
			for _, store := range candidates {
				excesses[store] -= s.Load / float64(len(candidates))
			}
		}
	}
	return excesses
}

// listLeaderCandidates returns those of voters that may lead, or all if none may.
func (p *round) listLeaderCandidates(voters []storeIndex) (candidates []storeIndex) {
	for _, voter := range voters {
		if p.stores[voter].mayLead() {
			candidates = append(candidates, voter)
		}
	}
	if candidates == nil {
		return voters
	}
	return candidates
}
