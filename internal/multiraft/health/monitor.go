// Package health decides when the leadership of a Raft group moves, for stores and coordinators.
// It has no I/O, goroutine or clock, and no safety property depends on it.
//
// Raft replaces a leader that sends no heartbeats. This package covers the leaders that still send
// them. Each node has a Monitor for what it can measure itself, and the coordinators' leader has a
// ClusterMonitor, which compares the stores. Both back off when moving a leader does not help.
package health

import (
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

const (
	// A leader is delayed if its round trip to a quorum is at least minDelayedRoundTrip, and
	// delayedRoundTripFactor times that of a peer.
	minDelayedRoundTrip    = 200 * time.Millisecond
	delayedRoundTripFactor = 2
	// maxMoveBackoff bounds how long an unhealthy leader stays because of its earlier moves.
	maxMoveBackoff = time.Minute
)

// Cause is why a replica should not lead.
type Cause string

// The causes, in the order of their precedence.
const (
	CauseShutdown    Cause = "the node is stopping"
	CauseFullDisk    Cause = "the disk is full"
	CauseMaintenance Cause = "the failure domain is in a maintenance window"
	CauseStall       Cause = "committed entries are not being applied; check the disk"
	CauseSlowLog     Cause = "log writes are slower than those of the followers; check the disk"
	CauseDelayedLink Cause = "a peer reaches a quorum much sooner; check the network link"
)

// Decision is to move the leadership of a group off this node.
type Decision struct {
	GroupID uint64
	Cause   Cause
	// CandidateNodeIDs, unless empty, selects a forced election of one of those nodes instead
	// of a leadership transfer.
	CandidateNodeIDs []uint64
}

// Monitor decides for the replicas of one node. It is not safe for concurrent use.
type Monitor struct {
	// moves is keyed by group ID.
	moves backoffTable
}

// NewMonitor returns a Monitor that has moved no leader.
func NewMonitor() *Monitor {
	return &Monitor{moves: newBackoffTable(timing.TransferTimeout, maxMoveBackoff)}
}

// ObserveNode returns the moves to attempt now.
func (m *Monitor) ObserveNode(now time.Time, node NodeSample, replicas []ReplicaSample) (decisions []Decision) {
	m.moves.removeExpired(now)
	for _, replica := range replicas {
		if !replica.IsLeader || m.moves.isActive(now, replica.GroupID) {
			continue
		}
		decision := Decision{GroupID: replica.GroupID, Cause: node.getCause()}
		switch {
		case decision.Cause != "":
		case replica.IsStalled():
			decision.Cause = CauseStall
		case replica.LogLagDuration >= timing.StallTimeout:
			decision.Cause = CauseSlowLog
		default:
			if decision.CandidateNodeIDs = replica.listFasterPeers(); len(decision.CandidateNodeIDs) == 0 {
				continue
			}
			decision.Cause = CauseDelayedLink
		}
		decisions = append(decisions, decision)
	}
	return decisions
}

// RecordMove starts the backoff of a group whose transfer or election has started, whatever its
// outcome. An attempt that found no target interrupts no request, and is not recorded.
func (m *Monitor) RecordMove(now time.Time, groupID uint64) { m.moves.startBackoff(now, groupID) }
