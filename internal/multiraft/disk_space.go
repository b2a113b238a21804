package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxControlAppendBytes covers the entries of an election, a membership change or a safe point.
const maxControlAppendBytes = 1 << 10

// maxReleaseAppendBytes covers an entry that releases locks. If a quorum needs one, it takes the
// space of control entries, since the next leader would propose it again.
const maxReleaseAppendBytes = 128 << 10

// quorumStallTimeout is how long a leader's commit index stays below a refused entry before the
// follower concludes that the other replicas cannot commit it.
const quorumStallTimeout = time.Second

type spaceRefusal struct {
	commitIndex uint64
	firstTime   time.Time
	// In a leader, followerTimes has the time of each follower's last refusal in term.
	term          uint64
	followerTimes map[uint64]time.Time
}

// exhaustedRetentionDivisor shortens the log of an exhausted disk, which needs the space for deletions.
const exhaustedRetentionDivisor = 4

func (h *Host) getRetentionBytes() int64 {
	if h.config.Disk.IsExhausted() {
		return h.config.LogRetentionBytes / exhaustedRetentionDivisor
	}
	return h.config.LogRetentionBytes
}

// hasSpaceFor reports whether the log may take the entries of message. A follower drops any
// other as if it were lost, and lags. A write that waited for space would instead block its
// votes, and the removal of its replicas.
func (h *Host) hasSpaceFor(message *pb.RaftMessage) bool {
	if len(message.Entries) == 0 {
		return true
	}
	purpose, byteCount := h.config.Disk.GetReplicationPurpose(), estimateMessageBytes(message)
	if byteCount <= maxControlAppendBytes || h.config.HasOnlyControlEntries {
		purpose = diskspace.Control
	}
	if h.config.Disk.GetSpareBytes(purpose) >= int64(byteCount) {
		return true
	}
	controlBytes := h.config.Disk.GetSpareBytes(diskspace.Control)
	if h.isNeededForQuorum(message) && max(h.config.Disk.GetEmergencyBytes(), min(controlBytes, maxReleaseAppendBytes)) >= int64(byteCount) {
		return true
	}
	// Only a replica that can begin a term offers to replace the leader.
	if g := h.groups[message.GroupId]; g != nil && g.id.Replica == message.To && g.recovery.IsCaughtUp() && controlBytes >= maxControlAppendBytes {
		g.send(&pb.RaftMessage{To: message.From, Term: message.Term, IsSpaceRefusal: true})
	}
	return false
}

// isNeededForQuorum reports whether message has or precedes an entry that stays uncommitted while
// this follower refuses it. Its locks would block reads, and no later entry could commit. Leaders stop
// admitting writes within seconds, so there are usually few such entries.
func (h *Host) isNeededForQuorum(message *pb.RaftMessage) bool {
	if message.Index+uint64(len(message.Entries)) <= message.Commit && !message.HasUncommittedEntries {
		return false
	}
	refusal, exists := h.refusals[message.GroupId]
	if !exists || refusal.commitIndex != message.Commit || refusal.followerTimes != nil {
		h.refusals[message.GroupId] = spaceRefusal{commitIndex: message.Commit, firstTime: time.Now()}
		return false
	}
	return time.Since(refusal.firstTime) >= quorumStallTimeout
}

// withdrawalTimeout is how long a leader's commit index stands still under refusals before it
// gives its entries up. The followers have then had their chance to take them for the quorum.
const withdrawalTimeout = 3 * quorumStallTimeout

// receiveSpaceRefusal withdraws the uncommitted entries for which no quorum has space. A leader
// cannot remove entries. But the followers that refuse them can elect one of themselves if they
// are a majority, and its log then replaces them. That is as safe as any election. If
// they are a majority only with the leader, that votes for the shorter log too.
func (h *Host) receiveSpaceRefusal(message *pb.RaftMessage) {
	g := h.groups[message.GroupId]
	if g == nil || g.id.Replica != message.To || g.leadership == nil || g.leadership.term != message.Term {
		return
	}
	refusal, commitIndex := h.refusals[g.id.Group], g.node.BasicStatus().GetCommit()
	if refusal.term != message.Term || refusal.commitIndex != commitIndex {
		refusal = spaceRefusal{commitIndex: commitIndex, firstTime: time.Now(), term: message.Term, followerTimes: map[uint64]time.Time{}}
	}
	if refusal.followerTimes[message.From] = time.Now(); g.GetLastPosition().Index <= commitIndex {
		// Only a lagging follower refuses committed entries.
		refusal.firstTime = time.Now()
	}
	h.refusals[g.id.Group] = refusal
	if time.Since(refusal.firstTime) < withdrawalTimeout {
		return
	}
	var successorID, successorIndex uint64
	isRefusing := func(member *pb.Member) bool {
		return isVoter(member) && time.Since(refusal.followerTimes[member.ReplicaId]) <= withdrawalTimeout
	}
	g.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if isRefusing(g.membership.FindReplica(replicaID)) && (successorID == 0 || progress.Match > successorIndex) {
			successorID, successorIndex = replicaID, progress.Match
		}
	})
	if g.membership.HasMemberQuorum(isRefusing) || (successorIndex >= commitIndex && g.withdrawOwnEntries(isRefusing)) {
		g.logger.Warn("a majority has no disk space for the uncommitted entries; a follower is asked to replace them", "commit_index", commitIndex, "to_replica", successorID)
		delete(h.refusals, g.id.Group)
		g.send(&pb.RaftMessage{To: successorID, Term: message.Term, Type: int32(raftpb.MsgTimeoutNow)})
	}
}
