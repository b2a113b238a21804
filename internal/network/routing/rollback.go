package routing

import (
	"context"
	"fmt"

	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// A client can outlive a rollback of all data directories. The versions of its directory and
// routes, its history start and its cluster version may then exceed those of the cluster.

// EnableRollbackRecovery makes the router of a client replace the directory and the routes of an
// earlier timeline, and end with ErrClusterReplaced if its history start or cluster version is lost.
// It must precede the first call. Nodes do not call it, since they keep their state as evidence of a rollback.
func (r *Router) EnableRollbackRecovery() { r.recoversFromRollback = true }

// priorKnowledge is what a router knew before it sent a request for timestamps.
type priorKnowledge struct {
	timeline       *Timeline
	historyStart   uint64
	clusterVersion uint32
}

func (r *Router) getPriorKnowledge() priorKnowledge {
	return priorKnowledge{r.GetTimeline(), r.GetHistoryStart(), migration.ResolveClusterVersion(r.GetClusterVersion())}
}

// checkOracleResponse is checkTimestamps, unless response proves a rollback of prior. A quorum has
// confirmed the oracle since the request, so only a rollback can have lowered its history. A
// timestamp below prior.historyStart proves nothing, since a replaced coordinator group has those too.
func (r *Router) checkOracleResponse(prior priorKnowledge, request *pb.TimestampRequest, response *pb.TimestampResponse) error {
	history := response.History
	if r.recoversFromRollback && history.GetClusterId() != 0 && history.ClusterId == r.GetClusterID() && response.First >= prior.historyStart {
		if version := migration.ResolveClusterVersion(history.ClusterVersion); history.StartTimestamp < prior.historyStart || version < prior.clusterVersion {
			r.cancel(fmt.Errorf("%w by an earlier copy: this process knows history start %d and cluster version %d, but the coordinators have %d and %d",
				ErrClusterReplaced, prior.historyStart, prior.clusterVersion, history.StartTimestamp, version))
			return context.Cause(r.ctx)
		}
	}
	err := r.checkTimestamps(prior.timeline, request, response)
	if err == nil && prior.timeline.lineage != nil && r.isOutdatedTimeline(prior.timeline) {
		// This lookup replaces the directory, which a worker's calls to single stores never repair.
		go func() { _, _ = r.ListShards(r.ctx, nil, nil) }()
	}
	return err
}

// startTimelineConfirmation lets a client learn of a rollback although its failing calls allocate no timestamp.
func (r *Router) startTimelineConfirmation() {
	if !r.recoversFromRollback {
		return
	}
	r.timelineConfirmations.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(r.ctx, timing.CoordinatorCallTimeout)
		defer cancel()
		return r.ConfirmTimeline(ctx)
	})
}

// isOutdatedTimeline reports whether the versions that were cached in timeline may be lost.
func (r *Router) isOutdatedTimeline(timeline *Timeline) bool {
	return r.recoversFromRollback && timeline != r.GetTimeline()
}

// dropOutdatedRoutes removes the routes of earlier timelines that contradict shard, which is from
// the coordinators. The others stay, since reads without the coordinators need them. The caller holds the mutex.
func (r *Router) dropOutdatedRoutes(shard *pb.ShardDescriptor) {
	for _, other := range r.shards.ListOverlapping(shard) {
		if _, cached := r.shards.Find(other.Start); r.isOutdatedTimeline(cached.timeline) && !other.EqualVT(shard) {
			r.shards.Delete(other)
		}
	}
}
