// Package registry has, outside each shard, its last granted term, its last commit and its newest
// descriptor, so that replicas on old disks cannot form a quorum. It has no I/O.
package registry

import (
	"maps"
	"sync"

	"github.com/cutwater/cutwater/proto/pb"
)

// Registry is the part of the replicated state that stores write directly. It is safe for
// concurrent use. Its records and descriptors are replaced, never modified.
type Registry struct {
	mutex sync.RWMutex
	// commits has the record of each shard ID.
	commits     map[uint64]*pb.ShardCommit
	descriptors Descriptors
}

// New returns a registry with the given records and no descriptors.
func New(commits map[uint64]*pb.ShardCommit) *Registry {
	r := &Registry{commits: map[uint64]*pb.ShardCommit{}}
	maps.Copy(r.commits, commits)
	return r
}
