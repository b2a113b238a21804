package placement

import (
	"bytes"
	"math"
)

// tableSeparator ends the table's name in the row keys of package client.
const tableSeparator = ":"

// stripeSegments assigns segments regardless of where they are. It cuts each table into
// stripes of equal weight, about stripeCount in all, and each stripe into one span for each
// copyset. So the copysets stay balanced when the load shifts from one table to another.
func stripeSegments(segments []segment, sets []copyset, stripeCount float64) *assignment {
	a := newCopysetAssignment(segments, sets)
	stripeWeight := sumWeights(segments).computeSum() / stripeCount
	// Below a quarter of a stripe, a table is not worth a shard in every copyset.
	for _, table := range groupByTable(segments, stripeWeight/4) {
		tableWeight := sumWeights(table).computeSum()
		weightPerStripe := tableWeight / max(1, math.Round(tableWeight/stripeWeight))
		bin, remainingWeight := 0, sets[0].share*weightPerStripe
		for i := range table {
			weight := table[i].weight.computeSum()
			for remainingWeight+epsilon < weight/2 {
				bin = (bin + 1) % len(sets)
				remainingWeight += sets[bin].share * weightPerStripe
			}
			remainingWeight -= weight
			a.appendSegment(bin)
		}
	}
	return a
}

// groupByTable cuts segments where the table changes, if both sides then have minWeight.
func groupByTable(segments []segment, minWeight float64) (tables [][]segment) {
	getTable := func(index int) []byte {
		table, _, _ := bytes.Cut(segments[index].start, []byte(tableSeparator))
		return table
	}
	low, weight, remainingWeight := 0, 0.0, sumWeights(segments).computeSum()
	for i := range segments {
		if i > 0 && min(weight, remainingWeight) >= minWeight && !bytes.Equal(getTable(i-1), getTable(i)) {
			tables, low, weight = append(tables, segments[low:i]), i, 0
		}
		weight, remainingWeight = weight+segments[i].weight.computeSum(), remainingWeight-segments[i].weight.computeSum()
	}
	return append(tables, segments[low:])
}
