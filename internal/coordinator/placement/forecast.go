package placement

import (
	"bytes"
	"math"
	"slices"
	"time"
)

// forecastShardLoad stands for the unknown load of each shard of a forecast. Only its distribution matters.
const forecastShardLoad = 10 * minShardLoad

// HasLayout reports whether Plan is working toward a layout.
func (p *Planner) HasLayout() bool { return p.target != nil }

// SetForecast is SetLayout for a nearly empty cluster, as if it had the load and the bytes of forecast,
// a Sample of all rows. The other arguments are those of Plan. It returns zero, and changes nothing,
// unless all shards are settled.
func (p *Planner) SetForecast(now time.Time, stores []Store, shards []Shard, running []Operation, forecast Sample) (shardCount int) {
	memberIDs := listMemberIDs(stores)
	totalLoad := min(forecastShardLoad, p.config.SplitLoad/4) * shardsPerStore * float64(len(memberIDs))
	// So few bytes let the layout stripe all rows anew.
	totalBytes := float64(maxRestripeStoreBytes / 2 * len(memberIDs) / p.config.ReplicaCount)
	shards, samples := slices.Clone(shards), make([]Sample, len(shards))
	for i := range shards {
		shard, sample := &shards[i], &samples[i]
		sample.LoadRows, sample.ByteRows = selectShardRows(forecast.LoadRows, shard), selectShardRows(forecast.ByteRows, shard)
		sample.FileBytes = int64(totalBytes * float64(len(sample.ByteRows)) / float64(len(forecast.ByteRows)))
		shard.Load, shard.IsLoadUnknown = totalLoad*float64(len(sample.LoadRows))/float64(len(forecast.LoadRows)), false
		shard.SizeBytes = sample.FileBytes
	}
	r := newRound(stores, shards, running, p.config.ReplicaCount)
	if len(running) > 0 || len(r.liveStores) == 0 {
		return 0
	}
	if r.planOperations(nil, 0, false); !r.isSettled() {
		return 0
	}
	s := newSurvey(r, p.config, false)
	s.movesReplicas = true
	for _, dimension := range []int{dimensionLoad, dimensionBytes} {
		s.tolerance[dimension] = relativeTolerance * s.computeStoreMean(dimension)
	}
	p.memberIDs, p.activeTime, p.operationLimit = memberIDs, now, math.MaxInt
	return p.SetLayout(s, samples)
}

// selectShardRows returns the part of the ascending rows that is in shard.
func selectShardRows(rows [][]byte, shard *Shard) [][]byte {
	low, _ := slices.BinarySearchFunc(rows, shard.Start, bytes.Compare)
	high, _ := slices.BinarySearchFunc(rows, shard.End, bytes.Compare)
	return rows[low:high]
}
