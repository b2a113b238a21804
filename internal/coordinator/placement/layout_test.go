package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// These are the rows per second and bytes of a cluster, for each of its stores.
	testStoreLoad  = 30_000
	testStoreBytes = 120e9
)

// newEmptySimulator returns a cluster with no shard yet.
func newEmptySimulator(t require.TestingT, seed uint64, storeCount, domainCount int) *simulator {
	s := newSimulator(t, seed, 3)
	s.addStores(storeCount, domainCount)
	s.workload = newWorkload(s.random, 2000+200*storeCount)
	return s
}

// startFirstLoad creates the first shard, and loads it.
func (s *simulator) startFirstLoad() {
	s.createShards(1, s.chooseInitialStores)
	s.requireStable(time.Minute)
	s.workload.setLoad(float64(len(s.stores))*testStoreLoad, firstLoadWeights)
}

func (s *simulator) startSteadyCrawl() {
	s.workload.setLoad(float64(len(s.stores))*testStoreLoad, steadyCrawlWeights)
	s.workload.setBytes(float64(len(s.stores)) * testStoreBytes)
}

// newCrawlingSimulator returns a large, balanced cluster under a steady crawl.
func newCrawlingSimulator(t require.TestingT, seed uint64, storeCount, domainCount int) *simulator {
	s := newEmptySimulator(t, seed, storeCount, domainCount)
	s.startFirstLoad()
	s.runToConvergence()
	s.startSteadyCrawl()
	s.runToConvergence()
	s.resetCounts()
	return s
}

// getMovedStoreCount returns the moved bytes in multiples of what a store holds.
func (s *simulator) getMovedStoreCount() float64 { return s.movedBytes / (3 * testStoreBytes) }

func (s *simulator) requireBalanced() {
	s.checkFinalPlacement()
	q := s.measureQuality()
	require.Less(s.t, max(q.loadPeak, q.bytePeak), 1.17, "%+v", q)
	require.Less(s.t, q.leaderPeak, 1.3, "%+v", q)
	require.LessOrEqual(s.t, q.shardsPerStore, 5.3, "%+v", q)
	require.LessOrEqual(s.t, q.maxPeerCount, 4, "%+v", q)
}

func runForStoreCounts(t *testing.T, storeCounts []int, test func(t *testing.T, storeCount int)) {
	t.Helper()
	for _, storeCount := range storeCounts {
		t.Run(fmt.Sprint(storeCount, " stores"), func(t *testing.T) {
			t.Parallel()
			test(t, storeCount)
		})
	}
}

func TestEmptyClusterSpreadsAtOnce(t *testing.T) {
	runForStoreCounts(t, []int{3, 4, 5, 12, 24, 48, 400}, func(t *testing.T, storeCount int) {
		s := newEmptySimulator(t, 1, storeCount, 0)
		s.startFirstLoad()
		for deadline := s.getTime().Add(15 * time.Second); s.layoutCount == 0 && s.getTime().Before(deadline); {
			s.runRound()
		}
		require.Equal(t, 1, s.layoutCount)
		for s.planner.target != nil {
			s.runRound()
		}
		require.Less(t, s.measureQuality().loadPeak, 1.35)
		s.runToConvergence()
		s.requireBalanced()
	})
}

func TestStartupRequestsDoNotDelayTheFirstLayout(t *testing.T) {
	s := newEmptySimulator(t, 1, 48, 0)
	s.createShards(10, s.chooseInitialStores)
	for i := range s.shards[1:] {
		s.shards[i+1].IsStartPinned = true
	}
	s.workload.addLoad(3000, 0, 1)
	s.runFor(15 * time.Second)
	require.Zero(t, s.layoutCount)
	s.workload.setLoad(48*testStoreLoad, firstLoadWeights)
	s.runFor(5 * time.Second)
	require.Greater(t, len(s.planner.target), 2*48)
}

func TestThreeStoresUseFewShards(t *testing.T) {
	s := newCrawlingSimulator(t, 1, 3, 0)
	require.LessOrEqual(t, len(s.shards), 5)
	s.machines = slices.Repeat([]machine{{speed: 100}}, 3)
	s.workload.setLoad(6*s.planner.config.SplitLoad, steadyCrawlWeights)
	s.runToConvergence()
	for i := range s.shards {
		s.workload.measureShard(&s.shards[i])
		require.Less(t, s.shards[i].Load, 1.05*s.planner.config.SplitLoad)
	}
	require.LessOrEqual(t, len(s.shards), 12)
}

func TestNothingMovesUnderSteadyPausedOrResumedLoad(t *testing.T) {
	runForStoreCounts(t, []int{3, 4, 12, 24, 48}, func(t *testing.T, storeCount int) {
		s := newCrawlingSimulator(t, 1, storeCount, 0)
		s.requireBalanced()
		s.requireStable(15 * time.Minute)
		// A few queries of one range continue.
		s.workload.setLoad(0, steadyCrawlWeights)
		s.workload.addLoad(200, 0, 100)
		s.requireStable(15 * time.Minute)
		s.startSteadyCrawl()
		s.requireStable(15 * time.Minute)
	})
}

func TestLightLoadAndFewBytesAreNotRebalanced(t *testing.T) {
	s := newEmptySimulator(t, 1, 48, 0)
	s.startFirstLoad()
	s.runToConvergence()
	s.workload.setLoad(48*testStoreLoad/6, steadyCrawlWeights)
	s.workload.addLoad(testStoreLoad/3, 0, 100)
	s.workload.setBytes(48 * 100e6)
	s.resetCounts()
	s.runFor(15 * time.Minute)
	require.Greater(t, s.measureQuality().loadPeak, 1.4)
	require.Zero(t, s.movedBytes)
}

func TestBurstMovesLittleData(t *testing.T) {
	s := newCrawlingSimulator(t, 1, 12, 0)
	s.workload.addLoad(testStoreLoad, 0, 100)
	s.runFor(time.Minute)
	s.startSteadyCrawl()
	s.runToConvergence()
	require.Less(t, s.getMovedStoreCount(), 0.05)
}

func TestBacklogAfterOutageMovesLittleData(t *testing.T) {
	s := newCrawlingSimulator(t, 1, 12, 3)
	setZoneState := func(state StoreState) {
		for index := 0; index < len(s.stores); index += 3 {
			s.stores[index].State = state
		}
	}
	setZoneState(StoreSuspect)
	s.runFor(4 * time.Minute)
	setZoneState(StoreLive)
	s.workload.addLoad(4*testStoreLoad, len(s.workload.rows)-100, 100)
	s.runFor(time.Minute)
	require.Less(t, s.getMovedStoreCount(), 0.05)
}

func TestLastingHotRangeMovesInSmallPieces(t *testing.T) {
	s := newCrawlingSimulator(t, 1, 12, 0)
	s.workload.addLoad(3*testStoreLoad, len(s.workload.rows)-100, 100)
	s.runToConvergence()
	s.requireBalanced()
	require.Less(t, s.getMovedStoreCount(), 0.7)
}

func TestHotRowDoesNotKeepShardsMoving(t *testing.T) {
	s := newCrawlingSimulator(t, 1, 12, 0)
	s.workload.addLoad(6*testStoreLoad, len(s.workload.rows)/2, 1)
	s.runToConvergence()
	s.runFor(10 * time.Minute)
	s.resetCounts()
	s.runFor(time.Hour)
	require.Zero(t, s.movedBytes)
	require.Zero(t, s.plannedCounts[Split])
	require.LessOrEqual(t, s.measureQuality().shardsPerStore, 5.0)
}

func TestRestartedStoreRegainsLeadersWithoutMoves(t *testing.T) {
	s := newCrawlingSimulator(t, 1, 12, 0)
	for _, state := range []StoreState{StoreSuspect, StoreLive} {
		s.stores[4].State = state
		s.runToConvergence()
	}
	s.requireBalanced()
	require.Zero(t, s.movedBytes)
}

func TestAddedAndLostStoresMoveLittleData(t *testing.T) {
	runForStoreCounts(t, []int{3, 12, 24}, func(t *testing.T, storeCount int) {
		s := newCrawlingSimulator(t, 1, storeCount, 0)
		for step := range 8 {
			if step < 4 {
				s.addStores(1, 0)
			} else {
				s.stores[s.listLiveStores()[s.random.IntN(storeCount)].ID-1].State = StoreDead
			}
			s.runToConvergence()
			s.requireBalanced()
			require.Less(t, s.getMovedStoreCount(), 6.0, "step %d", step)
			s.resetCounts()
		}
	})
}

// startUpgrade creates many shards on random stores.
func (s *simulator) startUpgrade(shardCount int) {
	s.createShards(shardCount, func() []uint64 { return s.drawStores(s.replicaCount) })
	s.startSteadyCrawl()
}

func TestManyLoadedShardsMergeAcrossPlannerRestarts(t *testing.T) {
	runForStoreCounts(t, []int{3, 12, 24}, func(t *testing.T, storeCount int) {
		s := newEmptySimulator(t, 1, storeCount, 0)
		s.startUpgrade(500)
		for range 3 {
			for range 150 {
				s.runRound()
			}
			s.planner, s.running = newTestPlanner(3), nil
		}
		s.runToConvergence()
		s.requireBalanced()
		require.Less(t, s.getMovedStoreCount(), 1.2*float64(storeCount))
	})
}

func TestQuotasFollowFailureDomains(t *testing.T) {
	for name, test := range map[string]struct {
		domains  string
		expected []float64
	}{
		"a small domain has every row": {"abbcccc", []float64{1, 0.5, 0.5, 0.25, 0.25, 0.25, 0.25}},
		"a large domain has one copy":  {"aaaabcde", []float64{0.25, 0.25, 0.25, 0.25, 0.5, 0.5, 0.5, 0.5}},
		"two domains":                  {"abbbb", []float64{1, 0.5, 0.5, 0.5, 0.5}},
	} {
		s := newEmptySimulator(t, 1, len(test.domains), 0)
		for i := range s.stores {
			s.stores[i].FailureDomain = test.domains[i : i+1]
		}
		s.createShards(1, s.chooseInitialStores)
		s.workload.setBytes(testStoreBytes)
		s.runToConvergence()
		s.checkFinalPlacement()
		require.InDeltaSlice(t, test.expected, s.listByteFractions(), 0.06, name)
	}
}

// listByteFractions returns the fraction of all bytes of which each store has a replica.
func (s *simulator) listByteFractions() []float64 {
	fractions := make([]float64, len(s.stores))
	for _, shard := range s.shards {
		for _, replica := range shard.Replicas {
			fractions[replica.Store-1] += float64(shard.SizeBytes) / s.workload.byteSums[len(s.workload.rows)]
		}
	}
	return fractions
}

func TestSmallDiskGetsOnlyWhatFits(t *testing.T) {
	const capacityFraction = 0.3
	s := newEmptySimulator(t, 1, 6, 0)
	s.createShards(1, s.chooseInitialStores)
	s.workload.setBytes(testStoreBytes)
	for range time.Hour / roundInterval {
		s.stores[5].SpareBytes = new(int64((capacityFraction - s.listByteFractions()[5]) * testStoreBytes))
		require.Positive(t, *s.stores[5].SpareBytes)
		s.runRound()
	}
	require.InDeltaSlice(t, []float64{0.55, 0.55, 0.55, 0.55, 0.55, usableSpaceFraction * capacityFraction}, s.listByteFractions(), 0.08)
}
