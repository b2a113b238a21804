package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

// ErrClusterReplaced reports that another cluster answers at the coordinators' addresses, or a copy
// of the same one with a lower history start or cluster version.
var ErrClusterReplaced = errors.New("the cluster was replaced")

// knownHistory is the newest pb.History that any response has had.
type knownHistory struct {
	// clusterID is zero until the first response, and never changes after that.
	clusterID      atomic.Uint64
	startTimestamp atomic.Uint64
}

// learnHistory must be called before anything else of a coordinator's response is used.
// The history of another cluster ends the router: its routes, timestamps and calls in
// progress all belong to the first. But while some coordinator still serves the first, only
// the response is refused. history may be nil. timeline is that of the router before the request,
// so a delayed response from a lost timeline does not raise the cluster version of the next.
func (c *CoordinatorClient) learnHistory(timeline *Timeline, history *pb.History) error {
	clusterID := history.GetClusterId()
	if clusterID == 0 {
		return nil
	}
	if c.history.clusterID.Load() == 0 {
		c.history.clusterID.CompareAndSwap(0, clusterID)
	}
	if known := c.history.clusterID.Load(); known != clusterID {
		servesKnown := func(identity *pb.IdentifyResponse) bool { return identity.GetStoreClusterId() == known }
		if slices.ContainsFunc(c.IdentifyCoordinators(c.ctx), servesKnown) {
			return status.Errorf(codes.Unavailable, "one coordinator serves cluster %x instead of %x", clusterID, known)
		}
		c.cancel(fmt.Errorf("%w: this process belongs to cluster %x, but the coordinators serve cluster %x",
			ErrClusterReplaced, known, clusterID))
		return context.Cause(c.ctx)
	}
	raiseTimestamp(&c.history.startTimestamp, history.StartTimestamp)
	timeline.clusterVersion.Raise(uint64(history.ClusterVersion))
	return nil
}

// BindCluster makes a new router belong to clusterID, unless that is zero.
func (c *CoordinatorClient) BindCluster(clusterID uint64) {
	c.history.clusterID.CompareAndSwap(0, clusterID)
}

// GetClusterID returns zero until a coordinator has answered, or BindCluster has set it.
func (c *CoordinatorClient) GetClusterID() uint64 { return c.history.clusterID.Load() }

// GetHistoryStart returns the greatest pb.History.StartTimestamp in any response so far.
func (c *CoordinatorClient) GetHistoryStart() uint64 { return c.history.startTimestamp.Load() }

// GetClusterVersion returns the greatest pb.History.ClusterVersion of the current timeline. A rollback can lower it.
func (c *CoordinatorClient) GetClusterVersion() uint32 {
	return uint32(c.GetTimeline().clusterVersion.Load())
}

// checkTimestamps learns the history and the timeline of a response from the oracle or a relay. It
// refuses timestamps that precede the known history, as all of a replaced coordinator group do.
// known is the timeline that request named.
func (c *OracleClient) checkTimestamps(
	known *Timeline, request *pb.TimestampRequest, response *pb.TimestampResponse,
) error {
	if err := c.learnHistory(known, response.History); err != nil {
		return err
	}
	if start := c.GetHistoryStart(); response.First < start {
		return status.Errorf(codes.Unavailable, "timestamp %d precedes the history that starts at %d; its coordinators may have been replaced", response.First, start)
	}
	timeline, err := c.learnTimeline(known, response)
	if err == nil {
		timeline.LastTimestamp.Raise(response.First + request.Count - 1)
		// A relay passes them on to the clients that lack them.
		response.Timelines = timeline.lineage
	}
	return err
}

// GetContext returns a context that ends with the router. Its cause is ErrClosed or
// an ErrClusterReplaced.
func (c *CoordinatorClient) GetContext() context.Context { return c.ctx }
