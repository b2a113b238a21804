package admin

import (
	"cmp"

	"github.com/cutwater/cutwater/proto/pb"
)

// LinkFault describes a running node that a process does not reach directly and in time.
type LinkFault struct {
	// From is the name of the process. To and Through are each the name of a store or the
	// address of a coordinator.
	From string `json:"from"`
	To   string `json:"to"`
	// State is rerouted, if Through forwards the connections, delayed or unreachable.
	State   string `json:"state"`
	Through string `json:"through,omitempty"`
}

// convertLinkFaults omits the faults that the state of their node explains.
func convertLinkFaults(cluster *pb.ClusterStatus) []LinkFault {
	names, isRunning := map[string]string{}, map[string]bool{}
	for _, coordinator := range cluster.Coordinators {
		isRunning[coordinator.Address] = coordinator.State != "down"
	}
	for _, store := range cluster.Stores {
		if record := store.Store; !record.IsLost {
			names[record.Address], isRunning[record.Address] = record.Name, store.State == "live" || store.State == "draining"
		}
	}
	faults := []LinkFault{}
	for _, fault := range cluster.LinkFaults {
		if fault.PeerAddress != "" || isRunning[fault.Address] {
			faults = append(faults, LinkFault{
				From: fault.SourceName, To: cmp.Or(names[fault.Address], fault.Address),
				State: fault.GetState(), Through: cmp.Or(names[fault.PeerAddress], fault.PeerAddress),
			})
		}
	}
	return faults
}
