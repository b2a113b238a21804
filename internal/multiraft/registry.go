package multiraft

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// A CommitRegistry durably applies each request as pb.ShardCommit.Admits decides, and returns, in
// the same order, the records that it then holds. A request without a term only reads. Calls
// may be concurrent. It fails only when the node stops.
type CommitRegistry func(requests []*pb.CommitRegistration) ([]*pb.ShardCommit, error)

// A MembershipSource returns, by group ID, a committed membership that is at least as new as
// any under which a quorum had formed before the call. It may omit a group for which it knows
// none. Calls may be concurrent. It fails only when the node stops.
type MembershipSource func(groupIDs []uint64) (map[uint64]*pb.Membership, error)

// NewFinalMembership returns what a MembershipSource reports for a group that no longer
// exists. No replica recovers under it.
func NewFinalMembership() *pb.Membership { return &pb.Membership{Version: math.MaxUint64} }

func (h *Host) fetchMemberships(groupIDs []uint64) ([]*pb.Membership, error) {
	membershipsByGroupID, err := h.config.MembershipSource(slices.Clone(groupIDs))
	memberships := make([]*pb.Membership, len(groupIDs))
	for index, groupID := range groupIDs {
		memberships[index] = membershipsByGroupID[groupID]
	}
	return memberships, err
}

func (g *Group) submitRegistryRequests(ready *replica.Ready) {
	for _, request := range ready.RegistryRequests {
		requests := g.host.commitReads
		if request.Registration.IsWrite() {
			requests = g.host.commitRequests
		}
		requests.submitRequest(g, request.Registration, request.OnDone)
	}
	for _, onDone := range ready.MembershipRequests {
		g.host.membershipRequests.submitRequest(g, g.id.Group, onDone)
	}
}

// CheckRegistry fails while a call to Config.CommitRegistry, which must be set, is overdue. It does not block.
func (h *Host) CheckRegistry() error {
	if age := max(h.commitRequests.getLongestCallAge(), h.commitReads.getLongestCallAge()); age >= timing.StallTimeout {
		return fmt.Errorf("a call to the coordinators' commit registry has been pending for %s", age.Round(time.Second))
	}
	return nil
}
