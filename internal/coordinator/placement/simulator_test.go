package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"
)

// simulator executes plans step by step, as a coordinator would, and checks
// every planned operation.
type simulator struct {
	t            require.TestingT
	random       *rand.Rand
	replicaCount int
	stores       []Store // stores[i].ID == i+1
	shards       []Shard
	running      []Operation
	// failurePercent is the chance that an operation is abandoned at each step.
	failurePercent int
	plannedCounts  map[Kind]int
	roundCount     int
}

func newSimulator(t require.TestingT, seed uint64, replicaCount int) *simulator {
	return &simulator{t: t, random: rand.New(rand.NewPCG(seed, 0)), replicaCount: replicaCount, plannedCounts: map[Kind]int{}}
}

// addStores adds count stores, round-robin over domainCount domains. With
// domainCount 0 they have no domain.
func (s *simulator) addStores(count, domainCount int) {
	for i := range count {
		store := Store{ID: uint64(len(s.stores) + 1)}
		if domainCount > 0 {
			store.FailureDomain = fmt.Sprint("domain", i%domainCount)
		}
		s.stores = append(s.stores, store)
	}
}

// addShards adds count shards with voters on stores, led by the first.
func (s *simulator) addShards(count int, stores ...uint64) {
	for range count {
		s.shards = append(s.shards, newShard(uint64(len(s.shards)+1), stores...))
	}
}

func newShard(id uint64, stores ...uint64) Shard {
	shard := Shard{ID: id, Leader: stores[0]}
	for _, store := range stores {
		shard.Replicas = append(shard.Replicas, Replica{Store: store})
	}
	return shard
}

func (s *simulator) getState(store uint64) StoreState { return s.stores[store-1].State }

func (s *simulator) isAvailable(store uint64) bool {
	return s.getState(store) == StoreLive || s.getState(store) == StoreDraining
}

func listVoters(shard *Shard) (voters []uint64) {
	for _, replica := range shard.Replicas {
		if !replica.Learner {
			voters = append(voters, replica.Store)
		}
	}
	slices.Sort(voters)
	return voters
}

func findReplica(shard *Shard, store uint64) int {
	return slices.IndexFunc(shard.Replicas, func(replica Replica) bool { return replica.Store == store })
}

func (s *simulator) findShard(id uint64) int {
	index, found := slices.BinarySearchFunc(s.shards, id, func(shard Shard, id uint64) int { return int(shard.ID) - int(id) })
	require.True(s.t, found, "shard %d", id)
	return index
}

func (s *simulator) hasQuorum(voters []uint64) bool {
	available := slices.DeleteFunc(slices.Clone(voters), func(store uint64) bool { return !s.isAvailable(store) })
	return 2*len(available) > len(voters)
}

// electLeader replaces a leader that is unavailable or no longer a voter.
func (s *simulator) electLeader(shard *Shard) {
	if findReplica(shard, shard.Leader) >= 0 && s.isAvailable(shard.Leader) {
		return
	}
	shard.Leader = 0
	for voters := listVoters(shard); s.hasQuorum(voters) && shard.Leader == 0; {
		if voter := voters[s.random.IntN(len(voters))]; s.isAvailable(voter) {
			shard.Leader = voter
		}
	}
}

// runRound plans, and advances about half of the operations by one step. It
// reports whether any operation was running.
func (s *simulator) runRound() bool {
	s.roundCount++
	for i := range s.shards {
		s.electLeader(&s.shards[i])
	}
	planned := Plan(s.stores, s.shards, s.running, s.replicaCount)
	for _, operation := range planned {
		s.checkOperation(operation)
		s.plannedCounts[operation.Kind]++
	}
	s.running = append(s.running, planned...)
	s.checkConcurrency()
	active := len(s.running) > 0
	s.running = slices.DeleteFunc(s.running, func(operation Operation) bool {
		return s.random.IntN(100) < s.failurePercent || (s.random.IntN(2) == 0 && s.executeStep(operation))
	})
	return active
}

func (s *simulator) runToConvergence() {
	s.failurePercent = 0
	for deadline := s.roundCount + 2000 + 20*len(s.shards); s.runRound(); {
		require.Less(s.t, s.roundCount, deadline, "no convergence; running %v", s.running)
	}
}

func (s *simulator) checkOperation(operation Operation) {
	index := s.findShard(operation.Shard)
	shard := &s.shards[index]
	voters := listVoters(shard)
	check := func(condition bool, rule string) {
		if !condition {
			require.Fail(s.t, rule, "%+v on %+v with %+v", operation, *shard, s.stores)
		}
	}
	check(s.hasQuorum(voters), "the shard has a quorum")
	check(operation.To == 0 || s.getState(operation.To) == StoreLive, "To is live")
	switch operation.Kind {
	case MoveReplica:
		check(operation.From != 0 || operation.To != 0, "the move does something")
		check(!slices.Contains(voters, operation.To), "To is not a voter")
		if operation.From != 0 {
			check(findReplica(shard, operation.From) >= 0, "From has a replica")
			check(s.getState(operation.From) != StoreSuspect, "From is not suspect")
		}
		after := slices.DeleteFunc(slices.Clone(voters), func(store uint64) bool { return store == operation.From })
		if operation.To != 0 {
			after = append(after, operation.To)
		}
		check(s.hasQuorum(after), "the quorum survives")
		check(len(after) >= min(len(voters), s.replicaCount), "enough voters remain")
	case TransferLeader:
		check(operation.From == shard.Leader && operation.To != shard.Leader, "From leads")
		check(slices.Contains(voters, operation.To), "To is a voter")
	case MergeWithNext:
		check(s.shards[index+1].MergeableWithPrevious, "the shards are mergeable")
		require.ElementsMatch(s.t, shard.Replicas, s.shards[index+1].Replicas)
	default:
		check(false, "the kind is known")
	}
}

func (s *simulator) checkConcurrency() {
	shardCounts, incomingCosts := map[uint64]int{}, map[uint64]int{}
	for _, operation := range s.running {
		shardCounts[operation.Shard]++
		if operation.Kind == MergeWithNext {
			shardCounts[s.shards[s.findShard(operation.Shard)+1].ID]++
		}
		if operation.Kind == MoveReplica && operation.To != 0 {
			incomingCosts[operation.To] += s.shards[s.findShard(operation.Shard)].getMoveCost()
		}
	}
	for shard, count := range shardCounts {
		require.True(s.t, count == 1, "shard %d has %d operations", shard, count)
	}
	for store, cost := range incomingCosts {
		require.True(s.t, cost < maxUrgentMoveCost+fullMoveCost, "store %d receives moves of cost %d", store, cost)
	}
}

// executeStep advances operation and reports whether it has ended.
func (s *simulator) executeStep(operation Operation) bool {
	index := s.findShard(operation.Shard)
	shard := &s.shards[index]
	if !s.hasQuorum(listVoters(shard)) || (operation.To != 0 && !s.isAvailable(operation.To)) {
		return true
	}
	switch target := findReplica(shard, operation.To); {
	case operation.Kind == TransferLeader:
		shard.Leader = operation.To
	case operation.Kind == MergeWithNext:
		s.shards = slices.Delete(s.shards, index+1, index+2)
	case operation.To != 0 && target < 0:
		shard.Replicas = append(shard.Replicas, Replica{Store: operation.To, Learner: true})
		return false
	case operation.To != 0 && shard.Replicas[target].Learner:
		shard.Replicas[target].Learner = false
		return false
	default:
		shard.Replicas = slices.DeleteFunc(shard.Replicas, func(replica Replica) bool { return replica.Store == operation.From })
	}
	return true
}

// countPerStore returns the replica and leader counts, indexed by store ID - 1.
func (s *simulator) countPerStore() (replicaCounts, leaderCounts []int) {
	replicaCounts, leaderCounts = make([]int, len(s.stores)), make([]int, len(s.stores))
	for _, shard := range s.shards {
		for _, replica := range shard.Replicas {
			replicaCounts[replica.Store-1]++
		}
		if shard.Leader != 0 {
			leaderCounts[shard.Leader-1]++
		}
	}
	return replicaCounts, leaderCounts
}

// computeMeanPeerCount returns with how many others a store shares shards, on average.
func (s *simulator) computeMeanPeerCount() float64 {
	pairs := map[[2]uint64]bool{}
	for _, shard := range s.shards {
		for _, a := range shard.Replicas {
			for _, b := range shard.Replicas {
				if a != b {
					pairs[[2]uint64{a.Store, b.Store}] = true
				}
			}
		}
	}
	return float64(len(pairs)) / float64(len(s.stores))
}
