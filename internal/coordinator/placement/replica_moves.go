package placement

import "slices"

const (
	// From minLargeStoreBytes in the mean store, regrouping the copysets for one store more or
	// less is not worth its cost, which is about three stores' bytes. Below minLargeStoreCount,
	// single moves would add peers to most stores.
	minLargeStoreBytes = 8 << 30
	minLargeStoreCount = 48
	// Single moves take a store to settledImbalance, and no other above maxSideEffectImbalance.
	settledImbalance       = 0.85
	maxSideEffectImbalance = 0.95
)

// replicaMover corrects the few stores that are beyond the tolerance by moving single replicas of
// whole shards. That copies only the bytes that those stores lack or have in excess, but adds peers.
type replicaMover struct {
	*Survey
	deviations []vector
	// moves is keyed by the index of the shard.
	moves map[int]replicaMove
}

type replicaMove struct {
	shardIndex int
	from, to   storeIndex
	gain       float64
}

// needsSingleMoves reports whether a large store's bytes are beyond the tolerance. Between disjoint
// copysets, moving ranges corrects that without new peers.
func (s *Survey) needsSingleMoves() bool {
	isImbalanced := func(deviation vector) bool { return computeByteImbalance(deviation) > 1 }
	return s.hasLargeStores && !s.hasSurplusShards() && slices.ContainsFunc(s.computeDeviations(), isImbalanced) &&
		(s.hasEmptyStore || s.measurePeers(s.listPresentCopysets()) > float64(s.replicaCount-1))
}

func computeByteImbalance(deviation vector) float64 {
	return deviation.scaleByKind(0, 1).computeImbalance()
}

// computeSingleMoveLayout returns nil if single moves leave an imbalance or a surplus of peers.
// It leaves the shards of slow stores alone.
func (s *Survey) computeSingleMoveLayout() (target layout) {
	m := replicaMover{Survey: s, deviations: s.computeDeviations(), moves: map[int]replicaMove{}}
	for _, store := range s.liveStores {
		if s.stores[store].isBalancingTarget() && computeByteImbalance(m.deviations[store]) > 1 && !m.correctStore(store) {
			return nil
		}
	}
	sets := make([]copyset, len(s.shards))
	for index := range s.shards {
		shard := &s.shards[index]
		stores, leader := slices.Clone(shard.voters), shard.leader
		if move, isMoved := m.moves[index]; isMoved {
			if stores[slices.Index(stores, move.from)] = move.to; leader == move.from {
				leader = move.to
			}
		}
		sets[index].stores, target = stores, append(target, targetShard{start: shard.Start, stores: s.listStoreIDs(stores), leader: s.stores[leader].id})
	}
	if len(m.moves) == 0 || s.measurePeers(sets) > s.getPeerLimit() {
		return nil
	}
	return target
}

// correctStore reports whether store ends within the tolerance.
func (m *replicaMover) correctStore(store storeIndex) bool {
	for computeByteImbalance(m.deviations[store]) > settledImbalance {
		move := m.chooseMove(store)
		if move.gain == 0 {
			break
		}
		weight := m.normalize(m.shards[move.shardIndex].weight)
		m.deviations[move.from], m.deviations[move.to] = m.deviations[move.from].addScaled(-1, weight), m.deviations[move.to].addScaled(1, weight)
		m.moves[move.shardIndex] = move
	}
	return computeByteImbalance(m.deviations[store]) <= 1
}

// chooseMove returns the best move into or out of store, or one without a gain.
func (m *replicaMover) chooseMove(store storeIndex) (best replicaMove) {
	isExcluded := func(other storeIndex) bool { return !m.stores[other].isBalancingTarget() }
	for index := range m.shards {
		shard := &m.shards[index]
		if _, isMoved := m.moves[index]; isMoved || slices.ContainsFunc(shard.voters, isExcluded) {
			continue
		}
		sources, targets := shard.voters, []storeIndex{store}
		if shard.hasReplica(store) {
			sources, targets = targets, m.liveStores
		}
		for _, from := range sources {
			for _, to := range targets {
				if gain := m.computeGain(shard, from, to); gain > best.gain && !isExcluded(to) {
					best = replicaMove{index, from, to, gain}
				}
			}
		}
	}
	return best
}

// computeGain returns zero for a move that is not allowed.
func (m *replicaMover) computeGain(shard *shardView, from, to storeIndex) float64 {
	weight := m.normalize(shard.weight)
	isHarmed := func(store storeIndex, sign float64) bool {
		deviation := m.deviations[store]
		return deviation.addScaled(sign, weight).computeImbalance() > max(deviation.computeImbalance(), maxSideEffectImbalance)
	}
	if shard.hasReplica(to) || m.countConflicts(shard, from, to) > m.countConflicts(shard, from, from) || isHarmed(from, -1) || isHarmed(to, 1) {
		return 0
	}
	gain, _ := computeStepGains(weight, m.deviations[from].addScaled(-1, m.deviations[to]))
	return gain - minByteCost*weight[dimensionBytes]
}
