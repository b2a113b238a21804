package coordinator

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/directory"
	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// Heartbeat implements pb.CoordinatorServer.
func (s server) Heartbeat(_ context.Context, request *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
	s.recovery.RecordHeartbeat(request)
	l, err := s.getLeader()
	if err != nil {
		return nil, s.attachGroup(err)
	}
	response, err := s.handleHeartbeat(l, request)
	// The handler may wait for the disk, a mutex or a commit until after the term. The state then has
	// entries of the next leader, and the verdicts and the response are not those of l.
	if l.term.Context.Err() != nil {
		return nil, s.attachGroup(leadership.ErrNotLeader)
	}
	return response, err
}

func (s server) handleHeartbeat(l *leader, request *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
	if version, build := l.term.State.GetClusterVersion(), request.Usage.GetBuild(); migration.ResolveClusterVersion(build.GetMaxClusterVersion()) < version {
		return nil, status.Errorf(codes.FailedPrecondition, "the cluster is finalized at version %d, and release %s of store %q supports versions up to %d; upgrade this node",
			version, build.GetRelease(), request.Store.GetName(), build.GetMaxClusterVersion())
	}
	if err := s.admitStore(l, request); errors.Is(err, directory.ErrHeartbeatPrecedesLoss) {
		// Without a term, the response has a store that runs repeat its reports.
		state := l.term.State
		return &pb.HeartbeatResponse{
			ClusterId: state.GetHistory().ClusterId, Directory: state.GetDirectory(), ClusterVersion: state.GetClusterVersion(),
		}, nil
	} else if err != nil {
		return nil, err
	}
	if err := l.stores.RecordHeartbeat(request.Store.GetNodeId(), request); err != nil {
		return nil, err
	}
	l.term.Logger.Debug("store reported its delays",
		"store", request.Store.GetName(), "store_id", request.Store.GetNodeId(), "round_trip_us", request.RoundTripUs,
		"mean_sync_us", request.MeanSyncUs, "peak_disk_delay_us", request.PeakDiskDelayUs,
		"mean_loop_delay_us", request.MeanLoopDelayUs, "peak_loop_delay_us", request.PeakLoopDelayUs,
		"append_delays_us", request.AppendDelaysUs)
	l.collector.RecordHeartbeat(request)
	l.recorder.RecordHeartbeat(request)
	if err := s.setInitialClusterVersion(l); err != nil {
		return nil, err
	}
	if err := l.directory.CreateFirstShard(); err != nil {
		return nil, err
	}
	l.oracle.RecordStoredLimit(request.Barriers.GetTimestampLimit())
	return l.buildHeartbeatResponse(request), nil
}

// admitStore registers the sender of request, unless it or this group is of another cluster or outdated.
func (s server) admitStore(l *leader, request *pb.HeartbeatRequest) error {
	if request.ClusterId == 0 {
		return l.directory.RegisterStore(request)
	}
	if err := l.directory.CheckDirectory(request); err != nil {
		return err
	}
	if err := s.checkStoreMemory(l, &pb.StoreDescription{
		Generation: request.Generation, CoordinatorGroup: request.CoordinatorGroup,
		CoordinatorPosition: request.CoordinatorPosition,
	}); err != nil {
		return err
	}
	return l.directory.RegisterStore(request)
}

func (l *leader) buildHeartbeatResponse(request *pb.HeartbeatRequest) *pb.HeartbeatResponse {
	state, nodeID := l.term.State, request.Store.GetNodeId()
	response := &pb.HeartbeatResponse{
		ClusterId: state.GetHistory().ClusterId, Generation: state.GetRebuild().GetGeneration(), Term: l.term.Number,
		Directory: state.GetNewerDirectory(request.DirectoryVersion), CoordinatorGroup: state.DescribeGroup(), ClusterVersion: state.GetClusterVersion(),
		DiskQuota: l.balancer.GetDiskQuota(),
	}
	l.balancer.AddSlowStores(response, nodeID)
	response.SilentNodeIds, response.LaggingReplicaCount = l.balancer.ListSilentLeaders(nodeID), uint32(len(l.stores.ListLaggingShards(nodeID)))
	response.TimestampLimit = l.oracle.RenewRequestedLimit()
	response.LastOracleTimestamp = max(l.oracle.GetLastTimestamp(), 1)
	// The position is read later, so that it covers the commit of that limit.
	response.CoordinatorPosition = state.GetPosition()
	for _, row := range request.LeaderlessRows {
		response.CurrentShards = append(response.CurrentShards, state.ListShards(row, 1)...)
	}
	if first := state.GetFirstShard(); first.GetMembership().FindNode(nodeID) != nil {
		response.FirstShard = first
	}
	return response
}

// attachGroup adds the result of DescribeGroup to the refusal of a heartbeat, whose sender may
// not have the leader's address.
func (s server) attachGroup(refusal error) error {
	if r := s.replica.Load(); r != nil {
		if detailed, err := status.Convert(refusal).WithDetails(r.State.DescribeGroup()); err == nil {
			return detailed.Err()
		}
	}
	return refusal
}
