package store

import (
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// callCommitRegistry fails only when the store stops. It repeats even a call that the coordinators
// reject: if they keep rejecting the store, its heartbeat stops it.
func (s *store) callCommitRegistry(request *pb.RegisterCommitsRequest) ([]*pb.ShardCommit, error) {
	for {
		response, err := s.router.RegisterCommits(s.ctx, request)
		if err == nil || rpc.Sleep(s.ctx, heartbeatInterval) != nil {
			return response.GetCommits(), err
		}
	}
}

// registerCommits is a multiraft.CommitRegistry.
func (s *store) registerCommits(registrations []*pb.CommitRegistration) ([]*pb.ShardCommit, error) {
	return s.callCommitRegistry(&pb.RegisterCommitsRequest{Registrations: registrations})
}
