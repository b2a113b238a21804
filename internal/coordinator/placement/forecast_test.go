package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForecastSpreadsEachLargeTableBeforeItsLoad(t *testing.T) {
	runForStoreCounts(t, []int{4, 5, 6, 30, 400}, func(t *testing.T, storeCount int) {
		s := newEmptySimulator(t, 1, storeCount, 0)
		s.createShards(1, s.chooseInitialStores)
		s.workload.setLoad(1e6, firstLoadWeights)
		s.workload.setBytes(1e12)
		s.workload.measureShard(&s.shards[0])
		forecast := s.workload.sampleShard(s.random, &s.shards[0], 100*storeCount)
		s.workload.setLoad(0, firstLoadWeights)
		s.workload.setBytes(0)

		require.Positive(t, s.planner.SetForecast(time.Unix(0, 0).Add(time.Duration(s.roundCount)*roundInterval), s.stores, s.shards, nil, forecast))
		for s.planner.HasLayout() {
			s.runRound()
		}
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
