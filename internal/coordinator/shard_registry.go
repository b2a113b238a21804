package coordinator

import (
	"bytes"
	"context"

	"github.com/cutwater/cutwater/internal/shardmap"
	"github.com/cutwater/cutwater/proto/pb"
)

// shardRegistry has, for each row, the newest descriptor that was reported or registered.
// Unlike the shard map it keeps the rest of a descriptor that another replaces in part, so
// a row never returns to having none.
type shardRegistry struct{ shardmap.Map[struct{}] }

// addShards ignores each shard that is not the newest for all its rows.
func (r *shardRegistry) addShards(shards ...*pb.ShardDescriptor) {
	for _, shard := range shards {
		if !r.IsNewer(shard) {
			continue
		}
		replaced := r.ListOverlapping(shard)
		r.Put(shard, struct{}{})
		for _, old := range replaced {
			if bytes.Compare(old.Start, shard.Start) < 0 {
				r.putRange(old, old.Start, shard.Start)
			}
			if bytes.Compare(shard.End, old.End) < 0 {
				r.putRange(old, shard.End, old.End)
			}
		}
	}
}

func (r *shardRegistry) putRange(shard *pb.ShardDescriptor, start, end []byte) {
	shard = shard.CloneVT()
	shard.Start, shard.End = start, end
	r.Put(shard, struct{}{})
}

// RegisterShards implements pb.CoordinatorServer, and serves the stores' multiraft.MembershipSource.
func (c *coordinator) RegisterShards(_ context.Context, request *pb.RegisteredShards) (*pb.RegisteredShards, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	if err := l.checkSurveyIsComplete(); err != nil {
		return nil, err
	}
	if len(request.Shards) == 0 {
		return request, nil
	}
	// Known descriptors are proposed too, so that a deposed leader cannot answer.
	if err := l.propose(&pb.CoordinatorCommand{RegisteredShards: request.Shards}, nil); err != nil {
		return nil, err
	}
	r := l.replica
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for index, shard := range request.Shards {
		if current, _ := r.registry.Find(shard.Start); current != nil {
			request.Shards[index] = current
		}
	}
	return request, nil
}

// applyRegisteredShards also keeps the IDs of the shards from being allocated again.
func (r *replica) applyRegisteredShards(shards []*pb.ShardDescriptor) {
	r.registry.addShards(shards...)
	for _, shard := range shards {
		r.state.LastShardId = max(r.state.LastShardId, shard.Id)
	}
}
