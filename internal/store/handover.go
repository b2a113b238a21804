package store

import (
	"context"
	"sync"

	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// handOverShards moves the leadership of every shard to another store.
func (s *store) handOverShards(ctx context.Context) {
	// The second pass is for the splits and transfers that were under way.
	for range 2 {
		var group sync.WaitGroup
		for _, r := range s.listReplicas() {
			group.Go(func() {
				r.group.HandOverLeadership(ctx, func(nodeID uint64) bool {
					l := r.leader.Load()
					return l == nil || l.offerLeadership(nodeID)
				})
			})
		}
		group.Wait()
	}
}

// offerLeadership reports whether the store nodeID has not refused to lead the shard.
func (l *leader) offerLeadership(nodeID uint64) bool {
	_, isRefused := routing.GetFailureCode(l.handOverClaims(nodeID))
	return !isRefused
}

// checkLeadershipOffer refuses to lead the shard of row while the store is stopping, or
// while it is starting and the shard's requests would wait for its replica.
func (s *store) checkLeadershipOffer(row []byte) error {
	if s.IsStopping() {
		return pb.NewFailure(pb.Failure_INVALID, "store %q is stopping", s.Name)
	}
	if r := s.findReplica(row); s.CheckReadiness() != nil && r != nil && !r.group.HasKeptUp() {
		return pb.NewFailure(pb.Failure_INVALID, "store %q is catching up on shard %d", s.Name, r.id.Group)
	}
	return nil
}
