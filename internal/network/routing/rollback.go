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
func (c *OracleClient) EnableRollbackRecovery() { c.recoversFromRollback = true }

// priorKnowledge is what a router knew before it sent a request for timestamps.
type priorKnowledge struct {
	timeline       *Timeline
	historyStart   uint64
	clusterVersion uint32
}

func (c *OracleClient) getPriorKnowledge() priorKnowledge {
	return priorKnowledge{c.GetTimeline(), c.GetHistoryStart(), migration.ResolveClusterVersion(c.GetClusterVersion())}
}

// checkOracleResponse is checkTimestamps, unless response proves a rollback of prior. A quorum has
// confirmed the oracle since the request, so only a rollback can have lowered its history. A
// timestamp below prior.historyStart proves nothing, since a replaced coordinator group has those too.
func (c *OracleClient) checkOracleResponse(
	prior priorKnowledge, request *pb.TimestampRequest, response *pb.TimestampResponse,
) error {
	history := response.History
	isSameCluster := history.GetClusterId() != 0 && history.ClusterId == c.GetClusterID()
	if c.recoversFromRollback && isSameCluster && response.First >= prior.historyStart {
		if version := migration.ResolveClusterVersion(history.ClusterVersion); history.StartTimestamp < prior.historyStart || version < prior.clusterVersion {
			c.cancel(fmt.Errorf("%w by an earlier copy: this process knows history start %d and cluster version %d, "+
				"but the coordinators have %d and %d",
				ErrClusterReplaced, prior.historyStart, prior.clusterVersion, history.StartTimestamp, version))
			return context.Cause(c.ctx)
		}
	}
	err := c.checkTimestamps(prior.timeline, request, response)
	if err == nil && prior.timeline.lineage != nil && c.isOutdatedTimeline(prior.timeline) {
		go c.onTimelineChange()
	}
	return err
}

// startTimelineConfirmation lets a client learn of a rollback although its failing calls allocate no timestamp.
func (c *OracleClient) startTimelineConfirmation() {
	if !c.recoversFromRollback {
		return
	}
	c.timelineConfirmations.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(c.ctx, timing.CoordinatorCallTimeout)
		defer cancel()
		return c.ConfirmTimeline(ctx)
	})
}

// isOutdatedTimeline reports whether the versions that were cached in timeline may be lost.
func (c *OracleClient) isOutdatedTimeline(timeline *Timeline) bool {
	return c.recoversFromRollback && timeline != c.GetTimeline()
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
