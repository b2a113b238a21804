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
//
// A follower that has no space for committed entries asks for a snapshot instead. That replaces its
// files, and so fits once the others have collected enough deleted data.

const (
	// commitStallTicks is how long the leader's commit index stays unchanged, while a follower drops
	// its appends, before that follower votes against it.
	commitStallTicks = 3 * electionTicks
	// dropExpiryTicks ends a stall without a further dropped append. A leader repeats one with each heartbeat.
	dropExpiryTicks = 2 * electionTicks
	// snapshotRequestTicks is how long a follower drops the same committed entries before each request for a snapshot.
	snapshotRequestTicks = 30 * electionTicks
)

// droppedAppends describes the latest series of appends that the log had no space for.
type droppedAppends struct {
	term, commitIndex uint64
	// stallTicks counts from the first append with term and commitIndex, and expiryTicks down from the last.
	stallTicks, expiryTicks int
	// campaignTicks is the value of stallTicks from which the next campaign is due.
	campaignTicks int
	// lagTicks is how long the log has ended at lastIndex, since the last request for a snapshot.
	lastIndex uint64
	lagTicks  int
}

func (d *droppedAppends) advanceTime() {
	if d.expiryTicks > 0 {
		d.stallTicks, d.lagTicks, d.expiryTicks = d.stallTicks+1, d.lagTicks+1, d.expiryTicks-1
	}
}

func (d *droppedAppends) isTermStalled(term uint64) bool {
	return d.term == term && d.expiryTicks > 0 && d.stallTicks >= commitStallTicks
}

// RecordDroppedAppend takes an append in place of Step, if the log has no space for it. canBeginTerm
// is set if it has space for a vote and the first entry of a term.
func (r *Replica) RecordDroppedAppend(message *pb.RaftMessage, canBeginTerm bool) {
	status, d := r.node.BasicStatus(), &r.droppedAppends
	if message.Term != status.GetTerm() || status.RaftState != raft.StateFollower {
		return
	}
	// The spacing keeps two followers from splitting the vote.
	delayTicks := commitStallTicks + campaignSpacingTicks*(1+r.election.getSuccessorRank(message.From))
	if d.term != message.Term || d.commitIndex != message.Commit || d.expiryTicks == 0 || !canBeginTerm {
		d.term, d.commitIndex, d.stallTicks, d.campaignTicks = message.Term, message.Commit, 0, delayTicks
	}
	lastIndex := r.log.GetLastPosition().Index
	hasCommittedEntries := lastIndex >= message.Commit
	if d.lastIndex != lastIndex || hasCommittedEntries {
		d.lastIndex, d.lagTicks = lastIndex, 0
	}
	switch d.expiryTicks = dropExpiryTicks; {
	case !r.recovery.IsRecovered():
	case d.lagTicks >= snapshotRequestTicks:
		d.lagTicks = 0
		r.sendMessage(&pb.RaftMessage{To: message.From, Type: int32(raftpb.MsgHeartbeatResp), Term: message.Term, RequestsSnapshot: true})
	case hasCommittedEntries && d.stallTicks >= d.campaignTicks && r.recovery.IsCaughtUp():
		d.campaignTicks = d.stallTicks + delayTicks
		r.markChanged()
		_ = r.node.Campaign()
	}
}

func (r *Replica) receiveSnapshotRequest(message *pb.RaftMessage) {
	if message.RequestsSnapshot && r.findLeader(message.Term) != nil && r.membership.FindReplica(message.From) != nil {
		r.getOutput().FullFollowerID = message.From
	}
}

// forgetStalledLeader precedes Raft's step of message. Raft ignores a candidate while it hears a leader.
func (d *droppedAppends) forgetStalledLeader(node *raft.RawNode, message *pb.RaftMessage) {
	isVoteRequest := message.Type == int32(raftpb.MsgPreVote) || message.Type == int32(raftpb.MsgVote)
	if isVoteRequest && d.isTermStalled(node.BasicStatus().GetTerm()) {
		// The error is for a replica that is not a follower.
		_ = node.ForgetLeader()
	}
}
