package coordinator

import (
	"github.com/cutwater/cutwater/internal/coordinator/membership"
	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/proto/pb"
)

// findCluster binds the node to a cluster, and returns its state, which is nil
// for a node that has to wait until the leader adds it.
func (c *coordinator) findCluster(state *pb.CoordinatorState) (_ *pb.CoordinatorState, err error) {
	clusterID := c.identity.Load().ClusterId
	var initialMemberIDs []uint64
	if clusterID == 0 {
		if initialMemberIDs, clusterID, err = c.peers.WaitForCluster(c.ctx); err != nil {
			return nil, err
		}
	}
	if initialMemberIDs != nil {
		state = metadata.NewInitialState(initialMemberIDs)
		if err := c.saveState(state); err != nil {
			return nil, err
		}
	}
	if err := c.node.JoinCluster(clusterID, 0); err != nil {
		return nil, err
	}
	c.publishIdentity(state)
	return state, c.peers.WaitForOwnCluster(c.ctx)
}

func (c *coordinator) publishIdentity(state *pb.CoordinatorState) {
	identity := &pb.IdentifyResponse{NodeId: c.node.GetID(), ClusterId: c.node.GetClusterID(), FounderNodeIds: state.GetFounderNodeIds()}
	if state != nil {
		identity.ClusterId = membership.DeriveClusterID(state.FounderNodeIds)
		if identity.StoreClusterId = identity.ClusterId; state.Rebuild != nil {
			identity.StoreClusterId = state.Rebuild.ClusterId
		}
	}
	c.identity.Store(identity)
}
