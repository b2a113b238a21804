package placement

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
func (p *round) planDiskRelief() {
	for i := range p.shards {
		s := &p.shards[i]
		if !s.healthy || s.occupied {
			continue
		}
		from := s.voters[0]
		for _, voter := range s.voters {
			if p.stores[voter].spareBytes < p.stores[from].spareBytes {
				from = voter
			}
		}
		if p.stores[from].spareBytes < 0 {
			p.planReplacement(s, from, maxUrgentMoveCost)
		}
	}
}
