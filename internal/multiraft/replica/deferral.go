package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/proto/pb"
)

// The leader of a group without a registry sends lazy proposals and confirmation rounds to a minimal
// quorum first. The other followers get the appends with the next tick, in one message and one fsync,
// and at most one round that the quorum has confirmed. To the protocol those are delayed and lost messages.

// deferral is the state of that in one term.
type deferral struct {
	messages []*pb.RaftMessage
	// isSuspended is set until the next tick once a follower of the quorum has lagged behind a commit.
	isSuspended bool
}

// deferMessage reports whether it has taken message, which must otherwise be sent.
func (l *leader) deferMessage(message *pb.RaftMessage) bool {
	isRound := message.Type == int32(raftpb.MsgHeartbeat) && len(message.Context) > 0
	if (isRound || message.Type == int32(raftpb.MsgApp)) && !l.config.HasRegistry && !l.needsCommitBroadcast() && l.isOutsideQuorum(message.To) {
		l.deferral.messages = append(l.deferral.messages, message)
		return true
	}
	// Raft would reject an append that overtakes another.
	if slices.ContainsFunc(l.deferral.messages, func(deferred *pb.RaftMessage) bool { return deferred.To == message.To }) {
		l.sendDeferredMessages()
	}
	return false
}

// isOutsideQuorum reports whether the active voters that precede replicaID form a quorum with the leader,
// and are up to date. Those of the coordinators also campaign first, so no election waits for a longer log.
func (l *leader) isOutsideQuorum(replicaID uint64) bool {
	quorumIDs := append(make([]uint64, 0, 8), l.id.Replica)
	for _, member := range l.membership.Members {
		if l.deferral.isSuspended || member.ReplicaId == replicaID {
			return false
		}
		if member.IsLearner || member.ReplicaId == l.id.Replica || !l.probe.IsActive(member.ReplicaId) {
			continue
		}
		l.deferral.isSuspended = l.getFollowerProgress(member.ReplicaId).Match < l.commitIndex
		quorumIDs = append(quorumIDs, member.ReplicaId)
		if l.membership.HasMemberQuorum(func(voter *pb.Member) bool { return slices.Contains(quorumIDs, voter.ReplicaId) }) {
			return !l.deferral.isSuspended && l.getFollowerProgress(replicaID).State == tracker.StateReplicate
		}
	}
	return false
}

// needsFallback reports whether a deferred message could complete a pending commit or confirmation.
func (l *leader) needsFallback() bool {
	return len(l.deferral.messages) > 0 && len(l.appended)+len(l.readRounds.pending) > 0
}

func (l *leader) sendDeferredMessages() {
	for index, message := range l.deferral.messages {
		if message.Type == int32(raftpb.MsgApp) || l.readRounds.includesPending(message.PendingRounds) || l.revealsRestart(index) {
			l.sendMessage(message)
		}
	}
	l.deferral.messages = resetSlice(l.deferral.messages)
}

// revealsRestart reports whether the deferred round at index is the last for its follower, in a group that
// tolerates a rollback. Only the response to a round tells the leader of a restart, and it must learn of that
// while the other followers can still confirm a round.
func (l *leader) revealsRestart(index int) bool {
	messages := l.deferral.messages[index:]
	return l.membership.ToleratesRollback() && !slices.ContainsFunc(messages[1:], func(later *pb.RaftMessage) bool {
		return later.To == messages[0].To && later.Type == int32(raftpb.MsgHeartbeat)
	})
}

// SendDeferredMessages ends the wait that Ready.NeedsFallback describes.
func (r *Replica) SendDeferredMessages() {
	if r.leader != nil {
		r.leader.sendDeferredMessages()
	}
}
