package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/writebuffer"
	"github.com/cutwater/cutwater/proto/pb"
)

// allReplicas is the tombstone of a shard that has been merged away.
const allReplicas = math.MaxUint64

// withLifecycle runs change while no other replica is created, destroyed or
// resized. It returns multiraft.ErrStopped if cancelled is closed first.
func (s *store) withLifecycle(cancelled <-chan struct{}, change func() error) error {
	if !acquireSlot(s.lifecycle, cancelled) {
		return multiraft.ErrStopped
	}
	defer func() { <-s.lifecycle }()
	return change()
}

// openReplicas starts the replicas that are on disk. None can apply a split or
// a merge until all are open.
func (s *store) openReplicas() error {
	s.tombstones, s.removals = map[uint64]uint64{}, map[uint64]*pb.Membership{}
	err := s.withLifecycle(nil, func() error {
		return errors.Join(
			s.FS.RemoveAll(s.GetPath(stagingDirectoryName)),
			s.visitShardKeys(keyspaceTombstone, func(shardID uint64, value []byte) error {
				if s.tombstones[shardID] = binary.BigEndian.Uint64(value); len(value) == 8 {
					return nil
				}
				s.removals[shardID] = &pb.Membership{}
				return s.removals[shardID].UnmarshalVT(value[8:])
			}),
			s.visitShardKeys(keyspaceState, func(shardID uint64, _ []byte) error {
				return s.startReplica(shardID, multiraft.Standing{}, false)
			}),
		)
	})
	if err == nil {
		s.tasks.Go(s.finishReplay)
	}
	return err
}

// finishReplay waits until replayed splits have recreated the replicas that the
// engine had not flushed. A log that still has no replica then belongs to one
// whose destruction was interrupted.
func (s *store) finishReplay() {
	defer close(s.replayed)
	for replayed := map[*replica]bool{}; ; {
		replicas := s.listReplicas()
		index := slices.IndexFunc(replicas, func(r *replica) bool { return !replayed[r] })
		if index < 0 {
			break
		}
		<-replicas[index].group.Replayed()
		replayed[replicas[index]] = true
	}
	_ = s.checkEngineError(s.withLifecycle(s.ctx.Done(), func() error {
		orphans := s.ListLogs()
		for _, r := range s.listReplicas() {
			orphans = slices.DeleteFunc(orphans, func(id raftlog.ID) bool { return id == r.id })
		}
		return s.removeLogs(orphans...)
	}))
}

// startReplica runs the replica whose state is in the engine. The caller holds
// the lifecycle lock.
func (s *store) startReplica(shardID uint64, standing multiraft.Standing, campaignsAtOnce bool) error {
	state, err := readShardState(s.engine, shardID, false)
	if err != nil {
		return fmt.Errorf("read the state of shard %d: %w", shardID, err)
	}
	r := &replica{store: s, buffer: writebuffer.New(s.engine), id: raftlog.ID{Group: shardID, Replica: state.Shard.Membership.FindNode(s.GetID()).GetReplicaId()}}
	r.state.Store(state)
	// With the other replicas intact, this is one more way for a disk to be old.
	if len(state.DeferredLockIndexes) > 0 && !s.host.HasPosition(r.id, getAppliedPosition(state)) {
		if state.Shard.Membership.CountVoters() < 3 {
			return fmt.Errorf("the log of shard %d ends before its applied index %d, and so lacks lock records", shardID, state.AppliedIndex)
		}
		s.Logger.Warn("log has lost entries that hold lock records; rebuilding from a snapshot", "shard", shardID)
		return s.deleteReplica(r, 0, nil)
	}
	if err := r.loadLocks(); err != nil {
		return err
	}
	r.group, err = s.host.NewGroup(multiraft.GroupConfig{
		GroupID: shardID, Membership: state.Shard.Membership, Applied: getAppliedPosition(state),
		StateMachine: r, Standing: standing, CampaignsAtOnce: campaignsAtOnce,
	})
	if err != nil {
		return err
	}
	s.indexReplica(r)
	r.group.Start()
	return nil
}

// indexReplica makes the replica the one that is found for its present range.
func (s *store) indexReplica(r *replica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas.Put(r.getShard(), r)
}

// stopReplica ends a replica and leaves its data. The caller holds the lifecycle lock.
func (s *store) stopReplica(r *replica) multiraft.Standing {
	standing := r.group.Stop()
	r.StepDown()
	// A replica that starts again applies those entries again.
	r.buffer.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas.Delete(r.getShard())
	return standing
}

// recordTombstone bars the replicas up to replicaID from returning. removal, which
// may be nil, is a committed membership that has none of this store's replicas up to
// replicaID. It returns the engine entry that must be stored.
func (s *store) recordTombstone(shardID, replicaID uint64, removal *pb.Membership) (key, value []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if replicaID >= s.tombstones[shardID] {
		s.tombstones[shardID], s.removals[shardID] = replicaID, removal
	}
	value = binary.BigEndian.AppendUint64(nil, s.tombstones[shardID])
	return encodeShardKey(keyspaceTombstone, shardID), append(value, pb.MustMarshal(s.removals[shardID])...)
}

// removeLogs deletes the logs of replicas whose state has been deleted. The
// engine is flushed first, or a crash could bring back a replica without its log.
func (s *store) removeLogs(ids ...raftlog.ID) error {
	if len(ids) == 0 {
		return nil
	}
	err := s.flushEngine()
	for _, id := range ids {
		if err == nil {
			err = s.host.RemoveLog(id)
		}
	}
	return err
}

// destroyReplica deletes a replica and its data, unless it has already stopped
// or isAllowed, which runs under the lifecycle lock, refuses. The tombstone is
// zero for a replica that should be rebuilt from a snapshot.
func (s *store) destroyReplica(r *replica, tombstone uint64, removal *pb.Membership, isAllowed func() bool) {
	_ = s.checkEngineError(s.withLifecycle(s.ctx.Done(), func() error {
		if s.findShardReplica(r.getShard()) != r || (isAllowed != nil && !isAllowed()) {
			return nil
		}
		s.stopReplica(r)
		return s.deleteReplica(r, tombstone, removal)
	}))
}

// deleteReplica removes the data and the log of a replica that is not running.
func (s *store) deleteReplica(r *replica, tombstone uint64, removal *pb.Membership) error {
	shard := r.getShard()
	s.Logger.Info("destroying replica", "shard", shard.Id, "replica", r.id.Replica)
	writer := mvcc.Writer{Batch: s.engine.NewBatch()}
	for _, keyspace := range mvcc.RowKeyspaces {
		if err := writer.Batch.DeleteRange(keyspace.GetBound(shard.Start), keyspace.GetBound(shard.End), pebble.NoSync); err != nil {
			return err
		}
	}
	writer.Delete(encodeShardKey(keyspaceState, shard.Id))
	writer.Set(s.recordTombstone(shard.Id, tombstone, removal))
	if err := errors.Join(writer.Batch.Commit(pebble.NoSync), writer.Batch.Close()); err != nil {
		return err
	}
	return s.removeLogs(r.id)
}

// isMergedAway reports whether current proves that shard no longer exists. A
// shard holds its first row for as long as it lives.
func isMergedAway(shard, current *pb.ShardDescriptor) bool {
	return current.Id != shard.Id && current.Epoch > shard.Epoch && current.ContainsRow(shard.Start)
}

// findAbsorber returns the local replica that may yet apply the merge that r is
// frozen for, and that needs r's data to do so.
func (s *store) findAbsorber(r *replica) *replica {
	if freeze := r.state.Load().Freeze; freeze != nil {
		if left := s.findShardReplica(freeze.Left); left != nil && left.getShard().Epoch <= freeze.Left.Epoch {
			return left
		}
	}
	return nil
}

// destroyIfStale destroys a replica that missed its own removal or merge, given
// the coordinator's descriptor of the shard that holds its first row.
func (s *store) destroyIfStale(r *replica, current *pb.ShardDescriptor) {
	isAllowed := func() bool { return s.findAbsorber(r) == nil }
	switch shard := r.getShard(); {
	case isMergedAway(shard, current):
		s.destroyReplica(r, allReplicas, nil, isAllowed)
	case current.Id == shard.Id && current.Membership.Version > shard.Membership.Version && current.Membership.FindReplica(r.id.Replica) == nil:
		s.destroyReplica(r, r.id.Replica, current.Membership, isAllowed)
	}
}

// createFirstReplica starts this store's replica of the cluster's first shard,
// unless the store has ever held anything.
func (s *store) createFirstReplica(shard *pb.ShardDescriptor) {
	isEmpty := func() bool {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		return len(s.tombstones) == 0 && len(s.replicas.ListOverlapping(shard)) == 0
	}
	if !isEmpty() {
		return
	}
	_ = s.checkEngineError(s.withLifecycle(s.ctx.Done(), func() error {
		if !isEmpty() {
			return nil
		}
		state := &pb.ShardState{Shard: shard, AppliedTerm: multiraft.InitialPosition.Term, AppliedIndex: multiraft.InitialPosition.Index}
		if err := s.engine.Set(encodeShardKey(keyspaceState, shard.Id), pb.MustMarshal(state), pebble.NoSync); err != nil {
			return err
		}
		if err := s.flushEngine(); err != nil {
			return err
		}
		return s.startReplica(shard.Id, multiraft.Standing{}, false)
	}))
}
