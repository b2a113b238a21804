package coordinator

import (
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/proto/pb"
)

// replaceLostPeers takes one step toward a group whose voters are the nodes that
// answer at the peer addresses.
func (l *leader) replaceLostPeers() {
	var err error
	if move, pair := planPeerChange(l.replica.getMembership(), l.peers.listPeers(), l.GetClusterID(), l.IsLost); pair != nil {
		err = l.replica.group.Resize(l.term, pair, l.announceMembershipChange)
	} else if move.FromNodeID != 0 || move.ToNodeID != 0 {
		move.PrepareChange = l.announceMembershipChange
		_, err = l.replica.group.AdvanceMove(l.term, move)
	}
	if err != nil {
		l.Logger.Debug("coordinator was not replaced", "error", err)
	}
}

// planPeerChange returns the next move, or a pair of nodes for Group.Resize. Between two even sizes
// the voters change in pairs, since an odd number of them tolerates no rollback.
func planPeerChange(membership *pb.Membership, peers []peer, clusterID uint64, isLost func(nodeID uint64) bool) (move multiraft.Move, pair []uint64) {
	joining, leaving := listJoiningNodes(membership, peers, clusterID), listLeavingNodes(membership, peers, clusterID, isLost)
	move.MinVoterCount = len(peers)
	if len(joining) > 0 {
		move.ToNodeID = joining[len(joining)-1]
	}
	for _, nodeID := range leaving {
		// A lost learner goes first, since it has no bearing on the quorum.
		if membership.FindNode(nodeID).IsLearner {
			return multiraft.Move{FromNodeID: nodeID}, nil
		}
		if move.FromNodeID == 0 || !hasPeer(peers, nodeID) {
			move.FromNodeID = nodeID
		}
	}
	newIndex := slices.IndexFunc(joining, func(nodeID uint64) bool { return membership.FindNode(nodeID) == nil })
	switch voterCount := membership.CountVoters(); {
	case !membership.ToleratesRollback() || len(peers)%2 == 1:
		return move, nil
	case membership.IsJoint():
	case len(joining) > 0 && len(leaving) > 0:
		move.MinVoterCount = voterCount
		return move, nil
	case newIndex >= 0:
		return multiraft.Move{ToNodeID: joining[newIndex]}, nil
	case len(joining) >= 2:
		pair = joining[:2]
	case len(leaving) >= 2 && voterCount > len(peers):
		pair = leaving[:2]
	}
	return multiraft.Move{}, pair
}

// listJoiningNodes returns the nodes of the cluster that answer at an address, and are no voters.
func listJoiningNodes(membership *pb.Membership, peers []peer, clusterID uint64) (nodeIDs []uint64) {
	for _, p := range peers {
		if member := membership.FindNode(p.identity.GetNodeId()); p.isUp && p.identity.ClusterId == clusterID && (member == nil || member.IsLearner) {
			nodeIDs = append(nodeIDs, p.identity.NodeId)
		}
	}
	return nodeIDs
}

// listLeavingNodes returns the members that are lost, or for which no address is left.
//
// While an address is down, a silent member may be the one that belongs there. But of more
// members than addresses, one belongs nowhere, and would raise the quorum. So one that was
// not last seen at any address is removed. If it returns after all, it is added again.
func listLeavingNodes(membership *pb.Membership, peers []peer, clusterID uint64, isLost func(nodeID uint64) bool) (nodeIDs []uint64) {
	memberCount := len(membership.Members)
	for _, nodeID := range listJoiningNodes(membership, peers, clusterID) {
		if membership.FindNode(nodeID) == nil {
			memberCount++
		}
	}
	for _, member := range membership.Members {
		if isLost(member.NodeId) || (memberCount > len(peers) && !hasPeer(peers, member.NodeId)) {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

// hasPeer reports whether a node gave the last answer at one of the addresses.
func hasPeer(peers []peer, nodeID uint64) bool {
	return slices.ContainsFunc(peers, func(p peer) bool { return p.identity.GetNodeId() == nodeID })
}

// listSurplusVoters returns the voters for which no address is left. Each address that has
// never answered stands for one of the voters that have not been seen.
func listSurplusVoters(membership *pb.Membership, peers []peer) (nodeIDs []uint64) {
	for _, member := range membership.Members {
		if !member.IsLearner && !hasPeer(peers, member.NodeId) {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	for _, p := range peers {
		if p.identity == nil && len(nodeIDs) > 0 {
			nodeIDs = nodeIDs[1:]
		}
	}
	return nodeIDs
}

// getMaxPeerCount returns the length of the longest list of addresses that a running
// coordinator has. The lists differ while the group is being resized.
func (c *coordinator) getMaxPeerCount() int {
	peerCount := len(c.config.Peers)
	for _, p := range c.peers.listPeers() {
		if p.isUp {
			peerCount = max(peerCount, len(p.identity.PeerAddresses))
		}
	}
	return peerCount
}
