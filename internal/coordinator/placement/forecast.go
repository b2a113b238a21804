package placement

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"
)

// forecastShardLoad stands for the unknown load of each shard of a forecast. Only its distribution matters.
const forecastShardLoad = 10 * minShardLoad

// stripeReduction is the step by which a forecast with too many shards gets fewer stripes.
const stripeReduction = 0.95

// The layout of a forecast is kept until a load reaches shards with minLoadedByteFraction of the bytes,
// or a narrower one has lasted for maxPartialLoadDuration. After an initial load, the fill of a view
// writes only small tables, and a layout for that would merge the shards of the large ones.
const (
	minLoadedByteFraction  = 0.25
	maxPartialLoadDuration = 15 * time.Minute
)

// omitPartialLoad returns shards, or a copy without their load.
func (p *Planner) omitPartialLoad(now time.Time, shards []Shard) []Shard {
	if p.forecastDeadline.IsZero() {
		return shards
	}
	var totalBytes, loadedBytes, maxLoad float64
	for i := range shards {
		if totalBytes, maxLoad = totalBytes+float64(shards[i].SizeBytes), max(maxLoad, shards[i].Load); shards[i].Load >= minLoadTolerance {
			loadedBytes += float64(shards[i].SizeBytes)
		}
	}
	isEmptyOrIdle := totalBytes < minBytesTolerance || maxLoad < minLoadTolerance
	if isEmptyOrIdle || shards[0].IsRestoring {
		p.forecastDeadline = now.Add(maxPartialLoadDuration)
	}
	switch {
	case isEmptyOrIdle:
	case loadedBytes >= minLoadedByteFraction*totalBytes || now.After(p.forecastDeadline):
		p.forecastDeadline = time.Time{}
	default:
		shards = slices.Clone(shards)
		for i := range shards {
			shards[i].Load = 0
		}
	}
	return shards
}

// HasLayout reports whether Plan is working toward a layout.
func (p *Planner) HasLayout() bool { return p.target != nil }

// SetForecast is SetLayout for a nearly empty cluster, as if it had the load and the bytes of forecast,
// a Sample of all rows. The other arguments are those of Plan. It returns zero, and changes nothing,
// unless all shards are settled.
func (p *Planner) SetForecast(now time.Time, stores []Store, shards []Shard, running []Operation, forecast Sample) (shardCount int) {
	memberIDs := listMemberIDs(stores)
	totalLoad := min(forecastShardLoad, p.config.SplitLoad/4) * shardsPerStore * float64(len(memberIDs))
	shards, samples := slices.Clone(shards), make([]Sample, len(shards))
	for i := range shards {
		shard, sample := &shards[i], &samples[i]
		sample.LoadRows, sample.ByteRows = selectShardRows(forecast.LoadRows, shard), selectShardRows(forecast.ByteRows, shard)
		sample.FileBytes = int64(len(sample.ByteRows))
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
	s.tolerance = vector{dimensionLoad: s.total[dimensionLoad], dimensionBytes: s.total[dimensionBytes], dimensionPins: math.Inf(1)}
	p.memberIDs, p.activeTime, p.operationLimit = memberIDs, now, math.MaxInt
	p.forecastDeadline = now.Add(maxPartialLoadDuration)
	p.target, p.targetLoad = s.stripeLeaders(s.listSegments(samples)), totalLoad
	return len(p.target)
}

// stripeLeaders returns a layout in which each store leads a part of every large table. The stores
// are then balanced in each stage of an initial load, which writes different tables.
func (s *Survey) stripeLeaders(segments []segment) (target layout) {
	var bins []copyset
	var binShards []targetShard
	ledShares := make([]float64, len(s.stores))
	for _, set := range s.chooseCopysets() {
		var storeIDs []uint64
		for _, store := range set.stores {
			storeIDs = append(storeIDs, s.stores[store].id)
		}
		// Copysets that overlap have smaller shares, and so get fewer leaders.
		leaders := slices.SortedStableFunc(slices.Values(s.listLeaderCandidates(set.stores)), func(x, y storeIndex) int { return cmp.Compare(ledShares[x], ledShares[y]) })
		leaders = leaders[:min(max(int(math.Round(set.share*float64(len(s.liveStores)))), 1), len(leaders))]
		for _, leader := range leaders {
			ledShares[leader] += set.share / float64(len(leaders))
			bins = append(bins, copyset{stores: set.stores, share: set.share / float64(len(leaders))})
			binShards = append(binShards, targetShard{stores: storeIDs, leader: s.stores[leader].id, expectsLoad: true})
		}
	}
	// Fewer stripes join more of the small tables. A surplus of shards would be merged just after the load.
	stripeCount := initialSpanFactor * shardsPerStore
	spans := stripeSegments(segments, bins, stripeCount).listSpans()
	for ; len(spans) > s.scaleShardCount(maxShardFactor) && stripeCount > 1; spans = stripeSegments(segments, bins, stripeCount).listSpans() {
		stripeCount *= stripeReduction
	}
	for _, span := range spans {
		shard := binShards[span.bin]
		shard.start = segments[span.low].start
		target = append(target, shard)
	}
	return target
}

// selectShardRows returns the part of the ascending rows that is in shard.
func selectShardRows(rows [][]byte, shard *Shard) [][]byte {
	low, _ := slices.BinarySearchFunc(rows, shard.Start, bytes.Compare)
	high, _ := slices.BinarySearchFunc(rows, shard.End, bytes.Compare)
	return rows[low:high]
}
