package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/proto/pb"
)

// Raft answers each heartbeat response of a follower in StateProbe with all entries that it lacks, up to
// maxAppendBytes. After a pause, a follower responds to the heartbeats of thousands of rounds at once.

// admitHeartbeatResponse reports whether Raft gets message. Of such a follower, it admits one response in each
// tick, and those that may confirm a round in flight. To the protocol, the others are lost messages.
func (l *leader) admitHeartbeatResponse(message *pb.RaftMessage) bool {
	if message.Type != int32(raftpb.MsgHeartbeatResp) {
		return true
	}
	pending := l.readRounds.pending
	if len(message.Context) > 0 && len(pending) > 0 && message.AcceptedRound.GetRoundId() >= pending[0].id {
		return true
	}
	if l.getFollowerProgress(message.From).State != tracker.StateProbe {
		return true
	}
	if slices.Contains(l.respondedIDs, message.From) {
		return false
	}
	l.respondedIDs = append(l.respondedIDs, message.From)
	return true
}
