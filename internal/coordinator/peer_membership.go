package coordinator

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// The coordinators have no registry outside their group. One that recovers learns the current
// membership from the nodes at the addresses of its list, whether or not its disk names them.

// GetPeerMembership implements pb.CoordinatorServer.
func (c *coordinator) GetPeerMembership(context.Context, *pb.Empty) (*pb.PeerMembership, error) {
	identity := c.identity.Load()
	response, r := &pb.PeerMembership{ClusterId: identity.ClusterId}, c.replica.Load()
	if r == nil && len(identity.FounderNodeIds) == 0 {
		return response, nil
	} else if r == nil {
		return nil, status.Error(codes.Unavailable, "coordinator replica is starting")
	}
	if l := r.leader.Load(); l != nil {
		response.IsConfirmed = r.group.ConfirmLeadership(l.term) == nil
	}
	var err error
	if response.Membership, err = r.group.ReadCommittedMembership(); err != nil {
		return nil, status.Errorf(codes.Unavailable, "read the committed membership: %v", err)
	}
	return response, nil
}

// fetchMembership is a multiraft.MembershipSource. It returns the newest membership of the peers,
// once a confirmed leader has answered, or every address that is not declared lost. In the second
// case the stores must agree.
func (c *coordinator) fetchMembership([]uint64) (map[uint64]*pb.Membership, error) {
	var newest *pb.Membership
	hasAnswered := map[string]bool{c.AdvertiseAddress: true}
	isAwaited := func(address string) bool {
		return !hasAnswered[address] && !slices.Contains(c.config.LostPeers, address)
	}
	for {
		isConfirmed := false
		for address, response := range c.pollPeerMemberships() {
			hasAnswered[address] = true
			if response.ClusterId == c.GetClusterID() && response.Membership.GetVersion() >= newest.GetVersion() {
				newest = response.Membership
			}
			isConfirmed = isConfirmed || (response.ClusterId == c.GetClusterID() && response.IsConfirmed)
		}
		if isConfirmed || (!slices.ContainsFunc(c.config.Peers, isAwaited) && c.checkMembershipWithStores(newest)) {
			c.membershipReports.wait.Store(nil)
			return map[uint64]*pb.Membership{groupID: newest}, nil
		}
		if err := rpc.Sleep(c.ctx, startupPollInterval); err != nil {
			return nil, err
		}
	}
}

// pollPeerMemberships returns, by address, the answers of the other peers that are up.
func (c *coordinator) pollPeerMemberships() map[string]*pb.PeerMembership {
	ctx, cancel := context.WithTimeout(c.ctx, peerPollTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	responses := map[string]*pb.PeerMembership{}
	for _, p := range c.peers.listPeers() {
		if !p.isUp || p.address == c.AdvertiseAddress {
			continue
		}
		calls.Go(func() {
			if response, err := p.client.GetPeerMembership(ctx, &pb.Empty{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[p.address] = response
			}
		})
	}
	calls.Wait()
	return responses
}

// listUnlistedAddresses returns those that a peer of this cluster has in its list, and that
// the list of this node lacks.
func (c *coordinator) listUnlistedAddresses() (addresses []string) {
	for _, p := range c.peers.listPeers() {
		if p.identity.GetClusterId() == c.GetClusterID() {
			addresses = append(addresses, p.identity.PeerAddresses...)
		}
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return slices.Contains(c.config.Peers, address) })
}

// recoveryOwner is the multiraft.Owner of a coordinator.
type recoveryOwner struct{ *coordinator }

// IsLost excuses no member while it may run at an address that this node's list lacks. That
// list may have been restored together with the disk, or shortened while the member has a commit.
func (o recoveryOwner) IsLost(nodeID uint64) bool {
	r := o.replica.Load()
	hasEnoughAddresses := r != nil && len(o.config.Peers) >= r.getMembership().GetVoterSetSize()
	return o.coordinator.IsLost(nodeID) && len(o.listUnlistedAddresses()) == 0 && (hasEnoughAddresses || o.config.AcceptsDataLoss)
}
