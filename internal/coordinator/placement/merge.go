package placement

import "slices"

// planMerges merges the mergeable neighbors that are on the same stores. It
// pairs up the others from the left, and moves each right shard to the stores
// of its left shard.
func (p *planner) planMerges() {
	for i := 1; i < len(p.shards); i++ {
		left, right := &p.shards[i-1], &p.shards[i]
		if isReadyToMerge(left, right) && areColocated(left, right) && p.hasMergeCapacity(left) {
			p.applyMerge(i - 1)
			p.operations = append(p.operations, Operation{Kind: MergeWithNext, Shard: left.ID})
		}
	}
	// The pairing ignores running operations, so it is the same in every call
	// until a merge completes.
	for i := 1; i < len(p.shards); i++ {
		left, right := &p.shards[i-1], &p.shards[i]
		if !right.MergeableWithPrevious || !left.hasQuorum {
			continue
		}
		if isReadyToMerge(left, right) {
			p.planColocation(left, right)
		}
		i++
	}
}

func isReadyToMerge(left, right *shardView) bool {
	return right.MergeableWithPrevious && left.settled && right.settled && !left.occupied && !right.occupied
}

func areColocated(left, right *shardView) bool {
	return !slices.ContainsFunc(left.voters, func(store storeIndex) bool { return !right.hasReplica(store) })
}

func (p *planner) hasMergeCapacity(s *shardView) bool {
	return !slices.ContainsFunc(s.voters, func(store storeIndex) bool {
		return p.stores[store].mergeCount >= maxMergesPerStore
	})
}

// planColocation moves one replica of right to a store of left. Both shards are
// as diverse as possible, so some such move keeps right that way, and
// planDiversity has no reason to undo it.
func (p *planner) planColocation(left, right *shardView) {
	for _, from := range right.voters {
		for _, to := range left.voters {
			if !right.occupied && !left.hasReplica(from) && !right.hasReplica(to) &&
				p.computeConflictChange(right, from, to) <= 0 {
				p.planMove(right, from, to, maxOptionalMoveCost)
			}
		}
	}
}

// isMergePending reports whether the shard at index is mergeable with a neighbor.
func (p *planner) isMergePending(index int) bool {
	return p.shards[index].MergeableWithPrevious ||
		(index+1 < len(p.shards) && p.shards[index+1].MergeableWithPrevious)
}
