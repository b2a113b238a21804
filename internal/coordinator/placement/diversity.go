package placement

// planDiversity moves voters out of failure domains that hold more of a shard's
// voters than necessary, and marks the other healthy shards as settled.
func (p *round) planDiversity() {
	var liveDomains []int
	for domain, count := range p.liveCounts {
		if count > 0 {
			liveDomains = append(liveDomains, domain)
		}
	}
	for i := range p.shards {
		s := &p.shards[i]
		if !s.healthy || s.leader == noStore {
			continue
		}
		s.settled = !p.canImproveDiversity(s, liveDomains)
		if !s.settled && !s.occupied {
			p.planReplacement(s, p.chooseLeastUsefulVoter(s), maxOptionalMoveCost)
		}
	}
}

// canImproveDiversity reports whether a domain with an unused live store that has space holds
// at least two voters fewer than another domain. s must be healthy.
func (p *round) canImproveDiversity(s *shardView, liveDomains []int) bool {
	maxConflicts := 0
	for i, voter := range s.voters {
		conflicts, domain := 0, p.stores[voter].domain
		for _, earlier := range s.voters[:i] {
			if p.stores[earlier].domain == domain {
				conflicts++
			}
		}
		maxConflicts = max(maxConflicts, conflicts)
	}
	if maxConflicts == 0 {
		return false
	}
	for _, domain := range liveDomains {
		if count := p.countDomainVoters(s, domain, noStore); count < maxConflicts && count < p.liveCounts[domain] {
			return p.hasTarget(s, noStore, maxConflicts-1, maxOptionalMoveCost)
		}
	}
	return false
}
