package coordinator

import (
	"context"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/proto/pb"
)

// AllocateTimestamps implements pb.CoordinatorServer.
func (s server) AllocateTimestamps(stream grpc.BidiStreamingServer[pb.TimestampRequest, pb.TimestampResponse]) error {
	return s.timestampServer.Serve(stream)
}

// AdvanceOracle implements pb.CoordinatorServer.
func (s server) AdvanceOracle(_ context.Context, request *pb.AdvanceOracleRequest) (*pb.Empty, error) {
	return s.callLeader(func(l *leader) error { return l.oracle.AllocateAbove(request.Timestamp) })
}

// RaiseCheckpoints implements pb.CoordinatorServer.
func (s server) RaiseCheckpoints(_ context.Context, request *pb.Timeline) (*pb.Empty, error) {
	return s.callLeader(func(l *leader) error { return l.oracle.RaiseCheckpoints(request) })
}

// StartHistory implements pb.CoordinatorServer. A restore calls it once it has imported every chunk.
// A request of another timeline has no effect.
func (s server) StartHistory(_ context.Context, request *pb.StartHistoryRequest) (*pb.Empty, error) {
	return s.callLeader(func(l *leader) error {
		if len(request.TimelineId) > 0 && !metadata.IsCurrentTimeline(l.term.State.GetTimelines(), request.TimelineId) {
			return nil
		}
		return l.term.Propose(&pb.CoordinatorCommand{HistoryStartTimestamp: request.Timestamp})
	})
}

// PinSnapshot implements pb.CoordinatorServer.
func (s server) PinSnapshot(_ context.Context, request *pb.PinRequest) (*pb.Empty, error) {
	return s.callLeader(func(l *leader) error {
		return l.collector.PinSnapshot(request)
	})
}

// UpdateFeeds implements pb.CoordinatorServer.
func (s server) UpdateFeeds(_ context.Context, request *pb.FeedRequest) (*pb.FeedResponse, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	return l.collector.UpdateFeeds(request)
}

// CheckLegacyCheckpoint implements pb.CoordinatorServer.
func (s server) CheckLegacyCheckpoint(_ context.Context, request *pb.CheckLegacyCheckpointRequest) (*pb.CheckLegacyCheckpointResponse, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	// The first allocation after the upgrade appends its epoch.
	if _, err := l.oracle.Allocate(1); err != nil {
		return nil, err
	}
	return &pb.CheckLegacyCheckpointResponse{IsValid: l.term.State.IsValidLegacyCheckpoint(request.Timestamp, request.IndexId)}, nil
}
