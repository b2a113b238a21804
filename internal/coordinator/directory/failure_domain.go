package directory

import (
	"net"

	"github.com/cutwater/cutwater/proto/pb"
)

// hostDomainPrefix separates the domains of hosts from those of --failure-domain, which cannot contain it.
const hostDomainPrefix = "\x00"

// resolvePlacementDomains returns the placement.Store.FailureDomain of each store. Stores that have
// none share that of the host in their address, unless the whole cluster is on one host.
func resolvePlacementDomains(stores []*pb.StoreRecord) []string {
	hosts, usedHosts := make([]string, len(stores)), map[string]bool{}
	for index, store := range stores {
		// A store that has not reported since a rebuild has no address.
		if hosts[index], _, _ = net.SplitHostPort(store.Address); hosts[index] != "" && !store.IsLost {
			usedHosts[hosts[index]] = true
		}
	}
	domains := make([]string, len(stores))
	for index, store := range stores {
		if domains[index] = store.FailureDomain; domains[index] == "" && hosts[index] != "" && len(usedHosts) > 1 {
			domains[index] = hostDomainPrefix + hosts[index]
		}
	}
	return domains
}
