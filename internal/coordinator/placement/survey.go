package placement

import (
	"bytes"
	"math"
	"slices"
)

// The dimensions are the quantities that are balanced between stores.
const (
	dimensionLoad = iota
	dimensionBytes
	// dimensionPins counts pinned shards, so that a table that was split in advance is
	// spread before it has load or bytes.
	dimensionPins
	dimensionCount
)

// vector has a value for each dimension.
type vector [dimensionCount]float64

// addScaled returns v + factor × other.
func (v vector) addScaled(factor float64, other vector) vector {
	return vector{v[0] + factor*other[0], v[1] + factor*other[1], v[2] + factor*other[2]}
}

func (v vector) computeSum() float64 { return v[0] + v[1] + v[2] }

// computeImbalance takes a store's deviations in multiples of the tolerance. A deficit counts
// half, since it limits no throughput.
func (v vector) computeImbalance() float64 { return max(slices.Max(v[:]), -slices.Min(v[:])/2) }

const (
	// relativeTolerance is the fraction of the mean by which a store may exceed its quota.
	relativeTolerance = 0.15
	// wideTolerance applies instead to the load while no store is busy, and to bytes up to an
	// excess of maxWideBytesTolerance. Such an imbalance limits nothing, and some store of
	// several hundred always has one.
	wideTolerance         = 1.5
	maxWideBytesTolerance = 8 << 30
	// A store below harmlessLoadFraction of the busy load needs no correction, whatever the mean.
	// On hundreds of stores the load of any passing job, such as a backlog of one view, is uneven.
	harmlessLoadFraction = 0.5
	// A store is unused below unusedFraction of its quota, in bytes and in total.
	unusedFraction = 0.25
	// Among hundreds of stores a few always are, so it takes an empty one or one in unusedStoreDivisor.
	unusedStoreDivisor = 8
	// A lesser excess than these is not worth an operation: about 1% of a core, a second of
	// copying, and two shards.
	minLoadTolerance  = 500
	minBytesTolerance = 64 << 20
	minPinsTolerance  = 2

	// shardsPerStore is enough to give each copyset a part of every table, and to share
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
	// quotas has the fraction of total of which each store should hold a replica.
	quotas           []float64
	targetShardCount int
	pinCount         int
	// hasUnusedStore is set in a new cluster, and after stores were added.
	hasUnusedStore bool
	// movesReplicas is false if only the leaders are to be balanced.
	movesReplicas bool
	// singleMoveLayout, unless nil, is the layout whatever the samples are.
	singleMoveLayout layout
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

func (s *Shard) getWeight() vector {
	weight := vector{dimensionLoad: s.Load, dimensionBytes: float64(s.SizeBytes)}
	if s.IsStartPinned {
		weight[dimensionPins] = 1
	}
	return weight
}

func newSurvey(r *round, config Config, isPaused bool) *Survey {
	s := &Survey{round: r, config: config, quotas: r.computeQuotas()}
	for i := range r.shards {
		s.total = s.total.addScaled(1, r.shards[i].getWeight())
	}
	s.setTolerances(isPaused)
	fullCount := shardsPerStore * len(r.liveStores)
	if len(r.liveStores) == r.replicaCount {
		// Every store has every row, so only the leaders need shards.
		fullCount = len(r.liveStores)
	}
	s.targetShardCount = min(fullCount, int(max(1, s.total[dimensionLoad]/minShardLoad, s.total[dimensionBytes]/minShardBytes)))
	// Spreading fewer pins than that would only delay the layout for the first load.
	if s.pinCount = int(s.total[dimensionPins]); s.pinCount < max(s.targetShardCount, len(r.liveStores)) {
		s.tolerance[dimensionPins] = math.Inf(1)
	}
	return s
}

func (s *Survey) setTolerances(isPaused bool) {
	for dimension, minimum := range (vector{minLoadTolerance, minBytesTolerance, minPinsTolerance}) {
		s.tolerance[dimension] = max(minimum, relativeTolerance*s.computeStoreMean(dimension))
	}
	s.excludeSpareStores()
	isBusy, hasEmptyStore, unusedCount := false, false, 0
	for store, weight := range s.sumStoreWeights() {
		isBusy = isBusy || weight[dimensionLoad] >= s.config.BusyLoad
		limit := vector{}.addScaled(unusedFraction*s.quotas[store], s.total)
		if s.normalize(weight).computeSum() < s.normalize(limit).computeSum() && weight[dimensionBytes] <= limit[dimensionBytes] {
			hasEmptyStore, unusedCount = hasEmptyStore || s.stores[store].replicaCount == 0, unusedCount+1
		}
	}
	if s.hasUnusedStore = hasEmptyStore || unusedCount > len(s.liveStores)/unusedStoreDivisor; s.hasUnusedStore {
		return
	}
	s.tolerance[dimensionBytes] = max(s.tolerance[dimensionBytes], min(maxWideBytesTolerance, wideTolerance*s.computeStoreMean(dimensionBytes)))
	if isPaused || !isBusy {
		s.tolerance[dimensionLoad] *= wideTolerance / relativeTolerance
	}
	s.tolerance[dimensionLoad] = max(s.tolerance[dimensionLoad], harmlessLoadFraction*s.config.BusyLoad-s.computeStoreMean(dimensionLoad))
	s.tolerance[dimensionPins] = max(s.tolerance[dimensionPins], s.computeStoreMean(dimensionPins)/3)
}

// excludeSpareStores reduces the quotas to what a layout can give, if that leaves a store empty.
// The last few stores of the largest failure domain would need too small a copyset with each of
// many peers. They add no capacity, and wait as spares. Large stores get single moves instead.
func (s *Survey) excludeSpareStores() {
	isEmpty := func(store storeIndex) bool { return s.stores[store].replicaCount == 0 }
	if s.hasLargeStores || !slices.ContainsFunc(s.liveStores, isEmpty) {
		return
	}
	quotas := make([]float64, len(s.stores))
	for _, set := range s.chooseCopysets() {
		for _, store := range set.stores {
			quotas[store] += set.share
		}
	}
	if slices.ContainsFunc(s.liveStores, func(store storeIndex) bool { return isEmpty(store) && quotas[store] == 0 && s.quotas[store] > 0 }) {
		s.quotas = quotas
	}
}

func (s *Survey) sumStoreWeights() []vector {
	weights := make([]vector, len(s.stores))
	for i := range s.shards {
		for _, voter := range s.shards[i].voters {
			weights[voter] = weights[voter].addScaled(1, s.shards[i].getWeight())
		}
	}
	return weights
}

func (s *Survey) computeStoreMean(dimension int) float64 {
	return s.total[dimension] * float64(s.replicaCount) / float64(len(s.liveStores))
}

// normalize converts weight to multiples of the tolerance, in which dimensions are comparable.
func (s *Survey) normalize(weight vector) vector {
	for dimension := range weight {
		weight[dimension] /= s.tolerance[dimension]
	}
	return weight
}

// GetQuantileCount returns how many rows each list in the Sample of the shard at index should have.
func (s *Survey) GetQuantileCount(index int) int {
	if s.singleMoveLayout != nil {
		return 0
	}
	shard := &s.shards[index]
	fraction := max(shard.Load/max(s.total[dimensionLoad], 1), float64(shard.SizeBytes)/max(s.total[dimensionBytes], 1))
	return 1 + int(quantilesPerShard*max(fraction*float64(shardsPerStore*len(s.liveStores)), shard.Load/s.config.SplitLoad))
}

// computeReplicaImbalance returns the greatest deviation of a store from its quota. Up to 1 is tolerated.
func (s *Survey) computeReplicaImbalance() (imbalance float64) {
	deviations := s.computeDeviations()
	for _, store := range s.liveStores {
		imbalance = max(imbalance, deviations[store].computeImbalance())
	}
	return imbalance
}

// computeDeviations returns each store's weight minus its quota, in multiples of the tolerance.
func (s *Survey) computeDeviations() []vector {
	deviations := s.sumStoreWeights()
	for store, weight := range deviations {
		deviations[store] = s.normalize(weight.addScaled(-s.quotas[store], s.total))
	}
	return deviations
}

// computeLeaderImbalance returns the greatest excess in the load that a store leads, or that
// one shard has. Up to 1 is tolerated.
func (s *Survey) computeLeaderImbalance() (imbalance float64) {
	for i := range s.shards {
		imbalance = max(imbalance, s.shards[i].Load/s.config.SplitLoad)
	}
	return max(imbalance, slices.Max(s.computeLeaderExcesses())*float64(s.replicaCount)/s.tolerance[dimensionLoad])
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

// getSpanLimit returns the spans from which a layout first joins a third of them. That undoes the
// striping of the tables, so a busy cluster, in which a shard costs relatively little, gets more.
func (s *Survey) getSpanLimit(factor float64) int {
	return s.scaleShardCount(factor) + s.countLoadedShards()/2
}

func (s *Survey) hasSurplusShards() bool {
	return len(s.shards) > s.scaleShardCount(maxShardFactor)+s.countLoadedShards()
}

// hasSurplusPeers reports whether the stores have too many peers, and new copysets would lower that.
func (s *Survey) hasSurplusPeers() bool {
	peerCount := s.measurePeers(s.listPresentCopysets())
	return peerCount > s.getPeerLimit() && peerCount > s.measurePeers(s.chooseCopysets())
}

// getPeerLimit returns the peers that two copysets give a store.
func (s *Survey) getPeerLimit() float64 { return float64(2 * (s.replicaCount - 1)) }
