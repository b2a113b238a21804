package membership

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
)

// The coordinators have no registry outside their group. One that recovers learns the current
// membership from the nodes at the addresses of its list, whether or not its disk names them.

// Replica is the running replica of this coordinator.
type Replica struct {
	State *metadata.State
	Group *multiraft.Group
}

// Recovery tells a replica that may be an old copy which membership applies, and which voters are lost.
type Recovery struct {
	ctx        context.Context
	node       *node.Node
	peers      *PeerTracker
	getReplica func() *Replica
	// reportedGroups has the last *pb.CoordinatorGroup, which may be nil, of each store's node ID.
	reportedGroups sync.Map
	// storeWait is why checkMembershipWithStores has last failed, and nil after a success.
	storeWait atomic.Pointer[pb.RecoveryWait]
}

// NewRecovery returns the state of a run that ends with ctx. getReplica may return nil.
func NewRecovery(ctx context.Context, peers *PeerTracker, getReplica func() *Replica) *Recovery {
	return &Recovery{ctx: ctx, node: peers.node, peers: peers, getReplica: getReplica}
}

// FetchMembership is a multiraft.MembershipSource. It returns the newest membership of the peers,
// once a confirmed leader has answered, or every address that is not declared lost. In the second
// case the stores must agree.
func (r *Recovery) FetchMembership([]uint64) (map[uint64]*pb.Membership, error) {
	var newest *pb.Membership
	hasAnswered := map[string]bool{r.node.AdvertiseAddress: true}
	isAwaited := func(address string) bool {
		return !hasAnswered[address] && !slices.Contains(r.peers.config.LostAddresses, address)
	}
	for {
		isConfirmed := false
		for address, response := range r.pollPeerMemberships() {
			hasAnswered[address] = true
			if response.ClusterId == r.node.GetClusterID() && response.Membership.GetVersion() >= newest.GetVersion() {
				newest = response.Membership
			}
			isConfirmed = isConfirmed || (response.ClusterId == r.node.GetClusterID() && response.IsConfirmed)
		}
		if isConfirmed || (!slices.ContainsFunc(r.peers.config.Addresses, isAwaited) && r.checkMembershipWithStores(newest)) {
			r.storeWait.Store(nil)
			return map[uint64]*pb.Membership{GroupID: newest}, nil
		}
		if err := rpc.Sleep(r.ctx, startupPollInterval); err != nil {
			return nil, err
		}
	}
}

// pollPeerMemberships returns, by address, the answers of the other peers that are up.
func (r *Recovery) pollPeerMemberships() map[string]*pb.PeerMembership {
	ctx, cancel := context.WithTimeout(r.ctx, pollTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	responses := map[string]*pb.PeerMembership{}
	for _, p := range r.peers.ListPeers() {
		if !p.IsUp || p.Address == r.node.AdvertiseAddress {
			continue
		}
		calls.Go(func() {
			if response, err := p.client.GetPeerMembership(ctx, &pb.Empty{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[p.Address] = response
			}
		})
	}
	calls.Wait()
	return responses
}

// IsLost implements multiraft.Owner. It excuses no member that may run at an address that this
// node's list lacks. That list may have been restored with the disk, or shortened while the member
// has a commit.
func (r *Recovery) IsLost(nodeID uint64) bool {
	replica, config := r.getReplica(), r.peers.config
	hasEnoughAddresses := replica != nil && len(config.Addresses) >= replica.State.GetMembership().GetVoterSetSize()
	return r.peers.isLost(nodeID) && len(r.peers.listUnlistedAddresses()) == 0 && (hasEnoughAddresses || config.AcceptsDataLoss)
}

// DescribeMissingPeer is the argument of node.Node.ReportRecoveryWaits. A node that has
// not answered since this one started can be at any address that is down.
func (r *Recovery) DescribeMissingPeer(nodeID uint64) (addressList, remedy string) {
	if wait := r.storeWait.Load(); wait != nil {
		return wait.MissingNode, wait.Remedy
	}
	var addresses []string
	for _, p := range r.peers.ListPeers() {
		if list := p.Identity.GetPeerAddresses(); p.IsUp && p.Identity.NodeId == nodeID && len(list) > 0 && !slices.Contains(list, r.node.AdvertiseAddress) {
			return pb.MissingCurrentCoordinators, fmt.Sprintf("%s runs, but its --coordinators lacks %s; if this coordinator was removed, stop it; "+
				"otherwise restart all coordinators with the current --coordinators", p.Address, r.node.AdvertiseAddress)
		}
		if !p.IsUp || p.Identity.NodeId == nodeID {
			addresses = append(addresses, p.Address)
		}
	}
	if unlisted := r.peers.listUnlistedAddresses(); len(addresses) == 0 && len(unlisted) > 0 {
		return fmt.Sprintf("%s (in a peer's --coordinators, but not in that of %s)", strings.Join(unlisted, ","), r.node.AdvertiseAddress),
			"restart the peers with the --coordinators of " + r.node.AdvertiseAddress
	}
	if len(addresses) == 0 && nodeID == 0 {
		// The replica waits for FetchMembership.
		return pb.MissingCurrentCoordinators, "all of --coordinators respond, but have not confirmed the membership yet; if this persists, read their logs"
	}
	if len(addresses) == 0 {
		return fmt.Sprintf("coordinator %s (not in --coordinators; also restart all coordinators with the former --coordinators)", metadata.FormatNodeID(nodeID)),
			fmt.Sprintf("restart the coordinator at %s with: --accept-data-loss", r.node.AdvertiseAddress)
	}
	addressList = strings.Join(addresses, ",")
	return addressList, r.describeDeclareLost(addressList)
}

func (r *Recovery) describeDeclareLost(addressList string) string {
	return fmt.Sprintf("restart the coordinator at %s with: --declare-lost %s --accept-data-loss", r.node.AdvertiseAddress, addressList)
}
