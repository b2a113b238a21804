package store

import (
	"context"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const offerRetryInterval = 100 * time.Millisecond

// handOverShards moves the leadership of every shard to another store.
func (s *store) handOverShards(ctx context.Context) {
	// The second pass is for the splits and transfers that were under way.
	for range 2 {
		var group sync.WaitGroup
		for _, r := range s.listReplicas() {
			group.Go(func() { r.handOverLeadership(ctx) })
		}
		group.Wait()
	}
}

// handOverWhileExhausted runs until the store stops. It does not wait for the coordinator to
// plan transfers, since the log of an exhausted store may already be unable to append.
func (s *store) handOverWhileExhausted() {
	rpc.Repeat(s.ctx, idleMaintenanceInterval, func() {
		if s.isTooFullToLead() {
			ctx, cancel := context.WithTimeout(s.ctx, idleMaintenanceInterval)
			defer cancel()
			s.handOverShards(ctx)
		}
	})
}

// isTooFullToLead decides both to hand leaders over and to refuse them, so that no store does the one
// without the other.
func (s *store) isTooFullToLead() bool {
	// Once a quorum is exhausted, any store that takes deletions is as good a leader as there is.
	isAmongBest := s.limitingDisk.Load().GetLevel() == pb.DiskStatus_EXHAUSTED && s.canStoreDeletions()
	return s.getDiskLevel(0) == pb.DiskStatus_EXHAUSTED && !isAmongBest
}

// handOverStalledShards runs until the store stops. The takeover from a slow store does not
// suffice, since at most a third of the stores count as slow.
func (s *store) handOverStalledShards() {
	rpc.Repeat(s.ctx, multiraft.StallCheckInterval, func() {
		var group sync.WaitGroup
		for _, r := range s.listReplicas() {
			if r.group.IsStalledLeader() {
				group.Go(func() { s.HandOverStalledGroup(s.ctx, r.group, r.handOverLeadership) })
			}
		}
		group.Wait()
	})
}

// handOverLeadership repeats the offers for as long as a peer refuses only because it is catching up.
func (r *replica) handOverLeadership(ctx context.Context) {
	for {
		isPeerCatchingUp := false
		r.group.HandOverLeadership(ctx, func(nodeID uint64) bool {
			l := r.leader.Load()
			if l == nil {
				return true
			}
			code, isRefused := routing.GetFailureCode(l.handOverClaims(nodeID))
			isPeerCatchingUp = isPeerCatchingUp || code == pb.Failure_OVERLOADED
			return !isRefused
		})
		if !isPeerCatchingUp || r.group.GetLeaderNodeID() != r.store.GetID() || rpc.Sleep(ctx, offerRetryInterval) != nil {
			return
		}
	}
}

// offerLeadership reports whether the store nodeID has not refused to lead the shard.
func (l *leader) offerLeadership(nodeID uint64) bool {
	_, isRefused := routing.GetFailureCode(l.handOverClaims(nodeID))
	return !isRefused
}

// checkLeadershipOffer refuses to lead the shard of row while the store is stopping, stalled or
// out of space, or with OVERLOADED while it is starting and the shard's requests would wait for its replica.
func (s *store) checkLeadershipOffer(row []byte) error {
	if s.IsStopping() {
		return pb.NewFailure(pb.Failure_INVALID, "store %q is stopping", s.Name)
	}
	if s.isTooFullToLead() {
		return pb.NewFailure(pb.Failure_INVALID, "the disk of store %q is exhausted", s.Name)
	}
	r := s.findReplica(row)
	if r != nil && !r.group.IsMakingProgress() {
		return pb.NewFailure(pb.Failure_INVALID, "store %q is not applying the committed entries of shard %d", s.Name, r.id.Group)
	}
	if s.CheckReadiness() != nil && r != nil && !r.group.HasKeptUp() {
		return pb.NewFailure(pb.Failure_OVERLOADED, "store %q is catching up on shard %d", s.Name, r.id.Group)
	}
	return nil
}
