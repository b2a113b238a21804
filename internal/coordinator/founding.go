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

// waitForOwnCluster returns once findPeerCluster finds this node's cluster, and fails if it finds
// another. The disk of a cluster with one coordinator would otherwise elect itself, and serve that
// cluster's timestamps.
func (c *coordinator) waitForOwnCluster() error {
	for {
		if clusterID := findPeerCluster(c.peers.listPeers(), len(c.config.Peers)); clusterID != 0 {
			return c.JoinCluster(clusterID)
		}
		if err := rpc.Sleep(c.ctx, startupPollInterval/5); err != nil {
			return err
		}
	}
}

// findPeerCluster returns the cluster of a majority of addressCount addresses, or zero. Half of four
// or more suffice if no peer has another cluster, so that a group can double its size.
func findPeerCluster(peers []peer, addressCount int) uint64 {
	peerCounts := map[uint64]int{}
	for _, p := range peers {
		if clusterID := p.identity.GetClusterId(); clusterID != 0 {
			peerCounts[clusterID]++
		}
	}
	for clusterID, peerCount := range peerCounts {
		if 2*peerCount > addressCount || (2*peerCount == addressCount && peerCount > 1 && len(peerCounts) == 1) {
			return clusterID
		}
	}
	return 0
}

// chooseCluster returns zero if it is too early to tell, and the founders if this
// node is one of them.
func chooseCluster(nodeID uint64, peers []peer) (founders []uint64, clusterID uint64) {
	running := slices.DeleteFunc(slices.Clone(peers), func(p peer) bool { return !p.isUp })
	for _, p := range running {
		if slices.Contains(p.identity.FounderNodeIds, nodeID) {
			return p.identity.FounderNodeIds, p.identity.ClusterId
		}
		if p.identity.ClusterId == 0 {
			founders = append(founders, p.identity.NodeId)
		}
	}
	if len(founders) < len(peers) {
		return nil, findPeerCluster(running, len(peers))
	}
	slices.Sort(founders)
	return founders, deriveClusterID(founders)
}
