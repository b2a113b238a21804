package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// offerTimeout is how long a successor has to say that it is ready.
const offerTimeout = 500 * time.Millisecond

// handOverWhileStalled runs until the coordinator stops.
func (c *coordinator) handOverWhileStalled() {
	rpc.Repeat(c.ctx, multiraft.StallCheckInterval, func() {
		if r := c.replica.Load(); r != nil && (r.group.IsStalledLeader() || r.group.IsLaggingLeader()) {
			c.HandOverStalledGroup(c.ctx, r.group, c.handOverLeadership)
		}
	})
}

// acceptsLeadership reports whether a leader may hand over to this coordinator.
func (c *coordinator) acceptsLeadership() bool {
	r := c.replica.Load()
	return c.CheckReadiness() == nil && !c.IsStopping() && r != nil && r.group.IsMakingProgress()
}

// handOverLeadership passes the leadership, and so the oracle, to a peer that is ready.
func (c *coordinator) handOverLeadership(ctx context.Context) {
	r := c.replica.Load()
	if r == nil {
		return
	}
	r.group.HandOverLeadership(ctx, func(nodeID uint64) bool {
		return slices.ContainsFunc(c.peers.listPeers(), func(p peer) bool {
			if p.identity.GetNodeId() != nodeID {
				return false
			}
			ctx, cancel := context.WithTimeout(ctx, offerTimeout)
			defer cancel()
			identity, _ := p.client.Identify(ctx, &pb.Empty{})
			return identity.GetIsReady()
		})
	})
}
