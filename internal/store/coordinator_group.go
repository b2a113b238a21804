package store

import (
	"cmp"
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

// A store keeps the newest membership version of the coordinators in its barriers. That tells a
// coordinator on an old copy that its group has since moved.

// learnCoordinatorGroup has group stored, if it is newer than the known one. group may be nil.
func (s *store) learnCoordinatorGroup(group *pb.CoordinatorGroup) {
	for group != nil && group.ClusterId == s.node.GetClusterID() {
		known := s.barriers.coordinatorGroup.Load()
		order := cmp.Or(cmp.Compare(group.Generation, known.GetGeneration()), cmp.Compare(group.MembershipVersion, known.GetMembershipVersion()))
		if order < 0 || (order == 0 && (!group.IsChanging || known.GetIsChanging())) {
			return
		}
		if s.barriers.coordinatorGroup.CompareAndSwap(known, group) {
			queue.Signal(s.barriers.signal)
		}
	}
}

// sendHeartbeat is one attempt of a heartbeat. The store may have learned of a newer group
// since the last one, and a refusal tells of one too.
//
//nolint:revive // routing.CallCoordinator expects the parameters of a method expression.
func (s *store) sendHeartbeat(client pb.CoordinatorClient, ctx context.Context, request *pb.HeartbeatRequest, options ...grpc.CallOption) (*pb.HeartbeatResponse, error) {
	request.CoordinatorGroup = s.barriers.coordinatorGroup.Load()
	response, err := client.Heartbeat(ctx, request, options...)
	s.learnCoordinatorGroup(response.GetCoordinatorGroup())
	for _, detail := range status.Convert(err).Details() {
		if group, isGroup := detail.(*pb.CoordinatorGroup); isGroup {
			s.learnCoordinatorGroup(group)
		}
	}
	return response, err
}
