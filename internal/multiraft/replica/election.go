package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// A follower times its leader out here, and not by Raft's random timeout. Of the many
// groups of a failed node, the slowest would otherwise take the longest timeout, or two
// after a split vote. Raft's timeout remains for a group that has no leader.
const (
	// leaderTimeoutTicks spans four heartbeats, so that a few late ones cause no election.
	leaderTimeoutTicks = timing.LeaderTimeoutTicks
	// campaignSpacingTicks separates the campaigns of a group's followers. It exceeds
	// the difference between the times at which they last heard from the leader.
	campaignSpacingTicks = heartbeatTicks + 1
	// maxTermDoublings limits termBackoff to 7 to 14 s.
	maxTermDoublings = 3
	// A vote waits for the log write in progress, and then for its own. So the election timeout is
	// extended by syncsPerVote times the last or pending fsync, up to maxSyncExtension.
	syncsPerVote     = 2
	maxSyncExtension = 5 * timing.ElectionTimeout
)

// election times a replica's campaigns, and registers its candidacies.
type election struct {
	*raftState
	termBackoff termBackoff
	candidacy   candidacy
	preVotes    preVoteTimer
	// leaderlessTicks is how long the replica has known no leader.
	leaderlessTicks int
	// onMissingCommit takes the record that has rejected a candidacy for the position of its log.
	onMissingCommit func(record *pb.ShardCommit)
	// heldVoteRequests wait for the registration of the membership and the candidacy.
	heldVoteRequests []*pb.RaftMessage
	// registrationTicks is how long a candidate has waited for the current registration.
	registrationTicks int
	// lateRegistrationCount counts the registrations that have ended after their timeout since
	// the replica last knew a leader.
	lateRegistrationCount int
	// sealCount counts the seals of the log since the replica last applied an entry of its current term.
	sealCount int
	// syncDuration is the argument of the last Tick.
	syncDuration time.Duration
	// transferExtensionTicks is what remains of the extension of this replica's last leadership transfer.
	transferExtensionTicks int
}

// termBackoff doubles the election timeout with each term in which the replica has voted, and that
// has no leader. A vote leaves only after the voter's fsync, which may outlast any fixed timeout.
// Without a quorum no pre-vote succeeds and no term begins, so an outage lengthens nothing. Nor do
// the terms that a recovery skips, which have no candidate.
type termBackoff struct {
	term                      uint64
	termCount, remainingTicks int
	// voteWaitTicks is how long the replica has waited for votes in term.
	voteWaitTicks int
	// syncWaitTicks is how much of the extension for fsyncs has elapsed in term.
	syncWaitTicks int
}

// skipTick reports whether a tick in term belongs to the extension of its timeout.
func (b *termBackoff) skipTick(term uint64, voteDelay time.Duration) bool {
	if term != b.term {
		// The random part separates two candidates whose pre-votes wait for fsyncs too.
		extensionTicks := electionTicks<<min(b.termCount, maxTermDoublings) - electionTicks
		b.term, b.remainingTicks, b.voteWaitTicks, b.syncWaitTicks = term, extensionTicks+rand.N(extensionTicks+1), 0, 0
		b.termCount++
	}
	if b.syncWaitTicks < int(min(syncsPerVote*voteDelay, maxSyncExtension)/timing.RaftTick) {
		b.syncWaitTicks++
		return true
	}
	isSkipped := b.remainingTicks > 0
	b.remainingTicks = max(b.remainingTicks-1, 0)
	return isSkipped
}

// skipFirstLeaderTick reports whether a leader without a commit skips a tick. Its first acknowledgements take
// as long as the votes did, so Raft's check for a quorum starts that much later. Probes carry the heartbeats.
func (e *election) skipFirstLeaderTick() bool {
	isSkipped := e.termBackoff.voteWaitTicks > 0
	e.termBackoff.voteWaitTicks = max(e.termBackoff.voteWaitTicks-1, 0)
	return isSkipped
}

// advanceTimers is the tick of a replica that has caught up. hasHeldMessages is set while messages wait for a log write.
func (e *election) advanceTimers(hasHeldMessages bool) {
	if e.isAwaitingSuccessor() {
		e.transferExtensionTicks--
		return
	}
	status := e.node.BasicStatus()
	if status.Lead != raft.None {
		e.lateRegistrationCount, e.termBackoff, e.preVotes = 0, termBackoff{term: status.GetTerm()}, preVoteTimer{}
	} else if status.RaftState == raft.StatePreCandidate {
		e.preVotes.elapsedTicks++
	}
	if status.RaftState == raft.StateFollower && status.Lead != raft.None {
		e.campaignTicks = 0
		if e.probe.CountLeaderSilence() < leaderTimeoutTicks {
			return
		}
		e.forgetLeader(status.Lead)
	}
	if status.RaftState == raft.StateCandidate && hasHeldMessages {
		// The election timeout starts once the term is durable and the vote requests can leave.
		return
	}
	if e.isAwaitingRegistration() {
		e.registrationTicks++
		return
	}
	// While registrations are late, a term without this replica's vote may have a candidate that awaits its own.
	if status.Lead == raft.None && len(e.heldVoteRequests) == 0 && (status.GetVote() != raft.None || e.lateRegistrationCount > 0) {
		isSkipped := e.termBackoff.skipTick(status.GetTerm(), e.getVoteDelay(status.RaftState))
		if status.RaftState == raft.StateCandidate {
			e.termBackoff.voteWaitTicks++
		}
		if isSkipped {
			return
		}
	}
	e.node.Tick()
	if e.campaignTicks == 0 {
		return
	}
	// The campaign is repeated, since the voters may not be ready yet.
	e.campaignTicks--
	if status := e.node.BasicStatus(); status.Lead != raft.None {
		e.campaignTicks = 0
	} else if e.campaignTicks < electionTicks && status.RaftState != raft.StateCandidate {
		_ = e.node.Campaign()
	}
}

// forgetLeader ends a follower's refusal to vote, and schedules its campaign.
func (e *election) forgetLeader(leaderID uint64) {
	// The error is for a replica that is not a follower.
	_ = e.node.ForgetLeader()
	e.campaignTicks = electionTicks + campaignSpacingTicks*e.getSuccessorRank(leaderID)
}

// joinElection takes another follower's pre-vote before Raft does, so that the election waits for no tick.
//
// The followers' ticks are not aligned, so this one may be just short of its leader timeout. It forgets the
// leader already, once Raft's lease would have expired. If its log is the longer, the sender cannot get its
// vote, and it campaigns at once instead of in its turn. The registry admits only one of several that do so.
func (e *election) joinElection(preVote *pb.RaftMessage) {
	status := e.node.BasicStatus()
	if status.RaftState != raft.StateFollower {
		return
	}
	if status.Lead != raft.None && e.probe.GetLeaderSilence() >= electionTicks {
		e.forgetLeader(status.Lead)
	}
	senderPosition := raftlog.Position{Term: preVote.LogTerm, Index: preVote.Index}
	if e.config.HasRegistry && e.campaignTicks > electionTicks && !senderPosition.IsAtLeast(e.log.GetLastPosition()) &&
		e.node.BasicStatus().Lead == raft.None {
		e.campaignTicks = electionTicks
		_ = e.node.Campaign()
	}
}

// postponeCampaign notes a message that shows a leader, or an election under way.
func (e *election) postponeCampaign(message *pb.RaftMessage) {
	switch messageType := raftpb.MessageType(message.Type); {
	case message.Term < e.currentTerm:
	case messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat:
		e.probe.ResetLeaderSilence()
	case messageType == raftpb.MsgVote:
		e.campaignTicks = 0
	}
}

// getSuccessorRank returns how many voters campaign before this one. The order
// differs between groups, so that a failed node's leaders spread.
func (e *election) getSuccessorRank(leaderID uint64) int {
	voters := slices.DeleteFunc(slices.Clone(e.membership.Members), func(member *pb.Member) bool { return member.IsLearner || member.ReplicaId == leaderID })
	index := slices.IndexFunc(voters, func(member *pb.Member) bool { return member.ReplicaId == e.id.Replica })
	if index < 0 {
		return 0
	}
	if e.config.IsSlow != nil && e.config.IsSlow() {
		return len(voters)
	}
	return int((uint64(index) + e.id.Group) % uint64(len(voters)))
}

// isFirstCandidate reports whether the replica campaigns at once after a restart, in case
// the whole group has restarted. The choice differs between groups, so that leaders spread.
func (e *election) isFirstCandidate() bool {
	members := e.membership.Members
	return members[e.id.Group%uint64(len(members))].ReplicaId == e.id.Replica
}
