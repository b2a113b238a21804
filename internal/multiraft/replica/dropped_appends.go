package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// An entry for which a majority has no disk space never commits, and blocks all later ones, however
// small. A leader cannot remove it. But the followers that drop it can elect one of themselves, whose
// log then replaces it. That is an ordinary election, and its pre-vote leaves the leader in place
// unless those followers are a quorum.

const (
	// commitStallTicks is how long the leader's commit index stays unchanged, while a follower drops
	// its appends, before that follower votes against it.
	commitStallTicks = 3 * electionTicks
	// dropExpiryTicks ends a stall without a further dropped append. A leader repeats one with each heartbeat.
	dropExpiryTicks = 2 * electionTicks
)

// droppedAppends describes the appends with one term and commit index that the log had no space for.
type droppedAppends struct {
	term, commitIndex uint64
	// stallTicks counts from the first of them, and expiryTicks down from the last.
	stallTicks, expiryTicks int
	// campaignTicks is the value of stallTicks from which the next campaign is due.
	campaignTicks int
}

func (d *droppedAppends) advanceTime() {
	if d.expiryTicks > 0 {
		d.stallTicks, d.expiryTicks = d.stallTicks+1, d.expiryTicks-1
	}
}

func (d *droppedAppends) isTermStalled(term uint64) bool {
	return d.term == term && d.expiryTicks > 0 && d.stallTicks >= commitStallTicks
}

// RecordDroppedAppend takes an append in place of Step, if the log has no space for it, but has space
// for the first entry of a term.
func (r *Replica) RecordDroppedAppend(message *pb.RaftMessage) {
	status, d := r.node.BasicStatus(), &r.droppedAppends
	if message.Term != status.GetTerm() || status.RaftState != raft.StateFollower || !r.recovery.IsCaughtUp() {
		return
	}
	// The spacing keeps two followers from splitting the vote.
	delayTicks := commitStallTicks + campaignSpacingTicks*(1+r.election.getSuccessorRank(message.From))
	if d.term != message.Term || d.commitIndex != message.Commit || d.expiryTicks == 0 {
		*d = droppedAppends{term: message.Term, commitIndex: message.Commit, campaignTicks: delayTicks}
	}
	d.expiryTicks = dropExpiryTicks
	// A follower that lacks committed entries cannot win.
	if d.stallTicks >= d.campaignTicks && r.log.GetLastPosition().Index >= message.Commit {
		d.campaignTicks = d.stallTicks + delayTicks
		r.markChanged()
		_ = r.node.Campaign()
	}
}

// forgetStalledLeader precedes Raft's step of message. Raft ignores a candidate while it hears a leader.
func (r *Replica) forgetStalledLeader(message *pb.RaftMessage) {
	isVoteRequest := message.Type == int32(raftpb.MsgPreVote) || message.Type == int32(raftpb.MsgVote)
	if isVoteRequest && r.droppedAppends.isTermStalled(r.node.BasicStatus().GetTerm()) {
		// The error is for a replica that is not a follower.
		_ = r.node.ForgetLeader()
	}
}
