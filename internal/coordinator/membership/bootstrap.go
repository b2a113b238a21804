package membership

import (
	"context"
	"encoding/binary"
	"hash/fnv"
	"slices"

	"github.com/cutwater/cutwater/internal/network/rpc"
)

// DeriveClusterID lets the initial members agree on an ID without a leader.
func DeriveClusterID(founderNodeIDs []uint64) uint64 {
	hash := fnv.New64a()
	_ = binary.Write(hash, binary.BigEndian, founderNodeIDs)
	return hash.Sum64() | 1
}

// WaitForCluster returns the cluster that an empty node joins, and the initial members if it is one
// of them.
//
// A cluster is bootstrapped only when every peer answers and none has a cluster, so a
// coordinator whose disk was wiped joins as a new member.
func (t *PeerTracker) WaitForCluster(ctx context.Context) (initialMemberIDs []uint64, clusterID uint64, err error) {
	wait := newStartupWait(t.node)
	defer wait.clearCause()
	for clusterID == 0 {
		if err := rpc.Sleep(ctx, startupPollInterval/5); err != nil {
			return nil, 0, err
		}
		peers := t.ListPeers()
		if initialMemberIDs, clusterID = selectCluster(t.node.GetID(), peers); clusterID == 0 {
			wait.reportCause(describeClusterWait(peers))
		}
	}
	return initialMemberIDs, clusterID, nil
}

// WaitForOwnCluster returns once findPeerCluster finds this node's cluster, and fails if it finds
// another. The disk of a cluster with one coordinator would otherwise elect itself, and serve that
// cluster's timestamps.
func (t *PeerTracker) WaitForOwnCluster(ctx context.Context) error {
	wait := newStartupWait(t.node)
	defer wait.clearCause()
	for {
		peers := t.ListPeers()
		if clusterID := findPeerCluster(peers, len(t.config.Addresses)); clusterID != 0 {
			return t.node.JoinCluster(clusterID, 0)
		}
		wait.reportCause(describeClusterWait(peers))
		if err := rpc.Sleep(ctx, startupPollInterval/5); err != nil {
			return err
		}
	}
}

// findPeerCluster returns the cluster of a majority of addressCount addresses, or zero. Half of them
// suffice if no peer has another cluster, so that a group can double its size. For one of two, the
// other must have responded, since a single directory may be that of any cluster.
func findPeerCluster(peers []Peer, addressCount int) uint64 {
	peerCounts, runningCount := map[uint64]int{}, 0
	for _, p := range peers {
		if p.IsUp {
			runningCount++
		}
		if clusterID := p.Identity.GetClusterId(); clusterID != 0 {
			peerCounts[clusterID]++
		}
	}
	for clusterID, peerCount := range peerCounts {
		if 2*peerCount > addressCount || (2*peerCount == addressCount && (peerCount > 1 || runningCount == addressCount) && len(peerCounts) == 1) {
			return clusterID
		}
	}
	return 0
}

// selectCluster returns zero if it is too early to tell, and the initial members if this
// node is one of them.
func selectCluster(nodeID uint64, peers []Peer) (initialMemberIDs []uint64, clusterID uint64) {
	running := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return !p.IsUp })
	for _, p := range running {
		if slices.Contains(p.Identity.FounderNodeIds, nodeID) {
			return p.Identity.FounderNodeIds, p.Identity.ClusterId
		}
		if p.Identity.ClusterId == 0 {
			initialMemberIDs = append(initialMemberIDs, p.Identity.NodeId)
		}
	}
	if len(initialMemberIDs) < len(peers) {
		return nil, findPeerCluster(running, len(peers))
	}
	slices.Sort(initialMemberIDs)
	return initialMemberIDs, DeriveClusterID(initialMemberIDs)
}
