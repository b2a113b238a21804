package coordinator

import (
	"context"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// LocateShards implements pb.CoordinatorServer. The answer is a hint: each store
// checks that it leads the rows of a request.
func (s server) LocateShards(_ context.Context, request *pb.LocateShardsRequest) (*pb.LocateShardsResponse, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	response := &pb.LocateShardsResponse{History: l.term.State.GetHistory()}
	for _, shard := range l.stores.ListShardStatuses(request.Start, int(request.Limit)) {
		response.Locations = append(response.Locations, &pb.ShardLocation{Shard: shard.Report.Shard, LeaderNodeId: shard.LeaderNodeId})
	}
	response.Directory = l.term.State.GetNewerDirectory(request.DirectoryVersion)
	return response, nil
}

// ForecastRows implements pb.CoordinatorServer.
func (s server) ForecastRows(_ context.Context, forecast *pb.RowForecast) (*pb.ForecastStatus, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	return l.balancer.AddForecast(forecast), nil
}

// AllocateShardID implements pb.CoordinatorServer.
func (s server) AllocateShardID(context.Context, *pb.Empty) (*pb.AllocateShardIDResponse, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	var shardID uint64
	command := &pb.CoordinatorCommand{AllocatesShardId: true, CompletesShardCommits: true}
	if err := l.term.ProposeWithAttachment(command, &shardID); err != nil {
		return nil, err
	}
	return &pb.AllocateShardIDResponse{ShardId: shardID}, nil
}

// RegisterCommits implements pb.CoordinatorServer, and is the stores' multiraft.CommitRegistry.
func (s server) RegisterCommits(_ context.Context, request *pb.RegisterCommitsRequest) (*pb.RegisterCommitsResponse, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(request.Registrations, (*pb.CommitRegistration).IsWrite) {
		err = l.term.Propose(&pb.CoordinatorCommand{Commits: request, CompletesShardCommits: true})
	} else {
		// A read waits for no fsync.
		err = l.term.ConfirmLeadership()
	}
	if err != nil {
		return nil, err
	}
	return &pb.RegisterCommitsResponse{Commits: l.term.State.Registry.ListCommits(request)}, nil
}

// RegisterShards implements pb.CoordinatorServer, and serves the stores' multiraft.MembershipSource.
func (s server) RegisterShards(_ context.Context, request *pb.RegisteredShards) (*pb.RegisteredShards, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	// Known descriptors are proposed too, so that a deposed leader cannot answer.
	if err := l.term.Propose(&pb.CoordinatorCommand{RegisteredShards: request.Shards}); err != nil {
		return nil, err
	}
	for index, shard := range request.Shards {
		if current := l.term.State.Registry.FindShard(shard.Start); current != nil {
			request.Shards[index] = current
		}
	}
	return request, nil
}
