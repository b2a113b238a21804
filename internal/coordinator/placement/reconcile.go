package placement

import (
	"bytes"
	"slices"
)

const (
	// One copyset creates and sends about 100 small shards in a few seconds. For a larger
	// layout it cuts only about scatterFanOut pieces, and their receivers cut those further.
	scatterFanOut = 48
	// A piece moves before it is cut if it has minScatterCount target shards, and is so
	// small that copying it twice costs less than the wait.
	minScatterCount = 4
	maxScatterBytes = 64 << 20
)

// planLayout plans the next operation of each shard that differs from target: splits, then
// moves, then merges, then a transfer. It reports whether no shard differs.
func (p *round) planLayout(target layout) (isReached bool) {
	isReached = true
	for i := range p.shards {
		s := &p.shards[i]
		overlapping := target.listOverlapping(s.Shard)
		if !s.settled || s.occupied || !p.followsPrevious(i) {
			isReached = false
			continue
		}
		moves, leader := p.listMoves(s, overlapping[0]), p.resolveStore(overlapping[0].leader)
		switch {
		case len(overlapping) > 1:
			p.planSplit(s, overlapping, len(target)/scatterFanOut)
		case len(moves) > 0:
			p.planRelocation(s, moves)
		case p.isMergeDue(target, i+1):
			p.planMerge(target, i)
		case p.isMergeDue(target, i):
		case s.leader != leader && p.stores[leader].isBalancingTarget():
			p.planTransfer(s, leader)
		default:
			continue
		}
		isReached = false
	}
	return isReached
}

// findStart returns the index of the first target shard that starts at or after row.
func (l layout) findStart(row []byte) (index int, isEqual bool) {
	return slices.BinarySearchFunc(l, row, func(shard targetShard, row []byte) int { return bytes.Compare(shard.start, row) })
}

// listOverlapping returns the target shards that have rows of s, which are at least one.
func (l layout) listOverlapping(s *Shard) layout {
	low, isEqual := l.findStart(s.Start)
	if !isEqual {
		low = max(0, low-1)
	}
	high, _ := l.findStart(s.End)
	return l[low:max(high, low+1)]
}

// planSplit cuts s into overlapping. A small shard is first scattered in pieces of stride of them.
func (p *round) planSplit(s *shardView, overlapping layout, stride int) {
	// A voter that cannot apply the split has no replica of the new shard, and so cannot vote or confirm reads there.
	isBlocked := func(voter storeIndex) bool {
		store := &p.stores[voter]
		return store.isDiskExhausted || (s.SizeBytes >= moveCostBytes && store.rangeChangeCost >= maxRangeChangeCost)
	}
	if slices.ContainsFunc(s.voters, isBlocked) {
		return
	}
	pieceCount := len(overlapping)
	if stride >= minScatterCount && pieceCount >= stride && s.SizeBytes <= maxScatterBytes*int64(pieceCount/stride) {
		if pieceCount >= 2*stride {
			pieceCount /= stride
		} else if moves := p.listMoves(s, overlapping[s.ID%uint64(pieceCount)]); len(moves) > 0 {
			p.planRelocation(s, moves)
			return
		}
	}
	operation := Operation{Kind: Split, Shard: s.ID}
	for piece := 1; piece < pieceCount; piece++ {
		operation.Rows = append(operation.Rows, overlapping[piece*len(overlapping)/pieceCount].start)
	}
	p.applyRangeChange(s)
	p.operations = append(p.operations, operation)
}

// listMoves returns the moves that take s to the stores of target. A replica stays in its
// failure domain if it can, so that s is diverse after each move. The leader moves last, so
// that it changes once.
func (p *round) listMoves(s *shardView, target targetShard) (moves []Move) {
	sources := slices.DeleteFunc(slices.Clone(s.voters), func(voter storeIndex) bool { return slices.Contains(target.stores, p.stores[voter].id) })
	for _, requiresSameDomain := range [2]bool{true, false} {
		for _, id := range target.stores {
			to := p.resolveStore(id)
			index := slices.IndexFunc(sources, func(from storeIndex) bool { return !requiresSameDomain || p.stores[from].domain == p.stores[to].domain })
			if index >= 0 && !s.hasReplica(to) && !slices.ContainsFunc(moves, func(move Move) bool { return move.To == id }) {
				moves = append(moves, Move{p.stores[sources[index]].id, id})
				sources = slices.Delete(sources, index, index+1)
			}
		}
	}
	if index := slices.IndexFunc(moves, func(move Move) bool { return move.From == s.Leader }); index >= 0 {
		moves[index], moves[len(moves)-1] = moves[len(moves)-1], moves[index]
	}
	return moves
}

// planRelocation plans moves, unless a target is not live, or lacks space or capacity.
// A slow target is accepted, since a layout that cannot be reached would be repeated forever.
// The quotas already leave a margin of space.
func (p *round) planRelocation(s *shardView, moves []Move) {
	for _, move := range moves {
		if to := p.resolveStore(move.To); p.stores[to].state != StoreLive || !p.hasMoveCapacity(s, noStore, to, maxOptionalMoveCost) || !p.hasSpace(s, to, maxUrgentMoveCost) {
			return
		}
	}
	p.applyRelocation(s, moves)
	p.operations = append(p.operations, Operation{Kind: Relocate, Shard: s.ID, Moves: moves})
}

// isMergeDue reports whether the shard at index is to be merged into its predecessor.
func (p *round) isMergeDue(target layout, index int) bool {
	if index == 0 || index == len(p.shards) || p.shards[index].IsStartPinned {
		return false
	}
	_, isTargetStart := target.findStart(p.shards[index].Start)
	return !isTargetStart
}

// planMerge merges the shard at index with the next, once that has been split and moved too.
func (p *round) planMerge(target layout, index int) {
	left, right := &p.shards[index], &p.shards[index+1]
	isBlocked := func(store storeIndex) bool {
		return !right.hasReplica(store) || p.stores[store].isSlow || p.stores[store].rangeChangeCost >= maxRangeChangeCost
	}
	if right.settled && !right.occupied && p.followsPrevious(index+1) && len(target.listOverlapping(right.Shard)) == 1 && !slices.ContainsFunc(left.voters, isBlocked) {
		p.applyMerge(index)
		p.operations = append(p.operations, Operation{Kind: MergeWithNext, Shard: left.ID})
	}
}
