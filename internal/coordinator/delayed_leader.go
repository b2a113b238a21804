package coordinator

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Each timestamp waits for the leader's round trip to a quorum. A leader whose heartbeats
// arrive late but regularly is never timed out, so it compares that round trip with its
// peers'. Its fastest recent polls count against their slowest, so that the leadership stays
// if all links are equally delayed, or become so.

const (
	// roundTripSampleCount consecutive polls must be slow, so that a pause moves no leader.
	roundTripSampleCount = 4
	// minDelayedRoundTrip is the least that causes a handover. A successor whose disk lags
	// cannot then hand the leadership back, since its offer times out.
	minDelayedRoundTrip = offerTimeout
	// delayedHandoverInterval bounds the cost of handovers that fail.
	delayedHandoverInterval = 5 * time.Second
)

// roundTripSamples has the durations of the last polls of a peer, the latest first.
type roundTripSamples [roundTripSampleCount]time.Duration

func (s *roundTripSamples) addSample(roundTrip time.Duration) {
	copy(s[1:], s[:])
	s[0] = roundTrip
}

// measureQuorumRoundTrip returns the time in which a quorum of membership answers, and at most
// peerPollTimeout. selectSample picks one of each peer's roundTripSamples.
func (c *coordinator) measureQuorumRoundTrip(membership *pb.Membership, selectSample func([]time.Duration) time.Duration) time.Duration {
	// GetQuorumValue maximizes, so it gets the time that is left until peerPollTimeout.
	margins := map[uint64]time.Duration{}
	for _, p := range c.peers.listPeers() {
		if p.identity != nil {
			nodeID := p.identity.NodeId
			margins[nodeID] = max(margins[nodeID], peerPollTimeout-selectSample(p.roundTrips[:]))
		}
	}
	margins[c.GetID()] = peerPollTimeout
	return peerPollTimeout - time.Duration(membership.GetQuorumValue(func(member *pb.Member) uint64 { return uint64(margins[member.NodeId]) }))
}

// handOverWhileDelayed runs until the coordinator stops.
func (c *coordinator) handOverWhileDelayed() {
	rpc.Repeat(c.ctx, peerPollInterval, func() {
		r := c.replica.Load()
		if r == nil || r.leader.Load() == nil {
			return
		}
		roundTrip := c.measureQuorumRoundTrip(r.getMembership(), slices.Min)
		if roundTrip < minDelayedRoundTrip {
			return
		}
		for _, p := range c.peers.listPeers() {
			peerRoundTrip := time.Duration(p.identity.GetQuorumRoundTripMs()) * time.Millisecond
			if p.isUp && p.identity.IsReady && peerRoundTrip <= roundTrip/2 && r.group.ForceLeadershipTransfer(p.identity.NodeId) {
				c.Logger.Warn("handing over the leadership because a peer reaches a quorum much sooner; check this node's network link",
					"round_trip", roundTrip, "peer", p.address, "peer_round_trip", peerRoundTrip)
				_ = rpc.Sleep(c.ctx, delayedHandoverInterval)
				return
			}
		}
	})
}
