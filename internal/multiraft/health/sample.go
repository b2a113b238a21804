package health

import (
	"errors"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// maxTargetStallDuration is below timing.StallTimeout, so that a cause which stalls all replicas
// at about the same time moves no leader.
const maxTargetStallDuration = timing.StallTimeout / 3

// ErrCatchingUp is the only temporary rejection of a leadership transfer.
var ErrCatchingUp = errors.New("the replica is catching up")

// NodeSample is the state that all replicas of a node share.
type NodeSample struct {
	// IsStarting holds until the node has first become ready.
	IsStarting, IsStopping bool
	// IsDiskFull holds only if another node's disk would make a better leader.
	IsDiskFull bool
	// IsInMaintenance is false in a store, whose leaders the balancer moves.
	IsInMaintenance bool
}

func (s NodeSample) getCause() Cause {
	switch {
	case s.IsStopping:
		return CauseShutdown
	case s.IsDiskFull:
		return CauseFullDisk
	case s.IsInMaintenance:
		return CauseMaintenance
	default:
		return ""
	}
}

// ReplicaSample is the state of one replica.
type ReplicaSample struct {
	GroupID  uint64
	IsLeader bool
	// HasCaughtUp holds from the first time at which the replica had applied its leader's commits.
	HasCaughtUp  bool
	AppliedIndex uint64
	// StallDuration is how long the replica has applied nothing while a committed entry was
	// waiting. An entry that waits for a quorum or for the commit registry is not committed.
	StallDuration time.Duration

	// The remaining fields are zero in a store, for which the ClusterMonitor decides instead.

	// LogLagDuration is how long a leader's own log writes have delayed the applies of entries
	// that its followers had committed within a tick.
	LogLagDuration time.Duration
	// QuorumRoundTrip is the shortest recent time in which the replica has reached a quorum.
	// PeerRoundTrips has the longest of each peer that may lead, by node ID. So the leader stays
	// if all links are equally delayed, or become so.
	QuorumRoundTrip time.Duration
	PeerRoundTrips  map[uint64]time.Duration
}

// IsStalled reports whether StallDuration has reached timing.StallTimeout.
func (s ReplicaSample) IsStalled() bool { return s.StallDuration >= timing.StallTimeout }

func (s ReplicaSample) listFasterPeers() (nodeIDs []uint64) {
	for nodeID, roundTrip := range s.PeerRoundTrips {
		if s.QuorumRoundTrip >= max(minDelayedRoundTrip, delayedRoundTripFactor*roundTrip) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// CheckTransferTarget returns nil if replica may succeed a leader that has committed commitIndex.
func CheckTransferTarget(node NodeSample, replica ReplicaSample, commitIndex uint64) error {
	switch cause := node.getCause(); {
	case cause != "":
		return errors.New(string(cause))
	case replica.StallDuration >= maxTargetStallDuration:
		return errors.New(string(CauseStall))
	case replica.AppliedIndex < commitIndex || (node.IsStarting && !replica.HasCaughtUp):
		return ErrCatchingUp
	default:
		return nil
	}
}
