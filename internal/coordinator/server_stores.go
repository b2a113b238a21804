package coordinator

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/assignment"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// outdatedWorkerDelay separates the calls of a worker for which IsWorkerOutdated holds.
	outdatedWorkerDelay       = 5 * time.Second
	outdatedWorkerLogInterval = time.Minute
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
	if version := l.term.State.GetClusterVersion(); s.node.WorkerRequirements.IsWorkerOutdated(request.Observer, request.Usage.GetBuild().GetMaxClusterVersion(), version) {
		// An error would end the worker's program, which may also run other observers.
		l.workers.Assign(&pb.AssignmentRequest{WorkerId: request.WorkerId, Observer: request.Observer, IsLeaving: true}, assignment.Stores{}, time.Now())
		worker := &pb.WorkerStatus{Name: request.WorkerName, Observer: request.Observer, Usage: request.Usage}
		l.outdatedWorkers.putReport(worker.Name+" "+worker.Observer, worker, outdatedWorkerDelay)
		if last := l.outdatedWorkerLogTime.Load(); last == nil || time.Since(*last) >= outdatedWorkerLogInterval {
			l.outdatedWorkerLogTime.Store(new(time.Now()))
			l.term.Logger.Warn("worker is assigned no stores until it is upgraded", "worker", request.WorkerName, "observer", request.Observer, "release", request.Usage.GetBuild().GetRelease(), "cluster_version", version)
		}
		return &pb.AssignmentResponse{DelayMilliseconds: uint32(outdatedWorkerDelay.Milliseconds()), History: l.term.State.GetHistory()}, nil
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
