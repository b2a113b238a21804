package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

func TestMonitorMovesOnlyUnhealthyLeaders(t *testing.T) {
	peerRoundTrips := map[uint64]time.Duration{2: time.Millisecond, 3: 500 * time.Millisecond, 4: 600 * time.Millisecond}
	for name, test := range map[string]struct {
		node     NodeSample
		replica  ReplicaSample
		expected []Decision
	}{
		"healthy":              {},
		"starting":             {node: NodeSample{IsStarting: true}},
		"short stall":          {replica: ReplicaSample{StallDuration: timing.StallTimeout - 1, LogLagDuration: timing.StallTimeout - 1}},
		"short delay":          {replica: ReplicaSample{QuorumRoundTrip: minDelayedRoundTrip - 1, PeerRoundTrips: peerRoundTrips}},
		"equal delays":         {replica: ReplicaSample{QuorumRoundTrip: time.Second, PeerRoundTrips: map[uint64]time.Duration{2: time.Second}}},
		"delay without a peer": {replica: ReplicaSample{QuorumRoundTrip: time.Second}},
		"stopping":             {NodeSample{IsStopping: true, IsDiskFull: true}, ReplicaSample{}, []Decision{{Cause: CauseShutdown}}},
		"full disk":            {NodeSample{IsDiskFull: true}, ReplicaSample{StallDuration: time.Hour}, []Decision{{Cause: CauseFullDisk}}},
		"stall":                {NodeSample{}, ReplicaSample{StallDuration: timing.StallTimeout}, []Decision{{Cause: CauseStall}}},
		"slow log":             {NodeSample{}, ReplicaSample{LogLagDuration: timing.StallTimeout}, []Decision{{Cause: CauseSlowLog}}},
		"delayed link": {
			NodeSample{}, ReplicaSample{QuorumRoundTrip: time.Second, PeerRoundTrips: peerRoundTrips},
			[]Decision{{Cause: CauseDelayedLink, CandidateNodeIDs: []uint64{2, 3}}},
		},
	} {
		assert.Empty(t, NewMonitor().ObserveNode(time.Unix(1, 0), test.node, []ReplicaSample{test.replica}), "follower: %s", name)
		test.replica.IsLeader = true
		assert.Equal(t, test.expected, NewMonitor().ObserveNode(time.Unix(1, 0), test.node, []ReplicaSample{test.replica}), name)
	}
}

func TestMonitorBacksOffWhileMovesDoNotHelp(t *testing.T) {
	monitor, now := NewMonitor(), time.Unix(1, 0)
	// listMoveSeconds samples a stalled leader once a second, and returns the offsets of its moves.
	listMoveSeconds := func(groupID uint64, secondCount int) (seconds []int) {
		for second := range secondCount {
			now = now.Add(time.Second)
			for _, decision := range monitor.ObserveNode(now, NodeSample{}, []ReplicaSample{{GroupID: groupID, IsLeader: true, StallDuration: time.Hour}}) {
				monitor.RecordMove(now, decision.GroupID)
				seconds = append(seconds, second)
			}
		}
		return seconds
	}
	assert.Equal(t, []int{0, 3, 8, 17, 34, 67, 128, 189}, listMoveSeconds(1, 200))
	assert.Equal(t, []int{0, 3, 8}, listMoveSeconds(2, 10), "each group has its own backoff")
	now = now.Add(2 * maxMoveBackoff)
	assert.Equal(t, []int{0, 3, 8}, listMoveSeconds(1, 10), "a healthy period resets the backoff")
}

func TestTransferTargetMustBeHealthyAndCaughtUp(t *testing.T) {
	const commitIndex = 10
	current := ReplicaSample{AppliedIndex: commitIndex}
	assert.NoError(t, CheckTransferTarget(NodeSample{}, current, commitIndex))
	assert.NoError(t, CheckTransferTarget(NodeSample{IsStarting: true}, ReplicaSample{AppliedIndex: commitIndex, HasCaughtUp: true}, commitIndex))
	assert.ErrorIs(t, CheckTransferTarget(NodeSample{}, current, commitIndex+1), ErrCatchingUp)
	assert.ErrorIs(t, CheckTransferTarget(NodeSample{IsStarting: true}, current, commitIndex), ErrCatchingUp)
	assert.EqualError(t, CheckTransferTarget(NodeSample{IsStopping: true}, ReplicaSample{}, commitIndex), string(CauseShutdown))
	assert.EqualError(t, CheckTransferTarget(NodeSample{IsDiskFull: true}, current, commitIndex), string(CauseFullDisk))
	current.StallDuration = maxTargetStallDuration
	assert.EqualError(t, CheckTransferTarget(NodeSample{}, current, commitIndex), string(CauseStall))
}
