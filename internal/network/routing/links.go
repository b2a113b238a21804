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
func (c *CoordinatorClient) GetLinks() *tunnel.Table { return c.links }

func (c *CoordinatorClient) getTimeoutExtension(connection *grpc.ClientConn) time.Duration {
	return c.links.GetTimeoutExtension(rpc.GetAddress(connection))
}

// getOracleTimeoutExtension is that of a timestamp, for which a delayed coordinator also
// confirms its leadership twice: for the batch in flight, and for the timestamp's own.
func (c *OracleClient) getOracleTimeoutExtension(connection *grpc.ClientConn) time.Duration {
	return 2 * c.getTimeoutExtension(connection)
}

// GetTimestampTimeoutExtension returns what a timeout that covers AllocateTimestamp must be
// extended by. It is zero unless the coordinators' leader answers late.
func (c *OracleClient) GetTimestampTimeoutExtension() time.Duration {
	leader := c.coordinators.connections[c.coordinators.leaderIndex.Load()]
	// An allocation may wait for another batch, and takes two if it meets a new ceiling.
	return max(c.getOracleTimeoutExtension(leader), 2*time.Duration(c.oracleDelay.Load()))
}

// getStoreTimeoutExtension is zero unless the coordinators' leader answers late too, which
// shows that the slow link is this process's. A store whose own link is slow loses its
// leaders, so its requests are answered sooner if they time out and go to its peers.
func (c *CoordinatorClient) getStoreTimeoutExtension(connection *grpc.ClientConn) time.Duration {
	leader := c.coordinators.connections[c.coordinators.leaderIndex.Load()]
	return min(c.getTimeoutExtension(connection), c.getTimeoutExtension(leader))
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

func (c *CoordinatorClient) setLinkMembers(stores iter.Seq[*pb.StoreRecord]) {
	var members tunnel.Members
	for _, connection := range c.coordinators.connections {
		members.Coordinators = append(members.Coordinators, rpc.GetAddress(connection))
	}
	for store := range stores {
		if !store.IsLost {
			members.Stores = append(members.Stores, store.Address)
		}
	}
	c.links.SetMembers(members)
}

// reportLinkFaults keeps the faults of this process in the cluster's status.
func (c *CoordinatorClient) reportLinkFaults() {
	for c.links.WaitForFault() && rpc.Sleep(c.ctx, timing.LinkReportInterval) == nil {
		if faults := c.links.ListFaults(); len(faults) > 0 {
			// The next report replaces one that fails.
			_, _, _ = tryCoordinators(c.ctx, c, pb.CoordinatorClient.ReportLinks, &pb.LinkReport{Faults: faults})
		}
	}
}
