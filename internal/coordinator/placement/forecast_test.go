package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// applyForecast runs the layout for a sample of a first load, and leaves the cluster idle.
func (s *simulator) applyForecast() {
	s.createShards(1, s.chooseInitialStores)
	s.workload.setLoad(1e6, firstLoadWeights)
	s.workload.setBytes(1e12)
	s.workload.measureShard(&s.shards[0])
	forecast := s.workload.sampleShard(s.random, &s.shards[0], 100*len(s.stores))
	s.workload.setLoad(0, firstLoadWeights)
	s.workload.setBytes(0)

	require.Positive(s.t, s.planner.SetForecast(time.Unix(0, 0).Add(time.Duration(s.roundCount)*roundInterval), s.stores, s.shards, nil, forecast))
	for s.planner.HasLayout() {
		s.runRound()
	}
}

// newForecastSimulator returns an empty cluster that has reached the layout of a forecast.
func newForecastSimulator(t *testing.T, storeCount int) *simulator {
	t.Helper()
	s := newEmptySimulator(t, 1, storeCount, 0)
	s.applyForecast()
	return s
}

func TestForecastLayoutOutlastsLoadOfSmallTables(t *testing.T) {
	const storeCount, load = 30, 1e6
	smallTableWeights := tableWeights{1, 1, 1}
	for name, endHold := range map[string]func(*simulator){
		"timeout": func(s *simulator) { s.runFor(maxPartialLoadDuration) },
		"expected load": func(s *simulator) {
			s.workload.setLoad(load/10, firstLoadWeights)
			s.runFor(time.Second)
			s.workload.setLoad(load, smallTableWeights)
		},
	} {
		s := newForecastSimulator(t, storeCount)
		s.workload.setBytes(storeCount << 30)
		s.workload.setLoad(load, smallTableWeights)
		s.runFor(3 * time.Minute)
		require.Zero(t, s.layoutCount, name)
		endHold(s)
		s.runFor(3 * time.Minute)
		require.Positive(t, s.layoutCount, name)
	}
}

func TestForecastSpreadsEachLargeTableBeforeItsLoad(t *testing.T) {
	runForStoreCounts(t, []int{4, 5, 6, 30, 400}, func(t *testing.T, storeCount int) {
		s := newForecastSimulator(t, storeCount)
		require.LessOrEqual(t, s.measureQuality().shardsPerStore, maxShardFactor*shardsPerStore)
		for _, weights := range []tableWeights{{3: 1}, {4: 1}, firstLoadWeights} {
			s.workload.setLoad(10_000*float64(storeCount), weights)
			for i := range s.shards {
				s.workload.measureShard(&s.shards[i])
			}
			require.Less(t, s.measureQuality().leaderPeak, 1.6, weights)
		}
		s.runFor(time.Minute)
		require.Zero(t, s.layoutCount)
	})
}

func TestForecastOutlastsPassingLoadsAndSpareStores(t *testing.T) {
	s := newEmptySimulator(t, 1, 396, 3)
	// These make one zone 3% larger, so no layout uses all its stores.
	s.addStores(4, 1)
	s.applyForecast()
	s.workload.setBytes(400 * 60e6)
	for table := range len(tableWeights{}) {
		s.workload.setLoad(0, firstLoadWeights)
		// A tenth of one table, and so at most a few dozen stores, get all the load.
		rowCount := len(s.workload.rows) / len(tableWeights{})
		s.workload.addLoad(testStoreLoad/2, table*rowCount, rowCount/10)
		s.runFor(30 * time.Second)
	}
	require.Zero(t, s.layoutCount)
}

func TestForecastOfManyLargeTablesHasNoSurplusOfShards(t *testing.T) {
	const storeCount, tableCount, rowsPerTable = 30, 8, 1000
	s := newEmptySimulator(t, 1, storeCount, 0)
	s.createShards(1, s.chooseInitialStores)
	var rows [][]byte
	for index := range tableCount * rowsPerTable {
		rows = append(rows, fmt.Appendf(nil, "t%d:%05d", index/rowsPerTable, index))
	}
	shardCount := s.planner.SetForecast(time.Unix(0, 0), s.stores, s.shards, nil, Sample{LoadRows: rows, ByteRows: rows})
	require.GreaterOrEqual(t, shardCount, shardsPerStore*storeCount)
	require.LessOrEqual(t, float64(shardCount), maxShardFactor*shardsPerStore*storeCount)
}
