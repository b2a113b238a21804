package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/internal/nonce"
	"github.com/cutwater/cutwater/proto/pb"
)

// Any number of replicas can be rolled back without a sign of it on their nodes. So an entry commits
// only once a quorum has it, and a registry outside the group has its position. The registry gives
// each term to one candidate, whose log must reach that position, and then refuses the positions of
// earlier terms. test/model/model_registry.pml checks the rules.

// A CommitRegistry durably applies each request as pb.ShardCommit.Admits decides, and returns, in
// the same order, the records that it then holds. A request without a term only reads. It fails
// only when the node stops.
type CommitRegistry func(requests []*pb.CommitRegistration) ([]*pb.ShardCommit, error)

// registryGate keeps acknowledgements from a leader's Raft until their position is registered, and
// confirmations from their callers until the registry has been read.
type registryGate struct {
	// acknowledged has the greatest index of each replica in this term.
	acknowledged  map[uint64]uint64
	releasedIndex uint64
	// registered is the last position that the leader has registered, or else that before its term.
	registered    raftlog.Position
	isRegistering bool
	// isReading is set while a read of the registry for the confirmations is in flight.
	isReading bool
}

// candidacy is the state of a replica's last registration as a candidate.
type candidacy struct {
	term                      uint64
	isRegistering, isAdmitted bool
}

// callCommitRegistry registers a commit of index by holders or, if index is zero, a candidacy.
func (g *Group) callCommitRegistry(term, index uint64, previous raftlog.Position, holders []*pb.Member, onDone func(stored *pb.ShardCommit, isAdmitted bool)) {
	registration := &pb.CommitRegistration{
		ShardId: g.id.Group, Nonce: nonce.New(), Term: term, Index: index, PreviousTerm: previous.Term, PreviousIndex: previous.Index, Holders: holders,
		Checksum: g.findChecksum(raftlog.Position{Term: term, Index: index}),
	}
	g.host.commitRequests.submitRequest(g, registration, func(stored *pb.ShardCommit) { onDone(stored, stored.IsResultOf(registration)) })
}

func (g *Group) newRegistryGate() registryGate {
	last := g.getLogState().Last
	return registryGate{acknowledged: map[uint64]uint64{}, releasedIndex: last.Index, registered: last}
}

// stepMessage gives Raft a message of a replica, this one included, unless the registryGate holds it.
func (g *Group) stepMessage(message *raftpb.Message) {
	l := g.leadership
	if l != nil && g.host.config.CommitRegistry != nil && message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetTerm() == l.term {
		from := message.GetFrom()
		l.gate.acknowledged[from] = max(l.gate.acknowledged[from], message.GetIndex())
		if message.GetIndex() > l.gate.releasedIndex && isVoter(g.membership.FindReplica(from)) {
			return
		}
	}
	if g.host.config.CommitRegistry != nil && message.GetType() == raftpb.MsgVoteResp && message.GetFrom() == g.id.Replica && g.membership.CountVoters() == 1 {
		// Raft sends no request to a sole voter, which would win without a registered candidacy.
		last := g.getLogState().Last
		g.send(&pb.RaftMessage{To: g.id.Replica, Type: int32(raftpb.MsgVote), Term: message.GetTerm(), LogTerm: last.Term, Index: last.Index})
		return
	}
	// The only errors are for messages that Raft ignores.
	_ = g.node.Step(message)
}

// grantOwnVote elects a sole voter, whose candidacy for term is registered.
func (g *Group) grantOwnVote(term uint64) {
	_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: &g.id.Replica, Term: &term})
}

// advanceGate registers what a quorum has acknowledged.
func (g *Group) advanceGate() {
	l := g.leadership
	if l == nil || g.host.config.CommitRegistry == nil || l.gate.isRegistering {
		return
	}
	if index := g.membership.GetQuorumValue(func(member *pb.Member) uint64 { return l.gate.acknowledged[member.ReplicaId] }); index > l.gate.releasedIndex {
		g.registerCommit(index)
	}
}

// releaseAcknowledgements lets Raft commit the entries up to index.
func (g *Group) releaseAcknowledgements(index uint64) {
	l := g.leadership
	previousIndex := l.gate.releasedIndex
	if index <= previousIndex {
		return
	}
	l.gate.releasedIndex = index
	for _, member := range g.membership.Members {
		if acknowledged := l.gate.acknowledged[member.ReplicaId]; acknowledged > previousIndex {
			_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &member.ReplicaId, Term: &l.term, Index: new(min(acknowledged, index))})
		}
	}
}

func (g *Group) registerCommit(index uint64) {
	l := g.leadership
	holders := slices.DeleteFunc(slices.Clone(g.membership.Members), func(member *pb.Member) bool { return l.gate.acknowledged[member.ReplicaId] < index })
	l.gate.isRegistering = true
	g.callCommitRegistry(l.term, index, l.gate.registered, holders, func(stored *pb.ShardCommit, isAdmitted bool) {
		switch {
		case g.leadership != l:
		case isAdmitted:
			l.gate.isRegistering, l.gate.registered = false, raftlog.Position{Term: l.term, Index: index}
			g.releaseAcknowledgements(index)
		default:
			g.handleRefusedLeader(stored)
		}
	})
}

// RenewCommitRegistrations has each leader register its last commit, for a CommitRegistry that has
// lost its records. It skips a leader whose registration is in flight, and does not wait.
func (h *Host) RenewCommitRegistrations() {
	h.visitLeaders(func(g *Group) {
		if gate := &g.leadership.gate; !gate.isRegistering {
			g.registerCommit(gate.releasedIndex)
		}
	})
}

// visitLeaders calls visit on the event loop for each group that has committed in a term that it leads.
func (h *Host) visitLeaders(visit func(*Group)) {
	h.events.Push(func() {
		for _, g := range h.groups {
			if g.leadership != nil && g.leadership.hasCommittedInTerm {
				visit(g)
			}
		}
	})
}

// handleRefusedLeader ends a leadership that stored contradicts.
func (g *Group) handleRefusedLeader(stored *pb.ShardCommit) {
	l := g.leadership
	if (stored.GrantedTerm <= l.term || g.membership.CountVoters() == 1) && !l.gate.registered.IsAtLeast(recovery.GetRegisteredPosition(stored)) {
		// No other replica can have led since, so this process has been resumed from a snapshot.
		g.reportForgottenCommit(stored)
		return
	}
	g.raiseTerm(max(stored.GrantedTerm, l.term+1))
	g.campaignTicks = electionTicks
}

// registerCandidacy reports whether the registry has given the term of request, a vote request, to
// this replica. Otherwise it starts the registration, unless that has been refused.
func (g *Group) registerCandidacy(request *pb.RaftMessage) (isAdmitted bool) {
	c := &g.candidacy
	if g.host.config.CommitRegistry == nil || (c.term == request.Term && c.isAdmitted) {
		return true
	}
	if c.isRegistering || c.term >= request.Term {
		return false
	}
	*c = candidacy{term: request.Term, isRegistering: true}
	last := raftlog.Position{Term: request.LogTerm, Index: request.Index}
	g.callCommitRegistry(request.Term, 0, last, nil, func(stored *pb.ShardCommit, isAdmitted bool) {
		c.isRegistering, c.isAdmitted = false, isAdmitted && !g.hasOtherEntry(recovery.GetRegisteredPosition(stored), stored.Checksum)
		if !c.isAdmitted {
			g.heldVoteRequests = slices.DeleteFunc(g.heldVoteRequests, func(held *pb.RaftMessage) bool { return held.Term <= c.term })
			g.handleRefusedCandidacy(stored)
		}
		g.releaseVoteRequests()
	})
	return false
}

func (g *Group) handleRefusedCandidacy(stored *pb.ShardCommit) {
	switch position := recovery.GetRegisteredPosition(stored); {
	case g.hasOtherEntry(position, stored.Checksum):
		g.reportForgottenCommit(stored)
	case !g.getLogState().Last.IsAtLeast(position):
		g.reportMissingCommit(stored)
	case stored.GrantedTerm > g.term:
		g.raiseTerm(stored.GrantedTerm)
		g.campaignTicks = electionTicks
	}
}

// reportMissingCommit is for a replica that needs the entry of stored, and finds no leader that has it.
func (g *Group) reportMissingCommit(stored *pb.ShardCommit) {
	if HasForgottenCommit(g.host.config.Log, g.host.config.NodeID, stored) || (g.membership.CountVoters() == 1 && isVoter(g.membership.FindReplica(g.id.Replica))) {
		g.reportForgottenCommit(stored)
		return
	}
	var nodeIDs []string
	for _, holder := range stored.Holders {
		nodeIDs = append(nodeIDs, fmt.Sprintf("%016x at %s", holder.NodeId, g.host.config.Owner.ResolveAddress(holder.NodeId)))
	}
	g.logger.Warn("replica lacks a committed entry, and so may not lead; if this repeats, start or restart the nodes that acknowledged it; "+
		"if they have a file LOST_WRITES, put their current directories back or accept the loss", "index", stored.Index, "nodes", nodeIDs)
}

func (g *Group) reportForgottenCommit(stored *pb.ShardCommit) {
	g.host.config.FailWithLostWrites(fmt.Errorf("the replica of group %d has forgotten the commit of entry %d in term %d; start it again", g.id.Group, stored.Index, stored.Term))
}

// HasForgottenCommit reports whether log has a replica of nodeID that acknowledged the entry of
// stored, and now ends before it.
func HasForgottenCommit(log *raftlog.Log, nodeID uint64, stored *pb.ShardCommit) bool {
	holder := stored.FindHolder(nodeID)
	state, exists := log.GetState(raftlog.ID{Group: stored.ShardId, Replica: holder.GetReplicaId()})
	return holder != nil && exists && !state.Last.IsAtLeast(recovery.GetRegisteredPosition(stored))
}
