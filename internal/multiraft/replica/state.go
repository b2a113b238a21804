package replica

import (
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/probe"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// raftState is what the election, the leader and the log view of one replica share.
type raftState struct {
	config Config
	id     raftlog.ID
	node   *raft.RawNode
	log    *logView
	probe  *probe.Replica
	status Status
	ready  Ready
	// isReadyPending is set from a call of Config.OnReady until Advance.
	isReadyPending bool

	membership   *pb.Membership
	appliedIndex uint64
	// currentTerm and commitIndex are Raft's, as of the last Ready.
	currentTerm, commitIndex uint64
	// campaignTicks counts down. The replica campaigns at each tick that leaves it below electionTicks.
	campaignTicks int

	// registeredVersion is that of the last membership that the source is known to have.
	registeredVersion       uint64
	isRegisteringMembership bool
	onMembershipRegistered  func()
}

// Status is the part of a replica's state that any goroutine may read.
type Status struct {
	leaderNodeID, endedTerm, lastLeaderTerm atomic.Uint64
	isUpToDate, isCandidateOrLeader         atomic.Bool
	laggingVoters                           atomic.Pointer[[]uint64]
}

// GetLeaderNodeID returns the leader, if this replica has a recent message from it, or zero.
func (s *Status) GetLeaderNodeID() uint64 { return s.leaderNodeID.Load() }

// IsCandidateOrLeader reports whether the replica has passed a pre-vote, or is the target of a transfer,
// and has not lost that term since.
func (s *Status) IsCandidateOrLeader() bool { return s.isCandidateOrLeader.Load() }

// GetLastLeaderTerm returns the last term whose leader this replica has known since it started, or
// zero. An applied entry of that term is no replay.
func (s *Status) GetLastLeaderTerm() uint64 { return s.lastLeaderTerm.Load() }

// HasEndedLeadership reports whether the replica's leadership of term is over. The state machine learns
// that only once the preceding entries are applied, which a hung disk can delay without limit.
func (s *Status) HasEndedLeadership(term uint64) bool { return s.endedTerm.Load() >= term }

// IsUpToDate reports whether, at any time since it started, the replica had recovered
// and had applied all that its leader had committed one tick earlier.
func (s *Status) IsUpToDate() bool { return s.isUpToDate.Load() }

// GetStatus always returns the same pointer.
func (r *Replica) GetStatus() *Status { return &r.status }

// GetMembership returns the applied membership.
func (r *Replica) GetMembership() *pb.Membership { return r.membership }

// FindNodeID returns the node of a member or of a recent sender, or zero.
func (r *Replica) FindNodeID(replicaID uint64) uint64 { return r.probe.FindNodeID(replicaID) }

// Progress has the log indexes of a replica.
type Progress struct {
	// LastIndex includes entries that are not written yet.
	AppliedIndex, CommitIndex, LastIndex uint64
	IsLeader                             bool
}

// GetProgress returns the values as of the last Ready, except for the current AppliedIndex.
func (r *Replica) GetProgress() Progress {
	return Progress{AppliedIndex: r.appliedIndex, CommitIndex: r.commitIndex, LastIndex: r.log.tail.getLast().Position.Index, IsLeader: r.leader != nil}
}

// markChanged must accompany every input to Raft.
func (s *raftState) markChanged() {
	s.probe.EndQuiescence()
	s.getOutput()
}

// getOutput returns the Ready to which work is added.
func (s *raftState) getOutput() *Ready {
	if !s.isReadyPending {
		s.isReadyPending = true
		s.config.OnReady()
	}
	return &s.ready
}

func (s *raftState) sendMessage(message *pb.RaftMessage) {
	message.GroupId, message.From = s.id.Group, s.id.Replica
	output := s.getOutput()
	output.Messages = append(output.Messages, Message{NodeID: s.probe.FindNodeID(message.To), Body: message})
}

// raiseTerm makes the replica a follower in term, if that is above its own.
func (s *raftState) raiseTerm(term uint64) {
	if term > s.node.BasicStatus().GetTerm() {
		_ = s.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &s.id.Replica, Term: &term})
	}
}

// restartElection is raiseTerm, after which the replica campaigns at its next tick.
func (s *raftState) restartElection(term uint64) {
	s.raiseTerm(term)
	s.campaignTicks = electionTicks
	s.markChanged()
}

// endTermsBefore is restartElection for a leader of an earlier term, and raiseTerm for any other replica.
func (r *Replica) endTermsBefore(term uint64) {
	if r.leader != nil && r.leader.term < term {
		r.campaignTicks = electionTicks
	}
	r.raiseTerm(term)
}
