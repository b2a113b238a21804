package placement

// planDiversity moves voters out of failure domains that hold more of a shard's
// voters than necessary, and marks the other healthy shards as settled.
func (p *round) planDiversity() {
	for i := range p.shards {
		s := &p.shards[i]
		if !s.healthy || s.leader == noStore {
			continue
		}
		s.settled = !p.canImproveDiversity(s)
		if !s.settled && !s.occupied {
			p.planReplacement(s, p.chooseLeastUsefulVoter(s), maxOptionalMoveCost)
		}
	}
}

// canImproveDiversity reports whether a domain with an unused live store that has space holds
// at least two voters fewer than another domain. s must be healthy.
func (p *round) canImproveDiversity(s *shardView) bool {
	maxConflicts := 0
	for _, voter := range s.voters {
		maxConflicts = max(maxConflicts, p.countConflicts(s, voter, voter))
	}
	return maxConflicts > 0 && p.hasTarget(s, noStore, maxConflicts-1, maxOptionalMoveCost)
}
