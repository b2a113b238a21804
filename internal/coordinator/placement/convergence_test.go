package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// addRandomShards adds shards with too few, enough or too many voters, and some learners.
func (s *simulator) addRandomShards(count int) {
	for i := range count {
		var stores []uint64
		for _, index := range s.random.Perm(len(s.stores))[:min(len(s.stores), 1+s.random.IntN(s.replicaCount+2))] {
			stores = append(stores, uint64(index+1))
		}
		s.addShards(1, stores...)
		shard := &s.shards[i]
		shard.Replicas[len(stores)-1].Learner = len(stores) > 1 && s.random.IntN(4) == 0
		shard.MergeableWithPrevious = i > 0 && s.random.IntN(4) == 0
		shard.SizeBytes = s.random.Int64N(1 << 30)
		shard.Load = float64(s.random.IntN(3)) * 1000 * s.random.ExpFloat64()
	}
}

func (s *simulator) listLiveStores() []Store {
	return slices.DeleteFunc(slices.Clone(s.stores), func(store Store) bool { return store.State != StoreLive })
}

func countDomains(stores []Store) int {
	domains := map[Store]bool{}
	for _, store := range stores {
		if store.FailureDomain != "" {
			store.ID, store.IsSlow = 0, false
		}
		domains[store] = true
	}
	return len(domains)
}

// checkFinalPlacement requires every shard that has a quorum to be repaired,
// diverse and merged. No store may be suspect, and enough must be live.
func (s *simulator) checkFinalPlacement() {
	expectedDomainCount := min(s.replicaCount, countDomains(s.listLiveStores()))
	for i := range s.shards {
		shard := &s.shards[i]
		if !s.hasQuorum(listVoters(shard)) {
			continue
		}
		require.Len(s.t, shard.Replicas, s.replicaCount)
		var stores []Store
		for _, replica := range shard.Replicas {
			require.False(s.t, replica.Learner)
			require.Equal(s.t, StoreLive, s.getState(replica.Store))
			stores = append(stores, s.stores[replica.Store-1])
		}
		require.Equal(s.t, expectedDomainCount, countDomains(stores), "%+v", *shard)
		require.False(s.t, shard.MergeableWithPrevious && s.hasQuorum(listVoters(&s.shards[i-1])), "%+v", *shard)
	}
}

func TestConvergesAfterRandomFailures(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulator(t, rapid.Uint64().Draw(t, "seed"), rapid.SampledFrom([]int{3, 5, 1}).Draw(t, "replicaCount"))
		s.addStores(s.replicaCount+s.random.IntN(8), s.random.IntN(6))
		s.addRandomShards(1 + s.random.IntN(80))
		s.failurePercent = 10
		for range 10 {
			s.stores[s.random.IntN(len(s.stores))].State = StoreState(max(0, s.random.IntN(6)-2))
			s.stores[s.random.IntN(len(s.stores))].IsSlow = s.random.IntN(4) == 0
			s.addStores(s.random.IntN(5)/4, s.random.IntN(3))
			for range s.random.IntN(15) {
				s.runRound()
			}
		}
		s.runToConvergence()

		for i := range s.stores {
			if s.stores[i].State == StoreSuspect {
				s.stores[i].State = StoreLive
			}
		}
		s.addStores(max(0, s.replicaCount-len(s.listLiveStores())), 2)
		s.runToConvergence()
		s.checkFinalPlacement()
	})
}

func TestBalancesCounts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulator(t, rapid.Uint64().Draw(t, "seed"), 3)
		s.addStores(3*(1+s.random.IntN(4)), []int{0, 1, 3}[s.random.IntN(3)])
		s.addShards(1+s.random.IntN(150), 1, 2, 3)
		s.runToConvergence()
		s.checkFinalPlacement()
		replicaCounts, leaderCounts := s.countPerStore()
		tolerance := int(computeTolerance(int64(3*len(s.shards)), len(s.stores)))
		// A difference of a quarter of the mean, up to 10, is not worth another peer.
		tolerance = max(tolerance, min(3*len(s.shards)/len(s.stores)/4, 10))
		require.LessOrEqual(t, slices.Max(replicaCounts)-slices.Min(replicaCounts), 2*tolerance, "%v", replicaCounts)
		// Leadership moves only within a shard, so the bound is between its stores.
		tolerance = int(computeTolerance(int64(len(s.shards)), len(s.stores)))
		for _, shard := range s.shards {
			for _, replica := range shard.Replicas {
				require.LessOrEqual(t, leaderCounts[shard.Leader-1]-leaderCounts[replica.Store-1], tolerance)
			}
		}
	})
}

func TestNewStoreTakesItsShareWithoutExtraMoves(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.addStores(3, 0)
	s.addShards(40, 1, 2, 3)
	for i := range 8 {
		s.shards[i].Load = 1000
	}
	s.addStores(1, 0)
	s.runToConvergence()
	replicaCounts, _ := s.countPerStore()
	require.Equal(t, []int{30, 30, 30, 30}, replicaCounts)
	require.Equal(t, 30, s.plannedCounts[MoveReplica])
	hotCount := 0
	for i := range 8 {
		if findReplica(&s.shards[i], 4) >= 0 {
			hotCount++
		}
	}
	require.InDelta(t, 6, hotCount, 1, "the new store takes its share of the load")
}

func TestHotLeadersSpreadAndIgnoreNoise(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.addStores(3, 3)
	s.addShards(10, 1, 2, 3)
	s.addShards(10, 2, 3, 1)
	s.addShards(10, 3, 1, 2)
	hotShards := s.shards[:7]
	for i := range hotShards {
		hotShards[i].Load = 5000
	}
	s.runToConvergence()
	hotCounts := make([]int, 3)
	for _, shard := range hotShards {
		hotCounts[shard.Leader-1]++
	}
	require.ElementsMatch(t, []int{2, 2, 3}, hotCounts)
	_, leaderCounts := s.countPerStore()
	require.Equal(t, []int{10, 10, 10}, leaderCounts)

	for range 500 {
		for i := range hotShards {
			hotShards[i].Load = 4500 + 1000*s.random.Float64()
		}
		require.False(t, s.runRound())
	}
}

func TestBalancerDoesNotUndoColocation(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.addStores(6, 3)
	s.addShards(1, 1, 2, 3)
	s.addShards(3, 4, 5, 6)
	s.addShards(1, 1, 2, 3)
	s.shards[1].MergeableWithPrevious = true
	s.runToConvergence()
	require.Len(t, s.shards, 4)
	require.Equal(t, 3, s.plannedCounts[MoveReplica])
}

// growCluster splits every shard and adds stores, in turns, until the cluster
// has storeCount stores with shardsPerStore shards each.
func (s *simulator) growCluster(storeCount, shardsPerStore, domainCount int) {
	s.addStores(3, domainCount)
	s.addShards(1, 1, 2, 3)
	for {
		for i := 0; len(s.shards) < len(s.stores)*shardsPerStore; i++ {
			s.addShards(1, listVoters(&s.shards[i])...)
		}
		s.runToConvergence()
		if len(s.stores) == storeCount {
			return
		}
		s.addStores(min(len(s.stores), storeCount-len(s.stores)), domainCount)
	}
}

func TestPeerSetsStaySmall(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.growCluster(96, 20, 3)
	// Random placement would give each store about 54 of its 64 possible peers.
	require.Less(t, s.computeMeanPeerCount(), 20.0)
}

// getLoadImbalance returns the greatest replica load of a store, divided by the mean.
func (s *simulator) getLoadImbalance() float64 {
	loads, total := make([]float64, len(s.stores)), 0.0
	for _, shard := range s.shards {
		for _, replica := range shard.Replicas {
			loads[replica.Store-1], total = loads[replica.Store-1]+shard.Load, total+shard.Load
		}
	}
	return slices.Max(loads) * float64(len(loads)) / total
}

// spreadLoad places three loaded shards per store, which all start on three stores.
func (s *simulator) spreadLoad(storeCount, domainCount int) {
	s.addStores(storeCount, domainCount)
	s.addShards(3*storeCount, 1, 2, 3)
	for i := range s.shards {
		s.shards[i].Load = 5000 + 5000*s.random.Float64()
	}
	s.runToConvergence()
}

func TestNewClusterSpreadsLoadOverFewPeers(t *testing.T) {
	for _, domainCount := range []int{0, 3} {
		s := newSimulator(t, 1, 3)
		s.spreadLoad(48, domainCount)
		require.Less(t, s.getLoadImbalance(), 1.2)
		// Random placement would give each store about 15 peers.
		require.Less(t, s.computeMeanPeerCount(), 10.0)
		require.Less(t, s.plannedCounts[MoveReplica], 3*len(s.shards))
	}
}

// Failure: each change of load moves a few replicas, the counts are evened out after
// them, and every such move gives stores more peers.
func TestPeerSetsStaySmallWhileLoadChanges(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.spreadLoad(48, 0)
	for i := range 2 * len(s.shards) {
		s.addShards(1, listVoters(&s.shards[i/2])...)
	}
	for range 5 {
		for i := range s.shards {
			s.shards[i].Load = 4000 * s.random.ExpFloat64()
		}
		s.runToConvergence()
	}
	require.Less(t, s.computeMeanPeerCount(), 12.0)
}

func TestHeavyShardsSpreadAmongEvenCounts(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.growCluster(12, 20, 3)
	for i, heavyCount := 0, 0; heavyCount < 24; i++ {
		if findReplica(&s.shards[i], 1) >= 0 {
			s.shards[i].Load, heavyCount = 5000, heavyCount+1
		}
	}
	s.runToConvergence()
	require.Less(t, s.getLoadImbalance(), 1.2)
	replicaCounts, _ := s.countPerStore()
	require.LessOrEqual(t, slices.Max(replicaCounts)-slices.Min(replicaCounts), 6)
}

func TestSlowStoreLosesItsLeadersAndKeepsItsReplicas(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.addStores(3, 0)
	s.addShards(30, 1, 2, 3)
	s.shards[0].Load, s.stores[0].IsSlow = 5000, true
	s.runToConvergence()
	_, leaderCounts := s.countPerStore()
	require.Equal(t, []int{0, 15, 15}, leaderCounts)
	require.Zero(t, s.plannedCounts[MoveReplica])
}
