package coordinator

import (
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/proto/pb"
)

// replaceLostPeers takes one step toward a group whose voters are the nodes that
// answer at the peer addresses.
func (l *leader) replaceLostPeers() {
	move := planPeerMove(l.replica.getMembership(), l.peers.listPeers(), l.GetClusterID(), l.IsLost)
	if move.FromNodeID != 0 || move.ToNodeID != 0 {
		move.PrepareChange = l.announceMembershipChange
		if _, err := l.replica.group.AdvanceMove(l.term, move); err != nil {
			l.Logger.Debug("coordinator was not replaced", "error", err)
		}
	}
}

// planPeerMove returns a move without nodes if there is nothing to change.
//
// While an address is down, a silent member may be the one that belongs there. But of more
// members than addresses, one belongs nowhere, and would raise the quorum. So one that was
// not last seen at any address is removed. If it returns after all, it is added again.
func planPeerMove(membership *pb.Membership, peers []peer, clusterID uint64, isLost func(nodeID uint64) bool) multiraft.Move {
	move := multiraft.Move{MinVoterCount: len(peers)}
	memberCount := len(membership.Members)
	for _, p := range peers {
		if member := membership.FindNode(p.identity.GetNodeId()); p.isUp && p.identity.ClusterId == clusterID && (member == nil || member.IsLearner) {
			move.ToNodeID = p.identity.NodeId
			if member == nil {
				memberCount++
			}
		}
	}
	for _, member := range membership.Members {
		if !isLost(member.NodeId) && (memberCount <= len(peers) || hasPeer(peers, member.NodeId)) {
			continue
		}
		// A lost learner goes first, since it has no bearing on the quorum.
		if member.IsLearner {
			return multiraft.Move{FromNodeID: member.NodeId}
		}
		if move.FromNodeID == 0 || !hasPeer(peers, member.NodeId) {
			move.FromNodeID = member.NodeId
		}
	}
	return move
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
