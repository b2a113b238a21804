package coordinator

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/shardmap"
	"github.com/cutwater/cutwater/proto/pb"
)

// stateFileName holds a pb.CoordinatorState followed by its CRC-32.
const stateFileName = "STATE"

// replica is this node's copy of the metadata. It lives in memory, and is written
// to a file before the log that leads up to it is truncated.
type replica struct {
	coordinator *coordinator
	group       *multiraft.Group
	leader      atomic.Pointer[leader]

	mutex sync.RWMutex
	// state has no Shards or RegisteredShards. Its message fields are replaced, never modified, unlike its map.
	state    *pb.CoordinatorState
	shards   shardmap.Map[struct{}]
	registry shardRegistry
	// recentChecksums has those of the last applied entries, by index modulo its length.
	recentChecksums [recentChecksumCount]uint64
}

// loadState returns nil if the node has no state yet.
func (c *coordinator) loadState() (*pb.CoordinatorState, error) {
	state := &pb.CoordinatorState{}
	err := c.ReadChecksummedFile(stateFileName, state.UnmarshalVT)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return state, err
}

func (c *coordinator) saveState(state *pb.CoordinatorState) error {
	return c.WriteChecksummedFile(stateFileName, pb.MustMarshal(state))
}

func (c *coordinator) startReplica(state *pb.CoordinatorState) (err error) {
	r := &replica{coordinator: c, state: state}
	for _, shard := range state.Shards {
		r.shards.Put(shard, struct{}{})
	}
	// RegisteredShards omits the descriptors that the shard map has.
	r.applyRegisteredShards(slices.Concat(state.RegisteredShards, state.Shards))
	state.Shards, state.RegisteredShards = nil, nil
	r.group, err = c.host.NewGroup(multiraft.GroupConfig{
		GroupID: groupID, Membership: state.Membership, Applied: multiraft.GetAppliedPosition(state), AppliedChecksum: state.AppliedChecksum, StateMachine: r,
		CheckTransferTarget: c.peers.checkTransferTarget,
	})
	if err != nil {
		return err
	}
	c.replica.Store(r)
	r.group.Start()
	return nil
}

func (c *coordinator) stopReplica() {
	if r := c.replica.Swap(nil); r != nil {
		r.group.Stop()
		r.StepDown()
	}
}

// Apply implements multiraft.StateMachine. The attachment of a command that
// allocates a shard ID points to where the ID goes.
func (r *replica) Apply(entries []multiraft.Entry) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range entries {
		if entry.Membership != nil {
			if entry.Membership.FindReplica(r.group.GetID().Replica) == nil {
				return multiraft.ErrStopped
			}
			r.state.Membership = entry.Membership
		}
		var command pb.CoordinatorCommand
		if err := command.UnmarshalVT(entry.Command); err != nil {
			return fmt.Errorf("decode entry %d: %w", entry.Position.Index, err)
		}
		r.applyCommand(&command)
		// The oracle of a running term has a timeline that follows any rollback of this directory.
		if command.TimestampCeiling != 0 && entry.Position.Term == r.group.GetLastLeaderTerm() {
			if err := r.coordinator.RestartRecord.ClearPossibleRollback(); err != nil {
				return err
			}
		}
		r.recordTermCommand(command.TermId, entry.Position.Index)
		r.recentChecksums[entry.Position.Index%recentChecksumCount] = entry.Checksum
		if shardID, isProposer := entry.Attachment.(*uint64); isProposer {
			*shardID = r.state.LastShardId
		}
		r.state.AppliedTerm, r.state.AppliedIndex, r.state.AppliedChecksum = entry.Position.Term, entry.Position.Index, entry.Checksum
	}
	return nil
}

func (r *replica) applyCommand(command *pb.CoordinatorCommand) {
	state := r.state
	applyLegacyEpochs(state, command)
	applyTimelines(state, command)
	state.TimestampCeiling = max(state.TimestampCeiling, command.TimestampCeiling)
	state.TimestampLimit = max(state.TimestampLimit, command.TimestampLimit)
	state.HistoryStartTimestamp = max(state.HistoryStartTimestamp, command.HistoryStartTimestamp)
	state.ImportedRestoreTimestamp = max(state.ImportedRestoreTimestamp, command.ImportedRestoreTimestamp)
	if command.Collector != nil {
		state.Collector = command.Collector
	}
	if command.Rebuild != nil {
		r.applyRebuild(command.Rebuild)
	}
	if command.AllocatesShardId {
		state.LastShardId++
	}
	r.applyCommits(command)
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
		r.shards.Put(command.FirstShard, struct{}{})
	}
	r.applyRegisteredShards(slices.Concat(command.RegisteredShards, command.Shards))
	for _, shard := range command.Shards {
		if r.shards.IsNewer(shard) {
			r.removeMergedHolders(shard)
			r.shards.Put(shard, struct{}{})
		}
	}
}

// BecomeLeader implements multiraft.StateMachine.
func (r *replica) BecomeLeader(term uint64) error {
	r.leader.Store(startLeader(r, term))
	return nil
}

// StepDown implements multiraft.StateMachine.
func (r *replica) StepDown() {
	if l := r.leader.Swap(nil); l != nil {
		l.cancel()
	}
}

func (r *replica) copyState() *pb.CoordinatorState {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	state := r.state.CloneVT()
	for shard := range r.shards.ListFrom(nil) {
		state.Shards = append(state.Shards, shard)
	}
	for shard := range r.registry.ListFrom(nil) {
		if mapped, _ := r.shards.Find(shard.Start); !mapped.EqualVT(shard) {
			state.RegisteredShards = append(state.RegisteredShards, shard)
		}
	}
	return state
}

// MakeDurable implements multiraft.StateMachine.
func (r *replica) MakeDurable(index uint64) (uint64, error) {
	return index, r.coordinator.saveState(r.copyState())
}

// OpenSnapshot implements multiraft.StateMachine. The header holds all the state.
func (r *replica) OpenSnapshot() (*multiraft.Snapshot, error) {
	state := r.copyState()
	return &multiraft.Snapshot{
		Applied: multiraft.GetAppliedPosition(state), State: pb.MustMarshal(state),
		WriteChunks: func(func([]byte) error) error { return nil }, Close: func() {},
	}, nil
}

func (r *replica) getMembership() *pb.Membership {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state.Membership
}

func (r *replica) getDirectory() *pb.Directory {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state.Directory
}

func (r *replica) getFirstShard() *pb.ShardDescriptor {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state.FirstShard
}

// listShards returns up to limit shards, from the one that holds row.
func (r *replica) listShards(row []byte, limit int) []*pb.ShardDescriptor {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	var shards []*pb.ShardDescriptor
	for shard := range r.shards.ListFrom(row) {
		if len(shards) == limit {
			break
		}
		shards = append(shards, shard)
	}
	return shards
}

func (r *replica) isNewShard(shard *pb.ShardDescriptor) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.shards.IsNewer(shard)
}

// isReplaced reports whether a newer shard with another ID has the first row of shard.
func (r *replica) isReplaced(shard *pb.ShardDescriptor) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	current, _ := r.shards.Find(shard.Start)
	return current != nil && current.Id != shard.Id && current.Supersedes(shard)
}
