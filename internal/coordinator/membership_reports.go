package coordinator

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

// An old copy of a coordinator, started with its old address list, may find only retired
// members and empty nodes there. They hold what they would hold if the group had never moved.
// But each store keeps the newest version of the group's membership that a member has told it,
// and while it finds no leader it sends its heartbeats to every coordinator of its list.

var errFormerMembership = errors.New("the stores know a later membership of the coordinators, so this data directory is an old copy or that of a retired member; " +
	"start the current members with their --coordinators or, if their disks are lost, rebuild the group with --rebuild-from and --accept-data-loss")

// membershipReports is what the stores have told this process about its group.
type membershipReports struct {
	// groups has the last *pb.CoordinatorGroup, which may be nil, of each store's node ID.
	groups sync.Map
	// wait is why checkMembershipWithStores has last failed, and nil after a success.
	wait atomic.Pointer[pb.RecoveryWait]
}

// describeGroup returns the applied membership in the form that stores keep.
func (r *replica) describeGroup() *pb.CoordinatorGroup {
	return &pb.CoordinatorGroup{
		ClusterId: r.coordinator.getKnownStoreClusterID(), Generation: r.getRebuild().GetGeneration(), MembershipVersion: r.getMembership().Version,
	}
}

// attachGroup adds the result of describeGroup to the refusal of a heartbeat, whose sender may
// not have the leader's address.
func (c *coordinator) attachGroup(refusal error) error {
	if r := c.replica.Load(); r != nil {
		if detailed, err := status.Convert(refusal).WithDetails(r.describeGroup()); err == nil {
			return detailed.Err()
		}
	}
	return refusal
}

// getReportedVersion returns the membership version in reported, or zero if that is of another group.
func (r *replica) getReportedVersion(reported *pb.CoordinatorGroup) uint64 {
	if own := r.describeGroup(); reported.GetClusterId() != own.ClusterId || reported.GetGeneration() != own.Generation {
		return 0
	}
	return reported.GetMembershipVersion()
}

// checkReportedGroup stops the node if it leads under an earlier membership than a store knows.
func (l *leader) checkReportedGroup(reported *pb.CoordinatorGroup) error {
	version := l.replica.getReportedVersion(reported)
	if version <= l.replica.getMembership().Version {
		return nil
	}
	// A deposed leader is behind too.
	if err := l.confirm(); err != nil || version <= l.replica.getMembership().Version {
		return err
	}
	l.Fail(errFormerMembership)
	return errNotLeader
}

// checkMembershipWithStores reports whether a replica may recover under the newer of its own
// membership and peerMembership, which may be nil and which no leader has confirmed.
func (c *coordinator) checkMembershipWithStores(peerMembership *pb.Membership) bool {
	r := c.replica.Load()
	if r == nil {
		return false
	}
	select {
	case <-r.group.Replayed():
	default:
		return false
	}
	membership := r.getMembership()
	if peerMembership.GetVersion() > membership.Version {
		membership = peerMembership
	}
	wait := c.findStoreWait(r, membership)
	c.membershipReports.wait.Store(wait)
	return wait == nil
}

// findStoreWait returns nil if no store contradicts membership, and enough stores have reported.
func (c *coordinator) findStoreWait(r *replica, membership *pb.Membership) *pb.RecoveryWait {
	hasReported, isChanging := map[uint64]bool{}, false
	for nodeID, value := range c.membershipReports.groups.Range {
		group := value.(*pb.CoordinatorGroup)
		version := r.getReportedVersion(group)
		isChanging = isChanging || (group.GetIsChanging() && version == membership.Version)
		// The members that are left need not know that the last change was committed, unless the next has begun.
		if version > membership.Version+1 || (version > membership.Version && group.IsChanging) {
			return &pb.RecoveryWait{MissingNode: pb.MissingCurrentCoordinators, Remedy: errFormerMembership.Error()}
		}
		hasReported[nodeID.(uint64)] = true
	}
	peers := c.peers.listPeers()
	isAbsent := func(member *pb.Member) bool { return member.NodeId != c.GetID() && !hasPeer(peers, member.NodeId) }
	hasAbsentVoter := slices.ContainsFunc(membership.Members, func(member *pb.Member) bool { return !member.IsLearner && isAbsent(member) })
	// With Config.LostPeers, the operator states that this disk is no old copy.
	if !hasAbsentVoter || len(c.config.LostPeers) > 0 {
		return nil
	}
	// A quorum of stores that have not reported may have followed a later membership alone.
	missingNames := r.listStoresOfSilentShard(hasReported, func(shard *pb.Membership) bool {
		return shard.HasMajorityOfAnySet(func(member *pb.Member) bool { return !hasReported[member.NodeId] })
	})
	for _, member := range membership.Members {
		// A learner replaces a voter in two versions, of which only the first is announced.
		if isChanging && member.IsLearner && isAbsent(member) {
			missingNames = append(missingNames, "coordinator "+formatNodeID(member.NodeId))
		}
	}
	if len(missingNames) == 0 {
		return nil
	}
	return &pb.RecoveryWait{
		MissingNode: strings.Join(missingNames, ","),
		Remedy:      c.describeDeclareLost(c.chooseAddressToDeclareLost(peers, membership)),
	}
}

// listStoresOfSilentShard returns the names of the voters that have not reported and are not lost,
// of the first shard that has any and for whose membership lacksReports holds.
func (r *replica) listStoresOfSilentShard(hasReported map[uint64]bool, lacksReports func(*pb.Membership) bool) []string {
	stores := r.getDirectory().GetStores()
	for _, shard := range r.listShards(nil, math.MaxInt) {
		var silentNames []string
		for _, member := range shard.Membership.Members {
			if member.IsLearner || hasReported[member.NodeId] {
				continue
			}
			if store := findStore(stores, member.NodeId); store != nil && !store.IsLost {
				silentNames = append(silentNames, store.Name)
			}
		}
		if len(silentNames) > 0 && lacksReports(shard.Membership) {
			return silentNames
		}
	}
	return nil
}

// chooseAddressToDeclareLost returns that of another peer, and prefers one whose node is no member.
func (c *coordinator) chooseAddressToDeclareLost(peers []peer, membership *pb.Membership) (address string) {
	for _, p := range peers {
		if p.address != c.AdvertiseAddress && (address == "" || membership.FindNode(p.identity.GetNodeId()) == nil) {
			address = p.address
		}
	}
	return address
}
