package multiraft

import (
	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxControlAppendBytes covers the entries of an election, a membership change or a safe point.
const maxControlAppendBytes = 1 << 10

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
	return h.config.Disk.GetSpareBytes(purpose) >= int64(byteCount)
}
