package registry

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/network/shardmap"
	"github.com/cutwater/cutwater/proto/pb"
)

// Descriptors has, for each row, the newest descriptor that was reported or registered.
// Unlike the shard map it keeps the rest of a descriptor that another replaces in part, so
// a row never returns to having none.
type Descriptors struct{ shardmap.Map[struct{}] }

// AddShards ignores each shard that is not the newest for all its rows.
func (d *Descriptors) AddShards(shards ...*pb.ShardDescriptor) {
	for _, shard := range shards {
		if !d.IsNewer(shard) {
			continue
		}
		replaced := d.ListOverlapping(shard)
		d.Put(shard, struct{}{})
		for _, old := range replaced {
			if bytes.Compare(old.Start, shard.Start) < 0 {
				d.putRange(old, old.Start, shard.Start)
			}
			if bytes.Compare(shard.End, old.End) < 0 {
				d.putRange(old, shard.End, old.End)
			}
		}
	}
}

func (d *Descriptors) putRange(shard *pb.ShardDescriptor, start, end []byte) {
	shard = shard.CloneVT()
	shard.Start, shard.End = start, end
	d.Put(shard, struct{}{})
}

// RegisterShards adds the descriptors that are the newest for all their rows.
func (r *Registry) RegisterShards(shards []*pb.ShardDescriptor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.descriptors.AddShards(shards...)
}

// IsNewShard reports whether RegisterShards would add shard.
func (r *Registry) IsNewShard(shard *pb.ShardDescriptor) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.descriptors.IsNewer(shard)
}

// FindShard returns the newest descriptor that has row, or nil.
func (r *Registry) FindShard(row []byte) *pb.ShardDescriptor {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	shard, _ := r.descriptors.Find(row)
	return shard
}

// ListShards returns all descriptors, in the order of their rows.
func (r *Registry) ListShards() (shards []*pb.ShardDescriptor) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for shard := range r.descriptors.ListFrom(nil) {
		shards = append(shards, shard)
	}
	return shards
}
