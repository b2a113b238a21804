package routing

import (
	"iter"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// GetLinks returns the table that reroutes the router's connections.
func (r *Router) GetLinks() *tunnel.Table { return r.links }

func (r *Router) getTimeoutExtension(connection *grpc.ClientConn) time.Duration {
	return r.links.GetTimeoutExtension(rpc.GetAddress(connection))
}

// getOracleTimeoutExtension is that of a timestamp, for which a delayed coordinator also
// confirms its leadership twice: for the batch in flight, and for the timestamp's own.
func (r *Router) getOracleTimeoutExtension(connection *grpc.ClientConn) time.Duration {
	return 2 * r.getTimeoutExtension(connection)
}

// GetTimestampTimeoutExtension returns what a timeout that covers AllocateTimestamp must be
// extended by. It is zero unless the coordinators' leader answers late.
func (r *Router) GetTimestampTimeoutExtension() time.Duration {
	leader := r.coordinators.connections[r.coordinators.leaderIndex.Load()]
	// An allocation may wait for another batch, and takes two if it meets a new ceiling.
	return max(r.getOracleTimeoutExtension(leader), 2*time.Duration(r.oracleDelay.Load()))
}

// getStoreTimeoutExtension is zero unless the coordinators' leader answers late too, which
// shows that the slow link is this process's. A store whose own link is slow loses its
// leaders, so its requests are answered sooner if they time out and go to its peers.
func (r *Router) getStoreTimeoutExtension(connection *grpc.ClientConn) time.Duration {
	leader := r.coordinators.connections[r.coordinators.leaderIndex.Load()]
	return min(r.getTimeoutExtension(connection), r.getTimeoutExtension(leader))
}

// setDirectory also tells the link table the members of the cluster.
func (r *Router) setDirectory(directory *Directory) {
	r.setLinkMembers(maps.Values(directory.Stores))
	r.directory.Store(directory)
}

// SetInitialPeers lets stores, from an earlier process's directory, forward connections until the
// router has a directory. Without them, a process that reaches no coordinator never gets one.
func (r *Router) SetInitialPeers(stores []*pb.StoreRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.GetDirectory().Version == 0 {
		r.setLinkMembers(slices.Values(stores))
	}
}

func (r *Router) setLinkMembers(stores iter.Seq[*pb.StoreRecord]) {
	var members tunnel.Members
	for _, connection := range r.coordinators.connections {
		members.Coordinators = append(members.Coordinators, rpc.GetAddress(connection))
	}
	for store := range stores {
		if !store.IsLost {
			members.Stores = append(members.Stores, store.Address)
		}
	}
	r.links.SetMembers(members)
}

// reportLinkFaults keeps the faults of this process in the cluster's status.
func (r *Router) reportLinkFaults() {
	for r.links.WaitForFault() && rpc.Sleep(r.ctx, timing.LinkReportInterval) == nil {
		if faults := r.links.ListFaults(); len(faults) > 0 {
			// The next report replaces one that fails.
			_, _, _ = tryCoordinators(r.ctx, r, pb.CoordinatorClient.ReportLinks, &pb.LinkReport{Faults: faults})
		}
	}
}
