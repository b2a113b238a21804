package placement

import (
	"math"
	"slices"
)

const (
	// These multiples of the target shard count are the spans that the copysets begin with,
	// and may reach. Balancing the leaders then adds up to two shards to a copyset.
	initialSpanFactor = 5.0 / 6
	maxSpanFactor     = 4.0 / 3
	// All rows are striped anew if restripeFraction of their weight has to move anyway, and
	// they are on one copyset or so few that a store receives its part within seconds.
	restripeFraction      = 0.25
	maxRestripeStoreBytes = 128 << 20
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
	// expectsLoad gives the shard its leader even while it is idle.
	expectsLoad bool
}

// computeLayout assigns rows to copysets, and within those to leaders. Both steps begin
// with the present state and change little of it.
func (s *Survey) computeLayout(samples []Sample) (target layout) {
	if s.singleMoveLayout != nil {
		return s.singleMoveLayout
	}
	segments, sets := s.listSegments(samples), s.listPresentCopysets()
	if s.movesReplicas {
		sets = s.chooseCopysets()
	}
	replicas := s.assignNearestCopysets(segments, sets)
	if s.movesReplicas {
		replicas = s.balanceCopysets(replicas, sets)
	}
	leaders := s.assignLeaders(replicas, sets)
	leaders.balanceBins(s.scaleShardCount(1), s.getSpanLimit(maxShardFactor))
	for _, span := range leaders.listSpans() {
		shard := targetShard{leader: s.stores[span.bin].id, stores: s.listStoreIDs(sets[replicas.bins[span.low]].stores)}
		for _, shard.start = range s.listShardStarts(segments[span.low:span.high]) {
			target = append(target, shard)
		}
	}
	return target
}

// newCopysetAssignment returns an assignment to indexes of sets, in which no segment has a bin yet.
func newCopysetAssignment(segments []segment, sets []copyset) *assignment {
	var bins []int
	a, total := &assignment{segments: segments, listCandidates: func(int) []int { return bins }}, sumWeights(segments)
	a.listStores = func(bin int) []storeIndex { return sets[bin].stores }
	for bin, set := range sets {
		bins, a.deviations = append(bins, bin), append(a.deviations, vector{}.addScaled(-set.share, total))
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
	for i := range segments {
		if shard := segments[i].shard; i == 0 || shard != segments[i-1].shard {
			replicaCounts := map[int]int{}
			for _, voter := range shard.voters {
				for _, bin := range storeBins[voter] {
					replicaCounts[bin]++
					if lead := replicaCounts[bin] - replicaCounts[best]; lead > 0 || (lead == 0 && a.deviations[bin].computeSum() < a.deviations[best].computeSum()) {
						best = bin
					}
				}
			}
		}
		a.appendSegment(best)
	}
	return a
}

func (s *Survey) balanceCopysets(a *assignment, sets []copyset) *assignment {
	isCheap := s.computeStoreMean(dimensionBytes) <= maxRestripeStoreBytes || slices.Min(a.bins) == slices.Max(a.bins)
	if excess := a.sumExcess(); isCheap && excess > max(1, restripeFraction*s.normalize(s.total).computeSum()) {
		stripeCount := max(1, initialSpanFactor*float64(s.targetShardCount)/float64(len(sets)))
		// A hot row is an excess in any assignment.
		if striped := stripeSegments(a.segments, sets, stripeCount); striped.sumExcess() < excess-restripeFraction*excess {
			a = striped
		}
	}
	a.balanceBins(s.scaleShardCount(initialSpanFactor), s.getSpanLimit(maxSpanFactor))
	return a
}

// assignLeaders returns an assignment to indexes of stores, which expects each copyset's load
// to be divided equally. Rows keep their leader if it may lead them.
func (s *Survey) assignLeaders(replicas *assignment, sets []copyset) *assignment {
	candidates := make([][]int, len(sets))
	for bin, set := range sets {
		for _, store := range s.listLeaderCandidates(set.stores) {
			candidates[bin] = append(candidates[bin], int(store))
		}
	}
	a := &assignment{
		segments: slices.Clone(replicas.segments), deviations: make([]vector, len(s.stores)),
		listCandidates: func(index int) []int { return candidates[replicas.bins[index]] },
		listStores:     func(bin int) []storeIndex { return []storeIndex{storeIndex(bin)} },
	}
	for i := range a.segments {
		current := &a.segments[i]
		// A store leads one in replicaCount of its rows, so its tolerance is that much less.
		current.weight = vector{dimensionLoad: current.weight[dimensionLoad] * float64(s.replicaCount)}
		current.isPinned = current.isPinned || i == 0 || replicas.bins[i] != replicas.bins[i-1]
		stores := a.listCandidates(i)
		switch leader := int(current.shard.leader); {
		case slices.Contains(stores, leader):
			a.appendSegment(leader)
		case !current.isPinned:
			a.appendSegment(a.bins[i-1])
		default:
			a.appendSegment(slices.MinFunc(stores, func(x, y int) int { return slices.Compare(a.deviations[x][:], a.deviations[y][:]) }))
		}
		for _, store := range stores {
			a.deviations[store] = a.deviations[store].addScaled(-1/float64(len(stores)), current.weight)
		}
	}
	return a
}

// listShardStarts returns the start of segments, which have one leader, and the further
// boundaries that keep each shard below the split load. It prefers the present ones.
func (s *Survey) listShardStarts(segments []segment) (starts [][]byte) {
	splitLoad := s.config.SplitLoad / s.tolerance[dimensionLoad]
	for mergedLoad := math.Inf(1); len(segments) > 0; {
		count := 1
		for count < len(segments) && segments[count].shard == segments[0].shard {
			count++
		}
		load := sumWeights(segments[:count])[dimensionLoad]
		if mergedLoad += load; mergedLoad > mergeLoadFraction*splitLoad {
			starts, mergedLoad = append(starts, segments[0].start), load
		}
		if load > splitLoad {
			starts = append(starts, listEqualCuts(segments[:count], load/math.Ceil(load/(mergeLoadFraction*splitLoad)))...)
		}
		segments = segments[count:]
	}
	return starts
}

// listEqualCuts returns the rows that cut segments into pieces of about pieceLoad. No piece
// has less than half of that, so a row that has most of the load yields fewer cuts, or none.
func listEqualCuts(segments []segment, pieceLoad float64) (rows [][]byte) {
	load, remainingLoad := 0.0, sumWeights(segments)[dimensionLoad]
	for _, current := range segments {
		weight := current.weight[dimensionLoad]
		if load+weight/2 > pieceLoad && min(load, remainingLoad) >= pieceLoad/2 {
			rows, load = append(rows, current.start), 0
		}
		load, remainingLoad = load+weight, remainingLoad-weight
	}
	return rows
}
