package placement

import (
	"math"
	"slices"
)

// Large stores that differ by less than 1/byteResolution of a shard are equally good targets for it.
const byteResolution = 4

// countDomainVoters returns how many voters of s, other than excluded, are in domain.
func (p *round) countDomainVoters(s *shardView, domain int, excluded storeIndex) int {
	count := 0
	for _, voter := range s.voters {
		if voter != excluded && p.stores[voter].domain == domain {
			count++
		}
	}
	return count
}

// countConflicts returns how many voters of s would share the failure domain of
// store after the replica on from has been removed.
func (p *round) countConflicts(s *shardView, from, store storeIndex) int {
	return p.countDomainVoters(s, p.stores[store].domain, from)
}

// countNewPeers returns with how many stores to would share a shard for the
// first time if it replaced from in s. Few peers per store let Raft messages
// coalesce, and leave few sets of failed stores that lose a shard.
func (p *round) countNewPeers(s *shardView, from, to storeIndex) int {
	if p.peers == nil {
		p.peers = make([]bool, len(p.stores)*len(p.stores))
		for i := range p.shards {
			other := &p.shards[i]
			for _, store := range other.voters {
				p.addPeers(other, store, store)
			}
			for _, store := range other.learners {
				p.addPeers(other, store, store)
			}
		}
	}
	count := 0
	for _, voter := range s.voters {
		if voter != from && !p.peers[int(to)*len(p.stores)+int(voter)] {
			count++
		}
	}
	return count
}

// addPeers records that to shares a shard with the voters of s other than from.
func (p *round) addPeers(s *shardView, from, to storeIndex) {
	for _, voter := range s.voters {
		if voter != from {
			p.peers[int(to)*len(p.stores)+int(voter)] = true
			p.peers[int(voter)*len(p.stores)+int(to)] = true
		}
	}
}

// chooseTarget returns the live store that should replace from, which may be
// noStore, in s. It considers only the least used failure domains, and returns
// noStore rather than a worse domain if the moveCost of all their stores has reached limit.
// Among stores that are not noticeably fuller than the emptiest, it prefers
// those that already share shards with the remaining voters.
func (p *round) chooseTarget(s *shardView, from storeIndex, limit int) storeIndex {
	// Large stores are compared by bytes, since no layout follows their repair.
	measureStore, tolerance := func(view *storeView) int64 { return view.replicaCount }, p.replicaTolerance
	if p.hasLargeStores {
		measureStore, tolerance = func(view *storeView) int64 {
			return byteResolution * view.sizeBytes / max(s.SizeBytes, minBytesTolerance)
		}, 1
	}
	minConflicts, minCount := math.MaxInt, int64(math.MaxInt64)
	for _, store := range p.liveStores {
		if s.hasReplica(store) || !p.hasSpace(s, store, limit) {
			continue
		}
		conflicts, count := p.countConflicts(s, from, store), measureStore(&p.stores[store])
		if conflicts < minConflicts || (conflicts == minConflicts && count < minCount) {
			minConflicts, minCount = conflicts, count
		}
	}
	best, bestRank := noStore, [3]int64{}
	for _, store := range p.liveStores {
		view := &p.stores[store]
		if view.moveCost >= limit || s.hasReplica(store) || !p.hasSpace(s, store, limit) || p.countConflicts(s, from, store) > minConflicts {
			continue
		}
		excess := max(0, measureStore(view)+1-minCount-tolerance)
		rank := [3]int64{excess, int64(p.countNewPeers(s, from, store)), view.replicaCount}
		// A replica on a much fuller store would be copied again, as when the emptiest replaces a lost one.
		if excess <= tolerance && (best == noStore || slices.Compare(rank[:], bestRank[:]) < 0) {
			best, bestRank = store, rank
		}
	}
	return best
}

// planReplacement moves the replica on from, or adds one if from is noStore,
// provided that there is a target and the participants have capacity.
func (p *round) planReplacement(s *shardView, from storeIndex, limit int) {
	if !p.hasMoveCapacity(s, from, noStore, limit) || !p.hasUnusedLiveStore(s) {
		return
	}
	if to := p.chooseTarget(s, from, limit); to != noStore {
		p.planMove(s, from, to, limit)
	}
}

func (p *round) hasUnusedLiveStore(s *shardView) bool {
	return slices.ContainsFunc(p.liveStores, func(store storeIndex) bool { return !s.hasReplica(store) })
}
