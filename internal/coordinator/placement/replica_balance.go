package placement

import (
	"cmp"
	"slices"
)

// maxBalanceMovesPerPlan bounds the time of one call, since choosing a move can
// visit every replica.
const maxBalanceMovesPerPlan = 128

// enoughPeerCount peers can share the leaders of a store that fails.
const enoughPeerCount = 4

// computeCountSlack returns the difference from the mean replica count that is not
// worth another peer to a store that has enough.
func computeCountSlack(meanCount int64) int64 { return min(meanCount/4, 10) }

// hasEnoughPeers must follow a call of countNewPeers.
func (p *planner) hasEnoughPeers(store storeIndex) bool {
	count := 0
	for _, isPeer := range p.peers[int(store)*len(p.stores):][:len(p.stores)] {
		if isPeer {
			if count++; count == enoughPeerCount {
				return true
			}
		}
	}
	return false
}

// planReplicaBalance moves replicas to stores that have more than
// replicaTolerance fewer than their source. Each move lowers the sum of the
// squared counts and keeps the shard's diversity, so balancing ends.
func (p *planner) planReplicaBalance() {
	stores := slices.Clone(p.liveStores)
	p.sortByReplicaCount(stores)
	if !p.isImbalanced(stores[len(stores)-1], stores[0]) {
		return
	}
	movable := p.listMovableShards()
	// When the emptiest store of a domain can take nothing, the domain is
	// skipped. Domains of unequal size stay imbalanced, and searching for each
	// of their stores would make every call slow.
	exhaustedDomains := make([]bool, len(p.liveCounts))
	for moveCount := 0; moveCount < maxBalanceMovesPerPlan; {
		i := slices.IndexFunc(stores, func(store storeIndex) bool {
			return !exhaustedDomains[p.stores[store].domain] && p.stores[store].moveCost < maxOptionalMoveCost
		})
		if i < 0 || !p.isImbalanced(stores[len(stores)-1], stores[i]) {
			return
		}
		to := stores[i]
		s, from := p.chooseBalanceMove(stores, movable, to)
		if s == nil {
			exhaustedDomains[p.stores[to].domain] = true
			continue
		}
		p.planMove(s, from, to, maxOptionalMoveCost)
		p.sortByReplicaCount(stores)
		moveCount++
	}
}

func (p *planner) sortByReplicaCount(stores []storeIndex) {
	slices.SortStableFunc(stores, func(a, b storeIndex) int {
		return cmp.Compare(p.stores[a].replicaCount, p.stores[b].replicaCount)
	})
}

func (p *planner) isImbalanced(from, to storeIndex) bool {
	return p.stores[from].replicaCount-p.stores[to].replicaCount > p.replicaTolerance
}

// isMovable reports whether balancing may move the shard at index.
func (p *planner) isMovable(index int) bool {
	s := &p.shards[index]
	return s.settled && !s.occupied && !s.IsLoadUnknown && !p.isMergePending(index)
}

// listMovableShards returns, for each store, the indexes of its shards that the
// balancer may move.
func (p *planner) listMovableShards() [][]int32 {
	movable := make([][]int32, len(p.stores))
	for _, store := range p.liveStores {
		movable[store] = make([]int32, 0, p.stores[store].replicaCount)
	}
	for i := range p.shards {
		if s := &p.shards[i]; p.isMovable(i) && !p.isHeavy(s) {
			for _, voter := range s.voters {
				movable[voter] = append(movable[voter], int32(i))
			}
		}
	}
	return movable
}

// chooseBalanceMove returns the replica to move to the store to, or a nil shard.
// stores is in ascending order of replica count. The sources within
// replicaTolerance of the fullest possible one compete by the peers that to
// would gain, then by count, then by how well the move evens out load and size.
func (p *planner) chooseBalanceMove(stores []storeIndex, movable [][]int32, to storeIndex) (*shardView, storeIndex) {
	var best *shardView
	var bestRank [3]float64
	bestFrom, minCount := noStore, int64(0)
	for _, from := range slices.Backward(stores) {
		count := p.stores[from].replicaCount
		if !p.isImbalanced(from, to) || count < minCount {
			break
		}
		slack := computeCountSlack(p.meanReplicaCount)
		isSlight := count <= p.meanReplicaCount+slack && p.stores[to].replicaCount >= p.meanReplicaCount-slack
		for _, index := range movable[from] {
			s := &p.shards[index]
			if s.occupied || p.computeConflictChange(s, from, to) > 0 || s.hasReplica(to) || !p.hasSpace(s, to, maxOptionalMoveCost) {
				continue
			}
			newPeerCount := p.countNewPeers(s, from, to)
			if newPeerCount > 0 && isSlight && p.hasEnoughPeers(to) {
				continue
			}
			// A source that is only busy still raises minCount: taking from emptier
			// stores meanwhile would force further moves to refill them.
			minCount = max(minCount, count-p.replicaTolerance+1)
			if !p.hasMoveCapacity(s, from, to, maxOptionalMoveCost) {
				continue
			}
			rank := [3]float64{float64(newPeerCount), -float64(count), p.computeResidualSkew(s, from, to)}
			if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				best, bestFrom, bestRank = s, from, rank
			}
		}
	}
	return best, bestFrom
}

// computeResidualSkew returns the squared relative differences in load and in
// size between the stores from and to after s has moved.
func (p *planner) computeResidualSkew(s *shardView, from, to storeIndex) float64 {
	source, target := &p.stores[from], &p.stores[to]
	loadSkew := (source.replicaLoad - target.replicaLoad - 2*s.Load) / (source.replicaLoad + target.replicaLoad + 1)
	sizeSkew := float64(source.sizeBytes-target.sizeBytes-2*s.SizeBytes) / float64(source.sizeBytes+target.sizeBytes+1)
	return loadSkew*loadSkew + sizeSkew*sizeSkew
}
