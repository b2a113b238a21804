// Package shardmap keeps the newest known descriptor for each range of rows.
package shardmap

import (
	"bytes"
	"iter"

	"github.com/tidwall/btree"

	"github.com/cutwater/cutwater/proto/pb"
)

// Map holds descriptors that do not overlap, each with a value. It may have
// gaps. It is not safe for concurrent writes. The zero value is empty.
type Map[V any] struct {
	// entries is keyed by the end of the range.
	entries btree.Map[string, entry[V]]
}

type entry[V any] struct {
	shard *pb.ShardDescriptor
	value V
}

// Find returns the shard that holds row, or nil.
func (m *Map[V]) Find(row []byte) (shard *pb.ShardDescriptor, value V) {
	for candidate, candidateValue := range m.ListFrom(row) {
		if candidate.ContainsRow(row) {
			return candidate, candidateValue
		}
		break
	}
	return nil, value
}

// ListFrom yields in order the shards that end after row.
func (m *Map[V]) ListFrom(row []byte) iter.Seq2[*pb.ShardDescriptor, V] {
	return func(yield func(*pb.ShardDescriptor, V) bool) {
		m.entries.Ascend(string(row), func(_ string, item entry[V]) bool {
			return bytes.Equal(item.shard.End, row) || yield(item.shard, item.value)
		})
	}
}

// ListOverlapping returns the shards that share a row with shard.
func (m *Map[V]) ListOverlapping(shard *pb.ShardDescriptor) []*pb.ShardDescriptor {
	var overlapping []*pb.ShardDescriptor
	for candidate := range m.ListFrom(shard.Start) {
		if bytes.Compare(candidate.Start, shard.End) >= 0 {
			break
		}
		overlapping = append(overlapping, candidate)
	}
	return overlapping
}

// IsNewer reports whether shard supersedes every shard that it overlaps.
func (m *Map[V]) IsNewer(shard *pb.ShardDescriptor) bool {
	for _, other := range m.ListOverlapping(shard) {
		if !shard.Supersedes(other) {
			return false
		}
	}
	return true
}

// Put stores shard and removes the shards that it overlaps.
func (m *Map[V]) Put(shard *pb.ShardDescriptor, value V) {
	m.Delete(shard)
	m.entries.Set(string(shard.End), entry[V]{shard, value})
}

// Delete removes the shards that overlap shard.
func (m *Map[V]) Delete(shard *pb.ShardDescriptor) {
	for _, other := range m.ListOverlapping(shard) {
		m.entries.Delete(string(other.End))
	}
}
