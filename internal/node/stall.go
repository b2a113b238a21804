package node

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
)

// stalledHandoverTimeout bounds one attempt, and exceeds the second after which Raft aborts a transfer.
const stalledHandoverTimeout = 2 * time.Second

// HandOverStalledGroup makes one attempt to end the leadership of a stalled replica with handOver.
func (n *Node) HandOverStalledGroup(ctx context.Context, group *multiraft.Group, handOver func(context.Context)) {
	ctx, cancel := context.WithTimeout(ctx, stalledHandoverTimeout)
	defer cancel()
	if handOver(ctx); group.GetLeaderNodeID() != n.GetID() {
		n.Logger.Warn("gave up the leadership because committed entries are not being applied; check this node's disk", "group", group.GetID().Group)
	}
}
