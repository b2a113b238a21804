package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/continuity"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// This file connects package continuity to the heartbeats of Raft's ReadIndex, which have a context.

// addRounds completes such a heartbeat or its response.
func (g *Group) addRounds(message *pb.RaftMessage) {
	switch l := g.leadership; {
	case len(message.Context) == 0:
	case message.Type == int32(raftpb.MsgHeartbeat) && l != nil && l.term == message.Term:
		message.PendingRounds = l.rounds.DescribeRounds()
	case message.Type == int32(raftpb.MsgHeartbeatResp):
		message.AcceptedRound = g.acceptedRounds.DescribeRound(message.Term)
		if last := g.getLastChecksum(); last.position.Term == message.Term {
			message.AcceptedRound.LastIndex, message.AcceptedRound.LastChecksum = last.position.Index, last.checksum
		}
	}
}

// receiveRounds precedes Raft's step of message. It removes the context of a response that must
// confirm nothing.
func (g *Group) receiveRounds(message *pb.RaftMessage) {
	switch l := g.leadership; {
	case message.Type == int32(raftpb.MsgVote):
		g.acceptedRounds.RecordElection(message.Term)
	case len(message.Context) == 0:
	case message.Type == int32(raftpb.MsgHeartbeat):
		g.acceptedRounds.ReceiveRounds(message.Term, message.PendingRounds)
	case message.Type == int32(raftpb.MsgHeartbeatResp) && l != nil && l.term == message.Term && !g.admitAcceptedRound(message):
		message.Context = nil
	}
}

// admitAcceptedRound reports whether response counts toward a quorum. It ends the term if the
// leader has resumed, or if no quorum can prove that it has not.
func (g *Group) admitAcceptedRound(response *pb.RaftMessage) bool {
	l, accepted := g.leadership, response.AcceptedRound
	if g.detectForgottenEntry(raftlog.Position{Term: l.term, Index: accepted.GetLastIndex()}, accepted.GetLastChecksum()) {
		return false
	}
	result := l.rounds.ReceiveResponse(response.From, accepted)
	if result == continuity.Diverged {
		g.logger.Warn("a follower has a confirmation round that this leader lacks, so the leader has resumed from a snapshot of its memory",
			"term", l.term, "round_id", accepted.RoundId)
		g.endTermsBefore(l.term + 1)
		return false
	}
	if !g.membership.ToleratesRollback() || !l.rounds.HasLostRounds(response.From) {
		return result == continuity.Accepted
	}
	if !g.membership.HasMemberQuorum(func(member *pb.Member) bool {
		return g.probe.IsActive(member.ReplicaId) && !l.rounds.HasLostRounds(member.ReplicaId)
	}) {
		g.endTermsBefore(l.term + 1)
	}
	return false
}
