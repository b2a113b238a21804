package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// addRandomShards adds shards with too few, enough or too many voters, and some learners.
func (s *simulator) addRandomShards(count int) {
	s.createShards(count, func() []uint64 { return s.drawStores(1 + s.random.IntN(s.replicaCount+2)) })
	for i := range s.shards {
		shard := &s.shards[i]
		shard.Replicas[len(shard.Replicas)-1].Learner = len(shard.Replicas) > 1 && s.random.IntN(4) == 0
		shard.IsStartPinned = i > 0 && s.random.IntN(8) == 0
	}
	s.workload.setBytes(float64(s.random.IntN(3)) * float64(s.random.Int64N(10<<30)))
	s.workload.setLoad(float64(s.random.IntN(3))*50_000*s.random.ExpFloat64(), steadyCrawlWeights)
}

func (s *simulator) countVoterDomains(voters []uint64) int {
	var stores []Store
	for _, voter := range voters {
		stores = append(stores, s.stores[voter-1])
	}
	return countDomains(stores)
}

func (s *simulator) listLiveStores() []Store {
	return slices.DeleteFunc(slices.Clone(s.stores), func(store Store) bool { return store.State != StoreLive })
}

func countDomains(stores []Store) int {
	domains := map[Store]bool{}
	for _, store := range stores {
		if store.FailureDomain != "" {
			store = Store{FailureDomain: store.FailureDomain}
		}
		domains[store] = true
	}
	return len(domains)
}

// checkFinalPlacement requires every shard that has a quorum to be repaired
// and diverse. No store may be suspect, and enough must be live.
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
	}
}

func TestConvergesAfterRandomFailures(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulator(t, rapid.Uint64().Draw(t, "seed"), rapid.SampledFrom([]int{3, 5, 1}).Draw(t, "replicaCount"))
		s.addStores(s.replicaCount+s.random.IntN(8), s.random.IntN(6))
		s.addRandomShards(1 + s.random.IntN(80))
		s.failurePercent, s.loadNoise = 10, 0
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

// newPinnedSimulator returns a cluster whose shards are all pinned, and on the same stores.
func newPinnedSimulator(t require.TestingT, storeCount, domainCount, shardCount int) *simulator {
	s := newSimulator(t, 1, 3)
	s.addStores(storeCount, domainCount)
	s.createShards(shardCount, s.chooseInitialStores)
	for i := range s.shards[1:] {
		s.shards[i+1].IsStartPinned = true
	}
	return s
}

func TestEmptyPinnedShardsSpreadByCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		storeCount := 3 * rapid.IntRange(1, 4).Draw(t, "copysetCount")
		shardCount := rapid.IntRange(len(tableWeights{})*(minPresplitCount+1), 150).Draw(t, "shardCount")
		s := newPinnedSimulator(t, storeCount, rapid.SampledFrom([]int{0, 1, 3}).Draw(t, "domainCount"), shardCount)
		s.runToConvergence()
		s.checkFinalPlacement()
		require.Len(t, s.shards, shardCount)
		replicaCounts, leaderCounts := s.countPerStore()
		meanCount := float64(3*shardCount) / float64(storeCount)
		// The first shard has no pin.
		maxCount := 1 + meanCount + max(minPinsTolerance, pinsTolerance*meanCount)
		require.LessOrEqual(t, float64(slices.Max(replicaCounts)), maxCount, "%v", replicaCounts)
		// Leadership moves only within a shard, so the bound is between its stores.
		for _, shard := range s.shards {
			for _, replica := range shard.Replicas {
				require.LessOrEqual(t, leaderCounts[shard.Leader-1]-leaderCounts[replica.Store-1], 1)
			}
		}
	})
}

func TestSlowStoreLosesItsLeadersAndKeepsItsReplicas(t *testing.T) {
	s := newPinnedSimulator(t, 3, 0, 30)
	s.stores[0].IsSlow = true
	s.runToConvergence()
	_, leaderCounts := s.countPerStore()
	require.Equal(t, []int{0, 15, 15}, leaderCounts)

	s = newCrawlingSimulator(t, 1, 12, 0)
	s.stores[0].IsSlow = true
	s.runToConvergence()
	_, leaderCounts = s.countPerStore()
	require.Zero(t, leaderCounts[0])
	require.Zero(t, s.movedBytes)
}

func TestStoreWithSuspendedBalancingReceivesOnlyLeadersThatMustMove(t *testing.T) {
	s := newPinnedSimulator(t, 3, 0, 30)
	s.stores[0].IsSlow = true
	s.runToConvergence()
	s.stores[0].IsSlow, s.stores[0].IsBalancingSuspended = false, true
	s.runToConvergence()
	_, leaderCounts := s.countPerStore()
	require.Equal(t, []int{0, 15, 15}, leaderCounts)

	s.stores[1].IsSlow, s.stores[2].IsSlow = true, true
	s.runToConvergence()
	_, leaderCounts = s.countPerStore()
	require.Equal(t, []int{30, 0, 0}, leaderCounts)
}
