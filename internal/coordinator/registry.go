package coordinator

import (
	"context"

	"github.com/cutwater/cutwater/proto/pb"
)

// RegisterTerms implements pb.CoordinatorServer, and is the stores' multiraft.TermRegistry.
func (c *coordinator) RegisterTerms(_ context.Context, request *pb.ShardTerms) (*pb.ShardTerms, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	// A read is proposed too, so that a deposed leader cannot answer it.
	if err := l.propose(&pb.CoordinatorCommand{ShardTerms: request.Terms}, nil); err != nil {
		return nil, err
	}
	l.replica.mutex.RLock()
	defer l.replica.mutex.RUnlock()
	for shardID := range request.Terms {
		request.Terms[shardID] = l.replica.state.ShardTerms[shardID]
	}
	return request, nil
}

func (r *replica) applyShardTerms(terms map[uint64]uint64) {
	if r.state.ShardTerms == nil {
		r.state.ShardTerms = map[uint64]uint64{}
	}
	for shardID, term := range terms {
		if term > r.state.ShardTerms[shardID] && !predatesRebuild(shardID, r.state.Rebuild) {
			r.state.ShardTerms[shardID] = term
		}
	}
}

// predatesRebuild reports whether a former group may have had a term for the shard. Any
// term registered since may be below that one, so the registry keeps none, and a restarted
// replica of the shard waits for all its peers.
func predatesRebuild(shardID uint64, rebuild *pb.Rebuild) bool {
	return rebuild != nil && (rebuild.Generation == 0 || shardID <= rebuild.Generation)
}

// forgetMergedShards drops the terms and holders of the shards whose first row successor has taken.
// Their registered positions stay, or a sole voter on an earlier copy could commit again.
func (r *replica) forgetMergedShards(successor *pb.ShardDescriptor) {
	for _, shard := range r.shards.ListOverlapping(successor) {
		if shard.Id != successor.Id && successor.ContainsRow(shard.Start) {
			delete(r.state.ShardTerms, shard.Id)
			if stored := r.state.ShardCommits[shard.Id]; stored != nil {
				r.state.ShardCommits[shard.Id] = &pb.ShardCommit{ShardId: shard.Id, GrantedTerm: stored.GrantedTerm, Nonce: stored.Nonce, Term: stored.Term, Index: stored.Index, Checksum: stored.Checksum}
			}
		}
	}
}
