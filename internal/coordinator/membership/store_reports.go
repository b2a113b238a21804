package membership

import (
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/proto/pb"
)

// An old copy of a coordinator, started with its old address list, may find only retired
// members and empty nodes there. They hold what they would hold if the group had never moved.
// But each store keeps the newest version of the group's membership that a member has told it,
// and while it finds no leader it sends its heartbeats to every coordinator of its list.

var errFormerMembership = errors.New("the stores know a later membership of the coordinators, so this data directory is an old copy or that of a retired member; " +
	"start the current members with their --coordinators or, if their disks are lost, " + pb.RecoveryAdvice)

// RecordHeartbeat takes what a store knows about the group.
func (r *Recovery) RecordHeartbeat(request *pb.HeartbeatRequest) {
	r.reportedGroups.Store(request.Store.GetNodeId(), request.CoordinatorGroup)
}

// CheckReportedGroup stops the node if it leads under an earlier membership than a store knows.
func CheckReportedGroup(term *leadership.Term, reported *pb.CoordinatorGroup) error {
	version := getReportedVersion(term.State, reported)
	if version <= term.State.GetMembership().Version {
		return nil
	}
	// A deposed leader is behind too.
	if err := term.ConfirmLeadership(); err != nil || version <= term.State.GetMembership().Version {
		return err
	}
	term.Fail(errFormerMembership)
	return leadership.ErrNotLeader
}

// getReportedVersion returns the membership version in reported, or zero if that is of another group.
func getReportedVersion(state *metadata.State, reported *pb.CoordinatorGroup) uint64 {
	if own := state.DescribeGroup(); reported.GetClusterId() != own.ClusterId || reported.GetGeneration() != own.Generation {
		return 0
	}
	return reported.GetMembershipVersion()
}

// checkMembershipWithStores reports whether a replica may recover under the newer of its own
// membership and peerMembership, which may be nil and which no leader has confirmed.
func (r *Recovery) checkMembershipWithStores(peerMembership *pb.Membership) bool {
	replica := r.getReplica()
	if replica == nil {
		return false
	}
	select {
	case <-replica.Group.Replayed():
	default:
		return false
	}
	membership := replica.State.GetMembership()
	if peerMembership.GetVersion() > membership.Version {
		membership = peerMembership
	}
	wait := r.findStoreWait(replica.State, membership)
	r.storeWait.Store(wait)
	return wait == nil
}

// findStoreWait returns nil if no store contradicts membership, and enough stores have reported.
func (r *Recovery) findStoreWait(state *metadata.State, membership *pb.Membership) *pb.RecoveryWait {
	hasReported, isChanging := map[uint64]bool{}, false
	for nodeID, value := range r.reportedGroups.Range {
		group := value.(*pb.CoordinatorGroup)
		version := getReportedVersion(state, group)
		isChanging = isChanging || (group.GetIsChanging() && version == membership.Version)
		// The members that are left need not know that the last change was committed, unless the next has begun.
		if version > membership.Version+1 || (version > membership.Version && group.IsChanging) {
			return &pb.RecoveryWait{MissingNode: pb.MissingCurrentCoordinators, Remedy: errFormerMembership.Error()}
		}
		hasReported[nodeID.(uint64)] = true
	}
	peers := r.peers.ListPeers()
	isAbsent := func(member *pb.Member) bool { return member.NodeId != r.node.GetID() && !hasPeer(peers, member.NodeId) }
	hasAbsentVoter := slices.ContainsFunc(membership.Members, func(member *pb.Member) bool { return !member.IsLearner && isAbsent(member) })
	// With Config.LostAddresses, the operator states that this disk is no old copy.
	if !hasAbsentVoter || len(r.peers.config.LostAddresses) > 0 {
		return nil
	}
	// A quorum of stores that have not reported may have followed a later membership alone.
	missingNames := listUnreportedVoters(state, hasReported, func(shard *pb.Membership) bool {
		return shard.HasMajorityOfAnySet(func(member *pb.Member) bool { return !hasReported[member.NodeId] })
	})
	for _, member := range membership.Members {
		// A learner replaces a voter in two versions, of which only the first is announced.
		if isChanging && member.IsLearner && isAbsent(member) {
			missingNames = append(missingNames, "coordinator "+metadata.FormatNodeID(member.NodeId))
		}
	}
	if len(missingNames) == 0 {
		return nil
	}
	return &pb.RecoveryWait{
		MissingNode: strings.Join(missingNames, ","),
		Remedy:      r.describeDeclareLost(r.chooseAddressToDeclareLost(peers, membership)),
	}
}

// listUnreportedVoters returns the names of the voters that have not reported and are not lost,
// of the first shard that has any and for whose membership lacksReports holds.
func listUnreportedVoters(state *metadata.State, hasReported map[uint64]bool, lacksReports func(*pb.Membership) bool) []string {
	stores := state.GetDirectory().GetStores()
	for _, shard := range state.ListShards(nil, math.MaxInt) {
		var unreportedNames []string
		for _, member := range shard.Membership.Members {
			if member.IsLearner || hasReported[member.NodeId] {
				continue
			}
			if store := metadata.FindStore(stores, member.NodeId); store != nil && !store.IsLost {
				unreportedNames = append(unreportedNames, store.Name)
			}
		}
		if len(unreportedNames) > 0 && lacksReports(shard.Membership) {
			return unreportedNames
		}
	}
	return nil
}

// chooseAddressToDeclareLost returns that of another peer, and prefers one whose node is no member.
func (r *Recovery) chooseAddressToDeclareLost(peers []Peer, membership *pb.Membership) (address string) {
	for _, p := range peers {
		if p.Address != r.node.AdvertiseAddress && (address == "" || membership.FindNode(p.Identity.GetNodeId()) == nil) {
			address = p.Address
		}
	}
	return address
}
