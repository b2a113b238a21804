package coordinator

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// server passes each call to the subsystem that serves it.
type server struct {
	pb.UnimplementedCoordinatorServer
	*coordinator
}

// callLeader serves a call without a result, if this coordinator leads.
func (s server) callLeader(call func(*leader) error) (*pb.Empty, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, call(l)
}

// Identify implements pb.CoordinatorServer.
func (s server) Identify(context.Context, *pb.Empty) (*pb.IdentifyResponse, error) {
	identity := s.identity.Load().CloneVT()
	identity.Usage = rpc.ReadUsage()
	hasReplica := s.replica.Load() != nil
	identity.IsReplicaStarting = !hasReplica && len(identity.FounderNodeIds) > 0
	identity.IsTimelineProven = hasReplica && !s.node.RestartRecord.HasPossibleRollback()
	identity.StoreClusterId = s.getKnownStoreClusterID()
	identity.PeerAddresses = s.config.Peers
	identity.ClusterVersion, identity.FailureDomain = s.node.GetClusterVersion(), s.config.FailureDomain
	s.addHealth(identity)
	identity.RecoveryWaits = slices.Concat(s.node.ListRecoveryWaits(), s.listStoreWaits())
	return identity, nil
}

// GetPeerMembership implements pb.CoordinatorServer.
func (s server) GetPeerMembership(context.Context, *pb.Empty) (*pb.PeerMembership, error) {
	identity := s.identity.Load()
	response, r := &pb.PeerMembership{ClusterId: identity.ClusterId}, s.replica.Load()
	if r == nil && len(identity.FounderNodeIds) == 0 {
		return response, nil
	} else if r == nil {
		return nil, status.Error(codes.Unavailable, "coordinator replica is starting")
	}
	if l := r.leader.Load(); l != nil {
		response.IsConfirmed = r.Group.ConfirmLeadership(l.term.Number) == nil
	}
	var err error
	if response.Membership, err = r.Group.ReadCommittedMembership(); err != nil {
		return nil, status.Errorf(codes.Unavailable, "read the committed membership: %v", err)
	}
	return response, nil
}

// RegisterPeerIncarnation implements pb.CoordinatorServer.
func (s server) RegisterPeerIncarnation(_ context.Context, request *pb.IncarnationRequest) (*pb.IncarnationResponse, error) {
	return s.incarnations.RegisterPeer(request)
}

// ReportLinks implements pb.CoordinatorServer.
func (s server) ReportLinks(_ context.Context, request *pb.LinkReport) (*pb.Empty, error) {
	return s.callLeader(func(l *leader) error {
		l.linkFaults.recordFaults(request.Faults, time.Now())
		return nil
	})
}
