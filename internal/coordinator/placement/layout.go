package placement

import (
	"bytes"
	"cmp"
	"math"
	"slices"
)

const (
	// Balancing the copysets makes up to maxSpanFactor times the target count of shards, which leaves
	// room for balancing the leaders. If that is not enough, they are first joined to reducedSpanFactor.
	reducedSpanFactor = 7.0 / 6
	maxSpanFactor     = 3.0 / 2
	// All rows are striped anew if restripeFraction of their weight has to move anyway, and
	// they are on one copyset or so few that a store receives its part within seconds.
	restripeFraction      = 0.25
	maxRestripeStoreBytes = 128 << 20
	// If the best layout exceeds the budget, a step that uses all of the budget costs budgetCost.
	budgetCost = 4
	// Neighbors merge below mergeLoadFraction of the split load, so that they do not split again.
	mergeLoadFraction = 0.75
)

// layout is the shards that a cluster should have, in key order.
type layout []targetShard

// targetShard ends at the start of the next one. stores and leader are store IDs.
type targetShard struct {
	start  []byte
	stores []uint64
	leader uint64
}

// chooseLayout returns the best layout that is within the budget. It assigns rows to copysets, and within
// those to leaders. Both steps begin with the present state and change little of it.
func (s *Survey) chooseLayout(segments []segment) (target layout, isOverBudget bool) {
	if s.needsSingleMoves() {
		target = s.computeSingleMoveLayout()
	}
	if sets := s.presentSets; target == nil {
		if s.regroupsStores {
			sets = s.chooseCopysets()
		}
		target = s.balanceLeaders(s.balanceCopysets(segments, sets), sets)
	}
	if s.computeCopiedBytes(segments, target) <= s.copyBudget {
		return target, false
	}
	// Ranges with a high load and few bytes may still be worth moving.
	replicas := s.assignNearestCopysets(segments, s.presentSets)
	replicas.byteCost += budgetCost * s.tolerance[dimensionBytes] / s.copyBudget
	target = s.balanceLeaders(replicas.balanceBins(s.scaleShardCount(maxShardFactor)), s.presentSets)
	if s.computeCopiedBytes(segments, target) > s.copyBudget {
		target = s.balanceLeaders(replicas, s.presentSets)
	}
	return target, true
}

// computeCopiedBytes returns the most bytes that one store receives on the way to target.
func (s *Survey) computeCopiedBytes(segments []segment, target layout) float64 {
	receivedBytes, index := make([]float64, len(s.stores)), 0
	for _, current := range segments {
		for index+1 < len(target) && bytes.Compare(target[index+1].start, current.start) <= 0 {
			index++
		}
		for _, id := range target[index].stores {
			if store := s.resolveStore(id); !current.shard.hasReplica(store) {
				receivedBytes[store] += current.weight[dimensionBytes] * s.tolerance[dimensionBytes]
			}
		}
	}
	return slices.Max(receivedBytes)
}

// balanceLeaders completes replicas, an assignment to indexes of sets.
func (s *Survey) balanceLeaders(replicas *assignment, sets []copyset) layout {
	s.splitLoadedSpans(replicas)
	leaders := s.assignLeaders(replicas, sets).balanceBins(s.scaleShardCount(maxShardFactor))
	return s.convertToLayout(replicas, leaders, sets)
}

func (s *Survey) convertToLayout(replicas, leaders *assignment, sets []copyset) (target layout) {
	for _, span := range leaders.listSpans() {
		first := &replicas.segments[span.low]
		target = append(target, targetShard{first.start, s.listStoreIDs(sets[first.bin].stores), s.stores[span.bin].id})
	}
	return target
}

// newCopysetAssignment returns an assignment to indexes of sets, in which no segment has a bin yet.
func newCopysetAssignment(segments []segment, sets []copyset) *assignment {
	var bins []int
	total := sumWeights(segments)
	a := &assignment{segments: slices.Clone(segments), stepCost: relocationCost, byteCost: minByteCost}
	a.listCandidates = func(int) []int { return bins }
	a.listStores = func(bin int) []storeIndex { return sets[bin].stores }
	for bin, set := range sets {
		bins, a.deviations = append(bins, bin), append(a.deviations, total.scaleByKind(-set.loadShare, -set.share))
	}
	return a
}

// assignNearestCopysets gives each shard to the copyset that has the most of its replicas,
// and among those to the emptiest.
func (s *Survey) assignNearestCopysets(segments []segment, sets []copyset) *assignment {
	a, storeBins := newCopysetAssignment(segments, sets), make([][]int, len(s.stores))
	for bin, set := range sets {
		for _, store := range set.stores {
			storeBins[store] = append(storeBins[store], bin)
		}
	}
	best := 0
	for _, shard := range a.listSpans() {
		replicaCounts := map[int]int{}
		for _, voter := range segments[shard.low].shard.voters {
			for _, bin := range storeBins[voter] {
				replicaCounts[bin]++
				isEmptier := a.deviations[bin].computeSum() < a.deviations[best].computeSum()
				if lead := replicaCounts[bin] - replicaCounts[best]; lead > 0 || (lead == 0 && isEmptier) {
					best = bin
				}
			}
		}
		a.assignSpan(span{shard.low, shard.high, best})
	}
	return a
}

func (s *Survey) balanceCopysets(segments []segment, sets []copyset) *assignment {
	a := s.assignNearestCopysets(segments, sets)
	isCheap := s.computeStoreMean(dimensionBytes) <= maxRestripeStoreBytes || len(s.presentSets) == 1
	if excess := a.sumExcess(); isCheap && excess > max(1, restripeFraction*s.normalize(s.total).computeSum()) {
		// A hot row is an excess in any assignment.
		if striped := s.stripeSegments(segments, sets); striped.sumExcess() < (1-restripeFraction)*excess {
			a = striped
		}
	}
	maxSpanCount, mergeLoad := s.scaleShardCount(maxSpanFactor), mergeLoadFraction*s.getSplitLoad()
	balanced := a.balanceBins(maxSpanCount)
	if spanCount := len(balanced.listSpans()); spanCount >= maxSpanCount {
		// A merge stops both shards, so there is none without a surplus or a need.
		joined := a.joinSpans(s.scaleShardCount(reducedSpanFactor), mergeLoad).balanceBins(maxSpanCount)
		if spanCount > s.getMaxShardCount() || joined.improves(balanced) {
			return joined
		}
	}
	return balanced
}

// assignLeaders returns an assignment to indexes of stores, which expects each copyset's load
// to be divided by their capacities. A span keeps a leader of its rows if that may lead it.
func (s *Survey) assignLeaders(replicas *assignment, sets []copyset) *assignment {
	candidates := make([][]int, len(sets))
	a := &assignment{
		segments: slices.Clone(replicas.segments), deviations: make([]vector, len(s.stores)), stepCost: transferCost,
		listCandidates: func(index int) []int { return candidates[replicas.segments[index].bin] },
		listStores:     func(bin int) []storeIndex { return []storeIndex{storeIndex(bin)} },
	}
	// A weight becomes the cost that the leader has beyond a follower, in multiples of a store's tolerance.
	loadFactor := (1 - followerCost) / s.getCostPerReplicaLoad()
	setWeights, replicaLoads := make([]vector, len(sets)), make([]float64, len(s.stores))
	for i := range a.segments {
		current := &a.segments[i]
		current.weight = current.weight.scaleByKind(loadFactor, 0)
		setWeights[current.bin] = setWeights[current.bin].addScaled(1, current.weight)
		for _, store := range sets[current.bin].stores {
			replicaLoads[store] += current.weight[dimensionLoad]
		}
	}
	for bin, set := range sets {
		for position, share := range s.computeLeaderShares(set.stores, replicaLoads) {
			if store := set.stores[position]; share > 0 {
				candidates[bin] = append(candidates[bin], int(store))
				a.deviations[store] = a.deviations[store].addScaled(-share, setWeights[bin])
			}
		}
	}
	var movedSpans []span
	for _, current := range replicas.listSpans() {
		parts := a.segments[current.low:current.high]
		mayLead := func(part segment) bool { return slices.Contains(candidates[current.bin], int(part.leader)) }
		if index := slices.IndexFunc(parts, mayLead); index >= 0 {
			a.assignSpan(span{current.low, current.high, int(parts[index].leader)})
		} else {
			movedSpans = append(movedSpans, current)
		}
	}
	for _, current := range movedSpans {
		weight := a.sumSpan(current)
		current.bin = slices.MinFunc(candidates[current.bin], func(x, y int) int {
			return cmp.Compare(a.deviations[x].computeDotProduct(weight), a.deviations[y].computeDotProduct(weight))
		})
		a.assignSpan(current)
	}
	return a
}

func (s *Survey) getSplitLoad() float64 { return s.config.SplitLoad / s.tolerance[dimensionLoad] }

// splitLoadedSpans cuts each span above the split load into equal pieces below the merge load. No piece
// has less than half of its part, so a row that has most of the load yields fewer pieces.
func (s *Survey) splitLoadedSpans(a *assignment) {
	for _, current := range a.listSpans() {
		load, remainingLoad := 0.0, a.sumSpan(current)[dimensionLoad]
		if remainingLoad <= s.getSplitLoad() {
			continue
		}
		pieceLoad := remainingLoad / math.Ceil(remainingLoad/(mergeLoadFraction*s.getSplitLoad()))
		for i := current.low; i < current.high; i++ {
			weight := a.segments[i].weight[dimensionLoad]
			if load+weight/2 > pieceLoad && min(load, remainingLoad) >= pieceLoad/2 {
				a.segments[i].startsShard, load = true, 0
			}
			load, remainingLoad = load+weight, remainingLoad-weight
		}
	}
}
