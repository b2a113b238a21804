package reshard

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// admissionTimeout lets the router skip an unresponsive coordinator.
const admissionTimeout = timing.MoveAdmissionTimeout

// MoveReplica takes one step of a move. The client repeats the request until it is done.
func (r *Resharder) MoveReplica(ctx context.Context, l *leader.Leader, request *pb.MoveRequest) error {
	if request.ShardId != l.Shard.Id {
		return pb.NewFailure(pb.Failure_INVALID, "the rows of shard %d now belong to shard %d", request.ShardId, l.Shard.Id)
	}
	l.Replica.MoveMutex.Lock()
	defer l.Replica.MoveMutex.Unlock()
	if request.ToNodeId != 0 && l.Replica.GetShard().Membership.FindNode(request.ToNodeId) == nil {
		if err := r.requestAdmission(ctx, l, request.ToNodeId); err != nil {
			return err
		}
	}
	isComplete, err := l.Replica.Group.AdvanceMove(l.Term, multiraft.Move{
		FromNodeID: request.FromNodeId, ToNodeID: request.ToNodeId, MinVoterCount: int(request.MinVoterCount),
		PrepareChange: func() error { return r.waitForImportedFiles(ctx, l, request.ToNodeId) },
	})
	switch {
	case errors.Is(err, multiraft.ErrTooFewVoters):
		return pb.NewFailure(pb.Failure_INVALID, "shard %d: %v", l.Shard.Id, err)
	case err != nil || isComplete:
		return commit.ConvertRaftError(err)
	default:
		return pb.ErrPending
	}
}

// requestAdmission asks the coordinators whether a learner may be added on a store. The
// request for the move may be older than a drain of that store.
func (r *Resharder) requestAdmission(ctx context.Context, l *leader.Leader, toNodeID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	_, err := routing.CallCoordinator(ctx, r.Router, pb.CoordinatorClient.AdmitMove, &pb.AdmitMoveRequest{ToNodeId: toNodeID})
	switch {
	case status.Code(err) == codes.FailedPrecondition:
		return pb.NewFailure(pb.Failure_INVALID, "shard %d: %s", l.Shard.Id, status.Convert(err).Message())
	case err != nil:
		return pb.ErrPending
	default:
		return nil
	}
}

// WaitForMoves returns the descriptor once each move that was admitted before the call has
// added its learner, or never will. One that another leader was admitted for ended with its term.
func WaitForMoves(l *leader.Leader) (*pb.ShardDescriptor, error) {
	l.Replica.MoveMutex.Lock()
	defer l.Replica.MoveMutex.Unlock()
	shard := l.Replica.GetShard()
	return shard, l.ConfirmLeadership()
}

// TransferLeadership starts a transfer to the store nodeID. The client repeats the request
// until that store serves it.
func (r *Resharder) TransferLeadership(ctx context.Context, l *leader.Leader, nodeID uint64) error {
	if nodeID == r.NodeID {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.TransferCheckTimeout)
	defer cancel()
	if l.Replica.Group.TransferLeadership(ctx, nodeID) {
		return pb.ErrPending
	}
	return pb.NewFailure(pb.Failure_INVALID, "shard %d has no caught-up voter on store %x, or that store is stopping", l.Shard.Id, nodeID)
}
