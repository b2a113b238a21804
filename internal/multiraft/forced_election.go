package multiraft

import (
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/replica"
)

// A leader behind a delayed link cannot transfer its leadership: Raft aborts a transfer whose round
// trips exceed an election timeout. Nor do its followers time it out, since its messages keep arriving.

const (
	// ignoreDuration lets a follower that calls ForceElections late still vote.
	ignoreDuration = replica.ForcedElectionTicks * tickInterval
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
	h.runOnEventLoop(func() {
		if time.Since(h.ignoreTimes[leaderNodeID]) < minIgnoreInterval {
			return
		}
		for _, g := range h.groups {
			isStarted = g.replica.ForceElection(leaderNodeID, isCandidate) || isStarted
		}
		if isStarted && leaderNodeID != h.config.NodeID {
			h.ignoreTimes[leaderNodeID] = time.Now()
		}
	})
	return isStarted
}

// RequestTransfers asks the node leaderNodeID for the leadership of each group in which ForceElections
// lacks a quorum.
func (h *Host) RequestTransfers(leaderNodeID uint64, isCandidate func(nodeID uint64) bool) {
	h.runOnEventLoop(func() {
		for _, g := range h.groups {
			g.replica.RequestTransfer(leaderNodeID, isCandidate)
		}
	})
}

func (h *Host) isIgnored(nodeID uint64) bool {
	startTime, exists := h.ignoreTimes[nodeID]
	return exists && time.Since(startTime) < ignoreDuration
}

// detectPeerExit is called when a stream from a node has ended. If that node also refuses a new
// connection, its process has exited, and its followers campaign without waiting for the leader timeout.
// After a wrong guess the leader's next heartbeat ends the campaign, whose pre-vote raises no term.
func (h *Host) detectPeerExit(nodeID uint64) {
	h.transport.CheckPeer(nodeID, func() {
		h.events.Push(func() {
			for _, g := range h.groups {
				g.replica.ForceElection(nodeID, func(uint64) bool { return true })
			}
		})
	})
}
