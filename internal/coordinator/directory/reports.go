package directory

import (
	"maps"

	"github.com/cutwater/cutwater/proto/pb"
)

// ListShardStatuses joins the shard map with what the leaders last reported.
func (t *Tracker) ListShardStatuses(row []byte, limit int) []*pb.ShardStatus {
	shards := t.term.State.ListShards(row, limit)
	statuses := make([]*pb.ShardStatus, len(shards))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, shard := range shards {
		statuses[index] = t.reports[shard.Id]
		if reported := statuses[index].GetReport().GetShard(); reported == nil || shard.Supersedes(reported) || reported.Supersedes(shard) {
			statuses[index] = &pb.ShardStatus{Report: &pb.ShardReport{Shard: shard}}
		}
	}
	return statuses
}

// IsShardLeader reports whether the store leads any shard.
func (t *Tracker) IsShardLeader(nodeID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, status := range t.reports {
		if status.LeaderNodeId == nodeID {
			return true
		}
	}
	return false
}

// RemoveMergedReports takes the index of each shard in an earlier listing. A shard that
// entered the map since then keeps its report, which an idle leader never repeats.
func (t *Tracker) RemoveMergedReports(indexes map[uint64]int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.reports, func(shardID uint64, status *pb.ShardStatus) bool {
		_, isListed := indexes[shardID]
		return !isListed && t.term.State.IsReplaced(status.Report.Shard)
	})
}

// CollectMemberNodeIDs returns the set of the stores that have a voter or a learner.
func CollectMemberNodeIDs(shards []*pb.ShardStatus) map[uint64]bool {
	isMember := map[uint64]bool{}
	for _, shard := range shards {
		for _, member := range shard.Report.Shard.Membership.Members {
			isMember[member.NodeId] = true
		}
	}
	return isMember
}
