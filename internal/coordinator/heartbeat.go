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
	// The reports may be of another history. This is read first, so that admitStore then knows the current one.
	ignoresReports := l.directory.IsAwaitingLineages()
	if ignoresReports {
		request.Reports = nil
	}
	if err := l.admitStore(request); errors.Is(err, directory.ErrHeartbeatPrecedesLoss) {
		// Without a term, the response has a store that runs repeat its reports.
		return &pb.HeartbeatResponse{ClusterId: l.generation.GetStoreClusterID(), Directory: l.term.State.GetDirectory(), ClusterVersion: l.term.State.GetClusterVersion()}, nil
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
	if err := s.adoptClusterVersion(l, request); err != nil {
		return nil, err
	}
	if err := l.directory.CreateFirstShard(); err != nil {
		return nil, err
	}
	l.oracle.RecordStoredLimit(request.Barriers.GetTimestampLimit())
	response := l.buildHeartbeatResponse(request)
	if ignoresReports {
		// The store repeats its reports once a response has the term.
		response.Term = 0
	}
	// A rebuilt group has replaced no cluster by accident.
	if l.term.State.GetRebuild() == nil {
		response.RejectedClusterIds = s.callers.listOtherStoreClusters(response.ClusterId)
	}
	return response, nil
}

// admitStore registers the sender of request, unless it or this group is of another cluster or outdated.
func (l *leader) admitStore(request *pb.HeartbeatRequest) error {
	if err := l.rebuilder.CheckIsCurrent(request); err != nil {
		return err
	}
	if err := l.rebuilder.AdoptCluster(request); err != nil {
		return err
	}
	if request.ClusterId != 0 {
		if clusterID := l.generation.GetStoreClusterID(); request.ClusterId != clusterID {
			return status.Errorf(codes.FailedPrecondition, "the data directory of store %q belongs to cluster %x, but the coordinators serve cluster %x",
				request.Store.GetName(), request.ClusterId, clusterID)
		}
		if err := l.directory.CheckOmittedStore(request); err != nil {
			return err
		}
		if err := l.generation.CheckStore(request.Generation, request.CoordinatorGroup, request.CoordinatorPosition); err != nil {
			return err
		}
	}
	if err := l.directory.CheckMinTimestampLimit(request); err != nil {
		return err
	}
	if err := l.directory.CheckLineage(request); err != nil {
		return err
	}
	if err := l.directory.RestoreDirectory(request, l.oracle.GetLastTimestamp); err != nil {
		return err
	}
	if err := l.rebuilder.CheckLostSplit(request); err != nil {
		return err
	}
	return l.directory.RegisterStore(request)
}

func (l *leader) buildHeartbeatResponse(request *pb.HeartbeatRequest) *pb.HeartbeatResponse {
	state, nodeID := l.term.State, request.Store.GetNodeId()
	response := &pb.HeartbeatResponse{
		ClusterId: l.generation.GetStoreClusterID(), Generation: state.GetRebuild().GetGeneration(), Term: l.term.Number,
		Directory: state.GetNewerDirectory(request.DirectoryVersion), CoordinatorGroup: state.DescribeGroup(), ClusterVersion: state.GetClusterVersion(),
		DiskQuota: l.balancer.GetDiskQuota(),
	}
	l.balancer.AddSlowStores(response, nodeID)
	response.SilentNodeIds, response.LaggingReplicaCount = l.balancer.ListSilentLeaders(nodeID), uint32(len(l.stores.ListLaggingShards(nodeID)))
	if l.rebuilder.IsComplete() {
		response.TimestampLimit, response.LastOracleTimestamp = l.oracle.RenewRequestedLimit(), max(l.oracle.GetLastTimestamp(), 1)
		if request.Barriers.GetFinishedRebuild().GetGeneration() < response.Generation {
			response.Cutoffs = state.GetRebuild().GetCutoffs()
		}
	}
	// These are read later, so that they cover the end of the rebuild, and the commit of that limit.
	response.RebuildAttempts = l.rebuilder.ExchangeAttempts(request.Barriers.GetRebuildAttempts())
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
