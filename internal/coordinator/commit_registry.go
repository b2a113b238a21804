package coordinator

import (
	"context"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// RegisterCommits implements pb.CoordinatorServer, and is the stores' multiraft.CommitRegistry.
func (c *coordinator) RegisterCommits(_ context.Context, request *pb.RegisterCommitsRequest) (*pb.RegisterCommitsResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	if request.IsLossAccepted || slices.ContainsFunc(request.Registrations, (*pb.CommitRegistration).IsWrite) {
		command := &pb.CoordinatorCommand{CompletesShardCommits: true}
		if command.Commits, err = l.omitOutdatedRegistrations(request); err == nil {
			err = l.propose(command, nil)
		}
	} else {
		// A read waits for no fsync.
		err = l.confirm()
	}
	if err != nil {
		return nil, err
	}
	return &pb.RegisterCommitsResponse{Commits: l.replica.listCommits(request)}, nil
}

func (r *replica) listCommits(request *pb.RegisterCommitsRequest) (commits []*pb.ShardCommit) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, registration := range request.Registrations {
		stored := r.state.ShardCommits[registration.ShardId]
		if stored == nil {
			stored = &pb.ShardCommit{ShardId: registration.ShardId}
		}
		commits = append(commits, stored)
	}
	return append(commits, r.listHeldCommits(request.HolderNodeId)...)
}

// hasRegisteredCommit reports whether the shard of report has a position of its term or a later one.
func (r *replica) hasRegisteredCommit(report *pb.ShardReport) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state.ShardCommits[report.Shard.Id].GetTerm() >= report.Term
}

// listHeldCommits returns none for a nodeID of zero. The caller holds r.mutex.
func (r *replica) listHeldCommits(nodeID uint64) (commits []*pb.ShardCommit) {
	if nodeID == 0 {
		return nil
	}
	for _, stored := range r.state.ShardCommits {
		if stored.FindHolder(nodeID) != nil {
			commits = append(commits, stored)
		}
	}
	return commits
}

// applyCommits replaces records and never modifies them. It follows the allocation of a shard ID by command.
func (r *replica) applyCommits(command *pb.CoordinatorCommand) {
	request := command.Commits
	if r.state.ShardCommits == nil {
		r.state.ShardCommits = map[uint64]*pb.ShardCommit{}
	}
	if shardID := r.state.LastShardId; command.AllocatesShardId && command.CompletesShardCommits && r.state.ShardCommits[shardID] == nil {
		r.state.ShardCommits[shardID] = &pb.ShardCommit{ShardId: shardID, IsComplete: true}
	}
	for _, registration := range request.GetRegistrations() {
		if stored := r.state.ShardCommits[registration.ShardId]; stored.Admits(registration) {
			next := stored.NewSuccessor(registration)
			next.IsComplete = command.CompletesShardCommits && (stored.GetIsComplete() || registration.Index != 0)
			r.state.ShardCommits[registration.ShardId] = next
		}
	}
	if request.GetIsLossAccepted() {
		for _, stored := range r.listHeldCommits(request.HolderNodeId) {
			r.state.ShardCommits[stored.ShardId] = &pb.ShardCommit{ShardId: stored.ShardId, GrantedTerm: stored.GrantedTerm, Nonce: stored.Nonce}
		}
	}
}

// removeMergedHolders drops the holders of the shards whose first row successor has taken.
// Their registered positions stay, or a sole voter on an earlier copy could commit again.
func (r *replica) removeMergedHolders(successor *pb.ShardDescriptor) {
	for _, shard := range r.shards.ListOverlapping(successor) {
		if shard.Id != successor.Id && successor.ContainsRow(shard.Start) {
			if stored := r.state.ShardCommits[shard.Id]; stored != nil {
				r.state.ShardCommits[shard.Id] = &pb.ShardCommit{ShardId: shard.Id, GrantedTerm: stored.GrantedTerm, Nonce: stored.Nonce, Term: stored.Term, Index: stored.Index, Checksum: stored.Checksum}
			}
		}
	}
}
