package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/transport"
	"github.com/cutwater/cutwater/proto/pb"
)

// newTermBytes covers the vote and the first entry of a term.
const newTermBytes = 1 << 10

// hasLogSpace reports whether the log can store byteCount after the entries that it has yet to write.
func (h *Host) hasLogSpace(byteCount int64) bool {
	return h.config.LogSpace == nil || h.config.LogSpace.HasLogSpace(h.queuedEntryBytes+h.receivedEntryBytes+byteCount)
}

// reserveLogSpace runs once each received append has its log write.
func (h *Host) reserveLogSpace() {
	if h.receivedEntryBytes = 0; h.config.LogSpace != nil {
		h.config.LogSpace.ReserveLogSpace(h.queuedEntryBytes)
	}
}

func (h *Host) receiveMessage(fromNodeID uint64, message *pb.RaftMessage) {
	if len(message.Entries) > 0 {
		byteCount := int64(transport.EstimateMessageBytes(message))
		if !h.hasLogSpace(byteCount) {
			if group := h.groups[message.GroupId]; group != nil && group.id.Replica == message.To {
				group.replica.RecordDroppedAppend(message, h.hasLogSpace(newTermBytes))
			}
			return
		}
		h.receivedEntryBytes += byteCount
		h.writeHold.recordReceivedEntries(fromNodeID)
	}
	if message.Probe.GetIsReply() {
		h.receiveProbeReply(fromNodeID, message.Probe)
	} else if message.Probe != nil {
		h.answerProbe(fromNodeID, message.Probe)
	} else if group := h.groups[message.GroupId]; group != nil && group.id.Replica == message.To {
		group.replica.Step(fromNodeID, message)
	} else if reply := h.answerForAbsentReplica(message); reply != nil {
		reply.GroupId, reply.From, reply.To = message.GroupId, message.To, message.From
		h.transport.Enqueue(fromNodeID, reply)
	}
}

// answerForAbsentReplica makes the sender transfer a snapshot, which is the only
// way that a message creates a replica. Until then there is no state, so nothing
// here is a vote, an acknowledgement or a confirmation of leadership.
func (h *Host) answerForAbsentReplica(message *pb.RaftMessage) *pb.RaftMessage {
	id := raftlog.ID{Group: message.GroupId, Replica: message.To}
	if h.config.Owner.IsRemoved(id) {
		// The commit index is not synced, so after a power loss no other node may know
		// that the removal was committed. Under an older membership, this node's answer
		// must not count, since it has forgotten what it acknowledged.
		if removal := h.config.Owner.GetRemoval(id.Group); removal != nil && (message.RecoveryQuery != nil || message.Type == int32(raftpb.MsgPreVote)) {
			return &pb.RaftMessage{RecoveryReply: &pb.RecoveryReply{Nonce: message.RecoveryQuery.GetNonce(), Membership: removal}}
		}
		return nil
	}
	if _, isStarting := h.config.Log.GetState(id); isStarting {
		return nil
	}
	if query := message.RecoveryQuery; query != nil {
		return &pb.RaftMessage{RecoveryReply: &pb.RecoveryReply{Nonce: query.Nonce, IsAbsent: true, HasLostWrites: h.hasLostWrites()}}
	}
	switch messageType := raftpb.MessageType(message.Type); {
	case messageType == raftpb.MsgPreVote:
		return &pb.RaftMessage{RecoveryReply: &pb.RecoveryReply{IsAbsent: true}}
	case messageType == raftpb.MsgApp:
		return &pb.RaftMessage{Type: int32(raftpb.MsgAppResp), Term: message.Term, Index: message.Index, Reject: true}
	case messageType == raftpb.MsgHeartbeat && message.Commit > 0:
		// The leader holds acknowledgements that this disk has lost. Only a new
		// term makes it forget them.
		return &pb.RaftMessage{Type: int32(raftpb.MsgAppResp), Term: message.Term + 1, Reject: true}
	case messageType == raftpb.MsgHeartbeat:
		return &pb.RaftMessage{Type: int32(raftpb.MsgHeartbeatResp), Term: message.Term}
	default:
		return nil
	}
}

func (h *Host) hasLostWrites() bool {
	return h.config.CheckLostWrites != nil && h.config.CheckLostWrites() != nil
}

func (h *Host) reportUnreachable(messages []*pb.RaftMessage) {
	replicaIDs := map[uint64]uint64{}
	for _, message := range messages {
		if message.Probe == nil {
			replicaIDs[message.GroupId] = message.To
		}
	}
	if len(replicaIDs) == 0 {
		return
	}
	h.events.Push(func() {
		for groupID, replicaID := range replicaIDs {
			if group := h.groups[groupID]; group != nil {
				group.replica.ReportUnreachable(replicaID)
			}
		}
	})
}
