package multiraft

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/timing"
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
func (b *termBackoff) skipTick(term uint64, syncDuration time.Duration) bool {
	if term != b.term {
		// The random part separates two candidates whose pre-votes wait for fsyncs too.
		extensionTicks := electionTicks<<min(b.termCount, maxTermDoublings) - electionTicks
		b.term, b.remainingTicks, b.voteWaitTicks, b.syncWaitTicks = term, extensionTicks+rand.N(extensionTicks+1), 0, 0
		b.termCount++
	}
	if b.syncWaitTicks < int(min(syncsPerVote*syncDuration, maxSyncExtension)/tickInterval) {
		b.syncWaitTicks++
		return true
	}
	isSkipped := b.remainingTicks > 0
	b.remainingTicks = max(b.remainingTicks-1, 0)
	return isSkipped
}

// tickElection is the tick of a replica that has caught up.
func (g *Group) tickElection() {
	status := g.node.BasicStatus()
	if l := g.leadership; l != nil {
		l.overlapReadRound()
		if !l.hasCommittedInTerm && g.termBackoff.voteWaitTicks > 0 {
			// The first acknowledgements take as long as the votes did, so Raft's check for a
			// quorum starts that much later. Probes carry the heartbeats meanwhile.
			g.termBackoff.voteWaitTicks--
			return
		}
	}
	if status.Lead != raft.None {
		g.lateRegistrationCount, g.termBackoff = 0, termBackoff{term: status.GetTerm()}
	}
	if status.RaftState == raft.StateFollower && status.Lead != raft.None {
		g.campaignTicks = 0
		if g.probe.CountLeaderSilence() < leaderTimeoutTicks {
			return
		}
		g.forgetLeader(status.Lead)
	}
	if status.RaftState == raft.StateCandidate && g.heldBatchCount > 0 {
		// The election timeout starts once the term is durable and the vote requests can leave.
		return
	}
	if g.isAwaitingRegistration() {
		g.registrationTicks++
		return
	}
	// While registrations are late, a term without this replica's vote may have a candidate that awaits its own.
	if status.Lead == raft.None && len(g.heldVoteRequests) == 0 && (status.GetVote() != raft.None || g.lateRegistrationCount > 0) {
		isSkipped := g.termBackoff.skipTick(status.GetTerm(), max(time.Duration(g.host.lastSyncDuration.Load()), g.host.getPendingWriteAge()))
		if status.RaftState == raft.StateCandidate {
			g.termBackoff.voteWaitTicks++
		}
		if isSkipped {
			return
		}
	}
	g.node.Tick()
	if g.campaignTicks == 0 {
		return
	}
	// The campaign is repeated, since the voters may not be ready yet.
	g.campaignTicks--
	if status := g.node.BasicStatus(); status.Lead != raft.None {
		g.campaignTicks = 0
	} else if g.campaignTicks < electionTicks && status.RaftState != raft.StateCandidate {
		_ = g.node.Campaign()
	}
}

// forgetLeader ends a follower's refusal to vote, and schedules its campaign.
func (g *Group) forgetLeader(leaderID uint64) {
	// The error is for a replica that is not a follower.
	_ = g.node.ForgetLeader()
	g.campaignTicks = electionTicks + campaignSpacingTicks*g.getSuccessorRank(leaderID)
}

// postponeCampaign notes a message that shows a leader, or an election under way.
func (g *Group) postponeCampaign(message *pb.RaftMessage) {
	switch messageType := raftpb.MessageType(message.Type); {
	case message.Term < g.term:
	case messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat:
		g.probe.ResetLeaderSilence()
	case messageType == raftpb.MsgVote:
		g.campaignTicks = 0
	}
}

// getSuccessorRank returns how many voters campaign before this one. The order
// differs between groups, so that a failed node's leaders spread.
func (g *Group) getSuccessorRank(leaderID uint64) int {
	voters := slices.DeleteFunc(slices.Clone(g.membership.Members), func(member *pb.Member) bool { return member.IsLearner || member.ReplicaId == leaderID })
	index := slices.IndexFunc(voters, func(member *pb.Member) bool { return member.ReplicaId == g.id.Replica })
	if index < 0 {
		return 0
	}
	return int((uint64(index) + g.id.Group) % uint64(len(voters)))
}
