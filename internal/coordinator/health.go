package coordinator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/health"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// Each timestamp waits for the leader's round trip to a quorum, and each registered commit also for
// its log write. So the samples of a coordinator have both.

// roundTripSampleCount consecutive polls must be slow, so that a pause moves no leader.
const roundTripSampleCount = 4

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

// sampleHealth is a node.HealthSampler.
func (c *coordinator) sampleHealth() (health.NodeSample, map[*multiraft.Group]health.ReplicaSample) {
	r := c.replica.Load()
	if r == nil {
		return c.GetHealthSample(), nil
	}
	sample := r.group.GetHealthSample()
	sample.LogLagDuration = r.group.GetLogLagDuration()
	sample.QuorumRoundTrip, sample.PeerRoundTrips = c.measureQuorumRoundTrip(r.getMembership(), slices.Min), map[uint64]time.Duration{}
	for _, p := range c.peers.listPeers() {
		if p.isUp && p.identity.IsReady && p.identity.NodeId != c.GetID() {
			sample.PeerRoundTrips[p.identity.NodeId] = time.Duration(p.identity.QuorumRoundTripMs) * time.Millisecond
		}
	}
	return c.GetHealthSample(), map[*multiraft.Group]health.ReplicaSample{r.group: sample}
}

// addHealth sets the fields of identity from which a leader selects its successor.
func (c *coordinator) addHealth(identity *pb.IdentifyResponse) {
	// The host exists before the replica.
	r := c.replica.Load()
	if r == nil {
		return
	}
	nodeSample, sample := c.GetHealthSample(), r.group.GetHealthSample()
	identity.IsReady = !nodeSample.IsStarting && health.CheckTransferTarget(nodeSample, sample, 0) == nil
	identity.AppliedIndex = sample.AppliedIndex
	identity.QuorumRoundTripMs = uint32(c.measureQuorumRoundTrip(r.getMembership(), slices.Max).Milliseconds())
	if err := c.host.CheckProgress(); err != nil {
		identity.StallCause = err.Error()
	}
}

// checkTransferTarget implements multiraft.GroupConfig.CheckTransferTarget.
func (t *peerTracker) checkTransferTarget(ctx context.Context, nodeID, commitIndex uint64) error {
	ctx, cancel := context.WithTimeout(ctx, timing.TransferCheckTimeout)
	defer cancel()
	for _, p := range t.listPeers() {
		if p.identity.GetNodeId() != nodeID {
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
