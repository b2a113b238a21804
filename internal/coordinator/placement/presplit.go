package placement

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

// A program splits a table in advance to spread its load. Among shards with data those splits are no
// imbalance, and the load would have to last for minutes. Yet the shards cost almost nothing to move.

const (
	// minPresplitCount is the least number of adjacent shards that are spread.
	minPresplitCount = 4
	// maxPresplitBytes bounds what one layout moves. Tables with more data are left to the other layouts.
	maxPresplitBytes = 1 << 30
)

// countPresplitShards returns how many shards from index first on are pinned, have an ID above
// minID, and share their table and their voters.
func (s *Survey) countPresplitShards(first int, minID uint64) (count int, byteCount int64) {
	table, _ := rowcodec.SplitRowKey(s.shards[first].Start)
	for ; first+count < len(s.shards); count++ {
		shard := &s.shards[first+count]
		// The last shard of the table may have the rows of the next one.
		endTable, _ := rowcodec.SplitRowKey(shard.End)
		if !shard.IsStartPinned || shard.IsRestoring || shard.ID <= minID || !bytes.Equal(table, endTable) || formatCopysetKey(shard.voters) != formatCopysetKey(s.shards[first].voters) {
			break
		}
		byteCount += shard.SizeBytes
	}
	return count, byteCount
}

// computePresplitLayout distributes the shards of tables that were split in advance among the copysets
// by their shares, and changes no other. target is nil if none of them has an ID above minID.
// maxID is the greatest ID of all shards.
func (s *Survey) computePresplitLayout(minID uint64) (target layout, maxID uint64) {
	var sets []copyset
	var shardCounts []int
	var movedBytes int64
	for first := 0; first < len(s.shards); {
		count, byteCount := s.countPresplitShards(first, minID)
		if count >= minPresplitCount && movedBytes+byteCount <= maxPresplitBytes {
			if movedBytes += byteCount; target == nil {
				sets, target = s.chooseCopysets(), s.buildPresentLayout()
				shardCounts = make([]int, len(sets))
			}
			for index := first; index < first+count && len(sets) > 0; index++ {
				best := 0
				for bin, set := range sets {
					if float64(shardCounts[bin]+1)*sets[best].share < float64(shardCounts[best]+1)*set.share {
						best = bin
					}
				}
				leaders := s.listLeaderCandidates(sets[best].stores)
				target[index].stores, target[index].leader = s.listStoreIDs(sets[best].stores), s.stores[leaders[shardCounts[best]%len(leaders)]].id
				target[index].expectsLoad = true
				shardCounts[best]++
			}
		}
		first += max(count, 1)
	}
	return target, slices.MaxFunc(s.shards, func(first, second shardView) int { return cmp.Compare(first.ID, second.ID) }).ID
}

func (s *Survey) buildPresentLayout() (target layout) {
	for index := range s.shards {
		shard := &s.shards[index]
		target = append(target, targetShard{start: shard.Start, stores: s.listStoreIDs(shard.voters), leader: shard.Leader})
	}
	return target
}
