package registry

import (
	"maps"

	"github.com/cutwater/cutwater/proto/pb"
)

// GetCommit returns the record of a shard, or nil.
func (r *Registry) GetCommit(shardID uint64) *pb.ShardCommit {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.commits[shardID]
}

// CopyCommits returns all records, by shard ID.
func (r *Registry) CopyCommits() map[uint64]*pb.ShardCommit {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return maps.Clone(r.commits)
}

// ListCommits returns the record of each registration of request, and then those of its holder.
func (r *Registry) ListCommits(request *pb.RegisterCommitsRequest) (commits []*pb.ShardCommit) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, registration := range request.Registrations {
		stored := r.commits[registration.ShardId]
		if stored == nil {
			stored = &pb.ShardCommit{ShardId: registration.ShardId}
		}
		commits = append(commits, stored)
	}
	return append(commits, r.listHeldCommits(request.HolderNodeId)...)
}

// listHeldCommits returns none for a nodeID of zero. The caller holds r.mutex.
func (r *Registry) listHeldCommits(nodeID uint64) (commits []*pb.ShardCommit) {
	if nodeID == 0 {
		return nil
	}
	for _, stored := range r.commits {
		if stored.FindHolder(nodeID) != nil {
			commits = append(commits, stored)
		}
	}
	return commits
}

// ApplyCommits applies the registrations of command. lastShardID includes an allocation by command.
func (r *Registry) ApplyCommits(command *pb.CoordinatorCommand, lastShardID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request := command.Commits
	newShardID := command.FirstShard.GetId()
	if command.AllocatesShardId {
		newShardID = lastShardID
	}
	if newShardID != 0 && command.CompletesShardCommits && r.commits[newShardID] == nil {
		r.commits[newShardID] = &pb.ShardCommit{ShardId: newShardID, IsComplete: true}
	}
	for _, registration := range request.GetRegistrations() {
		if stored := r.commits[registration.ShardId]; stored.Admits(registration) {
			next := stored.NewSuccessor(registration)
			next.IsComplete = command.CompletesShardCommits && (stored.GetIsComplete() || registration.Index != 0)
			r.commits[registration.ShardId] = next
		}
	}
	if request.GetIsLossAccepted() {
		for _, stored := range r.listHeldCommits(request.HolderNodeId) {
			r.commits[stored.ShardId] = &pb.ShardCommit{ShardId: stored.ShardId, GrantedTerm: stored.GrantedTerm, Nonce: stored.Nonce}
		}
	}
}

// RemoveMergedHolders drops the holders of the overlapping shards whose first row successor has taken.
// Their registered positions stay, or a sole voter on an earlier copy could commit again.
func (r *Registry) RemoveMergedHolders(successor *pb.ShardDescriptor, overlapping []*pb.ShardDescriptor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, shard := range overlapping {
		if shard.Id != successor.Id && successor.ContainsRow(shard.Start) {
			if stored := r.commits[shard.Id]; stored != nil {
				r.commits[shard.Id] = &pb.ShardCommit{ShardId: shard.Id, GrantedTerm: stored.GrantedTerm, Nonce: stored.Nonce, Term: stored.Term, Index: stored.Index, Checksum: stored.Checksum}
			}
		}
	}
}
