// Package replica is the replicated state machine of a shard, and the lifecycle of a store's
// replicas. A replica applies commands to its tree without reading it, and passes their
// effects to its Leader, if it has one.
package replica

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/network/shardmap"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/shipping"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// Config has the dependencies of a Set.
type Config struct {
	NodeID    uint64
	StoreName string
	Engine    *storage.Engine
	Peers     *shipping.Client
	Logger    *slog.Logger
	Events    *events.Counters
	Tasks     *sync.WaitGroup
	// ListLogs returns the replicas that have a Raft log on the node.
	ListLogs func() []raftlog.ID

	// NewLeader runs on the apply goroutine. OnLeaderStart follows once GetLeader has its result.
	NewLeader     func(r *Replica, term uint64) Leader
	OnLeaderStart func()
	// RequestHeartbeat is called when the coordinator's view of a led shard is out of date.
	RequestHeartbeat func()
	// RaiseClusterVersion is that method of node.Node.
	RaiseClusterVersion func(version uint32) error

	// MayBeLastCopy reports whether a snapshot must not drop rows of a stale replica.
	MayBeLastCopy func(stale *Replica, replacement *pb.ShardDescriptor) bool
	// DescribePeers returns, by node ID, the replicas of each other member of shard that responds.
	DescribePeers func(shard *pb.ShardDescriptor) map[uint64][]*pb.ReplicaDescription
	// CheckTransferTarget implements multiraft.GroupConfig.CheckTransferTarget for r.
	CheckTransferTarget func(ctx context.Context, r *Replica, nodeID, commitIndex uint64) error
	// FetchStoredReplica returns the result of ReadStoredReplica on the store nodeID.
	FetchStoredReplica func(ctx context.Context, nodeID uint64, shard *pb.ShardDescriptor) (*pb.StoredReplica, error)
}

// Set has the replicas of one store, and creates and destroys them.
type Set struct {
	Config
	ctx context.Context
	// host is nil until Open.
	host *multiraft.Host
	// isReplaying is set if the store is stopped, and ReplayLogs applies its entries.
	isReplaying bool

	// lifecycle is held to create, destroy, split, merge or replace a replica. It
	// is a channel so that a replica that is being stopped can cancel its wait.
	lifecycle chan struct{}
	// replayed is closed once the replicas have replayed their logs.
	replayed   chan struct{}
	quarantine quarantine

	mutex      sync.RWMutex
	replicas   shardmap.Map[*Replica]
	tombstones map[uint64]*pb.Tombstone

	leaderChangeCount atomic.Uint64
	// checksums maps each ID to a *checksumJob.
	checksums sync.Map
}

// NewSet returns a set that is empty until Open. Its waits end with ctx.
func NewSet(ctx context.Context, config Config) *Set {
	return &Set{Config: config, ctx: ctx, lifecycle: make(chan struct{}, 1), replayed: make(chan struct{}), quarantine: quarantine{replicas: map[uint64]*quarantinedReplica{}}}
}

// GetLeaderChangeCount returns a number that grows after each change of a replica's GetLeader.
func (s *Set) GetLeaderChangeCount() uint64 { return s.leaderChangeCount.Load() }

// FindReplica returns the local replica that holds row, or nil.
func (s *Set) FindReplica(row []byte) *Replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, r := s.replicas.Find(row)
	return r
}

// FindShardReplica returns the local replica of a shard, at any epoch, or nil.
func (s *Set) FindShardReplica(shard *pb.ShardDescriptor) *Replica {
	if r := s.FindReplica(shard.Start); r != nil && r.ID.Group == shard.Id {
		return r
	}
	return nil
}

// ListReplicas returns the replicas in the order of their rows.
func (s *Set) ListReplicas() []*Replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var replicas []*Replica
	for _, r := range s.replicas.ListFrom(nil) {
		replicas = append(replicas, r)
	}
	return replicas
}

// DescribeReplicas returns the state and the last log position of each running replica, and whether
// others are quarantined.
func (s *Set) DescribeReplicas() (descriptions []*pb.ReplicaDescription, isPartialList bool, err error) {
	// The lock keeps both halves of a split in the list.
	err = s.WithLifecycle(s.ctx.Done(), func() error {
		isPartialList = s.CheckQuarantine() != nil
		for _, r := range s.ListReplicas() {
			last := r.Group.GetLastPosition()
			descriptions = append(descriptions,
				&pb.ReplicaDescription{State: r.GetState(), LastTerm: last.Term, LastIndex: last.Index})
		}
		return nil
	})
	return descriptions, isPartialList, err
}

// IsRemoved implements multiraft.Owner.
func (s *Set) IsRemoved(id raftlog.ID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return id.Replica <= s.tombstones[id.Group].GetReplicaId()
}

// GetRemoval implements multiraft.Owner.
func (s *Set) GetRemoval(shardID uint64) *pb.Membership {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tombstones[shardID].GetRemoval()
}

// HasHeldShard reports whether the catalog has a replica of the shard, or the tombstone of one.
func (s *Set) HasHeldShard(shardID uint64) bool {
	s.mutex.RLock()
	tombstone := s.tombstones[shardID]
	s.mutex.RUnlock()
	return tombstone != nil || s.Engine.Catalog.HasReplica(shardID)
}

// ListStoredShards returns the Storage of each replica.
func (s *Set) ListStoredShards() (shards []*storage.Shard) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, r := range s.replicas.ListFrom(nil) {
		shards = append(shards, r.Storage)
	}
	return shards
}

// FindStoredShard returns the Storage of the result of FindShardReplica, or nil.
func (s *Set) FindStoredShard(shard *pb.ShardDescriptor) *storage.Shard {
	if r := s.FindShardReplica(shard); r != nil {
		return r.Storage
	}
	return nil
}
