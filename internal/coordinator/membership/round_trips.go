package membership

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// roundTripSampleCount consecutive polls must be slow, so that a pause moves no leader.
const roundTripSampleCount = 4

// roundTripSamples has the durations of the last polls of a peer, the latest first.
type roundTripSamples [roundTripSampleCount]time.Duration

func (s *roundTripSamples) addSample(roundTrip time.Duration) {
	copy(s[1:], s[:])
	s[0] = roundTrip
}

// MeasureQuorumRoundTrip returns the time in which a quorum of membership answers, and at most
// pollTimeout. selectSample picks one of each peer's roundTripSamples.
func (t *PeerTracker) MeasureQuorumRoundTrip(membership *pb.Membership, selectSample func([]time.Duration) time.Duration) time.Duration {
	// GetQuorumValue maximizes, so it gets the time that is left until pollTimeout.
	margins := map[uint64]time.Duration{}
	for _, p := range t.ListPeers() {
		if p.Identity != nil {
			nodeID := p.Identity.NodeId
			// Raft's responses use the peer's connection, which may be delayed while this node's is rerouted.
			roundTrip, reverseRoundTrip := selectSample(p.roundTrips[:]), time.Duration(p.Identity.PollRoundTripsMs[t.node.GetID()])*time.Millisecond
			margins[nodeID] = max(margins[nodeID], pollTimeout-max(roundTrip, (roundTrip+reverseRoundTrip)/2))
		}
	}
	margins[t.node.GetID()] = pollTimeout
	return pollTimeout - time.Duration(membership.GetQuorumValue(func(member *pb.Member) uint64 { return uint64(margins[member.NodeId]) }))
}

// GetPollRoundTripsMs returns pb.IdentifyResponse.PollRoundTripsMs.
func (t *PeerTracker) GetPollRoundTripsMs() map[uint64]uint32 {
	roundTripsMs := map[uint64]uint32{}
	for _, p := range t.ListPeers() {
		if p.IsUp {
			roundTripsMs[p.Identity.NodeId] = uint32(slices.Min(p.roundTrips[:]).Milliseconds())
		}
	}
	return roundTripsMs
}

// CheckTransferTarget implements multiraft.GroupConfig.CheckTransferTarget.
func (t *PeerTracker) CheckTransferTarget(ctx context.Context, nodeID, commitIndex uint64) error {
	ctx, cancel := context.WithTimeout(ctx, timing.TransferCheckTimeout)
	defer cancel()
	for _, p := range t.ListPeers() {
		if p.Identity.GetNodeId() != nodeID {
			continue
		}
		// Another address may have the node if this one fails.
		switch identity, _ := p.client.Identify(ctx, &pb.Empty{}); {
		case !identity.GetIsReady():
		case identity.AppliedIndex < commitIndex:
			return health.ErrCatchingUp
		default:
			return nil
		}
	}
	return fmt.Errorf("coordinator %x is unreachable or not ready", nodeID)
}
