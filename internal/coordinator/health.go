package coordinator

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/proto/pb"
)

// Each timestamp waits for the leader's round trip to a quorum, and each registered commit also for
// its log write. So the samples of a coordinator have both.

// sampleHealth is a node.HealthSampler.
func (c *coordinator) sampleHealth() (health.NodeSample, map[*multiraft.Group]health.ReplicaSample) {
	r := c.replica.Load()
	if r == nil {
		return c.node.GetHealthSample(), nil
	}
	sample := r.Group.GetHealthSample()
	sample.LogLagDuration = r.Group.GetLogLagDuration()
	sample.QuorumRoundTrip, sample.PeerRoundTrips = c.peers.MeasureQuorumRoundTrip(r.State.GetMembership(), slices.Min), map[uint64]time.Duration{}
	for _, p := range c.peers.ListPeers() {
		if p.IsUp && p.Identity.IsReady && p.Identity.NodeId != c.node.GetID() {
			sample.PeerRoundTrips[p.Identity.NodeId] = time.Duration(p.Identity.QuorumRoundTripMs) * time.Millisecond
		}
	}
	return c.sampleNodeHealth(r), map[*multiraft.Group]health.ReplicaSample{r.Group: sample}
}

func (c *coordinator) sampleNodeHealth(r *replica) health.NodeSample {
	sample := c.node.GetHealthSample()
	sample.IsInMaintenance = r.State.GetMaintenanceEnd(c.config.FailureDomain).After(c.config.Clock())
	return sample
}

// addHealth sets the fields of identity from which a leader selects its successor.
func (c *coordinator) addHealth(identity *pb.IdentifyResponse) {
	// The host exists before the replica.
	r := c.replica.Load()
	if r == nil {
		return
	}
	nodeSample, sample := c.sampleNodeHealth(r), r.Group.GetHealthSample()
	identity.IsReady = !nodeSample.IsStarting && health.CheckTransferTarget(nodeSample, sample, 0) == nil
	identity.AppliedIndex, identity.LaggingNodeIds, identity.DiskWarning = sample.AppliedIndex, r.Group.ListLaggingVoters(), c.getDiskWarning()
	identity.QuorumRoundTripMs = uint32(c.peers.MeasureQuorumRoundTrip(r.State.GetMembership(), slices.Max).Milliseconds())
	identity.PollRoundTripsMs = c.peers.GetPollRoundTripsMs()
	if err := c.host.CheckProgress(); err != nil {
		identity.StallCause = err.Error()
	}
}
