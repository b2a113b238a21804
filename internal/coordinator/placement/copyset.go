package placement

import (
	"cmp"
	"slices"
)

// minCopysetFraction of a store's mean quota is the least share that is worth a copyset's
// shards and peers.
const minCopysetFraction = 0.05

// copyset is a set of stores that hold the replicas of the same shards. Those shards share
// Raft messages and fsyncs, so a store should be in as few copysets as possible.
type copyset struct {
	// stores is sorted.
	stores []storeIndex
	// share is the fraction of all bytes and pins that belongs on the stores, and loadShare that of the load.
	share, loadShare float64
}

// formatCopysetKey returns the same map key for every order of stores.
func formatCopysetKey(stores []storeIndex) string {
	key := make([]rune, len(stores))
	for i, store := range stores {
		key[i] = rune(store)
	}
	slices.Sort(key)
	return string(key)
}

// listPresentCopysets returns the copysets that have shards, in descending order of their share.
func (s *Survey) listPresentCopysets() (sets []copyset) {
	indexes, total := map[string]int{}, s.normalize(s.total).computeSum()
	for i := range s.shards {
		shard := &s.shards[i]
		key := formatCopysetKey(shard.voters)
		if _, isKnown := indexes[key]; !isKnown {
			indexes[key], sets = len(sets), append(sets, copyset{stores: slices.Sorted(slices.Values(shard.voters))})
		}
		sets[indexes[key]].share += s.normalize(shard.weight).computeSum() / (total + epsilon)
	}
	slices.SortStableFunc(sets, func(a, b copyset) int { return cmp.Compare(b.share, a.share) })
	return sets
}

// sumStoreShares returns the sums of the shares and of the load shares of each store's sets.
func (s *Survey) sumStoreShares(sets []copyset) (shares, loadShares []float64) {
	shares, loadShares = make([]float64, len(s.stores)), make([]float64, len(s.stores))
	for _, set := range sets {
		for _, store := range set.stores {
			shares[store], loadShares[store] = shares[store]+set.share, loadShares[store]+set.loadShare
		}
	}
	return shares, loadShares
}

// fitShares scales the shares of sets to the quotas of their stores, and divides the load by their capacities.
func (s *Survey) fitShares(sets []copyset) []copyset {
	storeShares, _ := s.sumStoreShares(sets)
	shares, loadShares := make([]float64, len(sets)), make([]float64, len(sets))
	for index, set := range sets {
		for _, store := range set.stores {
			shares[index] += (s.quotas[store] + epsilon) * (set.share + epsilon) / (storeShares[store] + epsilon)
		}
		loadShares[index] = shares[index] * s.computeCopysetCapacity(set.stores, s.quotas)
	}
	scaleToUnitSum(shares)
	scaleToUnitSum(loadShares)
	for index := range sets {
		sets[index].share, sets[index].loadShare = shares[index], loadShares[index]
	}
	return sets
}

// measurePeers returns the most other stores with which one store shares any of sets, or for
// large stores the mean.
func (s *Survey) measurePeers(sets []copyset) float64 {
	members, maxCount, totalCount := make([][]storeIndex, len(s.stores)), 0, 0
	for _, set := range sets {
		for _, store := range set.stores {
			members[store] = append(members[store], set.stores...)
		}
	}
	for _, stores := range members {
		slices.Sort(stores)
		peerCount := max(len(slices.Compact(stores))-1, 0)
		maxCount, totalCount = max(maxCount, peerCount), totalCount+peerCount
	}
	if s.hasLargeStores {
		return float64(totalCount) / float64(len(s.liveStores))
	}
	return float64(maxCount)
}

// copysetBuilder divides the stores' quotas among copysets. Its invariant is that the
// remaining quotas can still be divided: no store has more than remainingShare, and each
// failure domain has between lower and upper times that.
type copysetBuilder struct {
	*round
	lower, upper    []float64
	remainingQuotas []float64
	remainingShare  float64
	minShare        float64
	sets            []copyset
}

// chooseCopysets returns diverse copysets that give each store its quota. It keeps the
// largest present ones. Equal stores form disjoint copysets, except that those left over by
// the division overlap with one other copyset.
func (s *Survey) chooseCopysets() []copyset {
	b := copysetBuilder{round: s.round, remainingQuotas: slices.Clone(s.quotas), remainingShare: 1}
	b.lower, b.upper = s.computeDomainBounds()
	b.minShare = minCopysetFraction * float64(s.replicaCount) / float64(len(s.liveStores))
	for _, set := range s.listPresentCopysets() {
		if share := b.computeMaxShare(set.stores); share >= b.minShare {
			b.addCopyset(set.stores, share)
		}
	}
	// Each copyset exhausts one bound of a store or a failure domain, and each has two.
	stores := s.orderForMixing()
	for i := 0; i < 4*len(stores) && b.remainingShare >= b.minShare; i++ {
		chosen := b.chooseNextStores(stores)
		b.addCopyset(chosen, b.computeMaxShare(chosen))
	}
	return s.fitShares(b.sets)
}

// orderForMixing lists the live stores domain by domain, alternately from the fastest and from the slowest.
// New copysets then have similar capacities, and so need similar bytes.
func (p *round) orderForMixing() (stores []storeIndex) {
	for domain, members := range p.groupByDomain() {
		sign := float64(1 - 2*(domain%2))
		slices.SortStableFunc(members, func(x, y storeIndex) int {
			return cmp.Compare(sign*p.stores[x].capacity, sign*p.stores[y].capacity)
		})
		stores = append(stores, members...)
	}
	return stores
}

// computeMaxShare returns the greatest share of the diverse stores that keeps the invariant.
func (b *copysetBuilder) computeMaxShare(stores []storeIndex) float64 {
	share := b.remainingShare
	for _, store := range stores {
		share = min(share, b.remainingQuotas[store])
	}
	if share < epsilon {
		return 0
	}
	domainQuotas, voterCounts := make([]float64, len(b.liveCounts)), make([]float64, len(b.liveCounts))
	for _, store := range b.liveStores {
		domainQuotas[b.stores[store].domain] += b.remainingQuotas[store]
		if slices.Contains(stores, store) {
			voterCounts[b.stores[store].domain]++
		} else {
			share = min(share, b.remainingShare-b.remainingQuotas[store])
		}
	}
	for domain, quota := range domainQuotas {
		if voterCounts[domain] < b.upper[domain] {
			share = min(share, b.upper[domain]*b.remainingShare-quota)
		} else if voterCounts[domain] > b.lower[domain] {
			share = min(share, quota-b.lower[domain]*b.remainingShare)
		}
	}
	return share
}

func (b *copysetBuilder) addCopyset(stores []storeIndex, share float64) {
	b.remainingShare -= share
	for _, store := range stores {
		b.remainingQuotas[store] -= share
	}
	if share >= b.minShare {
		b.sets = append(b.sets, copyset{stores: slices.Sorted(slices.Values(stores)), share: share})
	}
}

// chooseNextStores returns diverse stores that can take a positive share, by McNaughton's
// wrap-around rule: the remaining quotas are laid end to end, domain by domain, and wrapped
// into one track for each replica. The stores are the first of each track.
func (b *copysetBuilder) chooseNextStores(stores []storeIndex) (chosen []storeIndex) {
	var end float64
	for _, store := range stores {
		if end += b.remainingQuotas[store]; len(chosen) < b.replicaCount && end > float64(len(chosen))*b.remainingShare+epsilon {
			chosen = append(chosen, store)
		}
	}
	return chosen
}
