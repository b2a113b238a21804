package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/coordinator/membership"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// findCluster binds the node to a cluster, and returns its state, which is nil
// for a node that has to wait until the leader adds it.
func (c *coordinator) findCluster(state *pb.CoordinatorState) (_ *pb.CoordinatorState, err error) {
	clusterID := c.identity.Load().ClusterId
	var initialMemberIDs []uint64
	if clusterID == 0 {
		if initialMemberIDs, clusterID, err = c.peers.WaitForCluster(c.ctx, c.checkPeersAreEmpty); err != nil {
			return nil, err
		}
	}
	if initialMemberIDs != nil {
		state = &pb.CoordinatorState{
			AppliedTerm: multiraft.InitialPosition.Term, AppliedIndex: multiraft.InitialPosition.Index,
			Membership: pb.NewMembership(initialMemberIDs), FounderNodeIds: initialMemberIDs, Directory: &pb.Directory{},
		}
		if slices.ContainsFunc(c.peers.ListPeers(), func(p membership.Peer) bool {
			return p.Identity.GetIsRebuilt() && slices.Contains(initialMemberIDs, p.Identity.NodeId)
		}) {
			state.Rebuild = &pb.Rebuild{}
		}
		if err := c.saveState(state); err != nil {
			return nil, err
		}
	}
	if err := c.node.JoinCluster(clusterID); err != nil {
		return nil, err
	}
	c.publishIdentity(state)
	return state, c.peers.WaitForOwnCluster(c.ctx)
}

func (c *coordinator) publishIdentity(state *pb.CoordinatorState) {
	identity := &pb.IdentifyResponse{NodeId: c.node.GetID(), ClusterId: c.node.GetClusterID(), FounderNodeIds: state.GetFounderNodeIds()}
	identity.IsRebuilt = len(c.config.RebuildFrom) > 0
	if state != nil {
		identity.ClusterId, identity.IsRebuilt = membership.DeriveClusterID(state.FounderNodeIds), state.Rebuild != nil
	}
	c.identity.Store(identity)
}

// checkRebuildIsNeeded refuses Config.RebuildFrom while a former member runs.
func (c *coordinator) checkRebuildIsNeeded(state *pb.CoordinatorState) error {
	switch {
	case len(c.config.RebuildFrom) == 0 || state.GetRebuild() != nil:
		return nil
	case state != nil || c.node.GetClusterID() != 0:
		return fmt.Errorf("a rebuild needs an empty data directory, but %s belongs to a coordinator of the former group", c.node.DataDirectory)
	}
	for _, address := range c.config.RebuildFrom {
		// A peer has to say that it is empty: see checkPeersAreEmpty.
		if !slices.Contains(c.config.Peers, address) && rpc.IsListening(c.ctx, address) {
			return newFormerMemberError(address)
		}
	}
	return nil
}

func newFormerMemberError(address string) error {
	return fmt.Errorf("the former coordinator at %s is running; a rebuild is only for a group that has permanently lost its majority, and whose other members are stopped", address)
}

// checkPeersAreEmpty refuses Config.RebuildFrom if a peer is a former member.
func (c *coordinator) checkPeersAreEmpty(peers []membership.Peer) error {
	for _, p := range peers {
		if len(c.config.RebuildFrom) > 0 && p.IsUp && p.Identity.ClusterId != 0 && !slices.Contains(p.Identity.FounderNodeIds, c.node.GetID()) {
			return newFormerMemberError(p.Address)
		}
	}
	return nil
}

// getRebuildClusterID returns the Config.RebuildClusterID of this coordinator, or else that of a peer.
func (c *coordinator) getRebuildClusterID() uint64 {
	clusterID := c.config.RebuildClusterID
	for _, p := range c.peers.ListPeers() {
		clusterID = cmp.Or(clusterID, p.Identity.GetRebuildClusterId())
	}
	return clusterID
}

// getRebuildStoreCount returns the greatest Config.RebuildStoreCount of the coordinators.
func (c *coordinator) getRebuildStoreCount() int {
	storeCount := c.config.RebuildStoreCount
	for _, p := range c.peers.ListPeers() {
		storeCount = max(storeCount, int(p.Identity.GetRebuildStoreCount()))
	}
	return storeCount
}
