package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// offerTimeout is how long a successor has to say that it is ready.
const offerTimeout = 500 * time.Millisecond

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
