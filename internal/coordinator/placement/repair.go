package placement

import (
	"cmp"
	"slices"
)

// planRepairs plans for the shards that are not healthy, which includes those
// on draining stores. Shards with the fewest available voters come first.
func (p *round) planRepairs() {
	type candidate struct {
		shard          *shardView
		availableCount int
	}
	var candidates []candidate
	for i := range p.shards {
		if s := &p.shards[i]; !s.healthy && !s.occupied {
			candidates = append(candidates, candidate{s, p.countVoters(s, StoreLive) + p.countVoters(s, StoreDraining)})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.availableCount, b.availableCount) })
	for _, c := range candidates {
		if len(c.shard.voters) > p.replicaCount {
			p.planSurplusRemoval(c.shard, c.availableCount)
		} else if p.countVoters(c.shard, StoreLive)+p.countVoters(c.shard, StoreSuspect) < p.replicaCount {
			p.planVoterAddition(c.shard)
		}
		if !c.shard.occupied {
			p.planLearnerRemoval(c.shard)
		}
	}
}

func (p *round) countVoters(s *shardView, state StoreState) int {
	count := 0
	for _, voter := range s.voters {
		if p.stores[voter].state == state {
			count++
		}
	}
	return count
}

// findStore returns the first of stores that is in state, or noStore.
func (p *round) findStore(stores []storeIndex, state StoreState) storeIndex {
	for _, store := range stores {
		if p.stores[store].state == state {
			return store
		}
	}
	return noStore
}

// planSurplusRemoval removes one of more than replicaCount voters. Removing a
// dead voter cannot lose the quorum. An available one is removed only if
// replicaCount available voters remain, which are a quorum unless even more
// are suspect.
func (p *round) planSurplusRemoval(s *shardView, availableCount int) {
	from := p.findStore(s.voters, StoreDead)
	if from == noStore {
		if availableCount <= p.replicaCount || 2*(availableCount-1) <= len(s.voters)-1 {
			return
		}
		if from = p.findStore(s.voters, StoreDraining); from == noStore {
			from = p.chooseLeastUsefulVoter(s)
		}
	}
	p.planMove(s, from, noStore, maxUrgentMoveCost)
}

// chooseLeastUsefulVoter returns a live voter in the most used failure domain,
// and among those the one on the fullest store.
func (p *round) chooseLeastUsefulVoter(s *shardView) storeIndex {
	best, bestRank := noStore, [2]int64{}
	for _, voter := range s.voters {
		rank := [2]int64{int64(p.countConflicts(s, voter, voter)), p.stores[voter].replicaCount}
		if p.stores[voter].state == StoreLive && (best == noStore || slices.Compare(rank[:], bestRank[:]) > 0) {
			best, bestRank = voter, rank
		}
	}
	return best
}

// planVoterAddition adds a voter to a shard that has too few on live and
// suspect stores. A live learner is promoted, since it may already have the
// data. It replaces a dead voter; a draining one is then removed as a surplus.
// A learner without space is removed instead, if another store has space.
func (p *round) planVoterAddition(s *shardView) {
	from := p.findStore(s.voters, StoreDead)
	if learner := p.findStore(s.learners, StoreLive); learner != noStore {
		if p.stores[learner].spareBytes < s.DiskBytes && p.hasTarget(s, from, len(s.voters), maxUrgentMoveCost) {
			p.planMove(s, learner, noStore, maxUrgentMoveCost)
		} else {
			p.planMove(s, from, learner, maxUrgentMoveCost)
		}
		s.occupied = true // Keep the learner even if its promotion has to wait.
		return
	}
	if from == noStore && len(s.voters) == p.replicaCount {
		from = p.findStore(s.voters, StoreDraining)
	}
	p.planReplacement(s, from, maxUrgentMoveCost)
}

// planLearnerRemoval removes a learner that an interrupted move left behind.
func (p *round) planLearnerRemoval(s *shardView) {
	for _, learner := range s.learners {
		if p.stores[learner].state != StoreSuspect {
			p.planMove(s, learner, noStore, maxUrgentMoveCost)
			return
		}
	}
}
