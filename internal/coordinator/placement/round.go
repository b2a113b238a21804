package placement

import (
	"math"
	"slices"
)

// storeIndex is an index into round.stores.
type storeIndex int32

const noStore storeIndex = -1

// unlimitedBytes is the spare space of a store without a limit.
const unlimitedBytes = math.MaxInt64 / 2

// storeView is a store as it will be once all running and planned operations end.
type storeView struct {
	id           uint64
	state        StoreState
	domain       int
	isSlow       bool
	spareBytes   int64
	replicaCount int64
	sizeBytes    int64
	// capacity is relative to the mean live store.
	capacity float64

	isBalancingSuspended, isDiskExhausted    bool
	moveCost, transferCount, rangeChangeCost int
}

// isAvailable reports whether the store's voters count toward a quorum.
func (s *storeView) isAvailable() bool { return s.state == StoreLive || s.state == StoreDraining }

func (s *storeView) isSuspectVoter() bool { return s.state == StoreSuspect && s.replicaCount > 0 }

func (s *storeView) mayLead() bool { return s.state == StoreLive && !s.isSlow }

func (s *storeView) isBalancingTarget() bool { return s.mayLead() && !s.isBalancingSuspended }

// shardView is a shard with its store IDs resolved.
type shardView struct {
	*Shard
	voters, learners []storeIndex
	// leader is an available voter or noStore. It reflects transfers.
	leader    storeIndex
	hasQuorum bool
	// occupied means that no further operation may be planned.
	occupied bool
	// healthy means exactly replicaCount voters, all live, and no learner.
	healthy bool
	// settled means healthy, with a leader, and as diverse as possible.
	settled bool
	// weight is set by a Survey.
	weight vector
}

func (s *shardView) hasReplica(store storeIndex) bool {
	return slices.Contains(s.voters, store) || slices.Contains(s.learners, store)
}

func (s *Shard) getMoveCost() int { return int(min(1+s.SizeBytes/moveCostBytes, fullMoveCost)) }

// round holds the state of one call of Plan.
type round struct {
	replicaCount int
	stores       []storeView
	storeIndexes map[uint64]storeIndex
	liveStores   []storeIndex
	// liveCounts holds the number of live stores in each failure domain.
	liveCounts     []int
	shards         []shardView
	hasLargeStores bool
	// isBusy means that the load of some store may soon limit the cluster.
	isBusy     bool
	operations []Operation
}

func newRound(stores []Store, shards []Shard, running []Operation, replicaCount int) *round {
	p := &round{replicaCount: replicaCount, storeIndexes: make(map[uint64]storeIndex, len(stores))}
	domains := map[string]int{}
	for _, store := range stores {
		domain, known := domains[store.FailureDomain]
		if !known || store.FailureDomain == "" {
			domain = p.addDomain()
			domains[store.FailureDomain] = domain
		}
		index := p.addStore(store.ID, store.State, domain)
		p.stores[index].isSlow, p.stores[index].isDiskExhausted = store.IsSlow, store.IsDiskExhausted
		p.stores[index].isBalancingSuspended = store.IsBalancingSuspended
		if store.SpareBytes != nil {
			p.stores[index].spareBytes = *store.SpareBytes
		}
	}
	p.addShards(shards)
	p.applyRunning(running)
	var totalBytes int64
	for i := range p.stores {
		totalBytes += p.stores[i].sizeBytes
	}
	p.hasLargeStores = len(p.liveStores) >= minLargeStoreCount && totalBytes >= minLargeStoreBytes*int64(len(p.liveStores))
	return p
}

func (p *round) addDomain() int {
	p.liveCounts = append(p.liveCounts, 0)
	return len(p.liveCounts) - 1
}

func (p *round) addStore(id uint64, state StoreState, domain int) storeIndex {
	index := storeIndex(len(p.stores))
	p.stores = append(p.stores, storeView{id: id, state: state, domain: domain, spareBytes: unlimitedBytes, capacity: 1})
	p.storeIndexes[id] = index
	if state == StoreLive {
		p.liveStores = append(p.liveStores, index)
		p.liveCounts[domain]++
	}
	return index
}

// resolveStore returns noStore for the ID 0, and a dead store for an unknown ID.
func (p *round) resolveStore(id uint64) storeIndex {
	if index, known := p.storeIndexes[id]; known {
		return index
	}
	if id == 0 {
		return noStore
	}
	return p.addStore(id, StoreDead, p.addDomain())
}

func (p *round) getStoreID(store storeIndex) uint64 {
	if store == noStore {
		return 0
	}
	return p.stores[store].id
}

func (p *round) listStoreIDs(stores []storeIndex) (ids []uint64) {
	for _, store := range stores {
		ids = append(ids, p.stores[store].id)
	}
	return ids
}

func (p *round) addShards(shards []Shard) {
	p.shards = make([]shardView, len(shards))
	voters := make([]storeIndex, 0, len(shards)*p.replicaCount)
	for i := range shards {
		s := &p.shards[i]
		s.Shard, s.leader = &shards[i], noStore
		start, liveCount, availableCount := len(voters), 0, 0
		for _, replica := range s.Replicas {
			store := p.resolveStore(replica.Store)
			p.stores[store].replicaCount++
			p.stores[store].sizeBytes += s.SizeBytes
			if replica.Learner {
				s.learners = append(s.learners, store)
				continue
			}
			voters = append(voters, store)
			if p.stores[store].state == StoreLive {
				liveCount++
			}
			if p.stores[store].isAvailable() {
				availableCount++
				if replica.Store == s.Leader {
					s.leader = store
				}
			}
		}
		s.voters = voters[start:len(voters):len(voters)]
		s.hasQuorum = 2*availableCount > len(s.voters)
		s.occupied = s.Busy || !s.hasQuorum
		s.healthy = liveCount == p.replicaCount && len(s.Replicas) == p.replicaCount
	}
}

func (p *round) applyRunning(running []Operation) {
	if len(running) == 0 {
		return
	}
	byShard := make(map[uint64]Operation, len(running))
	for _, operation := range running {
		byShard[operation.Shard] = operation
	}
	for i := range p.shards {
		s := &p.shards[i]
		operation, found := byShard[s.ID]
		if !found {
			continue
		}
		from, to := p.resolveStore(operation.From), p.resolveStore(operation.To)
		switch operation.Kind {
		case MoveReplica:
			p.applyMove(s, from, to)
		case TransferLeader:
			p.applyTransfer(s, from, to)
		case MergeWithNext:
			p.applyMerge(i)
		case Split:
			p.applyRangeChange(s)
		case Relocate:
			p.applyRelocation(s, operation.Moves)
		}
	}
}

// listParticipants returns the stores that a move keeps busy, padded with noStore.
func (p *round) listParticipants(s *shardView, from, to storeIndex) [3]storeIndex {
	if from == s.leader || (from != noStore && p.stores[from].state == StoreDead) {
		from = noStore
	}
	if to == s.leader {
		to = noStore
	}
	return [3]storeIndex{s.leader, from, to}
}

// hasMoveCapacity reports whether each participant of a move has a moveCost below limit.
func (p *round) hasMoveCapacity(s *shardView, from, to storeIndex, limit int) bool {
	for _, store := range p.listParticipants(s, from, to) {
		if store != noStore && p.stores[store].moveCost >= limit {
			return false
		}
	}
	return true
}

// applyMove accounts for a move, which may be partly done already.
func (p *round) applyMove(s *shardView, from, to storeIndex) {
	s.occupied = true
	for _, store := range p.listParticipants(s, from, to) {
		if store != noStore {
			p.stores[store].moveCost += s.getMoveCost()
		}
	}
	p.moveTotals(s, from, to)
}

// applyRelocation accounts for moves that run one at a time, so the leader sends one snapshot at once.
func (p *round) applyRelocation(s *shardView, moves []Move) {
	p.applyMove(s, noStore, noStore)
	for _, move := range moves {
		from, to := p.resolveStore(move.From), p.resolveStore(move.To)
		p.stores[to].moveCost += s.getMoveCost()
		p.moveTotals(s, from, to)
	}
}

func (p *round) moveTotals(s *shardView, from, to storeIndex) {
	if s.hasReplica(from) {
		p.stores[from].replicaCount--
		p.stores[from].sizeBytes -= s.SizeBytes
		p.stores[from].spareBytes += s.DiskBytes
	}
	// A learner may have received any part of its copy.
	if to != noStore && !slices.Contains(s.voters, to) {
		p.stores[to].spareBytes -= s.DiskBytes
	}
	if to != noStore && !s.hasReplica(to) {
		p.stores[to].replicaCount++
		p.stores[to].sizeBytes += s.SizeBytes
	}
}

func (p *round) applyTransfer(s *shardView, from, to storeIndex) {
	s.occupied, s.leader = true, to
	for _, store := range [2]storeIndex{from, to} {
		if store != noStore {
			p.stores[store].transferCount++
		}
	}
}

func (p *round) applyRangeChange(s *shardView) {
	s.occupied = true
	for _, store := range s.voters {
		p.stores[store].rangeChangeCost += s.getMoveCost()
	}
}

func (p *round) applyMerge(left int) {
	for i := left; i < min(left+2, len(p.shards)); i++ {
		p.applyRangeChange(&p.shards[i])
	}
}

// planMove plans a move unless the moveCost of a participant has reached limit, or to lacks space.
func (p *round) planMove(s *shardView, from, to storeIndex, limit int) {
	if !p.hasMoveCapacity(s, from, to, limit) || !p.hasSpace(s, to, limit) {
		return
	}
	p.applyMove(s, from, to)
	p.operations = append(p.operations, Operation{Kind: MoveReplica, Shard: s.ID, From: p.getStoreID(from), To: p.getStoreID(to)})
}
