package placement

const (
	// usableSpaceFraction of the space that a store has for replicas bounds its quota. The
	// rest lets shards grow, and arrive before others have left.
	usableSpaceFraction = 0.8
	// epsilon absorbs rounding errors in sums of quotas.
	epsilon = 1e-9
)

// computeDomainBounds returns the least and the most voters that each failure domain has
// of a shard that is as diverse as possible.
func (p *round) computeDomainBounds() (lower, upper []float64) {
	lower, upper = make([]float64, len(p.liveCounts)), make([]float64, len(p.liveCounts))
	for level, voterCount := 1, 0; voterCount < p.replicaCount; level++ {
		voterCount = 0
		for domain, storeCount := range p.liveCounts {
			lower[domain], upper[domain] = float64(min(storeCount, level-1)), float64(min(storeCount, level))
			voterCount += min(storeCount, level)
		}
	}
	return lower, upper
}

// computeQuotas returns the fraction of all rows of which each store should hold a replica.
// The quotas add up to replicaCount, and are as equal as failure domains and disk space
// allow. At least replicaCount stores must be live.
func (p *round) computeQuotas() []float64 {
	heldBytes, totalBytes := make([]float64, len(p.stores)), 1.0
	for i := range p.shards {
		s := &p.shards[i]
		totalBytes += float64(s.DiskBytes)
		for _, voter := range s.voters {
			heldBytes[voter] += float64(s.DiskBytes)
		}
	}
	limits := make([]float64, len(p.stores))
	for _, store := range p.liveStores {
		// A slow store keeps its replicas, but an empty one gets none.
		if view := &p.stores[store]; !view.isSlow || view.replicaCount > 0 {
			limits[store] = min(1, max(0, usableSpaceFraction*(heldBytes[store]+float64(view.spareBytes))/totalBytes))
		}
	}
	quotas, isFeasible := p.distributeQuotas(limits)
	if !isFeasible {
		// Each move still checks the space of its target.
		for _, store := range p.liveStores {
			limits[store] = 1
		}
		quotas, _ = p.distributeQuotas(limits)
	}
	return quotas
}

// distributeQuotas returns the max-min fair quotas under the limits of the stores.
func (p *round) distributeQuotas(limits []float64) (quotas []float64, isFeasible bool) {
	lower, upper := p.computeDomainBounds()
	members := p.groupByDomain()
	sumStores := func(domain int, level float64) (sum float64) {
		for _, store := range members[domain] {
			sum += min(level, limits[store])
		}
		return sum
	}
	getDomainQuota := func(domain int, level float64) float64 {
		return min(max(sumStores(domain, level), lower[domain]), upper[domain])
	}
	commonLevel := findLevel(float64(p.replicaCount), func(level float64) (sum float64) {
		for domain := range members {
			sum += getDomainQuota(domain, level)
		}
		return sum
	})
	quotas = make([]float64, len(p.stores))
	var total float64
	for domain, stores := range members {
		level := findLevel(getDomainQuota(domain, commonLevel), func(level float64) float64 { return sumStores(domain, level) })
		for _, store := range stores {
			quotas[store] = min(level, limits[store])
			total += quotas[store]
		}
	}
	return quotas, total > float64(p.replicaCount)-epsilon
}

// groupByDomain returns the live stores of each failure domain.
func (p *round) groupByDomain() [][]storeIndex {
	members := make([][]storeIndex, len(p.liveCounts))
	for _, store := range p.liveStores {
		members[p.stores[store].domain] = append(members[p.stores[store].domain], store)
	}
	return members
}

// findLevel returns the least level in [0, 1] at which the nondecreasing computeSum reaches
// target, or 1.
func findLevel(target float64, computeSum func(level float64) float64) float64 {
	const mantissaBits = 52
	low, high := 0.0, 1.0
	for range mantissaBits {
		if middle := (low + high) / 2; computeSum(middle) < target {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}
