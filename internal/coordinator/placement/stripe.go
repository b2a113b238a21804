package placement

import (
	"bytes"
	"cmp"
	"math"
	"slices"
)

const (
	// Every store leads a part of each of up to maxTableGroupCount groups of adjacent tables. Each phase of a
	// change touches other tables, and their rows differ in cost, so that keeps any mix of phases balanced.
	maxTableGroupCount = 4
	// Tables with less than minTableGroupFraction of the weight are not worth a shard on every store.
	minTableGroupFraction = 0.02
)

// stripeBin is one span of each stripe, and has the fraction share of its weight.
type stripeBin struct {
	copysetIndex, rank int
	leader             storeIndex
	share              float64
}

// stripeSegments assigns segments regardless of where they are, and sets their leaders. It cuts each group
// of tables into stripes of equal weight, and each stripe into one span for each leader.
func (s *Survey) stripeSegments(segments []segment, sets []copyset) *assignment {
	a := newCopysetAssignment(segments, sets)
	bins := s.listStripeBins(sets, sumWeights(segments))
	stripeCount := max(1, maxTableGroupCount*s.targetShardCount/shardsPerStore/len(bins))
	groups := groupByTable(a.segments, min(stripeCount, maxTableGroupCount))
	index := 0
	for _, group := range groups {
		stripeWeight := sumWeights(group).computeSum() / float64(stripeCount/len(groups))
		bin, remainingWeight := 0, bins[0].share*stripeWeight
		for i := range group {
			weight, previousBin := group[i].weight.computeSum(), bin
			for remainingWeight+epsilon < weight/2 {
				bin = (bin + 1) % len(bins)
				remainingWeight += bins[bin].share * stripeWeight
			}
			remainingWeight -= weight
			group[i].leader, group[i].startsShard = bins[bin].leader, i == 0 || bin != previousBin || group[i].isPinned
			a.assignSpan(span{index, index + 1, bins[bin].copysetIndex})
			index++
		}
	}
	return a
}

// listStripeBins puts neighbors into different copysets, so that a hot range over several loads many stores.
func (s *Survey) listStripeBins(sets []copyset, total vector) (bins []stripeBin) {
	ledShares := make([]float64, len(s.stores))
	for index, set := range sets {
		share := (total.scaleByKind(set.loadShare, set.share).computeSum() + epsilon) / (total.computeSum() + epsilon)
		// Copysets that overlap have smaller shares, and so get fewer leaders.
		leaderCount := min(max(math.Round(set.share*float64(len(s.liveStores))), 1), float64(s.replicaCount))
		for rank := range int(leaderCount) {
			leader := slices.MinFunc(set.stores, func(x, y storeIndex) int { return cmp.Compare(ledShares[x], ledShares[y]) })
			ledShares[leader] += set.share / leaderCount
			bins = append(bins, stripeBin{index, rank, leader, share / leaderCount})
		}
	}
	slices.SortStableFunc(bins, func(x, y stripeBin) int { return x.rank - y.rank })
	return bins
}

// groupByTable cuts segments where the table changes, and then joins the lightest group to its lighter
// neighbor until at most maxCount remain, none of which is below minTableGroupFraction.
func groupByTable(segments []segment, maxCount int) (groups [][]segment) {
	var starts []int
	var weights []float64
	for i := range segments {
		if i == 0 || !bytes.Equal(getTable(segments[i-1].start), getTable(segments[i].start)) {
			starts, weights = append(starts, i), append(weights, 0)
		}
		weights[len(weights)-1] += segments[i].weight.computeSum()
	}
	minWeight := minTableGroupFraction * sumWeights(segments).computeSum()
	for len(weights) > maxCount || slices.Min(weights) < minWeight {
		left := slices.Index(weights, slices.Min(weights))
		if left == len(weights)-1 || (left > 0 && weights[left-1] < weights[left+1]) {
			left--
		}
		weights[left] += weights[left+1]
		starts, weights = slices.Delete(starts, left+1, left+2), slices.Delete(weights, left+1, left+2)
	}
	for index, end := range append(starts[1:], len(segments)) {
		groups = append(groups, segments[starts[index]:end])
	}
	return groups
}
