package placement

import (
	"bytes"
	"slices"
)

// segment is the rows from start to the next segment's start: the unit of which a layout's
// shards are composed.
type segment struct {
	start []byte
	// shard holds the rows now.
	shard *shardView
	// weight is in multiples of the tolerance.
	weight vector
	// isPinned requires a shard to start here.
	isPinned bool
}

// listSegments cuts each shard at the rows of its sample.
func (s *Survey) listSegments(samples []Sample) (segments []segment) {
	for i, sample := range samples {
		shard := &s.shards[i]
		weight := s.normalize(shard.getWeight())
		fileWeight := s.normalize(vector{dimensionBytes: float64(min(sample.FileBytes, shard.SizeBytes))})
		recentWeight := vector{dimensionLoad: weight[dimensionLoad], dimensionBytes: weight[dimensionBytes] - fileWeight[dimensionBytes]}
		points := []segment{{start: shard.Start, shard: shard, weight: vector{dimensionPins: weight[dimensionPins]}, isPinned: shard.IsStartPinned}}
		points = appendQuantiles(points, shard, recentWeight, sample.LoadRows, sample.ByteRows)
		points = appendQuantiles(points, shard, fileWeight, sample.ByteRows, sample.LoadRows)
		slices.SortStableFunc(points, func(a, b segment) int { return bytes.Compare(a.start, b.start) })
		for index, point := range points {
			if index > 0 && bytes.Equal(point.start, points[index-1].start) {
				last := &segments[len(segments)-1]
				last.weight = last.weight.addScaled(1, point.weight)
			} else {
				segments = append(segments, point)
			}
		}
	}
	return segments
}

// appendQuantiles divides weight among rows, or among fallbackRows if there are none.
func appendQuantiles(points []segment, shard *shardView, weight vector, rows, fallbackRows [][]byte) []segment {
	if len(rows) == 0 {
		if rows = fallbackRows; len(rows) == 0 {
			rows = [][]byte{shard.Start}
		}
	}
	for _, row := range rows {
		points = append(points, segment{start: row, shard: shard, weight: vector{}.addScaled(1/float64(len(rows)), weight)})
	}
	return points
}

func sumWeights(segments []segment) (sum vector) {
	for i := range segments {
		sum = sum.addScaled(1, segments[i].weight)
	}
	return sum
}
