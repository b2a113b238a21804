package membership

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/proto/pb"
)

const lostQuorumRemedy = "start the former coordinators with their data directories or, " +
	"if half or more of those are lost, " +
	pb.RecoveryAdvice

// isEmpty reports whether a node that has never been a member responds at the address.
func (p Peer) isEmpty() bool { return p.IsUp && len(p.Identity.FounderNodeIds) == 0 }

// joinAddresses lists those of the peers that match.
func joinAddresses(peers []Peer, matches func(Peer) bool) string {
	var addresses []string
	for _, p := range peers {
		if matches(p) {
			addresses = append(addresses, p.Address)
		}
	}
	return strings.Join(addresses, ",")
}

// describeClusterWait says why peers show no cluster to bootstrap or to join.
func describeClusterWait(peers []Peer) string {
	if addresses := joinAddresses(peers, func(p Peer) bool { return !p.IsUp }); addresses != "" {
		return fmt.Sprintf("the coordinator waits for %s of its --coordinators, which do not respond; start them", addresses)
	}
	if addresses := joinAddresses(peers, Peer.isEmpty); addresses != "" {
		return fmt.Sprintf("no cluster has enough of --coordinators, of which %s are empty; to grow a group, at most double its list; otherwise %s", addresses, lostQuorumRemedy)
	}
	return "the nodes of --coordinators belong to different clusters; correct the list, or start each node with the data directory of the same cluster"
}

// ListQuorumWaits returns a wait if so many addresses have empty nodes that the rest cannot have a
// quorum of the voters. An empty node does not know the voters, and repeats the wait of a peer.
func (r *Recovery) ListQuorumWaits() []*pb.RecoveryWait {
	peers, replica := r.peers.ListPeers(), r.getReplica()
	if replica == nil {
		for _, p := range peers {
			isQuorumWait := func(wait *pb.RecoveryWait) bool { return wait.MissingNode == pb.MissingCoordinatorQuorum }
			if index := slices.IndexFunc(p.Identity.GetRecoveryWaits(), isQuorumWait); p.IsUp && !p.isEmpty() && p.Address != r.node.AdvertiseAddress && index >= 0 {
				return []*pb.RecoveryWait{r.newQuorumWait(p.Identity.RecoveryWaits[index].Remedy)}
			}
		}
		return nil
	}
	membership := replica.State.GetMembership()
	// A founder is empty until it has heard of the cluster.
	isEmpty := func(p Peer) bool { return p.isEmpty() && membership.FindNode(p.Identity.NodeId) == nil }
	emptyAddresses := joinAddresses(peers, isEmpty)
	otherCount := len(slices.DeleteFunc(peers, isEmpty)) + len(r.peers.listUnlistedAddresses())
	if emptyAddresses == "" || replica.Group.GetLeaderNodeID() != 0 || 2*otherCount > membership.GetVoterSetSize() {
		return nil
	}
	return []*pb.RecoveryWait{r.newQuorumWait(fmt.Sprintf("the nodes at %s are empty, and the others are no majority; %s", emptyAddresses, lostQuorumRemedy))}
}

func (r *Recovery) newQuorumWait(remedy string) *pb.RecoveryWait {
	return &pb.RecoveryWait{WaitingNode: r.node.Name, MissingNode: pb.MissingCoordinatorQuorum, ReplicaCount: 1, Remedy: remedy}
}
