package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/proto/pb"
)

// A quiescent replica gives Raft no input. Each replica decides that for itself, and
// any input ends it, so there is no protocol for entering or leaving quiescence.
//
// A leader is quiescent while it has nothing to replicate and hears from a quorum. A
// follower is quiescent while the probes that it receives repeat the last one. It goes on
// counting the leader's silence, so it campaigns as soon as any other would.

// maxQuiescentSilenceTicks is how long a leader stays quiescent without a quorum.
// It then runs Raft's quorum check again.
const maxQuiescentSilenceTicks = 2 * (heartbeatTicks + 1)

// follower is a leader's copy of what a probe needs to know about another member.
type follower struct {
	replicaID uint64
	peer      *probedPeer
	isVoter   bool
	// commit is at most what the follower has acknowledged, as in Raft's heartbeats.
	commit uint64
}

// skipTick reports whether the replica is quiescent for this tick.
func (g *Group) skipTick() bool {
	if l := g.leadership; l != nil {
		if !l.isQuiescent {
			isCurrent, isReplicated := g.refreshFollowers()
			l.isQuiescent = isCurrent && isReplicated && l.hasCommittedInTerm &&
				len(l.queued)+len(l.appended)+len(l.queuedReads)+len(l.confirmingReads) == 0
		}
		return l.isQuiescent && g.hasQuorum(func(replicaID uint64) bool { return g.hasContactWithin(replicaID, maxQuiescentSilenceTicks) })
	}
	if g.followed.Term == 0 || g.leaderSilenceTicks >= activeTicks {
		return false
	}
	g.leaderSilenceTicks++
	return true
}

// endQuiescence precedes or immediately follows an input to Raft.
func (g *Group) endQuiescence() {
	if g.leadership != nil {
		g.leadership.isQuiescent = false
	}
	g.followed = pb.ProbeEntry{}
}

// hasQuorum reports whether this replica and those that match are a majority of the voters.
func (g *Group) hasQuorum(matches func(replicaID uint64) bool) bool {
	surplus := 0
	for _, member := range g.membership.Members {
		switch {
		case member.IsLearner:
		case member.ReplicaId == g.id.Replica || matches(member.ReplicaId):
			surplus++
		default:
			surplus--
		}
	}
	return surplus > 0
}

// refreshFollowers copies Raft's progress into the leadership. isCurrent is false if
// Raft has already ended that term. isReplicated reports whether Raft has no more to
// send to any follower that is active.
func (g *Group) refreshFollowers() (isCurrent, isReplicated bool) {
	l, status := g.leadership, g.node.BasicStatus()
	if status.RaftState != raft.StateLeader || status.GetTerm() != l.term {
		return false, false
	}
	// With two voters, a commit index is synced before it is sent, which a probe is not.
	announcesCommit := g.membership.CountVoters() != 2
	isReplicated = announcesCommit && status.LeadTransferee == raft.None
	l.commitIndex, l.followers = status.GetCommit(), l.followers[:0]
	g.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if g.isActive(replicaID) && (progress.State != tracker.StateReplicate || progress.Match != l.commitIndex) {
			isReplicated = false
		}
		if replicaID == g.id.Replica {
			return
		}
		f := follower{replicaID: replicaID, peer: g.host.prober.getPeer(g.findNodeID(replicaID)), isVoter: !progress.IsLearner}
		if announcesCommit {
			f.commit = min(progress.Match, l.commitIndex)
		}
		l.followers = append(l.followers, f)
	})
	return true, isReplicated
}
