package store

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/internal/store/replica"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

func (s *store) sampleNodeHealth() health.NodeSample {
	sample := s.node.GetHealthSample()
	sample.IsDiskFull = !s.admission.CanLead()
	return sample
}

// sampleHealth is a node.HealthSampler.
func (s *store) sampleHealth() (health.NodeSample, map[*multiraft.Group]health.ReplicaSample) {
	samples := map[*multiraft.Group]health.ReplicaSample{}
	for _, r := range s.replicas.ListReplicas() {
		samples[r.Group] = r.Group.GetHealthSample()
	}
	return s.sampleNodeHealth(), samples
}

// checkTransferTarget implements multiraft.GroupConfig.CheckTransferTarget.
func (s *store) checkTransferTarget(ctx context.Context, r *replica.Replica, nodeID, commitIndex uint64) error {
	offer := &pb.OfferLeadershipRequest{ShardStart: r.GetShard().Start, CommitIndex: commitIndex}
	ctx, cancel := context.WithTimeout(ctx, timing.TransferCheckTimeout)
	defer cancel()
	_, err := s.router.CallStore(ctx, nodeID, &pb.Request{Body: &pb.Request_OfferLeadership{OfferLeadership: offer}})
	if code, isRejected := routing.GetFailureCode(err); err != nil && (!isRejected || code == pb.Failure_OVERLOADED) {
		return errors.Join(health.ErrCatchingUp, err)
	}
	return err
}

// checkLeadershipOffer responds to checkTransferTarget for the shard of row.
func (s *store) checkLeadershipOffer(row []byte, commitIndex uint64) error {
	var sample health.ReplicaSample
	if r := s.replicas.FindReplica(row); r != nil {
		sample = r.Group.GetHealthSample()
	}
	code, err := pb.Failure_INVALID, health.CheckTransferTarget(s.sampleNodeHealth(), sample, commitIndex)
	if err == nil {
		return nil
	} else if errors.Is(err, health.ErrCatchingUp) {
		code = pb.Failure_OVERLOADED
	}
	return pb.NewFailure(code, "store %q cannot lead shard %d: %v", s.node.Name, sample.GroupID, err)
}

// slowState is the coordinator's health status of this store.
type slowState struct {
	// cause is nil unless the store is slow.
	cause atomic.Pointer[string]
	// lastResponse, of lastResponseTime, is the last one with a cause. The heartbeater owns both.
	lastResponse     *pb.HeartbeatResponse
	lastResponseTime time.Time
}

// getFormerCause returns the cause of a term before coordinatorTerm, until the new leader compares the stores.
func (s *slowState) getFormerCause(coordinatorTerm uint64) string {
	if s.lastResponse.GetTerm() == coordinatorTerm || time.Since(s.lastResponseTime) > 5*timing.StoreSuspectTimeout {
		return ""
	}
	return s.lastResponse.GetSlowCause()
}

func (s *slowState) publishTo(m *monitor.Monitor) {
	m.AddSource(func(scrape monitor.Scrape) {
		scrape.AddFlag("store_slow", "Whether the store gives up its leaders because it is much slower than the others.", s.cause.Load() != nil)
	})
	m.AddWarnings(func() []string {
		if cause := s.cause.Load(); cause != nil {
			return []string{"the store is slow: " + *cause}
		}
		return nil
	})
}

// applySlowStores forces elections in the shards of the slow stores, unless this is one. The
// coordinator would transfer a few at a time, with messages that cross the slow link.
func (h *heartbeater) applySlowStores(response *pb.HeartbeatResponse) {
	h.host.SetSlow(response.SlowCause != "" || h.slow.getFormerCause(response.Term) != "")
	if cause := response.SlowCause; cause != "" {
		h.slow.lastResponse, h.slow.lastResponseTime = response, time.Now()
		if h.slow.cause.Swap(&cause) == nil {
			h.node.Logger.Warn("store is slow; its followers force elections", "cause", cause)
		}
		return
	}
	h.slow.cause.Store(nil)
	isCandidate := func(nodeID uint64) bool { return !slices.Contains(response.UnavailableNodeIds, nodeID) }
	for _, slowNodeID := range response.SlowNodeIds {
		// Heartbeats must not wait for the event loop.
		h.tasks.Go(func() { h.host.ForceElections(slowNodeID, isCandidate) })
	}
}

// replaceSilentLeaders forces elections in the shards whose leader does not reach the coordinators. It
// commits nothing without their registry, but its Raft heartbeats keep the followers from campaigning.
// If the other voters are no quorum, this store requests transfers. It does not if its own heartbeats
// have been late, since slow coordinators make all stores look silent.
func (h *heartbeater) replaceSilentLeaders(response *pb.HeartbeatResponse) {
	if h.roundTrip >= timing.StoreSuspectTimeout {
		h.lateResponseTime = time.Now()
	}
	requestsTransfers := time.Since(h.lateResponseTime) >= timing.SilentLeaderTimeout
	isCandidate := func(nodeID uint64) bool { return !slices.Contains(response.SilentNodeIds, nodeID) }
	for _, nodeID := range response.SilentNodeIds {
		h.tasks.Go(func() {
			h.host.ForceElections(nodeID, isCandidate)
			if requestsTransfers {
				h.host.RequestTransfers(nodeID, isCandidate)
			}
		})
	}
}
