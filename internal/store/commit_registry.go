package store

import (
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// callCommitRegistry fails only when the store stops. Like registerTerms, it repeats even a call
// that the coordinators refuse.
func (s *store) callCommitRegistry(request *pb.RegisterCommitsRequest) ([]*pb.ShardCommit, error) {
	for {
		response, err := routing.CallCoordinator(s.ctx, s.router, pb.CoordinatorClient.RegisterCommits, request)
		if err == nil || rpc.Sleep(s.ctx, heartbeatInterval) != nil {
			return response.GetCommits(), err
		}
	}
}

// registerCommits is a multiraft.CommitRegistry.
func (s *store) registerCommits(registrations []*pb.CommitRegistration) ([]*pb.ShardCommit, error) {
	return s.callCommitRegistry(&pb.RegisterCommitsRequest{Registrations: registrations})
}

// detectForgottenCommits records lost writes if the log lacks an entry that the coordinators know
// this store to have acknowledged.
func (s *store) detectForgottenCommits() error {
	commits, err := s.callCommitRegistry(&pb.RegisterCommitsRequest{HolderNodeId: s.GetID()})
	if err != nil {
		return err
	}
	return s.CheckHeldCommits(commits)
}

// abandonHeldCommits lets shards elect leaders without the entries that this store has acknowledged.
func (s *store) abandonHeldCommits() error {
	_, err := s.callCommitRegistry(&pb.RegisterCommitsRequest{HolderNodeId: s.GetID(), IsLossAccepted: true})
	return err
}
