package probe

import (
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// leader is the state of a Replica for one term in which it leads.
type leader struct {
	term uint64
	// progress and followers are current while isQuiescent is set.
	isQuiescent bool
	progress    Progress
	followers   []follower
	pending     confirmation
}

// follower is what a probe needs to know about another member.
type follower struct {
	replicaID uint64
	peer      *peer
	isVoter   bool
	// commitIndex is at most what the follower has acknowledged, as in Raft's heartbeats.
	commitIndex uint64
}

// confirmation stands for all the requests that wait for a quorum.
type confirmation struct {
	// roundID is the first round that began after all of them, or zero if none waits.
	roundID uint64
	// readIndex is the commit index at the start of that round.
	readIndex uint64
	// replicaIDs have answered that round or a later one.
	replicaIDs []uint64
}

// BecomeLeader notes that the replica has won term.
func (r *Replica) BecomeLeader(term uint64) { r.leader = &leader{term: term} }

// StepDown ends the leadership. Its pending requests are never confirmed.
func (r *Replica) StepDown() { r.leader = nil }

// RequestConfirmation asks whether the replica still leads. The replica must have
// committed an entry of its term, since its commit index may be too low until then.
//
// The answer is a read index other than zero, from AddToRound or ReceiveReply. It
// confirms all requests so far: the replica led after each, and whatever had been
// committed by then is at or below that index.
func (r *Replica) RequestConfirmation() {
	pending := &r.leader.pending
	*pending = confirmation{roundID: r.prober.roundID + 1, replicaIDs: pending.replicaIDs[:0]}
}

// AddToRound adds the replica's entries, if it has any, to the round that is being
// built. It returns a read index only for a sole voter, which gets no reply.
func (r *Replica) AddToRound() (readIndex uint64) {
	l, p := r.leader, r.prober
	if l == nil || (!p.isHeartbeat && l.pending.roundID == 0) || (!l.isQuiescent && !r.refreshFollowers()) {
		return 0
	}
	followers := l.followers
	// A confirmation that is left from an earlier round goes to all followers.
	if l.pending.roundID == p.roundID {
		l.pending.readIndex = l.progress.CommitIndex
		if !p.isHeartbeat && !p.config.ProbesAllFollowers {
			followers = r.chooseQuorum()
		}
	}
	for _, f := range followers {
		p.addEntry(f.peer, pb.ProbeEntry{GroupID: r.groupID, LeaderID: r.replicaID, FollowerID: f.replicaID, Term: l.term, Commit: f.commitIndex})
	}
	return r.takeReadIndex()
}

// ReceiveReply takes one entry of a node's reply to a round. hasReturned is set if the
// follower was not active. The leader may then have become quiescent without it, so the
// caller must end that.
func (r *Replica) ReceiveReply(nodeID, roundID uint64, entry pb.ProbeEntry) (readIndex uint64, hasReturned bool) {
	// The term also rejects the replies to the rounds of an earlier process.
	if r.leader == nil || r.leader.term != entry.Term {
		return 0, false
	}
	hasReturned = !r.IsActive(entry.FollowerID)
	r.RecordContact(entry.FollowerID, nodeID)
	pending := &r.leader.pending
	if pending.roundID == 0 || roundID < pending.roundID {
		return 0, hasReturned
	}
	if !slices.Contains(pending.replicaIDs, entry.FollowerID) {
		pending.replicaIDs = append(pending.replicaIDs, entry.FollowerID)
	}
	return r.takeReadIndex(), hasReturned
}

// takeReadIndex completes the pending confirmation if it has a quorum, or returns zero.
func (r *Replica) takeReadIndex() uint64 {
	pending := &r.leader.pending
	if pending.roundID == 0 || !r.hasQuorum(func(replicaID uint64) bool { return slices.Contains(pending.replicaIDs, replicaID) }) {
		return 0
	}
	pending.roundID = 0
	return pending.readIndex
}

func (r *Replica) skipLeaderTick() bool {
	l := r.leader
	if !l.isQuiescent {
		l.isQuiescent = r.refreshFollowers() && r.isReplicated()
	}
	// After two heartbeats without a quorum, Raft runs its own check again.
	maxSilenceTicks := 2 * (r.prober.config.HeartbeatTicks + 1)
	return l.isQuiescent && r.hasQuorum(func(replicaID uint64) bool { return r.hasContactWithin(replicaID, maxSilenceTicks) })
}

// IsCommitSynced reports whether a leader must sync a commit index before it sends it. A replica
// destroys itself once it learns that its removal is committed. If every quorum of membership needs
// that replica, and the others forget the commit, no quorum can commit the removal again.
func IsCommitSynced(membership *pb.Membership) bool {
	return membership.CountVoters() > 1 && membership.GetVoterSetSize() <= 2
}

// announcesCommit reports whether probes, which wait for no sync, carry the commit index.
func (r *Replica) announcesCommit() bool { return !IsCommitSynced(r.group.GetMembership()) }

// isReplicated reports whether Raft has no more to send to any member that is active.
func (r *Replica) isReplicated() bool {
	progress := &r.leader.progress
	return !progress.IsBusy && r.announcesCommit() && !slices.ContainsFunc(progress.Members, func(member MemberProgress) bool {
		return (!member.IsReplicating || member.MatchIndex != progress.CommitIndex) && r.IsActive(member.ReplicaID)
	})
}

// refreshFollowers copies Raft's progress. It returns false if Raft has ended the term.
func (r *Replica) refreshFollowers() bool {
	l := r.leader
	if !r.group.ReadProgress(l.term, &l.progress) {
		return false
	}
	l.followers = l.followers[:0]
	announcesCommit := r.announcesCommit()
	for _, member := range l.progress.Members {
		if member.ReplicaID == r.replicaID {
			continue
		}
		f := follower{replicaID: member.ReplicaID, peer: r.prober.getPeer(r.FindNodeID(member.ReplicaID)), isVoter: !member.IsLearner}
		if announcesCommit {
			f.commitIndex = min(member.MatchIndex, l.progress.CommitIndex)
		}
		l.followers = append(l.followers, f)
	}
	return true
}

// hasQuorum reports whether this replica and those that match are a quorum.
func (r *Replica) hasQuorum(matches func(replicaID uint64) bool) bool {
	return r.group.GetMembership().HasMemberQuorum(func(member *pb.Member) bool {
		return member.ReplicaId == r.replicaID || matches(member.ReplicaId)
	})
}

// chooseQuorum returns the fewest followers that form a quorum with the leader. It prefers,
// in this order: voters, those that answer, nodes that the round already probes, and
// nodes with which this one shares the most groups.
func (r *Replica) chooseQuorum() []follower {
	getRank := func(f follower) (rank int) {
		isResponsive := f.peer.answeredRoundID >= f.peer.probedRoundID && r.IsActive(f.replicaID)
		for _, isPreferred := range [...]bool{f.isVoter, isResponsive, f.peer.probe != nil} {
			rank <<= 1
			if isPreferred {
				rank++
			}
		}
		return rank<<32 + f.peer.heartbeatSize
	}
	followers := r.leader.followers
	slices.SortFunc(followers, func(first, second follower) int { return getRank(second) - getRank(first) })
	count := 0
	isChosen := func(replicaID uint64) bool {
		return slices.ContainsFunc(followers[:count], func(f follower) bool { return f.replicaID == replicaID })
	}
	for count < len(followers) && !r.hasQuorum(isChosen) {
		count++
	}
	return followers[:count]
}
