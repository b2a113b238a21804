package store

import (
	"context"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

const offerRetryInterval = 100 * time.Millisecond

// handOverShards moves the leadership of every shard to another store.
func (s *store) handOverShards(ctx context.Context) {
	// The second pass is for the splits and transfers that were under way.
	for range 2 {
		var group sync.WaitGroup
		for _, r := range s.replicas.ListReplicas() {
			group.Go(func() { s.handOverLeadership(ctx, r) })
		}
		group.Wait()
	}
}

// handOverWhileExhausted runs until the store stops. It does not wait for the coordinator to
// plan transfers, since the log of an exhausted store may already be unable to append.
func (s *store) handOverWhileExhausted() {
	rpc.Repeat(s.ctx, leader.IdleMaintenanceInterval, func() {
		if s.isTooFullToLead() {
			ctx, cancel := context.WithTimeout(s.ctx, leader.IdleMaintenanceInterval)
			defer cancel()
			s.handOverShards(ctx)
		}
	})
}

// isTooFullToLead decides both to hand leaders over and to refuse them, so that no store does the one
// without the other.
func (s *store) isTooFullToLead() bool {
	// Once a quorum is exhausted, any store that takes deletions is as good a leader as there is.
	isAmongBest := s.admission.GetLimitingDisk().GetLevel() == pb.DiskStatus_EXHAUSTED && s.admission.CanStoreDeletions()
	return admission.GetDiskLevel(s.node.Disk, 0) == pb.DiskStatus_EXHAUSTED && !isAmongBest
}

// handOverStalledShards runs until the store stops. The takeover from a slow store does not
// suffice, since at most a third of the stores count as slow.
func (s *store) handOverStalledShards() {
	rpc.Repeat(s.ctx, multiraft.StallCheckInterval, func() {
		var group sync.WaitGroup
		for _, r := range s.replicas.ListReplicas() {
			if r.Group.IsStalledLeader() {
				group.Go(func() {
					s.node.HandOverStalledGroup(s.ctx, r.Group, func(ctx context.Context) { s.handOverLeadership(ctx, r) })
				})
			}
		}
		group.Wait()
	})
}

// handOverLeadership repeats the offers for as long as a peer refuses only because it is catching up.
func (s *store) handOverLeadership(ctx context.Context, r *replica.Replica) {
	for {
		isPeerCatchingUp := false
		r.Group.HandOverLeadership(ctx, func(nodeID uint64) bool {
			l := leader.FindByReplica(r)
			if l == nil {
				return true
			}
			code, isRefused := routing.GetFailureCode(s.dispatcher.TransferClaims(l, nodeID))
			isPeerCatchingUp = isPeerCatchingUp || code == pb.Failure_OVERLOADED
			return !isRefused
		})
		if !isPeerCatchingUp || r.Group.GetLeaderNodeID() != s.node.GetID() || rpc.Sleep(ctx, offerRetryInterval) != nil {
			return
		}
	}
}

// offerLeadership reports whether the store nodeID has not refused to lead the shard.
func (s *store) offerLeadership(l *leader.Leader, nodeID uint64) bool {
	_, isRefused := routing.GetFailureCode(s.dispatcher.TransferClaims(l, nodeID))
	return !isRefused
}

// checkLeadershipOffer refuses to lead the shard of row while the store is stopping, stalled or
// out of space, or with OVERLOADED while it is starting and the shard's requests would wait for its replica.
func (s *store) checkLeadershipOffer(row []byte) error {
	if s.node.IsStopping() {
		return pb.NewFailure(pb.Failure_INVALID, "store %q is stopping", s.node.Name)
	}
	if s.isTooFullToLead() {
		return pb.NewFailure(pb.Failure_INVALID, "the disk of store %q is exhausted", s.node.Name)
	}
	r := s.replicas.FindReplica(row)
	if r != nil && !r.Group.IsMakingProgress() {
		return pb.NewFailure(pb.Failure_INVALID, "store %q is not applying the committed entries of shard %d", s.node.Name, r.ID.Group)
	}
	if s.node.CheckReadiness() != nil && r != nil && !r.Group.HasKeptUp() {
		return pb.NewFailure(pb.Failure_OVERLOADED, "store %q is catching up on shard %d", s.node.Name, r.ID.Group)
	}
	return nil
}
