package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// The stores that have taken over the rows of a stale replica may since have been restored from
// copies, as this store may have been. The replica is then the last copy, and recover-shards needs it.

// successorCheckTimeout bounds one attempt of checkSuccessors.
const successorCheckTimeout = 3 * time.Second

// successorCheck is the state of one kind of checkSuccessors for one replica.
type successorCheck struct{ isRunning, hasPassed atomic.Bool }

// mayDropRows reports whether the rows of r, which is stale, may be deleted. That holds once the
// store has caught up since its start, or the shards that now have those rows have committed an
// entry. Otherwise it starts that check, and the caller asks again later.
//
// A shard of which this store is a member counts only with includesOwnShards, since its quorum
// may need the new replica that r overlaps.
func (s *store) mayDropRows(r *replica, includesOwnShards bool) bool {
	check := &r.otherSuccessors
	if includesOwnShards {
		check = &r.allSuccessors
	}
	if s.CheckReadiness() == nil || check.hasPassed.Load() {
		return true
	}
	if check.isRunning.CompareAndSwap(false, true) {
		go func() {
			defer check.isRunning.Store(false)
			check.hasPassed.Store(s.checkSuccessors(r.getShard(), includesOwnShards) == nil)
		}()
	}
	return false
}

func (s *store) checkSuccessors(stale *pb.ShardDescriptor, includesOwnShards bool) error {
	ctx, cancel := context.WithTimeout(s.ctx, successorCheckTimeout)
	defer cancel()
	shards, err := s.router.ListShards(ctx, stale.Start, stale.End)
	if err != nil {
		return err
	}
	// The spans between the omitted shards include the gaps of the shard map.
	start := stale.Start
	for _, shard := range shards {
		if !includesOwnShards && shard.Membership.FindNode(s.GetID()) != nil {
			if err := s.router.CallSpan(ctx, start, shard.Start, newEmptyCommandRequest(), nil); err != nil {
				return err
			}
			start = shard.End
		}
	}
	return s.router.CallSpan(ctx, start, stale.End, newEmptyCommandRequest(), nil)
}

// newEmptyCommandRequest returns a request that changes nothing, and succeeds once its shard has committed it.
func newEmptyCommandRequest() *pb.Request {
	return &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{}}}
}
