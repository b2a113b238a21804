package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// A leader behind a delayed link cannot transfer its leadership: Raft aborts a transfer whose round
// trips exceed an election timeout. Nor do its followers time it out, since its messages keep arriving.

const (
	// ignoreDuration lets a follower that calls ForceElections late still vote.
	ignoreDuration = (leaderTimeoutTicks + campaignSpacingTicks) * tickInterval
	// minIgnoreInterval bounds the cost of forced elections that fail for lack of a quorum.
	minIgnoreInterval = 3 * ignoreDuration
)

// ForceElections starts an election in each group that the node leaderNodeID leads, without a round
// trip to that node, and reports whether it started any. isCandidate selects the nodes that may campaign.
//
// On that node itself, it makes one candidate campaign, which may lose if appends are still in flight.
// On other nodes, a quorum of candidates must call it at about the same time. They then ignore the
// leader, which is as safe as any loss of messages.
func (h *Host) ForceElections(leaderNodeID uint64, isCandidate func(nodeID uint64) bool) (isStarted bool) {
	h.call(func() {
		if time.Since(h.transport.ignoreTimes[leaderNodeID]) < minIgnoreInterval {
			return
		}
		isOtherCandidate := func(nodeID uint64) bool { return nodeID != leaderNodeID && isCandidate(nodeID) }
		for _, g := range h.groups {
			switch status := g.node.BasicStatus(); {
			case status.Lead == raft.None || g.GetLeaderNodeID() != leaderNodeID:
			case status.RaftState == raft.StateLeader:
				// The transfer stops further appends, which the candidate would lack.
				if replicaID := g.startRaftTransfer(isCandidate); replicaID != raft.None {
					g.send(&pb.RaftMessage{To: replicaID, Term: status.GetTerm(), Type: int32(raftpb.MsgTimeoutNow)})
					isStarted = true
				}
			case isOtherCandidate(h.config.NodeID) && g.membership.HasQuorum(isOtherCandidate):
				h.transport.ignoreTimes[leaderNodeID], isStarted = time.Now(), true
				g.forgetLeader(status.Lead)
				g.markChanged()
			}
		}
	})
	return isStarted
}

func (t *transport) isIgnored(nodeID uint64) bool {
	startTime, exists := t.ignoreTimes[nodeID]
	return exists && time.Since(startTime) < ignoreDuration
}
