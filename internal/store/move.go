package store

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// admissionTimeout lets the router pass over a coordinator that does not answer.
const admissionTimeout = timing.MoveAdmissionTimeout

// move takes one step of a move. The client repeats the request until it is done.
func (l *leader) move(c call, request *pb.MoveRequest) error {
	if request.ShardId != l.shard.Id {
		return pb.NewFailure(pb.Failure_INVALID, "the rows of shard %d now belong to shard %d", request.ShardId, l.shard.Id)
	}
	l.replica.moveMutex.Lock()
	defer l.replica.moveMutex.Unlock()
	if request.ToNodeId != 0 && l.replica.getShard().Membership.FindNode(request.ToNodeId) == nil {
		if err := l.requestAdmission(c, request.ToNodeId); err != nil {
			return err
		}
	}
	isComplete, err := l.replica.group.AdvanceMove(l.term, multiraft.Move{
		FromNodeID: request.FromNodeId, ToNodeID: request.ToNodeId, MinVoterCount: int(request.MinVoterCount),
		OfferLeadership: l.offerLeadership,
	})
	switch {
	case errors.Is(err, multiraft.ErrTooFewVoters):
		return pb.NewFailure(pb.Failure_INVALID, "shard %d: %v", l.shard.Id, err)
	case err != nil || isComplete:
		return convertRaftError(err)
	default:
		return errPending
	}
}

// requestAdmission asks the coordinators whether a learner may be added on a store. The
// request for the move may be older than a drain of that store.
func (l *leader) requestAdmission(c call, toNodeID uint64) error {
	ctx, cancel := context.WithTimeout(c.ctx, admissionTimeout)
	defer cancel()
	_, err := routing.CallCoordinator(ctx, l.store.router, pb.CoordinatorClient.AdmitMove, &pb.AdmitMoveRequest{ToNodeId: toNodeID})
	switch {
	case status.Code(err) == codes.FailedPrecondition:
		return pb.NewFailure(pb.Failure_INVALID, "shard %d: %s", l.shard.Id, status.Convert(err).Message())
	case err != nil:
		return errPending
	default:
		return nil
	}
}

// awaitMoves returns the descriptor once each move that was admitted before the call has
// added its learner, or never will. One that another leader was admitted for ended with its term.
func (l *leader) awaitMoves() (*pb.ShardDescriptor, error) {
	l.replica.moveMutex.Lock()
	defer l.replica.moveMutex.Unlock()
	shard := l.replica.getShard()
	return shard, l.confirm()
}

func (l *leader) transferLeadership(nodeID uint64) error {
	if nodeID == l.store.GetID() {
		return nil
	}
	if l.offerLeadership(nodeID) && l.replica.group.TransferLeadership(nodeID) {
		return errPending
	}
	return pb.NewFailure(pb.Failure_INVALID, "shard %d has no caught-up voter on store %x, or that store is stopping", l.shard.Id, nodeID)
}
