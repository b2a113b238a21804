package placement

import (
	"cmp"
	"slices"
)

const (
	// Each shard counts for idleShardLoad more than its load, so an idle cluster spreads its leaders by count.
	idleShardLoad = 10
	// A leader moves only if the target, with that shard, is less busy than the source was by both of these
	// fractions: of the mean load that a store leads, and of the shard's own. They keep noise from moving leaders.
	storeLoadMargin = 0.2
	shardLoadMargin = 0.25
)

// planLeaderBalance transfers leaders off draining and slow stores, and with includesLiveStores between the
// others too. It places the hottest shards first, so that smaller ones fill the remaining differences.
func (p *round) planLeaderBalance(includesLiveStores bool) {
	var candidates []*shardView
	var totalLoad float64
	for i := range p.shards {
		s := &p.shards[i]
		totalLoad += s.Load
		mayMove := includesLiveStores && !s.IsLoadUnknown
		if !s.occupied && s.leader != noStore && (mayMove || !p.stores[s.leader].mayLead()) {
			candidates = append(candidates, s)
		}
	}
	if len(candidates) == 0 {
		return
	}
	slices.SortStableFunc(candidates, func(x, y *shardView) int { return cmp.Compare(y.Load, x.Load) })
	excesses, minMargin := p.computeLeaderExcesses(), storeLoadMargin*totalLoad/float64(len(p.liveStores))
	for _, s := range candidates {
		from, load := s.leader, s.Load+idleShardLoad
		mustMove, best, bestExcess := !p.stores[from].mayLead(), noStore, 0.0
		maxExcess := excesses[from]/p.stores[from].capacity - max(minMargin, shardLoadMargin*load)
		for _, voter := range s.voters {
			view := &p.stores[voter]
			excess := (excesses[voter] + load) / view.capacity
			isCandidate := (mustMove && view.mayLead()) || (excess < maxExcess && view.isBalancingTarget())
			if isCandidate && (best == noStore || excess < bestExcess) {
				best, bestExcess = voter, excess
			}
		}
		if best != noStore {
			p.planTransfer(s, best)
			excesses[from] -= load
			excesses[s.leader] += load
		}
	}
}

// planTransfer makes to the leader of s, unless either store has too many transfers.
func (p *round) planTransfer(s *shardView, to storeIndex) {
	if max(p.stores[s.leader].transferCount, p.stores[to].transferCount) < maxTransfersPerStore {
		p.operations = append(p.operations, Operation{Kind: TransferLeader, Shard: s.ID, From: p.getStoreID(s.leader), To: p.getStoreID(to)})
		p.applyTransfer(s, s.leader, to)
	}
}

// computeLeaderExcesses returns the load that each store leads, minus its share of every shard.
func (p *round) computeLeaderExcesses() []float64 {
	excesses, replicaLoads := make([]float64, len(p.stores)), p.sumReplicaLoads()
	for i := range p.shards {
		if s := &p.shards[i]; s.leader != noStore {
			excesses[s.leader] += s.Load + idleShardLoad
			for position, share := range p.computeLeaderShares(s.voters, replicaLoads) {
				excesses[s.voters[position]] -= share * (s.Load + idleShardLoad)
			}
		}
	}
	return excesses
}
