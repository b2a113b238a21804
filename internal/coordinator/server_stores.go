package coordinator

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/assignment"
	"github.com/cutwater/cutwater/proto/pb"
)

// RetireStore implements pb.CoordinatorServer.
func (s server) RetireStore(_ context.Context, request *pb.RetireStoreRequest) (*pb.Empty, error) {
	return s.callLeader(func(l *leader) error { return l.directory.RetireStore(request) })
}

// AdmitMove implements pb.CoordinatorServer.
func (s server) AdmitMove(_ context.Context, request *pb.AdmitMoveRequest) (*pb.Empty, error) {
	return s.callLeader(func(l *leader) error { return l.directory.AdmitMove(request) })
}

// FenceStores implements pb.CoordinatorServer. It starts a history, which rejects all earlier tokens.
func (s server) FenceStores(_ context.Context, request *pb.FenceStoresRequest) (*pb.FenceStoresResponse, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	// A shard that is salvaged from an old copy would replace the current one.
	if err := l.rebuilder.CheckSurveyIsComplete(); err != nil {
		return nil, err
	}
	if err := l.directory.FenceStores(request.NodeIds); err != nil {
		return nil, err
	}
	if !l.rebuilder.IsComplete() {
		// The new shards report their fence, so the oracle and the history will start above it.
		return &pb.FenceStoresResponse{Timestamp: l.rebuilder.GetTimestampFloor()}, nil
	}
	timestamp, err := l.oracle.Allocate(1)
	if err != nil {
		return nil, err
	}
	return &pb.FenceStoresResponse{Timestamp: timestamp}, l.term.Propose(&pb.CoordinatorCommand{HistoryStartTimestamp: timestamp})
}

// AssignStores implements pb.CoordinatorServer.
func (s server) AssignStores(_ context.Context, request *pb.AssignmentRequest) (*pb.AssignmentResponse, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	stores := assignment.Stores{
		Directory: l.term.State.GetDirectory(),
		IsLive:    l.stores.HasRecentHeartbeat,
		IsLeader:  l.stores.IsShardLeader,
		TermStart: l.failoverTime,
	}
	nodeIDs, delay := l.workers.Assign(request, stores, time.Now())
	return &pb.AssignmentResponse{
		StoreNodeIds: nodeIDs, DelayMilliseconds: uint32(delay.Milliseconds()), IsWarm: l.workers.IsWarm(request.Observer, request.WorkerId),
		Directory: l.term.State.GetNewerDirectory(request.DirectoryVersion), History: l.term.State.GetHistory(),
	}, nil
}
