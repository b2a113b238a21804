package placement

import "slices"

const (
	// From minLargeStoreBytes in the mean store, regrouping the copysets for one store more or
	// less is not worth its cost, which is about three stores' bytes. Below minLargeStoreCount,
	// single moves would add peers to most stores.
	minLargeStoreBytes = 8 << 30
	minLargeStoreCount = 48
	// Single moves take a store's bytes to settledImbalance.
	settledImbalance = 0.85
)

// needsSingleMoves reports whether a large store's bytes are beyond the tolerance. Between disjoint
// copysets, moving ranges corrects that without new peers.
func (s *Survey) needsSingleMoves() bool {
	isImbalanced := func(deviation vector) bool { return deviation.computeSizeImbalance() > 1 }
	return s.hasLargeStores && !s.hasSurplusShards() && slices.ContainsFunc(s.computeDeviations(), isImbalanced) &&
		(s.hasEmptyStore || s.measurePeers(s.presentSets) > float64(s.replicaCount-1))
}

// computeSingleMoveLayout corrects the few stores that are beyond the tolerance by moving single replicas of
// whole shards. That copies only the bytes that those stores lack or have in excess, but adds peers. It leaves
// the shards of slow stores alone, and returns nil if an imbalance remains or the peers become too many.
func (s *Survey) computeSingleMoveLayout() (target layout) {
	deviations, sets := s.computeDeviations(), make([]copyset, len(s.shards))
	for index := range sets {
		sets[index].stores = slices.Clone(s.shards[index].voters)
	}
	for _, store := range s.liveStores {
		if s.stores[store].isBalancingTarget() && deviations[store].computeSizeImbalance() > 1 {
			for deviations[store].computeSizeImbalance() > settledImbalance && s.moveBestReplica(store, sets, deviations) {
			}
			if deviations[store].computeSizeImbalance() > 1 {
				return nil
			}
		}
	}
	if s.measurePeers(sets) > s.getPeerLimit() {
		return nil
	}
	for index, set := range sets {
		shard := &s.shards[index]
		leader := set.stores[slices.Index(shard.voters, shard.leader)]
		target = append(target, targetShard{shard.Start, s.listStoreIDs(set.stores), s.stores[leader].id})
	}
	return target
}

// moveBestReplica applies the best move into or out of store to sets, which has the voters of each shard, and
// to deviations. It returns false if no move has a gain.
func (s *Survey) moveBestReplica(store storeIndex, sets []copyset, deviations []vector) bool {
	isExcluded := func(other storeIndex) bool { return !s.stores[other].isBalancingTarget() }
	bestGain, bestIndex, bestFrom, bestTo := 0.0, -1, noStore, noStore
	for index := range s.shards {
		shard := &s.shards[index]
		if !slices.Equal(sets[index].stores, shard.voters) || slices.ContainsFunc(shard.voters, isExcluded) {
			continue
		}
		weight, sources, targets := s.normalize(shard.weight), shard.voters, []storeIndex{store}
		if shard.hasReplica(store) {
			sources, targets = targets, s.liveStores
		}
		for _, from := range sources {
			for _, to := range targets {
				gain, _ := computeStepGains(weight, deviations[from].addScaled(-1, deviations[to]))
				gain -= minByteCost * weight[dimensionBytes]
				if gain > bestGain && !isExcluded(to) && !shard.hasReplica(to) &&
					s.countConflicts(shard, from, to) <= s.countConflicts(shard, from, from) {
					bestGain, bestIndex, bestFrom, bestTo = gain, index, from, to
				}
			}
		}
	}
	if bestIndex >= 0 {
		weight, voters := s.normalize(s.shards[bestIndex].weight), sets[bestIndex].stores
		deviations[bestFrom] = deviations[bestFrom].addScaled(-1, weight)
		deviations[bestTo] = deviations[bestTo].addScaled(1, weight)
		voters[slices.Index(voters, bestFrom)] = bestTo
	}
	return bestIndex >= 0
}
