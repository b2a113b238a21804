package store

import (
	"context"
	"math"
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/queue"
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
	s.tombstones = map[uint64]*pb.Tombstone{}
	err := s.withLifecycle(nil, func() error {
		for _, shardID := range s.catalog.listShards(recordTombstone) {
			s.tombstones[shardID] = &pb.Tombstone{}
			if err := s.catalog.readRecord(shardID, recordTombstone, s.tombstones[shardID]); err != nil {
				return err
			}
		}
		for _, shardID := range s.catalog.listShards(recordCheckpoint) {
			if err := s.startReplica(shardID, false); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		s.tasks.Go(s.finishReplay)
	}
	return err
}

func (s *store) hasReplayed() bool {
	select {
	case <-s.replayed:
		return true
	default:
		return false
	}
}

// finishReplay waits until replayed splits have recreated the replicas that the catalog
// lacks, as it can in a copy of a running store whose catalog is older than its log. A
// log that still has no replica then belongs to one whose destruction was interrupted.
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

// startReplica runs the replica whose checkpoint is in the catalog. The caller holds
// the lifecycle lock.
func (s *store) startReplica(shardID uint64, campaignsAtOnce bool) error {
	var stored pb.Checkpoint
	err := s.catalog.readRecord(shardID, recordCheckpoint, &stored)
	if err != nil {
		return err
	}
	state := stored.State
	r := &replica{store: s, id: raftlog.ID{Group: shardID, Replica: state.Shard.Membership.FindNode(s.GetID()).GetReplicaId()}}
	r.tree = s.directory.NewTree(s.catalog.getRuns(shardID))
	r.writer = mvcc.NewWriter(r.tree, &stored)
	r.rangeContext, r.endRange = context.WithCancel(context.Background())
	r.state.Store(state)
	r.storedState.Store(state)
	r.group, err = s.host.NewGroup(multiraft.GroupConfig{
		GroupID: shardID, Membership: state.Shard.Membership, Applied: multiraft.GetAppliedPosition(state),
		AppliedChecksum: state.AppliedChecksum, StateMachine: r, CampaignsAtOnce: campaignsAtOnce,
	})
	if err != nil {
		return err
	}
	s.indexReplica(r)
	r.group.Start()
	queue.Signal(s.storageSignal)
	return nil
}

// indexReplica makes the replica the one that is found for its present range.
func (s *store) indexReplica(r *replica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas.Put(r.getShard(), r)
}

// stopReplica ends a replica and leaves its data. The caller holds the lifecycle lock.
func (s *store) stopReplica(r *replica) {
	r.group.Stop()
	r.StepDown()
	r.closeTree()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas.Delete(r.getShard())
}

// recordTombstone bars the replicas up to replicaID from returning. removal, which
// may be nil, is a committed membership that has none of this store's replicas up to
// replicaID. It returns the record that must be stored. The replica's log must still exist.
func (s *store) recordTombstone(shardID, replicaID uint64, removal *pb.Membership) *pb.Tombstone {
	deletedID := replicaID
	for _, id := range s.ListLogs() {
		if id.Group == shardID {
			deletedID = max(deletedID, id.Replica)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.tombstones[shardID]; replicaID < previous.GetReplicaId() {
		replicaID, removal = previous.ReplicaId, previous.Removal
	}
	s.tombstones[shardID] = &pb.Tombstone{ReplicaId: replicaID, Removal: removal, DeletedReplicaId: deletedID}
	return s.tombstones[shardID]
}

// removeLogs deletes the logs of replicas that the catalog no longer has. In the
// other order, a crash could bring back a replica without its log.
func (s *store) removeLogs(ids ...raftlog.ID) error {
	for _, id := range ids {
		if err := s.host.RemoveLog(id); err != nil {
			return err
		}
	}
	return nil
}

// destroyReplica deletes a replica and its data, unless it has already stopped
// or isAllowed, which runs under the lifecycle lock, refuses. The tombstone is
// zero for a replica that should be rebuilt from a snapshot.
func (s *store) destroyReplica(r *replica, tombstone uint64, removal *pb.Membership, isAllowed func() bool) {
	s.destroyReplicaAndLog(r, tombstone, removal, isAllowed, s.host.RemoveLog)
}

// destroyReplicaAndLog is destroyReplica with the function that removes the log.
func (s *store) destroyReplicaAndLog(r *replica, tombstone uint64, removal *pb.Membership, isAllowed func() bool, removeLog func(raftlog.ID) error) {
	_ = s.checkEngineError(s.withLifecycle(s.ctx.Done(), func() error {
		if s.findShardReplica(r.getShard()) != r || (isAllowed != nil && !isAllowed()) {
			return nil
		}
		s.stopReplica(r)
		s.Logger.Info("destroying replica", "shard", r.id.Group, "replica", r.id.Replica)
		if err := s.catalog.commit(new(catalogEdit).removeReplica(r.id.Group, s.recordTombstone(r.id.Group, tombstone, removal))); err != nil {
			return err
		}
		return removeLog(r.id)
	}))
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
	isAllowed := func() bool {
		return s.findAbsorber(r) == nil && !s.isAcceptingLoss() && s.mayDropRows(r)
	}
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
		if err := s.catalog.commit(new(catalogEdit).putReplica(&pb.Checkpoint{State: state}, nil)); err != nil {
			return err
		}
		return s.startReplica(shard.Id, false)
	}))
}
