package server

import (
	"slices"

	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// announceLeader lets the client abandon its requests at the previous leader, which may be silent or delayed.
// A worker also restores its claims then.
func (s *clientStream) announceLeader(l *leader.Leader) {
	s.pendingCount.Add(1)
	s.responses.Push(&pb.Response{Announcement: &pb.LeaderAnnouncement{
		ShardId: l.Shard.Id, ShardStart: l.Shard.Start, ShardEnd: l.Shard.End, Term: l.Term, NodeId: s.server.NodeID,
	}})
}

// newResponseBatch names the history only together with a response to a request. A client whose
// coordinators lack that history then gets the store's refusal, instead of waiting for their directory.
func (s *Server) newResponseBatch(responses []*pb.Response) *pb.ResponseBatch {
	batch := &pb.ResponseBatch{Responses: responses}
	if slices.ContainsFunc(responses, func(response *pb.Response) bool { return response.Announcement == nil }) {
		batch.HistoryStartTimestamp, batch.TimelineId = s.Router.GetHistoryStart(), s.Router.GetTimeline().ID[:]
	}
	return batch
}
