package membership

import (
	"slices"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Reconfigurer changes the members of the group in one term.
type Reconfigurer struct {
	term  *leadership.Term
	peers *PeerTracker
}

// NewReconfigurer returns the Reconfigurer of a term.
func NewReconfigurer(term *leadership.Term, peers *PeerTracker) *Reconfigurer {
	return &Reconfigurer{term: term, peers: peers}
}

// Run returns when the term ends.
func (r *Reconfigurer) Run() { rpc.Repeat(r.term.Context, PollInterval, r.advanceChange) }

// advanceChange takes one step toward a group whose voters are the nodes that
// answer at the peer addresses.
func (r *Reconfigurer) advanceChange() {
	var err error
	if move, pair := planPeerChange(r.term.State.GetMembership(), r.peers.ListPeers(), r.term.ClusterID, r.peers.isLost); pair != nil {
		err = r.term.Group.Resize(r.term.Number, pair, r.announceMembershipChange)
	} else if move.FromNodeID != 0 || move.ToNodeID != 0 {
		move.PrepareChange = r.announceMembershipChange
		_, err = r.term.Group.AdvanceMove(r.term.Number, move)
	}
	if err != nil {
		r.term.Logger.Debug("coordinator was not replaced", "error", err)
	}
}

// planPeerChange returns the next move, or a pair of nodes for Group.Resize. Between two even sizes
// the voters change in pairs, since an odd number of them tolerates no rollback.
func planPeerChange(membership *pb.Membership, peers []Peer, clusterID uint64, isLost func(nodeID uint64) bool) (move multiraft.Move, pair []uint64) {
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
func listJoiningNodes(membership *pb.Membership, peers []Peer, clusterID uint64) (nodeIDs []uint64) {
	for _, p := range peers {
		if member := membership.FindNode(p.Identity.GetNodeId()); p.IsUp && p.Identity.ClusterId == clusterID && (member == nil || member.IsLearner) {
			nodeIDs = append(nodeIDs, p.Identity.NodeId)
		}
	}
	return nodeIDs
}

// listLeavingNodes returns the members that are lost, or for which no address is left.
//
// While an address is down, a silent member may be the one that belongs there. But of more
// members than addresses, one belongs nowhere, and would raise the quorum. So one that was
// not last seen at any address is removed. If it returns after all, it is added again.
func listLeavingNodes(membership *pb.Membership, peers []Peer, clusterID uint64, isLost func(nodeID uint64) bool) (nodeIDs []uint64) {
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

// ListSurplusVoters returns the voters for which no address is left. Each address that has
// never answered stands for one of the voters that have not been seen.
func ListSurplusVoters(membership *pb.Membership, peers []Peer) (nodeIDs []uint64) {
	for _, member := range membership.Members {
		if !member.IsLearner && !hasPeer(peers, member.NodeId) {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	for _, p := range peers {
		if p.Identity == nil && len(nodeIDs) > 0 {
			nodeIDs = nodeIDs[1:]
		}
	}
	return nodeIDs
}
