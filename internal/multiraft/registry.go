package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// A TermRegistry durably raises the term that it holds for each group in terms, outside
// those groups, and returns the terms that it then holds. It returns zero for a group whose
// earlier terms it has lost. It fails only when the node stops.
//
// A candidate registers its term before it asks for a vote. So no replica has voted in a
// term above the registered one, whatever its disk says, and the winner of that term has
// every committed entry. That lets a restarted replica recover from the winner alone.
type TermRegistry func(terms map[uint64]uint64) (map[uint64]uint64, error)

// registration is one group's part in a call of the TermRegistry.
type registration struct {
	group *Group
	// term is zero for a read.
	term   uint64
	onDone func(registeredTerm uint64)
}

func (h *Host) runRegistrar() {
	for {
		select {
		case <-h.closing:
			return
		case <-h.registrations.Ready():
		}
		registrations, terms := h.registrations.Take(), map[uint64]uint64{}
		for _, r := range registrations {
			terms[r.group.id.Group] = max(terms[r.group.id.Group], r.term)
		}
		registered, err := h.config.TermRegistry(terms)
		if err != nil {
			return
		}
		for _, r := range registrations {
			r.group.post(func() { r.onDone(max(r.term, registered[r.group.id.Group])) })
		}
	}
}

// holdVoteRequest reports whether message must wait for the registration of its term, the
// membership or the candidacy. It is sent later, unless that is refused or a later term replaces it.
func (g *Group) holdVoteRequest(message *pb.RaftMessage) bool {
	if message.Type != int32(raftpb.MsgVote) {
		return false
	}
	hasTerm, hasMembership, isAdmitted := g.registerTerm(message.Term), g.registerMembership(), g.registerCandidacy(message)
	if hasTerm && hasMembership && isAdmitted {
		return false
	}
	if len(g.heldVoteRequests) > 0 && g.heldVoteRequests[0].Term < message.Term {
		g.heldVoteRequests = nil
	}
	g.heldVoteRequests = append(g.heldVoteRequests, message)
	return true
}

// maxRegistrationTicks bounds how long a candidate that cannot reach the registry keeps its
// vote from one that can.
const maxRegistrationTicks = 6 * electionTicks

// maxRegistrationDoublings limits the backoff of maxRegistrationTicks.
const maxRegistrationDoublings = 3

// isRegistrationLate doubles the timeout for each late registration, or a registry that is
// slower than maxRegistrationTicks would let no candidate win. A registry that does not answer
// doubles nothing.
func (g *Group) isRegistrationLate() bool {
	return g.registrationTicks >= maxRegistrationTicks<<min(g.lateRegistrationCount, maxRegistrationDoublings)
}

// isAwaitingRegistration reports whether the replica is a candidate whose vote requests have
// not left. It then neither times out nor answers pre-votes: if a registration takes longer
// than an election timeout, each term would otherwise be replaced before it is registered.
func (g *Group) isAwaitingRegistration() bool {
	return len(g.heldVoteRequests) > 0 && !g.isRegistrationLate() && g.node.BasicStatus().RaftState == raft.StateCandidate
}

// registerTerm reports whether the TermRegistry has term. Otherwise it starts the registration.
func (g *Group) registerTerm(term uint64) (isRegistered bool) {
	if g.host.config.TermRegistry == nil || term <= g.registeredTerm {
		return true
	}
	if !g.isRegisteringTerm {
		g.isRegisteringTerm = true
		g.host.registrations.Push(registration{group: g, term: term, onDone: func(registeredTerm uint64) {
			g.registeredTerm, g.isRegisteringTerm = registeredTerm, false
			g.releaseVoteRequests()
		}})
	}
	return false
}

func (g *Group) releaseVoteRequests() {
	if g.isRegistrationLate() {
		g.lateRegistrationCount++
	}
	held := g.heldVoteRequests
	g.heldVoteRequests, g.registrationTicks = nil, 0
	for _, message := range held {
		g.send(message)
	}
}
