package routing

import (
	"github.com/cutwater/cutwater/internal/link"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// GetLinks returns the table that reroutes the router's connections.
func (r *Router) GetLinks() *link.Table { return r.links }

// setDirectory also tells the link table the members of the cluster.
func (r *Router) setDirectory(directory *Directory) {
	var members link.Members
	for _, connection := range r.coordinators.connections {
		members.Coordinators = append(members.Coordinators, rpc.GetAddress(connection))
	}
	for _, store := range directory.Stores {
		if !store.IsLost {
			members.Stores = append(members.Stores, store.Address)
		}
	}
	r.links.SetMembers(members)
	r.directory.Store(directory)
}

// reportLinkFaults keeps the faults of this process in the cluster's status.
func (r *Router) reportLinkFaults() {
	for r.links.WaitForFault() && rpc.Sleep(r.ctx, pb.LinkReportInterval) == nil {
		if faults := r.links.ListFaults(); len(faults) > 0 {
			// The next report replaces one that fails.
			_, _, _ = tryCoordinators(r.ctx, r, pb.CoordinatorClient.ReportLinks, &pb.LinkReport{Faults: faults})
		}
	}
}
