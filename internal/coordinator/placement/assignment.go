package placement

import (
	"cmp"
	"slices"
)

// These are in multiples of the tolerance, or of its square.
const (
	// A bin is left alone within acceptedImbalance, which leaves the rest of the tolerance to drift.
	acceptedImbalance = 0.35
	// A step leaves a balanced bin off by up to maxOvershoot, so that bins can exchange load for
	// bytes, and many full bins can fill an empty one.
	maxOvershoot = 0.4
	// A step must lower the sum of squared deviations by its own cost, plus splitCost for each shard that
	// it adds, plus at least minByteCost times its bytes. On a busy store, a split or a move takes seconds.
	transferCost   = 0.02
	relocationCost = 0.1
	splitCost      = 0.12
	minByteCost    = 0.25
	// All steps together must lower the stores' imbalances above violationThreshold, in one dimension,
	// by minViolationGain and by minViolationFraction. Otherwise a hot row, which causes layout
	// after layout, would have each of them follow the noise of its samples.
	violationThreshold   = 0.5
	minViolationGain     = 0.25
	minViolationFraction = 0.3
	// Two spans of one bin are joined as readily as two that are 1/sameBinJoinFactor times lighter, of
	// which one must move.
	sameBinJoinFactor = 0.25
)

// assignment maps spans of segments to bins, which are copysets or leading stores, so that the bins
// have their expected weights. Each span becomes a shard.
type assignment struct {
	segments []segment
	// deviations has the weight of each bin, minus the expected one.
	deviations []vector
	// stepCost is that of any step, and byteCost that of moving one tolerance of bytes.
	stepCost, byteCost float64
	// listCandidates returns the bins that may have the span with the segment at index.
	listCandidates func(index int) []int
	// listStores returns the stores that bear the weight of bin.
	listStores func(bin int) []storeIndex
}

// span is the segments [low, high), which are in one bin.
type span struct{ low, high, bin int }

func (a *assignment) listSpans() (spans []span) {
	for i := range a.segments {
		if a.segments[i].startsShard {
			spans = append(spans, span{low: i, bin: a.segments[i].bin})
		}
		spans[len(spans)-1].high = i + 1
	}
	return spans
}

func (a *assignment) sumSpan(s span) vector { return sumWeights(a.segments[s.low:s.high]) }

// assignSpan puts segments that are in no bin into that of s.
func (a *assignment) assignSpan(s span) {
	a.deviations[s.bin] = a.deviations[s.bin].addScaled(1, a.sumSpan(s))
	for i := s.low; i < s.high; i++ {
		a.segments[i].bin = s.bin
	}
}

// reassignSpan makes s, a part of one span, a span of its own.
func (a *assignment) reassignSpan(s span) {
	source := a.segments[s.low].bin
	a.deviations[source] = a.deviations[source].addScaled(-1, a.sumSpan(s))
	a.assignSpan(s)
	if a.segments[s.low].startsShard = true; s.high < len(a.segments) {
		a.segments[s.high].startsShard = true
	}
}

// sumExcess returns the weight that has to change its bin for a perfect balance.
func (a *assignment) sumExcess() (excess float64) {
	for _, deviation := range a.deviations {
		for _, value := range deviation[:dimensionFirstTable] {
			excess += max(0, value)
		}
	}
	return excess
}

// computeViolation returns by how much the stores' deviations approach or exceed the tolerance.
func (a *assignment) computeViolation() (violation vector) {
	var storeDeviations []vector
	for bin, deviation := range a.deviations {
		for _, store := range a.listStores(bin) {
			storeDeviations = append(storeDeviations, make([]vector, max(0, int(store)+1-len(storeDeviations)))...)
			storeDeviations[store] = storeDeviations[store].addScaled(1, deviation)
		}
	}
	for _, deviation := range storeDeviations {
		for dimension, value := range deviation[:dimensionFirstTable] {
			violation[dimension] += max(0, max(value, -value/2)-violationThreshold)
		}
	}
	return violation
}

// improves reports whether a is worth the operations that lead there from previous.
func (a *assignment) improves(previous *assignment) bool {
	remaining := a.computeViolation()
	for dimension, violation := range previous.computeViolation() {
		if violation-remaining[dimension] >= max(minViolationGain, minViolationFraction*violation) {
			return true
		}
	}
	return false
}

func (a *assignment) clone() *assignment {
	copied := *a
	copied.segments, copied.deviations = slices.Clone(a.segments), slices.Clone(a.deviations)
	return &copied
}

// balanceBins returns an assignment with more even deviations and up to maxSpanCount spans, or a itself
// if that does not help a store that needs it.
func (a *assignment) balanceBins(maxSpanCount int) *assignment {
	balanced := a.clone()
	// Each step lowers the sum of squared deviations by stepCost, so this ends.
	for spans, isImproved := a.listSpans(), true; isImproved; {
		isImproved = false
		for _, bin := range balanced.listDeviatingBins() {
			if step := balanced.chooseStep(spans, bin, len(spans) < maxSpanCount); step.gain > 0 {
				balanced.reassignSpan(step.span)
				spans, isImproved = balanced.listSpans(), true
			}
		}
	}
	if balanced.improves(a) {
		return balanced
	}
	return a
}

// joinSpans returns an assignment with spanCount spans, or more if pins or maxLoad separate all.
// It joins the lightest neighbors, in the bin of the heavier one.
func (a *assignment) joinSpans(spanCount int, maxLoad float64) *assignment {
	type join struct {
		left, right span
		isRightward bool
		cost        float64
	}
	for joined := a.clone(); ; {
		var joins []join
		spans := joined.listSpans()
		for index, right := range spans[1:] {
			left := spans[index]
			leftWeight, rightWeight := joined.sumSpan(left), joined.sumSpan(right)
			cost := leftWeight.computeSum() + rightWeight.computeSum()
			if left.bin == right.bin {
				cost *= sameBinJoinFactor
			}
			if !joined.segments[right.low].isPinned && leftWeight[dimensionLoad]+rightWeight[dimensionLoad] <= maxLoad {
				joins = append(joins, join{left, right, leftWeight.computeSum() < rightWeight.computeSum(), cost})
			}
		}
		if len(joins) == 0 || len(spans) <= spanCount {
			return joined
		}
		slices.SortStableFunc(joins, func(x, y join) int { return cmp.Compare(x.cost, y.cost) })
		// A third at a time keeps the order close to that of joining one by one.
		isJoined := map[span]bool{}
		for _, next := range joins[:min(len(spans)-spanCount, len(joins)/3+1)] {
			if isJoined[next.left] || isJoined[next.right] {
				continue
			}
			if isJoined[next.left], isJoined[next.right] = true, true; next.isRightward {
				joined.reassignSpan(span{next.left.low, next.left.high, next.right.bin})
			} else {
				joined.reassignSpan(span{next.right.low, next.right.high, next.left.bin})
			}
			joined.segments[next.right.low].startsShard = false
		}
	}
}

// listDeviatingBins returns the bins beyond acceptedImbalance, worst first.
func (a *assignment) listDeviatingBins() (bins []int) {
	for bin, deviation := range a.deviations {
		if deviation.computeImbalance() > acceptedImbalance {
			bins = append(bins, bin)
		}
	}
	slices.SortStableFunc(bins, func(x, y int) int {
		return cmp.Compare(a.deviations[y].computeImbalance(), a.deviations[x].computeImbalance())
	})
	return bins
}

// step puts a part of a span into another bin. gain is net of its costs.
type step struct {
	span
	gain float64
}

// chooseStep returns the best step into or out of bin.
func (a *assignment) chooseStep(spans []span, bin int, maySplit bool) (best step) {
	for _, s := range spans {
		if candidates := a.listCandidates(s.low); s.bin == bin {
			for _, target := range candidates {
				best = a.improveStep(best, s, target, maySplit)
			}
		} else if slices.Contains(candidates, bin) {
			best = a.improveStep(best, s, bin, maySplit)
		}
	}
	return best
}

// improveStep returns the best step from s to the bin target, or best if that is better. A step
// begins at either end of s, or at its hottest range.
func (a *assignment) improveStep(best step, s span, target int, maySplit bool) step {
	difference := computeDifference(a.deviations[s.bin], a.deviations[target])
	var maxGain float64
	for _, value := range difference {
		maxGain += max(0, value) * value / 2
	}
	if target == s.bin || maxGain-a.stepCost <= best.gain {
		return best
	}
	for _, start := range [...]struct{ first, direction int }{{s.low, 1}, {s.high - 1, -1}, {a.findHotRange(s), 1}} {
		var weight vector
		for index := start.first; s.low <= index && index < s.high; index += start.direction {
			weight = weight.addScaled(1, a.segments[index].weight)
			part := span{min(start.first, index), max(start.first, index) + 1, target}
			splitCount := min(part.low-s.low, 1) + min(s.high-part.high, 1)
			gain, tableGain := computeStepGains(weight, difference)
			gain -= a.stepCost + splitCost*float64(splitCount) + a.byteCost*weight[dimensionBytes]
			// The tables only choose among the steps that are worthwhile without them.
			if gain > 0 && gain+tableGain > best.gain && (maySplit || splitCount == 0) {
				best = step{part, gain + tableGain}
			}
		}
	}
	return best
}

// findHotRange returns the first segment of the range of s whose load most exceeds the cost of its bytes.
func (a *assignment) findHotRange(s span) (first int) {
	var sum, bestSum float64
	first = s.low
	for start, index := s.low, s.low; index < s.high; index++ {
		weight := &a.segments[index].weight
		if sum += weight[dimensionLoad] - max(a.byteCost, 1)*weight[dimensionBytes]; sum <= 0 {
			sum, start = 0, index+1
		} else if sum > bestSum {
			bestSum, first = sum, start
		}
	}
	return first
}

// computeStepGains returns by how much the sum of squared deviations falls if weight moves between two
// bins with difference, apart from the dimensions of tables, and in those.
func computeStepGains(weight, difference vector) (gain, tableGain float64) {
	for dimension, value := range weight {
		if dimension < dimensionFirstTable {
			gain += 2 * value * (difference[dimension] - value)
		} else {
			tableGain += 2 * value * (difference[dimension] - value)
		}
	}
	return gain, tableGain
}

// computeDifference returns source − target, without the part of the greater deviation that
// the other bin cannot cancel. Further bins will take that part, whereas equalizing these two
// would make both deviate, and cost more spans.
func computeDifference(source, target vector) (difference vector) {
	for dimension := range difference {
		excess, deficit := source[dimension], -target[dimension]
		difference[dimension] = min(excess, max(deficit, 2*maxOvershoot)) + min(deficit, max(excess, 2*maxOvershoot))
	}
	return difference
}
