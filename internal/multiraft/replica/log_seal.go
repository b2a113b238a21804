package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// A new leader serves no read until an entry of its term commits: a stopped replica may have entries
// of earlier terms that commit later, with timestamps below the read. A follower whose disk is full
// still votes and confirms leaders, but may never store that entry.
//
// So such a leader seals the log. The registry gives the next term to no candidate, and from then on
// rejects each candidate with an entry of an earlier term after the registered position. No such entry
// was committed. A rejected candidate replaces them by an empty entry of the sealed term, which is the
// same on all replicas. The leader of the following term thus knows all entries that can ever commit
// before its own, and serves reads once it has applied the registered position.

const (
	// sealDelayTicks is how long a leader waits for a quorum for its first entry.
	sealDelayTicks = 2 * electionTicks
	// maxSealDoublings limits the backoff that lets a slow quorum commit between two seals.
	maxSealDoublings = 5
)

// advanceSealTimer is the tick of a leader without a commit in its term.
func (e *election) advanceSealTimer(l *leader) {
	record := e.candidacy.record
	if l.isServing || l.gate.isRegistering || l.gate.registered.Term == l.term ||
		!record.CanSeal() || e.isAwaitingSealedApply(l) {
		return
	}
	if l.uncommittedTicks++; l.uncommittedTicks < sealDelayTicks<<min(e.sealCount, maxSealDoublings) {
		return
	}
	e.sealCount++
	sealedTerm, last := l.term+1, e.log.GetLastPosition()
	e.config.Logger.Warn("no quorum stores the first entry of the term; the log is sealed so that reads continue", "term", l.term, "registered_index", record.Index)
	e.raiseTerm(sealedTerm)
	e.submitRegistration(&pb.CommitRegistration{Term: sealedTerm, PreviousTerm: last.Term, PreviousIndex: last.Index, SealsLog: true}, func(record *pb.ShardCommit, _ bool) {
		// A sealed term has no leader, so the log is unchanged while the replica is in it.
		if record.SealedTerm == sealedTerm && e.node.BasicStatus().GetTerm() == sealedTerm {
			e.discardSealedEntries(record)
		}
	})
}

// discardSealedEntries replaces the entries after the position of record, commits that position, and
// starts a campaign. The replica must have accepted no append since it made the request for record.
func (s *raftState) discardSealedEntries(record *pb.ShardCommit) {
	term := max(s.node.BasicStatus().GetTerm(), record.GrantedTerm)
	_ = s.node.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(nonMemberReplicaID), Term: &term, LogTerm: new(record.Term), Index: new(record.Index), Commit: new(record.Index),
		Entries: []*raftpb.Entry{{Term: new(record.SealedTerm), Index: new(record.Index + 1)}},
	})
	// The error is for a replica that is not a follower.
	_ = s.node.ForgetLeader()
	s.restartElection(term)
}

// isCandidateOf reports whether the replica has campaigned in term, and followed no leader since.
func (s *raftState) isCandidateOf(term uint64) bool {
	status := s.node.BasicStatus()
	return status.RaftState == raft.StateCandidate && status.GetTerm() == term
}

// isAwaitingSealedApply reports whether the leader follows a seal, and lacks at most the apply of its position.
func (e *election) isAwaitingSealedApply(l *leader) bool {
	record := e.candidacy.record
	return !l.isServing && record.IsSealedBefore(l.term) && e.commitIndex == record.Index
}

// startSealedLeadership lets the leader that follows a seal serve before its first commit.
func (e *election) startSealedLeadership(l *leader) {
	if e.isAwaitingSealedApply(l) && e.appliedIndex == e.commitIndex {
		l.isServing = true
		output := e.getOutput()
		output.ApplyTasks = append(output.ApplyTasks, ApplyTask{LeaderTerm: l.term})
	}
}
