package placement

import (
	"cmp"
	"math"
	"slices"
)

// These are in multiples of the tolerance, or of its square.
const (
	// A bin is left alone within acceptedDeviation, which leaves the rest of the tolerance to drift.
	acceptedDeviation = 0.3
	// A step leaves a balanced bin off by up to maxOvershoot, so that bins can exchange load for
	// bytes, and many full bins can fill an empty one.
	maxOvershoot = 0.4
	// A step must lower the sum of squared deviations by minGain, plus spanCost if it adds a
	// span, plus byteCost times its bytes.
	minGain  = 0.01
	spanCost = 0.08
	byteCost = 0.1
	// All steps together must lower the stores' imbalances above violationThreshold by
	// minViolationGain and by minViolationFraction. Otherwise a hot row, which causes layout
	// after layout, would have each of them follow the noise of its samples.
	violationThreshold   = 0.6
	minViolationGain     = 0.25
	minViolationFraction = 0.1
)

// assignment maps segments to bins, which are copysets or leading stores, so that the bins
// have their expected weights and few spans.
type assignment struct {
	// segments[i].isPinned ends a span even within one bin.
	segments []segment
	bins     []int
	// deviations has the weight of each bin, minus the expected one.
	deviations []vector
	// listCandidates returns the bins that may have the segment at index. They change only at a pin.
	listCandidates func(index int) []int
	// listStores returns the stores that bear the weight of bin.
	listStores func(bin int) []storeIndex
}

// span is the segments [low, high), which are in one bin.
type span struct{ low, high, bin int }

func (a *assignment) listSpans() (spans []span) {
	for i, bin := range a.bins {
		if i == 0 || bin != a.bins[i-1] || a.segments[i].isPinned {
			spans = append(spans, span{low: i, bin: bin})
		}
		spans[len(spans)-1].high = i + 1
	}
	return spans
}

// appendSegment puts the first segment that has no bin into bin.
func (a *assignment) appendSegment(bin int) {
	a.deviations[bin] = a.deviations[bin].addScaled(1, a.segments[len(a.bins)].weight)
	a.bins = append(a.bins, bin)
}

func (a *assignment) reassignSpan(s span) {
	for i := s.low; i < s.high; i++ {
		a.deviations[a.bins[i]] = a.deviations[a.bins[i]].addScaled(-1, a.segments[i].weight)
		a.deviations[s.bin] = a.deviations[s.bin].addScaled(1, a.segments[i].weight)
		a.bins[i] = s.bin
	}
}

// getNeighborBins returns the bins of the spans that s can join, or -1.
func (a *assignment) getNeighborBins(s span) (left, right int) {
	left, right = -1, -1
	if s.low > 0 && !a.segments[s.low].isPinned {
		left = a.bins[s.low-1]
	}
	if s.high < len(a.bins) && !a.segments[s.high].isPinned {
		right = a.bins[s.high]
	}
	return left, right
}

// sumExcess returns the weight that has to change its bin for a perfect balance.
func (a *assignment) sumExcess() (excess float64) {
	for _, deviation := range a.deviations {
		for _, value := range deviation {
			excess += max(0, value)
		}
	}
	return excess
}

// computeViolation returns by how much the stores' deviations approach or exceed the tolerance.
func (a *assignment) computeViolation() (violation float64) {
	var storeDeviations []vector
	for bin, deviation := range a.deviations {
		for _, store := range a.listStores(bin) {
			storeDeviations = append(storeDeviations, make([]vector, max(0, int(store)+1-len(storeDeviations)))...)
			storeDeviations[store] = storeDeviations[store].addScaled(1, deviation)
		}
	}
	for _, deviation := range storeDeviations {
		violation += max(0, deviation.computeImbalance()-violationThreshold)
	}
	return violation
}

// balanceBins evens out the deviations with up to maxSpanCount spans. If no span can be
// added, it first joins them down to reducedSpanCount. It changes nothing unless that removes
// a surplus of spans, or helps a store that needs it.
func (a *assignment) balanceBins(reducedSpanCount, maxSpanCount int) {
	bins, deviations, violation, spanCount := slices.Clone(a.bins), slices.Clone(a.deviations), a.computeViolation(), len(a.listSpans())
	if spanCount >= maxSpanCount {
		a.joinSpans(reducedSpanCount)
	}
	a.takeSteps(maxSpanCount)
	if spanCount <= maxSpanCount && a.computeViolation() > violation-max(minViolationGain, minViolationFraction*violation) {
		a.bins, a.deviations = bins, deviations
	}
}

func (a *assignment) takeSteps(maxSpanCount int) {
	// Each step lowers the sum of squared deviations and span costs by minGain, so this ends.
	for spans, isImproved := a.listSpans(), true; isImproved; {
		isImproved = false
		for _, bin := range a.listDeviatingBins() {
			if step := a.chooseStep(spans, bin, len(spans) < maxSpanCount); step.gain > minGain {
				a.reassignSpan(step.span)
				spans, isImproved = a.listSpans(), true
			}
		}
	}
}

// joinSpans gives the lightest spans to the emptier of their neighbors' bins, until
// spanCount remain or pins separate all.
func (a *assignment) joinSpans(spanCount int) {
	for isJoined := true; isJoined; {
		isJoined = false
		spans, weights := a.listSpans(), map[span]float64{}
		// A third at a time keeps the order close to that of joining one by one.
		joinCount := min(len(spans)-spanCount, len(spans)/3+1)
		for _, s := range spans {
			weights[s] = sumWeights(a.segments[s.low:s.high]).computeSum() + epsilon*float64(s.high-s.low)
		}
		slices.SortStableFunc(spans, func(x, y span) int { return cmp.Compare(weights[x], weights[y]) })
		for _, s := range spans {
			left, right := a.getNeighborBins(s)
			if joinCount <= 0 || max(left, right) < 0 {
				continue
			}
			// A span that a neighbor has joined is no longer among the lightest.
			if joinCount--; left == s.bin || right == s.bin {
				continue
			}
			if s.bin = left; left < 0 || (right >= 0 && a.deviations[right].computeSum() < a.deviations[left].computeSum()) {
				s.bin = right
			}
			a.reassignSpan(s)
			isJoined = true
		}
	}
}

func (a *assignment) computeMaxDeviation(bin int) float64 {
	return max(slices.Max(a.deviations[bin][:]), -slices.Min(a.deviations[bin][:]))
}

// listDeviatingBins returns the bins beyond acceptedDeviation, worst first.
func (a *assignment) listDeviatingBins() (bins []int) {
	for bin := range a.deviations {
		if a.computeMaxDeviation(bin) > acceptedDeviation {
			bins = append(bins, bin)
		}
	}
	slices.SortStableFunc(bins, func(x, y int) int { return cmp.Compare(a.computeMaxDeviation(y), a.computeMaxDeviation(x)) })
	return bins
}

// step puts a prefix or a suffix of a span into another bin. gain is net of its costs.
type step struct {
	span
	gain float64
}

// chooseStep returns the best step into or out of bin.
func (a *assignment) chooseStep(spans []span, bin int, mayAddSpan bool) (best step) {
	for _, s := range spans {
		if candidates := a.listCandidates(s.low); s.bin == bin {
			for _, target := range candidates {
				best = a.improveStep(best, s, target, mayAddSpan)
			}
		} else if slices.Contains(candidates, bin) {
			best = a.improveStep(best, s, bin, mayAddSpan)
		}
	}
	return best
}

// improveStep returns the best step from s to the bin target, or best if that is better.
func (a *assignment) improveStep(best step, s span, target int, mayAddSpan bool) step {
	difference := computeDifference(a.deviations[s.bin], a.deviations[target])
	left, right := a.getNeighborBins(s)
	// wholeCost is that of reassigning all of s, which joins it to the neighbors in target.
	var wholeCost, maxGain float64
	for _, neighbor := range [2]int{left, right} {
		if neighbor == target {
			wholeCost -= spanCost
		}
	}
	for _, value := range difference {
		maxGain += max(0, value) * value / 2
	}
	if target == s.bin || maxGain-wholeCost <= best.gain {
		return best
	}
	for _, end := range [2]struct{ first, direction, neighbor int }{{s.low, 1, left}, {s.high - 1, -1, right}} {
		cost := math.Inf(1)
		if end.neighbor == target {
			cost = 0
		} else if mayAddSpan {
			cost = spanCost
		}
		var weight vector
		for count, index := 1, end.first; count <= s.high-s.low; count, index = count+1, index+end.direction {
			weight = weight.addScaled(1, a.segments[index].weight)
			gain := computeStepGain(weight, difference)
			if count == s.high-s.low {
				cost = wholeCost
			}
			if gain-cost > best.gain {
				best = step{span{min(end.first, index), max(end.first, index) + 1, target}, gain - cost}
			}
		}
	}
	return best
}

// computeStepGain returns by how much the sum of squared deviations falls if weight moves
// between two bins with difference, less the cost of its bytes.
func computeStepGain(weight, difference vector) (gain float64) {
	for dimension, value := range weight {
		gain += 2 * value * (difference[dimension] - value)
	}
	return gain - byteCost*weight[dimensionBytes]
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
