package node

import (
	"context"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/timing"
)

// HandOverStalledGroup makes one attempt to end the leadership of a stalled replica with handOver.
func (n *Node) HandOverStalledGroup(ctx context.Context, group *multiraft.Group, handOver func(context.Context)) {
	ctx, cancel := context.WithTimeout(ctx, timing.TransferTimeout)
	defer cancel()
	if handOver(ctx); group.GetLeaderNodeID() != n.GetID() {
		n.Logger.Warn("gave up the leadership because committed entries are not being applied; check this node's disk", "group", group.GetID().Group)
	}
}
