package multiraft

import (
	"time"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxControlAppendBytes covers the entries of an election, a membership change or a safe point.
const maxControlAppendBytes = 1 << 10

// quorumStallTimeout is how long a leader's commit index stays below a refused entry before the
// follower concludes that the other replicas cannot commit it.
const quorumStallTimeout = time.Second

type spaceRefusal struct {
	commitIndex uint64
	firstTime   time.Time
}

// hasSpaceFor reports whether the log may take the entries of message. A follower drops any
// other as if it were lost, and lags. A write that waited for space would instead block its
// votes, and the removal of its replicas.
func (h *Host) hasSpaceFor(message *pb.RaftMessage) bool {
	if len(message.Entries) == 0 {
		return true
	}
	purpose, byteCount := diskspace.Replication, estimateMessageBytes(message)
	if byteCount <= maxControlAppendBytes {
		purpose = diskspace.Control
	}
	if h.config.Disk.GetSpareBytes(purpose) >= int64(byteCount) {
		return true
	}
	return h.isNeededForQuorum(message) && h.config.Disk.GetEmergencyBytes() >= int64(byteCount)
}

// isNeededForQuorum reports whether message has an entry that stays uncommitted while this
// follower refuses it. The leader cannot withdraw that entry, so its locks would block reads,
// and no later entry or leader could commit. Leaders stop admitting writes within seconds, so
// there are few such entries.
func (h *Host) isNeededForQuorum(message *pb.RaftMessage) bool {
	if message.Index+uint64(len(message.Entries)) <= message.Commit {
		return false
	}
	refusal, exists := h.refusals[message.GroupId]
	if !exists || refusal.commitIndex != message.Commit {
		h.refusals[message.GroupId] = spaceRefusal{message.Commit, time.Now()}
		return false
	}
	return time.Since(refusal.firstTime) >= quorumStallTimeout
}
