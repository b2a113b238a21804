package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// On a link whose round trip exceeds the spacing of campaigns, the pre-votes of two replicas cross, both
// succeed, and the votes split. The votes also outlast the election timeout. The rules of this file only
// drop messages and lengthen timeouts. They apply to groups without a registry, since a candidate
// that cannot reach the registry must not take precedence.

// maxPrecedenceTicks bounds how long a pre-candidate that reaches no quorum delays one that does.
const maxPrecedenceTicks = 5 * electionTicks

// preVoteTimer measures a replica's pre-votes since it last knew a leader.
type preVoteTimer struct {
	elapsedTicks int
	// precedenceEnd is the elapsedTicks until which the replica takes precedence in precedenceTerm.
	precedenceTerm uint64
	precedenceEnd  int
}

// getVoteDelay returns how long a vote may take: as long as an fsync, or as the pre-votes have.
func (e *election) getVoteDelay(state raft.StateType) time.Duration {
	if e.config.HasRegistry || state != raft.StateCandidate {
		return e.syncDuration
	}
	return max(e.syncDuration, time.Duration(e.preVotes.elapsedTicks)*timing.RaftTick)
}

// takePrecedence reports whether to drop message, the pre-vote of a competitor with an equal log and a greater ID.
func (e *election) takePrecedence(message *pb.RaftMessage) (isDropped bool) {
	if e.config.HasRegistry || message.Type != int32(raftpb.MsgPreVote) || message.From < e.id.Replica {
		return false
	}
	status, timer := e.node.BasicStatus(), &e.preVotes
	if status.RaftState != raft.StatePreCandidate || message.Term != status.GetTerm()+1 || e.log.GetLastPosition() != (raftlog.Position{Term: message.LogTerm, Index: message.Index}) {
		return false
	}
	if timer.precedenceTerm != message.Term {
		// The competitor may have been down for the last pre-vote.
		timer.precedenceTerm, timer.precedenceEnd, e.campaignTicks = message.Term, timer.elapsedTicks+maxPrecedenceTicks, electionTicks
	}
	return timer.elapsedTicks < timer.precedenceEnd
}
