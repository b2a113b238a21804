package routing

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cutwater/cutwater/proto/pb"
)

// ErrClusterReplaced reports that another cluster answers at the coordinators' addresses.
var ErrClusterReplaced = errors.New("the cluster was replaced")

// knownHistory is the newest pb.History that any response has had.
type knownHistory struct {
	// clusterID is zero until the first response, and never changes after that.
	clusterID      atomic.Uint64
	startTimestamp atomic.Uint64
}

// learnHistory must be called before anything else of a coordinator's response is used.
// The history of another cluster ends the router: its routes, timestamps and calls in
// progress all belong to the first. history may be nil.
func (r *Router) learnHistory(history *pb.History) error {
	clusterID := history.GetClusterId()
	if clusterID == 0 {
		return nil
	}
	if r.history.clusterID.Load() == 0 {
		r.history.clusterID.CompareAndSwap(0, clusterID)
	}
	if known := r.history.clusterID.Load(); known != clusterID {
		r.cancel(fmt.Errorf("%w: this process belongs to cluster %x, but the coordinators serve cluster %x", ErrClusterReplaced, known, clusterID))
		return context.Cause(r.ctx)
	}
	raiseTimestamp(&r.history.startTimestamp, history.StartTimestamp)
	return nil
}

// GetHistoryStart returns the greatest pb.History.StartTimestamp in any response so far.
func (r *Router) GetHistoryStart() uint64 { return r.history.startTimestamp.Load() }

// GetContext returns a context that ends with the router. Its cause is ErrClosed or
// an ErrClusterReplaced.
func (r *Router) GetContext() context.Context { return r.ctx }
