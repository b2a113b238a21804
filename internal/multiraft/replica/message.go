package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

func encodeMessage(message *raftpb.Message) *pb.RaftMessage {
	encoded := &pb.RaftMessage{
		To: message.GetTo(), Type: int32(message.GetType()), Term: message.GetTerm(), LogTerm: message.GetLogTerm(),
		Index: message.GetIndex(), Commit: message.GetCommit(), Reject: message.GetReject(),
		RejectHint: message.GetRejectHint(), Context: message.Context, Entries: make([]*pb.RaftEntry, len(message.Entries)),
	}
	for index, entry := range message.Entries {
		encoded.Entries[index] = &pb.RaftEntry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.Data}
	}
	return encoded
}

// decodeMessage copies From, which Raft shares with its response. That waits for the log, and a pointer
// into message would retain the entries, and the frame that holds their data.
func decodeMessage(message *pb.RaftMessage) *raftpb.Message {
	decoded := &raftpb.Message{
		From: new(message.From), To: &message.To, Type: (*raftpb.MessageType)(&message.Type), Term: &message.Term,
		LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.Commit, Reject: &message.Reject,
		RejectHint: &message.RejectHint, Context: message.Context, Entries: make([]*raftpb.Entry, len(message.Entries)),
	}
	for index, entry := range message.Entries {
		decoded.Entries[index] = &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data}
	}
	return decoded
}

func isAcknowledgement(message *pb.RaftMessage) bool {
	return message.Type == int32(raftpb.MsgAppResp) && !message.Reject
}

func isVoteRequest(message *pb.RaftMessage) bool {
	return message.Type == int32(raftpb.MsgVote) || message.Type == int32(raftpb.MsgPreVote)
}
