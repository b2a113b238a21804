package multiraft

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// A voter refuses a candidate with a shorter log, since its own entries may be committed. A leader
// that has committed an entry of its term knows better. Only it can commit in that term, and every
// commit of an earlier term precedes that entry. So its copies of the entries above its commit index
// are in the quorum of no commit, until its log has an entry of a later term. It may vote as if it had
// never stored them, which Raft allows anyway: a leader sends entries before its own write ends.
// The knowledge is in memory only, since a stored commit index may be behind.

// withdrawOwnEntries lets the leader vote for a candidate that lacks its uncommitted entries. It does
// so, and returns true, only if the replicas that answer have no quorum without those that isRefusing
// selects, and those have one with the leader.
func (g *Group) withdrawOwnEntries(isRefusing func(*pb.Member) bool) bool {
	status := g.node.BasicStatus()
	commitTerm, err := g.host.config.Log.GetTerm(g.id, status.GetCommit())
	if err != nil || commitTerm != g.leadership.term {
		return false
	}
	canCommit := g.membership.HasMemberQuorum(func(member *pb.Member) bool { return g.probe.IsActive(member.ReplicaId) && !isRefusing(member) })
	if canCommit || !g.membership.HasMemberQuorum(func(member *pb.Member) bool { return member.ReplicaId == g.id.Replica || isRefusing(member) }) {
		return false
	}
	g.withdrawnTerm = commitTerm
	return true
}

// ignoreWithdrawnEntries makes a vote request that has all committed entries of withdrawnTerm pass
// Raft's comparison with any log that ends in that term. It returns message.
func (g *Group) ignoreWithdrawnEntries(message *raftpb.Message) *raftpb.Message {
	isVoteRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	if isVoteRequest && g.withdrawnTerm != 0 && message.GetLogTerm() == g.withdrawnTerm && message.GetIndex() >= g.node.BasicStatus().GetCommit() {
		message.Index = new(uint64(math.MaxUint64))
	}
	return message
}
