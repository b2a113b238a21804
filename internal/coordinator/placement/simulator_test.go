package placement

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
)

const roundInterval = 500 * time.Millisecond

// simulator executes plans step by step, as a coordinator would, and checks
// every planned operation.
type simulator struct {
	t            require.TestingT
	random       *rand.Rand
	replicaCount int
	stores       []Store // stores[i].ID == i+1
	machines     []machine
	shards       []Shard
	running      []Operation
	// failurePercent is the chance that an operation is abandoned at each step.
	failurePercent int
	plannedCounts  map[Kind]int
	roundCount     int
	planner        *Planner
	workload       *workload
	// Each measurement of a load is off by up to the fraction loadNoise.
	loadNoise float64
	// shardIndexes is by shard ID, and may be out of date.
	shardIndexes map[uint64]int
	lastShardID  uint64
	movedBytes   float64
	layoutCount  int
}

func newSimulator(t require.TestingT, seed uint64, replicaCount int) *simulator {
	s := &simulator{t: t, random: rand.New(rand.NewPCG(seed, 0)), replicaCount: replicaCount, plannedCounts: map[Kind]int{}, shardIndexes: map[uint64]int{}, loadNoise: 0.15}
	s.planner, s.workload = newTestPlanner(replicaCount), newWorkload(s.random, 100)
	return s
}

func newTestPlanner(replicaCount int) *Planner {
	return NewPlanner(Config{ReplicaCount: replicaCount, SplitLoad: 300_000, MergeDelay: 30 * time.Second})
}

// addStores adds count stores, round-robin over domainCount domains. With
// domainCount 0 they have no domain.
func (s *simulator) addStores(count, domainCount int) {
	for i := range count {
		store := Store{ID: uint64(len(s.stores) + 1)}
		if domainCount > 0 {
			store.FailureDomain = fmt.Sprint("domain", i%domainCount)
		}
		s.stores, s.machines = append(s.stores, store), append(s.machines, machine{speed: 1})
	}
}

// createShards cuts the key space into count shards with equally many rows, and voters on
// the result of chooseStores, led by the first.
func (s *simulator) createShards(count int, chooseStores func() []uint64) {
	for i := range count {
		s.lastShardID++
		shard := newShard(s.lastShardID, chooseStores()...)
		if shard.End = maxRow; i > 0 {
			shard.Start = s.workload.rows[i*len(s.workload.rows)/count]
			s.shards[i-1].End = shard.Start
		}
		s.shards = append(s.shards, shard)
	}
}

func (s *simulator) chooseInitialStores() []uint64 {
	return ChooseInitialStores(s.stores, s.replicaCount)
}

func (s *simulator) drawStores(count int) (stores []uint64) {
	for _, index := range s.random.Perm(len(s.stores))[:min(len(s.stores), count)] {
		stores = append(stores, uint64(index+1))
	}
	return stores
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
	index := s.shardIndexes[id]
	if index >= len(s.shards) || s.shards[index].ID != id {
		index = 0
		for s.shards[index].ID != id {
			index++
		}
		s.shardIndexes[id] = index
	}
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

func (s *simulator) drawNoise() float64 { return 1 + s.loadNoise*(2*s.random.Float64()-1) }

func (s *simulator) getTime() time.Time {
	return time.Unix(0, 0).Add(time.Duration(s.roundCount) * roundInterval)
}

// runRound plans, and advances about half of the operations by one step. It
// reports whether any operation was running.
func (s *simulator) runRound() bool {
	s.roundCount++
	for i := range s.shards {
		s.electLeader(&s.shards[i])
	}
	servedFraction := s.measureCPU()
	for i := range s.shards {
		s.workload.measureShard(&s.shards[i])
		s.shards[i].Load *= servedFraction * s.drawNoise()
	}
	planned, survey := s.planner.Plan(s.getTime(), s.stores, s.shards, s.running)
	if survey != nil {
		samples := make([]Sample, len(s.shards))
		for i := range samples {
			samples[i] = s.workload.sampleShard(s.random, &s.shards[i], survey.GetQuantileCount(i))
		}
		s.planner.SetLayout(survey, samples)
		s.layoutCount++
	}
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

// runToConvergence runs until no operation has run for longer than the planner delays one,
// and returns the time until the last one ended.
func (s *simulator) runToConvergence() time.Duration {
	s.failurePercent = 0
	firstRound, activeRound := s.roundCount, s.roundCount
	for deadline := s.roundCount + 20_000; ; {
		require.Less(s.t, s.roundCount, deadline, "no convergence; running %v", s.running)
		if s.roundCount > activeRound+40 {
			// Skipping rounds shortens the wait for the planner's delays.
			s.roundCount += 7
		}
		if s.runRound() {
			activeRound = s.roundCount
		}
		now := s.getTime()
		// A layout without an operation also resets these times, unless it lacked the budget.
		isNothingDue := s.planner.target == nil && s.planner.balancedTime.Equal(now) && s.planner.compactTime.Equal(now)
		idleDuration := time.Duration(s.roundCount-activeRound) * roundInterval
		isUnsettled := min(now.Sub(s.planner.compactTime), idleDuration) > time.Minute
		if (isNothingDue && idleDuration > 30*time.Second) || isUnsettled {
			return time.Duration(activeRound-firstRound) * roundInterval
		}
	}
}

func (s *simulator) runFor(duration time.Duration) {
	for range duration / roundInterval {
		s.runRound()
	}
}

// requireStable requires that nothing is planned for duration, apart from one transfer for every second store.
func (s *simulator) requireStable(duration time.Duration) {
	s.resetCounts()
	s.runFor(duration)
	require.LessOrEqual(s.t, s.plannedCounts[TransferLeader], len(s.stores)/2)
	delete(s.plannedCounts, TransferLeader)
	require.Empty(s.t, s.plannedCounts)
}

func (s *simulator) resetCounts() {
	s.plannedCounts, s.movedBytes, s.layoutCount = map[Kind]int{}, 0, 0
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
	for _, store := range operation.ListTargets() {
		check(s.getState(store) == StoreLive, "To is live")
	}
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
		check(!s.shards[index+1].IsStartPinned, "the boundary is not pinned")
		require.ElementsMatch(s.t, shard.Replicas, s.shards[index+1].Replicas)
	case Split:
		for i, row := range operation.Rows {
			check(bytes.Compare(shard.Start, row) < 0 && bytes.Compare(row, shard.End) < 0, "the row is inside the shard")
			check(i == 0 || bytes.Compare(operation.Rows[i-1], row) < 0, "the rows ascend")
		}
	case Relocate:
		domainCount := s.countVoterDomains(voters)
		for _, move := range operation.Moves {
			check(slices.Contains(voters, move.From) && !slices.Contains(voters, move.To), "From is a voter, and To is not")
			voters[slices.Index(voters, move.From)] = move.To
			check(s.countVoterDomains(voters) >= domainCount, "no step loses a failure domain")
		}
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
		for _, store := range operation.ListTargets() {
			if operation.Kind != TransferLeader {
				incomingCosts[store] += s.shards[s.findShard(operation.Shard)].getMoveCost()
			}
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
		shard.End, shard.Epoch = s.shards[index+1].End, shard.Epoch+1
		s.shards = slices.Delete(s.shards, index+1, index+2)
	case operation.Kind == Split:
		s.splitShard(index, operation.Rows)
	case operation.Kind == Relocate:
		for _, move := range operation.Moves {
			if findReplica(shard, move.From) >= 0 {
				return s.executeStep(Operation{Kind: MoveReplica, Shard: shard.ID, From: move.From, To: move.To}) && !s.isAvailable(move.To)
			}
		}
	case operation.To != 0 && target < 0:
		shard.Replicas = append(shard.Replicas, Replica{Store: operation.To, Learner: true})
		s.movedBytes += float64(shard.SizeBytes)
		return false
	case operation.To != 0 && shard.Replicas[target].Learner:
		shard.Replicas[target].Learner = false
		return false
	default:
		shard.Replicas = slices.DeleteFunc(shard.Replicas, func(replica Replica) bool { return replica.Store == operation.From })
	}
	return true
}

func (s *simulator) splitShard(index int, rows [][]byte) {
	for _, row := range slices.Backward(rows) {
		s.lastShardID++
		left := &s.shards[index]
		right := Shard{ID: s.lastShardID, Start: row, End: left.End, Replicas: slices.Clone(left.Replicas), Leader: left.Leader}
		left.End, left.Epoch = row, left.Epoch+1
		s.shards = slices.Insert(s.shards, index+1, right)
	}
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

// quality describes a placement. A peak is the greatest value of a live store, divided by the mean.
type quality struct {
	loadPeak, bytePeak, leaderPeak float64
	shardsPerStore, meanPeerCount  float64
	maxPeerCount                   int
}

func (s *simulator) measureQuality() (q quality) {
	loads, sizes, leaderLoads := make([]float64, len(s.stores)), make([]float64, len(s.stores)), make([]float64, len(s.stores))
	peerCounts, pairs := make([]int, len(s.stores)), map[[2]uint64]bool{}
	for _, shard := range s.shards {
		s.workload.measureShard(&shard)
		leaderLoads[shard.Leader-1] += shard.Load
		for _, replica := range shard.Replicas {
			loads[replica.Store-1] += shard.Load
			sizes[replica.Store-1] += float64(shard.SizeBytes)
			for _, peer := range shard.Replicas {
				if pair := [2]uint64{replica.Store, peer.Store}; peer != replica && !pairs[pair] {
					pairs[pair] = true
					peerCounts[replica.Store-1]++
				}
			}
		}
	}
	storeCount := float64(len(s.listLiveStores()))
	computePeak := func(values []float64) float64 {
		total := epsilon
		for _, value := range values {
			total += value
		}
		return slices.Max(values) * storeCount / total
	}
	return quality{computePeak(loads), computePeak(sizes), computePeak(leaderLoads), float64(len(s.shards)) / storeCount, float64(len(pairs)) / storeCount, slices.Max(peerCounts)}
}
