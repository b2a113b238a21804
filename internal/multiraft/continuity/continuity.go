// Package continuity keeps a leader that has resumed from a snapshot of its memory from confirming
// its leadership.
//
// Such a leader is still in its term, but has forgotten the responses that it sent after the
// snapshot. So each confirmation round has a random nonce, and a follower accepts a round only if
// the leader also knows the last one that the follower has accepted. The rounds after the snapshot
// have other nonces than the forgotten ones. Two quorums of an even number of voters share a
// follower, so a round is confirmed only if the leader knows every confirmed round.
//
// The package has no I/O, goroutine or clock. test/model/model_continuity.pml checks the rules.
package continuity

import (
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// Leader has the rounds of one term, whose IDs start at 1. The zero value has none.
type Leader struct {
	confirmedRoundID uint64
	// nonces has those of the rounds after confirmedRoundID.
	nonces []uint64
	// restarts has, by replica ID, the last restart that a follower has reported.
	restarts map[uint64]restart
}

// restart describes a follower that has lost the rounds that its previous process had accepted.
type restart struct {
	nonce uint64
	// roundID is the first round after the restart. Once other followers have confirmed that, the
	// leader is known to have all the lost rounds.
	roundID uint64
}

// Result is what a leader must do with a follower's response.
type Result int

const (
	// Accepted counts the response toward the quorum of its round.
	Accepted Result = iota
	// Ignored does not count it.
	Ignored
	// Diverged ends the term: the follower has a round that the leader has forgotten.
	Diverged
)

// StartRound adds the next round. nonce must be generated after the requests that it confirms.
func (l *Leader) StartRound(nonce uint64) { l.nonces = append(l.nonces, nonce) }

// ConfirmRound records that a quorum has accepted the round, which has been started.
func (l *Leader) ConfirmRound(roundID uint64) {
	if roundID > l.confirmedRoundID {
		l.nonces, l.confirmedRoundID = l.nonces[roundID-l.confirmedRoundID:], roundID
	}
}

// DescribeRounds returns the value for a heartbeat.
func (l *Leader) DescribeRounds() *pb.PendingRounds {
	return &pb.PendingRounds{ConfirmedRoundId: l.confirmedRoundID, Nonces: slices.Clone(l.nonces)}
}

// ReceiveResponse evaluates the round that the follower replicaID has last accepted.
func (l *Leader) ReceiveResponse(replicaID uint64, accepted *pb.AcceptedRound) Result {
	if !containsRound(l.confirmedRoundID, l.nonces, accepted.GetRoundId(), accepted.GetNonce()) {
		return Diverged
	}
	if nonce := accepted.GetRestartNonce(); nonce != 0 && nonce != l.restarts[replicaID].nonce {
		if l.restarts == nil {
			l.restarts = map[uint64]restart{}
		}
		l.restarts[replicaID] = restart{nonce: nonce, roundID: l.confirmedRoundID + uint64(len(l.nonces)) + 1}
	}
	if accepted.GetRoundId() <= l.confirmedRoundID {
		return Ignored
	}
	return Accepted
}

// HasLostRounds reports whether a restart of the follower may have erased a round that the leader
// has forgotten. Its responses then prove no continuity.
func (l *Leader) HasLostRounds(replicaID uint64) bool {
	return l.confirmedRoundID < l.restarts[replicaID].roundID
}

// containsRound reports whether a round is pending, or precedes one that is confirmed.
func containsRound(confirmedRoundID uint64, nonces []uint64, roundID, nonce uint64) bool {
	return roundID <= confirmedRoundID || (roundID-confirmedRoundID <= uint64(len(nonces)) && nonces[roundID-confirmedRoundID-1] == nonce)
}

// Follower has the last round that one run of a replica has accepted.
type Follower struct {
	restartNonce uint64
	// electionTerm is the last term whose election this run has seen, and so all its rounds.
	electionTerm         uint64
	term, roundID, nonce uint64
}

// NewFollower returns the state of a replica that is starting. restartNonce is unique to the run.
func NewFollower(restartNonce uint64) *Follower { return &Follower{restartNonce: restartNonce} }

// RecordElection records a vote request of term.
func (f *Follower) RecordElection(term uint64) { f.electionTerm = max(f.electionTerm, term) }

// ReceiveRounds accepts the last of the rounds of a heartbeat, if they include the last accepted one.
func (f *Follower) ReceiveRounds(term uint64, rounds *pb.PendingRounds) {
	if term > f.term {
		f.term, f.roundID, f.nonce = term, 0, 0
	}
	if nonces := rounds.GetNonces(); term == f.term && len(nonces) > 0 && containsRound(rounds.ConfirmedRoundId, nonces, f.roundID, f.nonce) {
		f.roundID, f.nonce = rounds.ConfirmedRoundId+uint64(len(nonces)), nonces[len(nonces)-1]
	}
}

// DescribeRound returns the value for a heartbeat response of term.
func (f *Follower) DescribeRound(term uint64) *pb.AcceptedRound {
	accepted := &pb.AcceptedRound{}
	if term == f.term {
		accepted.RoundId, accepted.Nonce = f.roundID, f.nonce
	}
	if term != f.electionTerm {
		accepted.RestartNonce = f.restartNonce
	}
	return accepted
}
