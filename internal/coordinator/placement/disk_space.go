package placement

import "slices"

// optionalSpaceFactor is how many times a shard must fit on a store for a move that only
// balances. The margin keeps a replica from returning to the store that it left for space.
const optionalSpaceFactor = 2

// hasSpace reports whether a replica of s fits on the store to, for a move under limit.
func (p *round) hasSpace(s *shardView, to storeIndex, limit int) bool {
	if to == noStore || s.hasReplica(to) {
		return true
	}
	if limit == maxUrgentMoveCost {
		return p.stores[to].spareBytes >= s.DiskBytes
	}
	return p.stores[to].spareBytes >= optionalSpaceFactor*s.DiskBytes
}

// planDiskRelief moves replicas off the stores that are low on space, until they no longer are.
// A shard gives up a failure domain only for an exhausted disk, whose replica is no copy of new commits.
func (p *round) planDiskRelief() {
	for i := range p.shards {
		s := &p.shards[i]
		if !s.healthy || s.occupied {
			continue
		}
		if index := slices.IndexFunc(s.voters, func(voter storeIndex) bool { return p.stores[voter].isDiskExhausted && p.stores[voter].spareBytes < 0 }); index >= 0 {
			p.planReplacement(s, s.voters[index], maxUrgentMoveCost)
			continue
		}
		from := s.voters[0]
		for _, voter := range s.voters {
			if p.stores[voter].spareBytes < p.stores[from].spareBytes {
				from = voter
			}
		}
		if p.stores[from].spareBytes < 0 && p.hasTarget(s, from, p.countConflicts(s, from, from), maxUrgentMoveCost) {
			p.planReplacement(s, from, maxUrgentMoveCost)
		}
	}
}

// hasTarget reports whether a live store has space for the replica on from, for a move under
// limit, in a failure domain with at most maxConflicts other voters of s.
func (p *round) hasTarget(s *shardView, from storeIndex, maxConflicts, limit int) bool {
	return slices.ContainsFunc(p.liveStores, func(store storeIndex) bool {
		return !s.hasReplica(store) && p.hasSpace(s, store, limit) && p.countConflicts(s, from, store) <= maxConflicts
	})
}
