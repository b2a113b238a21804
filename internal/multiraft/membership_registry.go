package multiraft

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// The membership on a disk that was rolled back may be any earlier one, and so may that of
// each peer that it names. So a replica recovers only under a membership that a source outside
// its disk has confirmed. Two rules keep that source current:
//
//   - A leader appends nothing after a change until it has applied the change. So each replica
//     that acknowledges a later entry has stored the commit index of the change.
//   - With a CommitRegistry, a replica neither requests votes nor appends a proposal
//     under a membership that the source lacks.

// A MembershipSource returns, by group ID, a committed membership that is at least as new as
// any under which a quorum had formed before the call. It may omit a group for which it knows
// none. It fails only when the node stops.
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

// callMembershipSource passes the result to onDone, on the event loop.
func (g *Group) callMembershipSource(onDone func(current *pb.Membership)) {
	appliedVersion := g.membership.Version
	g.host.membershipRequests.submitRequest(g, g.id.Group, func(current *pb.Membership) {
		g.registeredVersion = max(g.registeredVersion, appliedVersion)
		onDone(current)
	})
}

// registerMembership reports whether a quorum may form under the applied membership.
// Otherwise it starts the registration, whose end marks the group as changed.
func (g *Group) registerMembership() (isRegistered bool) {
	if g.host.config.CommitRegistry == nil || g.host.config.MembershipSource == nil || g.registeredVersion >= g.membership.Version {
		return true
	}
	if !g.isRegisteringMembership {
		g.isRegisteringMembership = true
		g.callMembershipSource(func(*pb.Membership) {
			g.isRegisteringMembership = false
			g.releaseVoteRequests()
		})
	}
	return false
}

func (p *proposal) isMembershipChange() bool { return isChangeEntry(p.entry) }

// listAppendableProposals returns the prefix of the leader's queue that it may append now.
func (g *Group) listAppendableProposals() []*proposal {
	l := g.leadership
	if !g.registerMembership() || l.hasPendingChange {
		return nil
	}
	if index := slices.IndexFunc(l.queued, (*proposal).isMembershipChange); index >= 0 {
		return l.queued[:index+1]
	}
	return l.queued
}

// appendProposals passes Raft the proposals of listAppendableProposals.
func (g *Group) appendProposals(proposals []*proposal) {
	l, last := g.leadership, proposals[len(proposals)-1]
	endsWithChange, entries := last.isMembershipChange(), make([]*raftpb.Entry, len(proposals))
	for index, p := range proposals {
		g.appendChecksum(p.entry)
		entries[index] = p.entry
	}
	if g.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &g.id.Replica, Entries: entries}) != nil {
		return
	}
	l.appended, l.queued = append(l.appended, proposals...), slices.Delete(l.queued, 0, len(proposals))
	if done := last.done; endsWithChange {
		l.hasPendingChange = true
		// The result of a proposal follows the event that gives Raft its membership.
		last.done = func(err error) {
			g.post(func() { l.hasPendingChange = false })
			done(err)
		}
	}
}

// ReadCommittedMembership returns the newest membership that the replica has stored as
// committed, applied or not. It is for a state machine that rejects no change.
func (g *Group) ReadCommittedMembership() (membership *pb.Membership, err error) {
	var appliedIndex uint64
	g.host.call(func() {
		if membership, appliedIndex = g.membership, g.appliedIndex; g.isStopped {
			err = ErrStopped
		}
	})
	if err != nil {
		return nil, err
	}
	memberships, err := g.readMemberships(membership, appliedIndex, g.getLogState().HardState.Commit)
	if err != nil {
		return nil, err
	}
	return memberships[len(memberships)-1], nil
}

// readMemberships returns applied, the membership at appliedIndex, and its successors up to lastIndex.
func (g *Group) readMemberships(applied *pb.Membership, appliedIndex, lastIndex uint64) ([]*pb.Membership, error) {
	memberships := []*pb.Membership{applied}
	if lastIndex <= appliedIndex {
		return memberships, nil
	}
	entries, err := g.host.config.Log.GetEntries(g.id, appliedIndex+1, lastIndex+1, math.MaxUint64)
	for _, entry := range entries {
		if !isChangeEntry(entry) {
			continue
		}
		_, next, err := decodeMembershipChange(entry)
		if err != nil {
			return nil, err
		}
		if next.Version == memberships[len(memberships)-1].Version+1 {
			memberships = append(memberships, next)
		}
	}
	return memberships, err
}

// CommitMembership tells the replica of a membership that is committed. If the leader was lost
// before it announced that, the previous membership may have no quorum to commit it again.
func (g *Group) CommitMembership(committed *pb.Membership) {
	g.post(func() { g.commitRemoval(nonMemberReplicaID, committed) })
}
