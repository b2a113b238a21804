package coordinator

import (
	"context"

	"github.com/cutwater/cutwater/proto/pb"
)

// LocateShards implements pb.CoordinatorServer. The answer is a hint: each store
// checks that it leads the rows of a request.
func (c *coordinator) LocateShards(_ context.Context, request *pb.LocateShardsRequest) (*pb.LocateShardsResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	response := &pb.LocateShardsResponse{History: l.getHistory()}
	for _, shard := range l.listShardStatuses(request.Start, int(request.Limit)) {
		response.Locations = append(response.Locations, &pb.ShardLocation{Shard: shard.Report.Shard, LeaderNodeId: shard.LeaderNodeId})
	}
	response.Directory = l.getNewerDirectory(request.DirectoryVersion)
	return response, nil
}

// AllocateShardID implements pb.CoordinatorServer.
func (c *coordinator) AllocateShardID(context.Context, *pb.Empty) (*pb.AllocateShardIDResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	var shardID uint64
	// An unfinished rebuild may allocate an ID that the former group has used.
	if err := l.propose(&pb.CoordinatorCommand{AllocatesShardId: true, CompletesShardCommits: !l.replica.isRebuilding()}, &shardID); err != nil {
		return nil, err
	}
	return &pb.AllocateShardIDResponse{ShardId: shardID}, nil
}

// listShardStatuses joins the shard map with what the leaders last reported.
func (l *leader) listShardStatuses(row []byte, limit int) []*pb.ShardStatus {
	shards := l.replica.listShards(row, limit)
	statuses := make([]*pb.ShardStatus, len(shards))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, shard := range shards {
		statuses[index] = l.reports[shard.Id]
		if reported := statuses[index].GetReport().GetShard(); reported == nil || shard.Supersedes(reported) || reported.Supersedes(shard) {
			statuses[index] = &pb.ShardStatus{Report: &pb.ShardReport{Shard: shard}}
		}
	}
	return statuses
}
