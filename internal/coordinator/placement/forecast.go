package placement

import (
	"bytes"
	"math"
	"slices"
	"time"
)

const (
	// These stand for the unknown load and bytes of each shard of a forecast. Only their distribution matters.
	forecastShardLoad  = 10 * minLoadTolerance
	forecastShardBytes = 10 * harmlessBytes
	// A sample of first versions underrates small tables severalfold, and one shard would then get all of a
	// table's load. So a table with minTableRowCount rows counts for at least minTableLoadFraction of the load.
	minTableRowCount     = 16
	minTableLoadFraction = 0.025
	// forecastTimeout drops a forecast for which the shards do not settle.
	forecastTimeout = time.Minute
)

// SetForecast makes the next layout that of a nearly empty cluster, as if it had the load and the bytes of
// forecast, a Sample of all rows. The layout is computed again if stores join before it is reached.
func (p *Planner) SetForecast(now time.Time, forecast Sample) {
	forecast.LoadRows = repeatSmallTables(forecast.LoadRows)
	p.target, p.forecast, p.forecastDeadline = nil, &forecast, now.Add(forecastTimeout)
}

// repeatSmallTables repeats the rows of each table that has too few of the ascending rows.
func repeatSmallTables(rows [][]byte) (repeated [][]byte) {
	rowCounts := map[string]float64{}
	for _, row := range rows {
		rowCounts[string(getTable(row))]++
	}
	for _, row := range rows {
		repeatCount := 1.0
		if rowCount := rowCounts[string(getTable(row))]; rowCount >= minTableRowCount {
			repeatCount = max(1, math.Round(minTableLoadFraction*float64(len(rows))/rowCount))
		}
		repeated = append(repeated, slices.Repeat([][]byte{row}, int(repeatCount))...)
	}
	return repeated
}

// HasForecast reports whether the layout of a forecast is due or in progress.
func (p *Planner) HasForecast() bool { return p.forecast != nil }

// setForecastLayout replaces the load and the bytes of the shards of r, which is settled.
func (p *Planner) setForecastLayout(now time.Time, r *round) {
	shardCount := shardsPerStore * float64(len(r.liveStores))
	loadPerRow := min(forecastShardLoad, p.config.SplitLoad/4) * shardCount / float64(len(p.forecast.LoadRows))
	bytesPerRow := forecastShardBytes * shardCount / float64(len(p.forecast.ByteRows))
	samples := make([]Sample, len(r.shards))
	for i := range r.shards {
		shard, sample := r.shards[i].Shard, &samples[i]
		sample.LoadRows = selectShardRows(p.forecast.LoadRows, shard)
		sample.ByteRows = selectShardRows(p.forecast.ByteRows, shard)
		sample.FileBytes = int64(bytesPerRow * float64(len(sample.ByteRows)))
		shard.Load = loadPerRow * float64(len(sample.LoadRows))
		shard.SizeBytes, shard.DiskBytes = sample.FileBytes, sample.FileBytes
	}
	// The disks need space only for the real bytes, and the stores will be busy.
	for store := range r.stores {
		r.stores[store].spareBytes = unlimitedBytes
	}
	r.isBusy = true
	s := newSurvey(r, p.config)
	segments, sets := s.listSegments(samples), s.chooseCopysets()
	replicas := s.stripeSegments(segments, sets).balanceBins(s.scaleShardCount(maxSpanFactor))
	// The leaders keep their stripes, since the forecast says little about the later mix of the tables.
	p.target = s.convertToLayout(replicas, s.assignLeaders(replicas, sets), sets)
	// No load replaces the layout before it is reached.
	p.targetLoad, p.isOverBudget = math.Inf(1), false
	p.activeTime, p.surveyTime = now, now
}

// selectShardRows returns the part of the ascending rows that is in shard.
func selectShardRows(rows [][]byte, shard *Shard) [][]byte {
	low, _ := slices.BinarySearchFunc(rows, shard.Start, bytes.Compare)
	high, _ := slices.BinarySearchFunc(rows, shard.End, bytes.Compare)
	return rows[low:high]
}
