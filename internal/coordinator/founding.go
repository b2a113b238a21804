package coordinator

import (
	"encoding/binary"
	"hash/fnv"
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// deriveClusterID lets the founders agree on an ID without a leader.
func deriveClusterID(founderNodeIDs []uint64) uint64 {
	hash := fnv.New64a()
	_ = binary.Write(hash, binary.BigEndian, founderNodeIDs)
	return hash.Sum64() | 1
}

// findCluster binds the node to a cluster, and returns its state, which is nil
// for a node that has to wait until the leader adds it.
//
// A cluster is founded only when every peer answers and none has a cluster, so a
// coordinator whose disk was wiped joins as a new member and founds nothing.
func (c *coordinator) findCluster(state *pb.CoordinatorState) (*pb.CoordinatorState, error) {
	clusterID := c.identity.Load().ClusterId
	for clusterID == 0 {
		if err := rpc.Sleep(c.ctx, startupPollInterval/5); err != nil {
			return nil, err
		}
		peers := c.peers.listPeers()
		if err := c.checkPeersAreEmpty(peers); err != nil {
			return nil, err
		}
		var founders []uint64
		if founders, clusterID = chooseCluster(c.GetID(), peers); founders != nil {
			state = &pb.CoordinatorState{
				AppliedTerm: multiraft.InitialPosition.Term, AppliedIndex: multiraft.InitialPosition.Index,
				Membership: pb.NewMembership(founders), FounderNodeIds: founders, Directory: &pb.Directory{},
			}
			if slices.ContainsFunc(peers, func(p peer) bool { return p.isUp && p.identity.IsRebuilt }) {
				state.Rebuild = &pb.Rebuild{}
			}
			if err := c.saveState(state); err != nil {
				return nil, err
			}
		}
	}
	if err := c.JoinCluster(clusterID); err != nil {
		return nil, err
	}
	c.publishIdentity(state)
	return state, c.waitForOwnCluster()
}

// waitForOwnCluster returns once a majority of the peers belong to this node's
// cluster, and fails if a majority belong to another. The disk of a cluster with one
// coordinator would otherwise elect itself, and serve that cluster's timestamps.
func (c *coordinator) waitForOwnCluster() error {
	for {
		peers, peerCounts := c.peers.listPeers(), map[uint64]int{}
		for _, p := range peers {
			clusterID := p.identity.GetClusterId()
			if peerCounts[clusterID]++; clusterID != 0 && peerCounts[clusterID] > len(peers)/2 {
				return c.JoinCluster(clusterID)
			}
		}
		if err := rpc.Sleep(c.ctx, startupPollInterval/5); err != nil {
			return err
		}
	}
}

// chooseCluster returns zero if it is too early to tell, and the founders if this
// node is one of them.
func chooseCluster(nodeID uint64, peers []peer) (founders []uint64, clusterID uint64) {
	peerCounts := map[uint64]int{}
	for _, p := range peers {
		if !p.isUp {
			continue
		}
		clusterID := p.identity.ClusterId
		if slices.Contains(p.identity.FounderNodeIds, nodeID) {
			return p.identity.FounderNodeIds, clusterID
		}
		if peerCounts[clusterID]++; clusterID != 0 && peerCounts[clusterID] > len(peers)/2 {
			return nil, clusterID
		}
		founders = append(founders, p.identity.NodeId)
	}
	if peerCounts[0] < len(peers) {
		return nil, 0
	}
	slices.Sort(founders)
	return founders, deriveClusterID(founders)
}
