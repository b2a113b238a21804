package coordinator

import (
	"fmt"
	"strings"
	"time"

	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// describeMissingPeer is the argument of node.Node.ReportRecoveryWaits. A node that has
// not answered since this one started can be at any address that is down.
func (c *coordinator) describeMissingPeer(nodeID uint64) (addressList, remedy string) {
	if wait := c.membershipReports.wait.Load(); wait != nil {
		return wait.MissingNode, wait.Remedy
	}
	var addresses []string
	for _, p := range c.peers.listPeers() {
		if !p.isUp || p.identity.NodeId == nodeID {
			addresses = append(addresses, p.address)
		}
	}
	if unlisted := c.listUnlistedAddresses(); len(addresses) == 0 && len(unlisted) > 0 {
		return fmt.Sprintf("%s (in a peer's --coordinators, but not in that of %s)", strings.Join(unlisted, ","), c.AdvertiseAddress),
			"restart the peers with the --coordinators of " + c.AdvertiseAddress
	}
	if len(addresses) == 0 {
		return fmt.Sprintf("coordinator %s (not in --coordinators)", formatNodeID(nodeID)), fmt.Sprintf("restart the coordinator at %s with: --accept-data-loss", c.AdvertiseAddress)
	}
	addressList = strings.Join(addresses, ",")
	return addressList, c.describeDeclareLost(addressList)
}

func (c *coordinator) describeDeclareLost(addressList string) string {
	return fmt.Sprintf("restart the coordinator at %s with: --declare-lost %s --accept-data-loss", c.AdvertiseAddress, addressList)
}

// listStoreWaits returns those in the stores' recent heartbeats, which only the leader has.
// During the survey of a rebuild, the stores wait for that.
func (c *coordinator) listStoreWaits() (waits []*pb.RecoveryWait) {
	l, err := c.getLeader()
	if err != nil {
		return nil
	}
	if surveyWaits := l.surveyWaits.Load(); surveyWaits != nil {
		return *surveyWaits
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, last := range l.heartbeats {
		if len(last.recoveryWaits) > 0 && time.Since(last.time) < timing.StoreSuspectTimeout {
			waits = append(waits, last.recoveryWaits...)
		}
	}
	return waits
}
