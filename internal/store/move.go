package store

import (
	"errors"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/proto/pb"
)

// move takes one step of a move. The client repeats the request until it is done.
func (l *leader) move(request *pb.MoveRequest) error {
	if request.ShardId != l.shard.Id {
		return pb.NewFailure(pb.Failure_INVALID, "the rows of shard %d now belong to shard %d", request.ShardId, l.shard.Id)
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

func (l *leader) transferLeadership(nodeID uint64) error {
	if nodeID == l.store.GetID() {
		return nil
	}
	if l.offerLeadership(nodeID) && l.replica.group.TransferLeadership(nodeID) {
		return errPending
	}
	return pb.NewFailure(pb.Failure_INVALID, "shard %d has no caught-up voter on store %x, or that store is stopping", l.shard.Id, nodeID)
}
