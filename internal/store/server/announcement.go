package server

import (
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// announceLeader lets the client abandon its requests at the previous leader, which may be silent or delayed.
func (s *clientStream) announceLeader(l *leader.Leader) {
	s.pendingCount.Add(1)
	s.responses.Push(&pb.Response{Announcement: &pb.LeaderAnnouncement{ShardId: l.Shard.Id, ShardStart: l.Shard.Start, Term: l.Term, NodeId: s.server.NodeID}})
}
