// Package metadata is the coordinators' replicated state machine. It has no I/O or clock.
package metadata

import (
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/coordinator/eventlog"
	"github.com/cutwater/cutwater/internal/coordinator/registry"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/shardmap"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// State is one replica's applied state. It is safe for concurrent use, and the messages that it
// returns must not be modified.
type State struct {
	// Registry and Events change only within Apply.
	Registry *registry.Registry
	Events   eventlog.Log
	// clusterID is that of the coordinators.
	clusterID uint64

	mutex sync.RWMutex
	// stored lacks what shards, Registry and Events have. Its message fields are replaced, never modified.
	stored *pb.CoordinatorState
	shards shardmap.Map[struct{}]
	// recentChecksums has those of the last applied entries, by index modulo its length.
	recentChecksums [recentChecksumCount]uint64
}

// NewInitialState returns the state with which the nodes founderIDs, in ascending order, begin a cluster.
func NewInitialState(founderIDs []uint64) *pb.CoordinatorState {
	return &pb.CoordinatorState{
		AppliedTerm: multiraft.InitialPosition.Term, AppliedIndex: multiraft.InitialPosition.Index,
		Membership: pb.NewMembership(founderIDs), FounderNodeIds: founderIDs, Directory: &pb.Directory{},
	}
}

// Load takes ownership of stored, a result of Export. clusterID is that of the coordinators.
func Load(stored *pb.CoordinatorState, clusterID uint64) *State {
	s := &State{Registry: registry.New(stored.ShardCommits), clusterID: clusterID, stored: stored}
	for _, shard := range stored.Shards {
		s.shards.Put(shard, struct{}{})
	}
	// RegisteredShards omits the descriptors that the shard map has.
	s.applyRegisteredShards(slices.Concat(stored.RegisteredShards, stored.Shards))
	stored.Shards, stored.RegisteredShards, stored.ShardCommits = nil, nil, nil
	s.Events.Append(stored.EventLog)
	stored.EventLog = nil
	return s
}

// Export returns a copy of the whole state, for a file or a snapshot.
func (s *State) Export() *pb.CoordinatorState {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	stored := s.stored.CloneVT()
	stored.EventLog = s.Events.Export()
	stored.ShardCommits = s.Registry.CopyCommits()
	for shard := range s.shards.ListFrom(nil) {
		stored.Shards = append(stored.Shards, shard)
	}
	for _, shard := range s.Registry.ListShards() {
		if mapped, _ := s.shards.Find(shard.Start); !mapped.EqualVT(shard) {
			stored.RegisteredShards = append(stored.RegisteredShards, shard)
		}
	}
	return stored
}

// Apply applies entry, whose decoded content is command. The attachment of a command that
// allocates a shard ID points to where the ID goes.
func (s *State) Apply(entry multiraft.Entry, command *pb.CoordinatorCommand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry.Membership != nil {
		s.stored.Membership = entry.Membership
	}
	s.applyCommand(command)
	s.recordTermCommand(command.TermId, entry.Position.Index)
	s.recentChecksums[entry.Position.Index%recentChecksumCount] = entry.Checksum
	if shardID, isProposer := entry.Attachment.(*uint64); isProposer {
		*shardID = s.stored.LastShardId
	}
	s.stored.AppliedTerm, s.stored.AppliedIndex, s.stored.AppliedChecksum = entry.Position.Term, entry.Position.Index, entry.Checksum
}

func (s *State) applyCommand(command *pb.CoordinatorCommand) {
	state := s.stored
	migration.ApplyLegacyEpochs(state, command)
	applyTimelines(state, command)
	s.applyOperations(command)
	state.TimestampCeiling = max(state.TimestampCeiling, command.TimestampCeiling)
	state.TimestampLimit = max(state.TimestampLimit, command.TimestampLimit)
	state.RequestedTimestampLimit = max(state.RequestedTimestampLimit, command.RequestedTimestampLimit)
	state.HistoryStartTimestamp = max(state.HistoryStartTimestamp, command.HistoryStartTimestamp)
	state.IsRecovering = state.IsRecovering && !command.FinishesRecovery
	if command.Collector != nil {
		state.Collector = command.Collector
	}
	if command.Rebuild != nil {
		s.applyRebuild(command.Rebuild)
	}
	if command.AllocatesShardId {
		state.LastShardId++
	}
	s.Registry.ApplyCommits(command, state.LastShardId)
	if len(command.Stores) > 0 {
		directory := &pb.Directory{Version: state.Directory.GetVersion() + 1, Stores: slices.Clone(state.Directory.GetStores())}
		for _, store := range command.Stores {
			directory.Stores = slices.DeleteFunc(directory.Stores, func(other *pb.StoreRecord) bool { return other.NodeId == store.NodeId })
			directory.Stores = append(directory.Stores, store)
		}
		state.Directory = directory
	}
	if command.FirstShard != nil && state.FirstShard == nil {
		state.FirstShard, state.LastShardId = command.FirstShard, command.FirstShard.Id
		s.shards.Put(command.FirstShard, struct{}{})
	}
	s.applyRegisteredShards(slices.Concat(command.RegisteredShards, command.Shards))
	for _, shard := range command.Shards {
		if s.shards.IsNewer(shard) {
			s.Registry.RemoveMergedHolders(shard, s.shards.ListOverlapping(shard))
			s.shards.Put(shard, struct{}{})
		}
	}
}

// applyRegisteredShards also keeps the IDs of the shards from being allocated again.
func (s *State) applyRegisteredShards(shards []*pb.ShardDescriptor) {
	s.Registry.RegisterShards(shards)
	for _, shard := range shards {
		s.stored.LastShardId = max(s.stored.LastShardId, shard.Id)
	}
}

// GetCollectorState returns nil before the first leader has stored one.
func (s *State) GetCollectorState() *pb.CollectorState {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.stored.Collector
}
