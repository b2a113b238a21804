package placement

import (
	"cmp"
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

// chooseTarget returns the emptiest live store that should replace from, which may be
// noStore, in s. It considers only the least used failure domains, and returns
// noStore rather than a worse domain if the moveCost of all their stores has reached limit.
func (p *round) chooseTarget(s *shardView, from storeIndex, limit int) storeIndex {
	// Large stores are compared by bytes, since no layout follows their repair.
	rankStore := func(store storeIndex) (conflicts int, fullness int64) {
		if fullness = p.stores[store].replicaCount; p.hasLargeStores {
			fullness = byteResolution * p.stores[store].sizeBytes / max(s.SizeBytes, minBytesTolerance)
		}
		return p.countConflicts(s, from, store), fullness
	}
	compareStores := func(x, y storeIndex) int {
		xConflicts, xFullness := rankStore(x)
		yConflicts, yFullness := rankStore(y)
		return cmp.Or(cmp.Compare(xConflicts, yConflicts), cmp.Compare(xFullness, yFullness))
	}
	candidates := slices.DeleteFunc(slices.Clone(p.liveStores), func(store storeIndex) bool {
		return s.hasReplica(store) || !p.hasSpace(s, store, limit)
	})
	slices.SortStableFunc(candidates, compareStores)
	for _, store := range candidates {
		// A replica on a much fuller store would be copied again, as when the emptiest replaces a lost one.
		conflicts, fullness := rankStore(store)
		minConflicts, minFullness := rankStore(candidates[0])
		if conflicts == minConflicts && fullness <= minFullness+1 && p.stores[store].moveCost < limit {
			return store
		}
	}
	return noStore
}

// planReplacement moves the replica on from, or adds one if from is noStore,
// provided that there is a target and the participants have capacity.
func (p *round) planReplacement(s *shardView, from storeIndex, limit int) {
	if p.hasMoveCapacity(s, from, noStore, limit) {
		if to := p.chooseTarget(s, from, limit); to != noStore {
			p.planMove(s, from, to, limit)
		}
	}
}
