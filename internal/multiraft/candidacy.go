package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// holdVoteRequest reports whether message must wait for the registration of the
// membership or the candidacy. It is sent later, unless that is refused or a later term replaces it.
func (g *Group) holdVoteRequest(message *pb.RaftMessage) bool {
	if message.Type != int32(raftpb.MsgVote) {
		return false
	}
	hasMembership, isAdmitted := g.registerMembership(), g.registerCandidacy(message)
	if hasMembership && isAdmitted {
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
