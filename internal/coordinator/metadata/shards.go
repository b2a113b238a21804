package metadata

import (
	"github.com/cutwater/cutwater/proto/pb"
)

// GetFirstShard returns the shard with which the cluster began, or nil.
func (s *State) GetFirstShard() *pb.ShardDescriptor {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.stored.FirstShard
}

// HasShards reports whether the cluster has created its first shard, or has begun with shards.
func (s *State) HasShards() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.stored.LastShardId != 0
}

// ListShards returns up to limit shards, from the one that holds row.
func (s *State) ListShards(row []byte, limit int) []*pb.ShardDescriptor {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var shards []*pb.ShardDescriptor
	for shard := range s.shards.ListFrom(row) {
		if len(shards) == limit {
			break
		}
		shards = append(shards, shard)
	}
	return shards
}

// IsNewShard reports whether shard is newer than all that it overlaps in the shard map.
func (s *State) IsNewShard(shard *pb.ShardDescriptor) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.shards.IsNewer(shard)
}

// IsReplaced reports whether a newer shard with another ID has the first row of shard.
func (s *State) IsReplaced(shard *pb.ShardDescriptor) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	current, _ := s.shards.Find(shard.Start)
	return current != nil && current.Id != shard.Id && current.Supersedes(shard)
}
