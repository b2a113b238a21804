package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
)

// A leader behind a congested link cannot transfer its groups: Raft aborts a transfer
// whose round trips exceed an election timeout. Nor do its followers time it out, since
// its messages keep arriving, only late. So they ignore it, which is as safe as any loss
// of messages, and elect one of themselves.

const (
	// ignoreDuration lets a follower that learns of the takeover late still vote.
	ignoreDuration = (leaderTimeoutTicks + campaignSpacingTicks) * tickInterval
	// takeoverInterval bounds the cost of takeovers that fail for lack of a quorum.
	takeoverInterval = 3 * ignoreDuration
)

// TakeOverGroups starts an election without the node slowNodeID in each group that it
// leads, if the other voters for which isAvailable holds are a quorum. Those must call
// it at about the same time. It does not wait.
func (h *Host) TakeOverGroups(slowNodeID uint64, isAvailable func(nodeID uint64) bool) {
	h.events.Push(func() {
		if time.Since(h.transport.takeoverTimes[slowNodeID]) < takeoverInterval {
			return
		}
		for _, g := range h.groups {
			status := g.node.BasicStatus()
			if status.RaftState != raft.StateFollower || status.Lead == raft.None || g.GetLeaderNodeID() != slowNodeID {
				continue
			}
			if g.membership.HasQuorum(func(nodeID uint64) bool { return nodeID != slowNodeID && isAvailable(nodeID) }) {
				h.transport.takeoverTimes[slowNodeID] = time.Now()
				g.forgetLeader(status.Lead)
				g.markChanged()
			}
		}
	})
}

func (t *transport) isIgnored(nodeID uint64) bool {
	startTime, exists := t.takeoverTimes[nodeID]
	return exists && time.Since(startTime) < ignoreDuration
}
