package placement

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

const (
	// A store may exceed its quota by these fractions of the mean. Pins only predict a load.
	loadTolerance  = 0.1
	bytesTolerance = 0.15
	pinsTolerance  = 0.15
	// A lesser excess than these is not worth an operation.
	minLoadTolerance  = 500
	minBytesTolerance = 64 << 20
	minPinsTolerance  = 2
	// Once every store has replicas, it may have an excess of harmlessBytes, and any load while none is busy.
	// Such an imbalance limits nothing, and some store of several hundred always has one.
	harmlessBytes = 512 << 20
	// A table with minPresplitCount pinned shards was split in advance, to spread the load that it expects.
	minPresplitCount = 4

	// shardsPerStore is enough to give each store a part of every large table, and to share
	// the leaders of a failed store. Each further shard costs every large transaction 0.3 ms.
	shardsPerStore = 3
	// A cluster with less than these for each shard gets fewer shards.
	minShardLoad  = 250
	minShardBytes = 1 << 20
	// maxShardFactor times the target count is the most shards that balancing may make.
	maxShardFactor = 5.0 / 3
	// quantilesPerShard limits the error of a cut to 3% of a shard, or 1% of what a store leads.
	quantilesPerShard = 32
)

// Survey is the state of a cluster in which every shard is settled and no operation runs.
type Survey struct {
	// Cause says in words why a layout is due.
	Cause string
	*round
	config Config
	// total counts each shard once. tolerance is the excess that a store may have.
	total, tolerance vector
	// quotas has the fraction of the bytes and pins of which each store should hold a replica, and
	// loadQuotas that of the load.
	quotas, loadQuotas []float64
	presentSets        []copyset
	targetShardCount   int
	pinCount           int
	// hasEmptyStore is set in a new cluster, and after stores were added.
	hasEmptyStore bool
	// regroupsStores allows a layout other copysets than the present ones.
	regroupsStores bool
	// copyBudget is the most bytes that a layout may copy to one store.
	copyBudget float64
}

// isSettled reports whether the shards are contiguous, settled and measured.
func (p *round) isSettled() bool {
	for i := range p.shards {
		if s := &p.shards[i]; !s.settled || s.occupied || s.IsLoadUnknown || !p.followsPrevious(i) {
			return false
		}
	}
	return len(p.shards) > 0
}

// followsPrevious is false while the shard map lacks the shard before the one at index.
func (p *round) followsPrevious(index int) bool {
	return index == 0 || bytes.Equal(p.shards[index-1].End, p.shards[index].Start)
}

func getTable(row []byte) []byte {
	table, _ := rowcodec.SplitRowKey(row)
	return table
}

// newSurvey also sets the weights of the shards of r.
func newSurvey(r *round, config Config) *Survey {
	s := &Survey{round: r, config: config, quotas: r.computeQuotas()}
	tablePinCounts := map[string]int{}
	for i := range r.shards {
		if shard := &r.shards[i]; shard.IsStartPinned {
			tablePinCounts[string(getTable(shard.Start))]++
			s.pinCount++
		}
	}
	for i := range r.shards {
		shard := &r.shards[i]
		shard.weight = vector{dimensionLoad: shard.Load, dimensionBytes: float64(shard.DiskBytes)}
		if shard.IsStartPinned && tablePinCounts[string(getTable(shard.Start))] >= minPresplitCount {
			shard.weight[dimensionPins] = 1
		}
		s.total = s.total.addScaled(1, shard.weight)
	}
	s.tolerance = vector{
		dimensionLoad:  max(minLoadTolerance, loadTolerance*s.computeStoreMean(dimensionLoad)),
		dimensionBytes: max(minBytesTolerance, bytesTolerance*s.computeStoreMean(dimensionBytes)),
		dimensionPins:  max(minPinsTolerance, pinsTolerance*s.computeStoreMean(dimensionPins)),
	}
	s.excludeSpareStores()
	s.hasEmptyStore = slices.ContainsFunc(s.liveStores, func(store storeIndex) bool {
		return s.stores[store].replicaCount == 0 && s.quotas[store] > 0
	})
	if !s.hasEmptyStore {
		if !s.isBusy {
			s.tolerance[dimensionLoad] += float64(2*s.replicaCount) * slices.Max(s.sumReplicaLoads())
		}
		s.tolerance[dimensionBytes] = max(s.tolerance[dimensionBytes], harmlessBytes)
	}
	s.presentSets = s.fitShares(s.listPresentCopysets())
	if _, s.loadQuotas = s.sumStoreShares(s.presentSets); s.hasEmptyStore {
		s.loadQuotas = s.quotas
	}
	fullCount := shardsPerStore * len(r.liveStores)
	if len(r.liveStores) == r.replicaCount {
		// Every store has every row, so only the leaders need shards.
		fullCount = len(r.liveStores)
	}
	neededCount := max(1, s.total[dimensionLoad]/minShardLoad, s.total[dimensionBytes]/minShardBytes)
	s.targetShardCount = min(fullCount, int(neededCount))
	return s
}

// excludeSpareStores reduces the quotas to what a layout can give, if that leaves a store empty.
// The last few stores of the largest failure domain would need too small a copyset with each of
// many peers. They add no capacity, and wait as spares. Large stores get single moves instead.
func (s *Survey) excludeSpareStores() {
	isEmpty := func(store storeIndex) bool { return s.stores[store].replicaCount == 0 }
	if s.hasLargeStores || !slices.ContainsFunc(s.liveStores, isEmpty) {
		return
	}
	quotas, _ := s.sumStoreShares(s.chooseCopysets())
	isSpare := func(store storeIndex) bool { return isEmpty(store) && quotas[store] == 0 && s.quotas[store] > 0 }
	if slices.ContainsFunc(s.liveStores, isSpare) {
		s.quotas = quotas
	}
}

func (s *Survey) computeStoreMean(dimension int) float64 {
	return s.total[dimension] * float64(s.replicaCount) / float64(len(s.liveStores))
}

// normalize converts weight to multiples of the tolerance, in which dimensions are comparable.
func (s *Survey) normalize(weight vector) vector {
	for dimension := range dimensionFirstTable {
		weight[dimension] /= s.tolerance[dimension]
	}
	return weight
}

// GetQuantileCount returns how many rows each list in the Sample of the shard at index should have.
func (s *Survey) GetQuantileCount(index int) int {
	shard := &s.shards[index]
	fraction := max(shard.Load/max(s.total[dimensionLoad], 1), float64(shard.DiskBytes)/max(s.total[dimensionBytes], 1))
	targetShardCount := max(fraction*float64(shardsPerStore*len(s.liveStores)), shard.Load/s.config.SplitLoad)
	return 1 + int(quantilesPerShard*targetShardCount)
}

// computeDeviations returns the weight of each store's replicas minus its quota, in multiples of the tolerance.
func (s *Survey) computeDeviations() []vector {
	deviations := make([]vector, len(s.stores))
	for i := range s.shards {
		for _, voter := range s.shards[i].voters {
			deviations[voter] = deviations[voter].addScaled(1, s.shards[i].weight)
		}
	}
	for store, weight := range deviations {
		deviations[store] = s.normalize(weight.addScaled(1, s.total.scaleByKind(-s.loadQuotas[store], -s.quotas[store])))
	}
	return deviations
}

// computeReplicaImbalance returns the greatest deviation of a store from its quota. Up to 1 is tolerated.
func (s *Survey) computeReplicaImbalance() (imbalance float64) {
	deviations := s.computeDeviations()
	for _, store := range s.liveStores {
		imbalance = max(imbalance, deviations[store].computeImbalance())
	}
	return imbalance
}

// listStoreLoads returns the loads of the live stores, by store ID.
func (s *Survey) listStoreLoads() map[uint64]StoreLoad {
	costs, replicaLoads, excesses := s.sumCosts(), s.sumReplicaLoads(), s.computeLeaderExcesses()
	loads := make(map[uint64]StoreLoad, len(s.liveStores))
	for _, store := range s.liveStores {
		// A store with almost no load is expected to lead an equal part.
		fairCost := costs[store] - (1-followerCost)*excesses[store] + minLoadTolerance*s.getCostPerReplicaLoad()
		costPerReplicaLoad := fairCost / (replicaLoads[store] + minLoadTolerance)
		plannedCost := costPerReplicaLoad * s.loadQuotas[store] * s.total[dimensionLoad]
		loads[s.stores[store].id] = StoreLoad{s.stores[store].capacity, costs[store], plannedCost}
	}
	return loads
}

// computeCostImbalance returns the greatest excess in the cost of a store, or in the load of one shard.
// Up to 1 is tolerated.
func (s *Survey) computeCostImbalance(loads map[uint64]StoreLoad) (imbalance float64) {
	for i := range s.shards {
		imbalance = max(imbalance, s.shards[i].Load/s.config.SplitLoad)
	}
	costTolerance := s.tolerance[dimensionLoad] * s.getCostPerReplicaLoad()
	for _, load := range loads {
		imbalance = max(imbalance, (load.Cost-load.PlannedCost)/load.Capacity/costTolerance)
	}
	return imbalance
}

// scaleShardCount returns factor times the target count, plus the shards that pins force.
func (s *Survey) scaleShardCount(factor float64) int {
	return max(1, int(factor*float64(s.targetShardCount))) + s.pinCount
}

// countLoadedShards returns the most shards that the split load adds. Two neighbors stay apart
// only if their sum exceeds the merge load.
func (s *Survey) countLoadedShards() int {
	return int(2 * s.total[dimensionLoad] / (mergeLoadFraction * s.config.SplitLoad))
}

func (s *Survey) getMaxShardCount() int {
	return s.scaleShardCount(maxShardFactor) + s.countLoadedShards()
}

func (s *Survey) hasSurplusShards() bool { return len(s.shards) > s.getMaxShardCount() }

// hasSurplusPeers reports whether the stores have too many peers, and new copysets would lower that.
func (s *Survey) hasSurplusPeers() bool {
	peerCount := s.measurePeers(s.presentSets)
	return peerCount > s.getPeerLimit() && peerCount > s.measurePeers(s.chooseCopysets())
}

// getPeerLimit returns the peers that two copysets give a store.
func (s *Survey) getPeerLimit() float64 { return float64(2 * (s.replicaCount - 1)) }
