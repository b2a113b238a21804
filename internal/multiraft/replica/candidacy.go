package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxRegistrationTicks bounds how long a candidate that cannot reach the registry keeps its
	// vote from one that can.
	maxRegistrationTicks = 6 * electionTicks
	// maxRegistrationDoublings limits the backoff of maxRegistrationTicks.
	maxRegistrationDoublings = 3
)

// candidacy is the state of a replica's last registration as a candidate.
type candidacy struct {
	term                      uint64
	isRegistering, isAdmitted bool
	// record is nil until the candidacy is admitted.
	record *pb.ShardCommit
}

// sendVoteRequest holds request until the membership and the candidacy are registered. It is
// dropped if the registry rejects it, or a later term replaces it.
func (e *election) sendVoteRequest(request *pb.RaftMessage) {
	switch hasMembership, isAdmitted := e.registerMembership(), e.registerCandidacy(request); {
	case !hasMembership || !isAdmitted:
		if len(e.heldVoteRequests) > 0 && e.heldVoteRequests[0].Term < request.Term {
			e.heldVoteRequests = nil
		}
		e.heldVoteRequests = append(e.heldVoteRequests, request)
	case request.To == e.id.Replica:
		// This elects a sole voter.
		_ = e.node.Step(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: &e.id.Replica, Term: &request.Term})
	default:
		e.sendMessage(request)
	}
}

func (e *election) releaseVoteRequests() {
	if e.isRegistrationLate() {
		e.lateRegistrationCount++
	}
	held := e.heldVoteRequests
	e.heldVoteRequests, e.registrationTicks = nil, 0
	for _, request := range held {
		e.sendVoteRequest(request)
	}
}

// isRegistrationLate doubles the timeout for each late registration, or a registry that is
// slower than maxRegistrationTicks would let no candidate win. A registry that does not respond
// doubles nothing.
func (e *election) isRegistrationLate() bool {
	return e.registrationTicks >= maxRegistrationTicks<<min(e.lateRegistrationCount, maxRegistrationDoublings)
}

// isAwaitingRegistration reports whether the replica is a candidate whose vote requests have
// not left. It then neither times out nor responds to pre-votes: if a registration takes longer
// than an election timeout, each term would otherwise be replaced before it is registered.
func (e *election) isAwaitingRegistration() bool {
	return len(e.heldVoteRequests) > 0 && !e.isRegistrationLate() && e.node.BasicStatus().RaftState == raft.StateCandidate
}

// registerCandidacy reports whether the registry has given the term of request, a vote request, to
// this replica. Otherwise it starts the registration, unless that has been rejected.
func (e *election) registerCandidacy(request *pb.RaftMessage) (isAdmitted bool) {
	c := &e.candidacy
	if !e.config.HasRegistry || (c.term == request.Term && c.isAdmitted) {
		return true
	}
	if c.isRegistering || c.term >= request.Term {
		return false
	}
	*c = candidacy{term: request.Term, isRegistering: true}
	e.writeRegistry(request.Term, 0, raftlog.Position{Term: request.LogTerm, Index: request.Index}, nil, e.finishCandidacy)
	return false
}

func (e *election) finishCandidacy(record *pb.ShardCommit, isAdmitted bool) {
	c, registered := &e.candidacy, newEntryChecksum(record.Term, record.Index, record.Checksum)
	last := e.log.GetLastPosition()
	switch c.isRegistering = false; {
	case e.log.hasConflict(registered):
		e.reportRollback(record)
	case isAdmitted:
		c.isAdmitted, c.record = true, record
	case !last.IsAtLeast(registered.Position):
		e.onMissingCommit(record)
	case record.ExcludesLastEntry(last.Term, last.Index) && e.isCandidateOf(c.term):
		e.discardSealedEntries(record)
	case record.GrantedTerm > e.currentTerm:
		e.restartElection(record.GrantedTerm)
	}
	if !c.isAdmitted {
		e.heldVoteRequests = slices.DeleteFunc(e.heldVoteRequests, func(held *pb.RaftMessage) bool { return held.Term <= c.term })
	}
	e.releaseVoteRequests()
}
