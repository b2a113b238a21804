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
	// A store that should lead less than minLeaderShare of its copyset's load gets no stripe.
	minLeaderShare = 0.1
)

// stripeBin is the leader and the index of the copyset of one span in each stripe.
type stripeBin struct {
	copysetIndex int
	leader       storeIndex
}

// stripeSegments assigns segments regardless of where they are, and sets their leaders. It cuts each group
// of tables into stripes of equal weight, and each stripe into one span for each leader.
func (s *Survey) stripeSegments(segments []segment, sets []copyset) *assignment {
	a := newCopysetAssignment(segments, sets)
	bins, shares := s.listStripeBins(sets, sumWeights(segments))
	stripeCount := max(1, maxTableGroupCount*s.targetShardCount/shardsPerStore/len(bins))
	groups := groupByTable(a.segments, min(stripeCount, maxTableGroupCount))
	index := 0
	for _, group := range groups {
		stripeWeight := sumWeights(group).computeSum() / float64(stripeCount/len(groups))
		bin, remainingWeight := 0, shares[0]*stripeWeight
		for i := range group {
			weight, previousBin := group[i].weight.computeSum(), bin
			for remainingWeight+epsilon < weight/2 {
				bin = (bin + 1) % len(bins)
				remainingWeight += shares[bin] * stripeWeight
			}
			remainingWeight -= weight
			group[i].leader, group[i].startsShard = bins[bin].leader, i == 0 || bin != previousBin || group[i].isPinned
			a.assignSpan(span{index, index + 1, bins[bin].copysetIndex})
			index++
		}
	}
	return a
}

// listStripeBins returns the spans of a stripe, and the fraction of its weight that each gets. Neighbors
// are in different copysets, so that a hot range which covers several of them loads many stores.
func (s *Survey) listStripeBins(sets []copyset, total vector) (bins []stripeBin, shares []float64) {
	leaders, leaderWeights := make([][]storeIndex, len(sets)), make([]map[storeIndex]float64, len(sets))
	ledShares := make([]float64, len(s.stores))
	for index, set := range sets {
		weights := map[storeIndex]float64{}
		for position, share := range s.computeLeaderShares(set.stores, s.quotas) {
			if store := set.stores[position]; share >= min(minLeaderShare, 0.5/float64(s.replicaCount)) {
				leaders[index], weights[store] = append(leaders[index], store), share
			}
		}
		// Copysets that overlap have smaller shares, and so get fewer leaders.
		slices.SortStableFunc(leaders[index], func(x, y storeIndex) int { return cmp.Compare(ledShares[x], ledShares[y]) })
		leaderCount := int(math.Round(set.share * float64(len(s.liveStores))))
		leaders[index] = leaders[index][:min(max(leaderCount, 1), len(leaders[index]))]
		var shareSum float64
		for _, leader := range leaders[index] {
			shareSum += weights[leader]
		}
		for _, leader := range leaders[index] {
			ledShares[leader] += set.share * weights[leader] / shareSum
			weights[leader] *= (total.scaleByKind(set.loadShare, set.share).computeSum() + epsilon) / shareSum
		}
		leaderWeights[index] = weights
	}
	for rank := range s.replicaCount {
		for index := range sets {
			if rank < len(leaders[index]) {
				leader := leaders[index][rank]
				bins, shares = append(bins, stripeBin{index, leader}), append(shares, leaderWeights[index][leader])
			}
		}
	}
	scaleToUnitSum(shares)
	return bins, shares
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
