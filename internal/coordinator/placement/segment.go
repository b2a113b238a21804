package placement

import (
	"bytes"
	"slices"
	"sort"
)

// tableLoadWeight is the weight of a deviation in the load of one group of tables, relative to one in the
// whole load. It is below 1, so that other tables give way to a hot row.
const tableLoadWeight = 0.5

// segment is the rows from start to the next segment's start: the unit of which a layout's
// shards are composed.
type segment struct {
	start []byte
	// shard holds the rows now.
	shard *shardView
	// leader leads the rows now, or should after they are striped.
	leader storeIndex
	// weight is in multiples of the tolerance.
	weight vector
	// isPinned requires a shard to start here.
	isPinned bool
	// An assignment changes these. startsShard is at first that of the present shards.
	startsShard bool
	bin         int
}

// listSegments cuts each shard at the rows of its sample.
func (s *Survey) listSegments(samples []Sample) (segments []segment) {
	for i, sample := range samples {
		shard := &s.shards[i]
		starts := slices.Concat([][]byte{shard.Start}, sample.LoadRows, sample.ByteRows)
		slices.SortFunc(starts, bytes.Compare)
		first := len(segments)
		for _, start := range slices.CompactFunc(starts, bytes.Equal) {
			segments = append(segments, segment{start: start, shard: shard, leader: shard.leader})
		}
		weight, parts := s.normalize(shard.weight), segments[first:]
		parts[0].startsShard, parts[0].isPinned = true, shard.IsStartPinned
		parts[0].weight[dimensionPins] = weight[dimensionPins]
		fileFraction := min(1, float64(sample.FileBytes)/float64(max(shard.SizeBytes, 1)))
		fileWeight := vector{dimensionBytes: fileFraction * weight[dimensionBytes]}
		weight[dimensionPins] = 0
		divideWeight(parts, weight.addScaled(-1, fileWeight), sample.LoadRows)
		divideWeight(parts, fileWeight, sample.ByteRows)
	}
	for index, group := range groupByTable(segments, maxTableGroupCount) {
		for i := range group {
			group[i].weight[dimensionFirstTable+index] = tableLoadWeight * group[i].weight[dimensionLoad]
		}
	}
	return segments
}

// divideWeight gives an equal part of weight to each of quantiles, which are starts of segments, and divides
// that part among the segments up to the next quantile. Otherwise those would seem free to move.
func divideWeight(segments []segment, weight vector, quantiles [][]byte) {
	if len(quantiles) == 0 {
		quantiles = [][]byte{segments[0].start}
	}
	end := len(segments)
	for _, row := range slices.Backward(quantiles) {
		low := sort.Search(len(segments), func(i int) bool { return bytes.Compare(segments[i].start, row) >= 0 })
		// A row that is several quantiles has the weight of all but the last.
		high := max(end, low+1)
		for i := low; i < high; i++ {
			segments[i].weight = segments[i].weight.addScaled(1/float64(len(quantiles)*(high-low)), weight)
		}
		end = low
	}
}

func sumWeights(segments []segment) (sum vector) {
	for i := range segments {
		sum = sum.addScaled(1, segments[i].weight)
	}
	return sum
}
