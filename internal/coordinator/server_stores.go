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
		IsExcluded: len(nodeIDs) == 0 && l.workers.IsExcluded(request.Observer, request.WorkerId, time.Now()),
	}, nil
}
