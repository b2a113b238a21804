package replica

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/shipping"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// allReplicas is the tombstone of a shard that has been merged away.
const allReplicas = math.MaxUint64

const quarantinePollInterval = time.Second

// WithLifecycle runs change while no other replica is created, destroyed or
// resized. It returns multiraft.ErrStopped if cancelled is closed first.
func (s *Set) WithLifecycle(cancelled <-chan struct{}, change func() error) error {
	if !queue.AcquireSlot(s.lifecycle, cancelled) {
		return multiraft.ErrStopped
	}
	defer func() { <-s.lifecycle }()
	return change()
}

// Open starts the replicas that are on disk, and quarantines those with damaged files. None can apply a split or
// a merge until all are open.
func (s *Set) Open(host *multiraft.Host) error {
	err := s.WithLifecycle(nil, func() error {
		s.host = host
		if err := s.loadTombstones(); err != nil {
			return err
		}
		for _, file := range s.Engine.DamagedAtOpen {
			if err := s.quarantineReplicas(file.Number, file.ShardIDs); err != nil {
				return fmt.Errorf("%w; its replicas cannot be replaced: %w", file.GetDamage(), err)
			}
		}
		for _, shardID := range s.Engine.Catalog.ListShards(storage.RecordCheckpoint) {
			if s.quarantine.hasShard(shardID) {
				continue
			}
			if err := s.startReplica(shardID, false); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		s.Tasks.Go(s.finishReplay)
	}
	return err
}

// loadTombstones reads the catalog's tombstones, unless it has done so. The caller holds the lifecycle lock.
func (s *Set) loadTombstones() error {
	if s.tombstones != nil {
		return nil
	}
	s.tombstones = map[uint64]*pb.Tombstone{}
	for _, shardID := range s.Engine.Catalog.ListShards(storage.RecordTombstone) {
		s.tombstones[shardID] = &pb.Tombstone{}
		if err := s.Engine.Catalog.ReadRecord(shardID, storage.RecordTombstone, s.tombstones[shardID]); err != nil {
			return err
		}
	}
	return nil
}

// StopGroups ends all Raft groups and leaders. It never releases the lifecycle lock.
func (s *Set) StopGroups() {
	s.lifecycle <- struct{}{}
	for _, r := range s.ListReplicas() {
		r.Group.Stop()
		r.StepDown()
	}
}

// CloseStorage follows StopGroups, and closes the trees in Tasks. If writesCheckpoints is set, it
// first flushes the large memtables, which shortens the next start.
func (s *Set) CloseStorage(writesCheckpoints bool) {
	for _, r := range s.ListReplicas() {
		s.Tasks.Go(func() {
			if writesCheckpoints && r.Storage.Tree.GetStatus().ActiveBytes > storage.SmallMemtableBytes {
				if err := r.WriteCheckpoint(); err != nil {
					s.Logger.Warn("no checkpoint was written at shutdown", "shard", r.ID.Group, "error", err)
				}
			}
			r.closeTree()
		})
	}
}

// HasReplayed reports whether the replicas have replayed their logs since Open.
func (s *Set) HasReplayed() bool {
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
//
// The log of a quarantined replica may have such a split too, so no log is removed until the quarantine has ended.
func (s *Set) finishReplay() {
	markReplayed := sync.OnceFunc(func() { close(s.replayed) })
	for isFinished := false; !isFinished; {
		hadQuarantine := s.CheckQuarantine() != nil
		for replayed := map[*Replica]bool{}; ; {
			replicas := s.ListReplicas()
			index := slices.IndexFunc(replicas, func(r *Replica) bool { return !replayed[r] })
			if index < 0 {
				break
			}
			<-replicas[index].Group.Replayed()
			replayed[replicas[index]] = true
		}
		_ = s.Engine.CheckError(s.WithLifecycle(s.ctx.Done(), func() error {
			if isFinished = !hadQuarantine && s.CheckQuarantine() == nil; !isFinished {
				return nil
			}
			orphans := s.ListLogs()
			for _, r := range s.ListReplicas() {
				orphans = slices.DeleteFunc(orphans, func(id raftlog.ID) bool { return id == r.ID })
			}
			return s.removeLogs(orphans...)
		}))
		markReplayed()
		isFinished = isFinished || rpc.Sleep(s.ctx, quarantinePollInterval) != nil
	}
}

// startReplica runs the replica whose checkpoint is in the catalog. The caller holds
// the lifecycle lock.
func (s *Set) startReplica(shardID uint64, campaignsImmediately bool) error {
	var stored pb.Checkpoint
	err := s.Engine.Catalog.ReadRecord(shardID, storage.RecordCheckpoint, &stored)
	if err != nil {
		return err
	}
	state := stored.State
	r := &Replica{set: s, ID: s.getReplicaID(state.Shard)}
	r.Storage = s.Engine.OpenShard(state, r)
	r.writer = mvcc.NewWriter(r.Storage.Tree, &stored)
	r.state.Store(state)
	r.Group, err = s.host.NewGroup(multiraft.GroupConfig{
		GroupID: shardID, Membership: state.Shard.Membership, Applied: multiraft.GetAppliedPosition(state),
		AppliedChecksum: state.AppliedChecksum, StateMachine: r, CampaignsImmediately: campaignsImmediately,
		CheckTransferTarget: func(ctx context.Context, nodeID, commitIndex uint64) error {
			return s.CheckTransferTarget(ctx, r, nodeID, commitIndex)
		},
	})
	if err != nil {
		return err
	}
	r.follower = shipping.StartFollower(shipping.FollowerConfig{NodeID: s.NodeID, Engine: s.Engine, Shard: r.Storage, Peers: s.Peers, GetLeaderNodeID: r.Group.GetLeaderNodeID})
	s.indexReplica(r)
	r.Group.Start()
	s.Engine.WakeScheduler()
	return nil
}

// getReplicaID returns the ID of this store's replica of shard.
func (s *Set) getReplicaID(shard *pb.ShardDescriptor) raftlog.ID {
	return raftlog.ID{Group: shard.Id, Replica: shard.Membership.FindNode(s.NodeID).GetReplicaId()}
}

// indexReplica makes the replica the one that is found for its current range.
func (s *Set) indexReplica(r *Replica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas.Put(r.GetShard(), r)
}

// stopReplica ends a replica and leaves its data. The caller holds the lifecycle lock.
func (s *Set) stopReplica(r *Replica) {
	r.Group.Stop()
	r.StepDown()
	r.closeTree()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas.Delete(r.GetShard())
}

// recordTombstone prevents the replicas up to replicaID from returning. removal, which
// may be nil, is a committed membership that has none of this store's replicas up to
// replicaID. It returns the record that must be stored. The replica's log must still exist.
func (s *Set) recordTombstone(shardID, replicaID uint64, removal *pb.Membership) *pb.Tombstone {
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
func (s *Set) removeLogs(ids ...raftlog.ID) error {
	for _, id := range ids {
		if err := s.host.RemoveLog(id); err != nil {
			return err
		}
	}
	return nil
}

// DestroyReplica deletes a replica and its data, unless it has already stopped
// or isAllowed, which runs under the lifecycle lock, rejects. The tombstone is
// zero for a replica that should be rebuilt from a snapshot.
func (s *Set) DestroyReplica(r *Replica, tombstone uint64, removal *pb.Membership, isAllowed func() bool) {
	_ = s.Engine.CheckError(s.WithLifecycle(s.ctx.Done(), func() error {
		if s.FindShardReplica(r.GetShard()) != r || (isAllowed != nil && !isAllowed()) {
			return nil
		}
		s.stopReplica(r)
		return s.deleteStoppedReplica(r, tombstone, removal)
	}))
}

// deleteStoppedReplica takes the arguments of DestroyReplica. The caller holds the lifecycle lock.
func (s *Set) deleteStoppedReplica(r *Replica, tombstone uint64, removal *pb.Membership) error {
	s.Logger.Info("destroying replica", "shard", r.ID.Group, "replica", r.ID.Replica)
	if err := s.Engine.Catalog.Commit(new(storage.CatalogEdit).RemoveReplica(r.ID.Group, s.recordTombstone(r.ID.Group, tombstone, removal))); err != nil {
		return err
	}
	return s.host.RemoveLog(r.ID)
}

// IsMergedAway reports whether current proves that shard no longer exists. A
// shard holds its first row for as long as it lives.
func IsMergedAway(shard, current *pb.ShardDescriptor) bool {
	return current.Id != shard.Id && current.Epoch > shard.Epoch && current.ContainsRow(shard.Start)
}

// findMergeTarget returns the local replica that may yet apply the merge that r is
// frozen for, and that needs r's data to do so.
func (s *Set) findMergeTarget(r *Replica) *Replica {
	if freeze := r.GetState().Freeze; freeze != nil {
		if left := s.FindShardReplica(freeze.Left); left != nil && left.GetShard().Epoch <= freeze.Left.Epoch {
			return left
		}
	}
	return nil
}

// DestroyIfStale destroys a replica that missed its own removal or merge, given
// the coordinator's descriptor of the shard that holds its first row. mayDropRows runs
// under the lifecycle lock.
func (s *Set) DestroyIfStale(r *Replica, current *pb.ShardDescriptor, mayDropRows func() bool) {
	isAllowed := func() bool { return s.findMergeTarget(r) == nil && !s.quarantine.hasMergeTarget(r) && mayDropRows() }
	switch shard := r.GetShard(); {
	case IsMergedAway(shard, current):
		s.DestroyReplica(r, allReplicas, nil, isAllowed)
	case current.Id == shard.Id && current.Membership.Version > shard.Membership.Version && current.Membership.FindReplica(r.ID.Replica) == nil:
		s.DestroyReplica(r, r.ID.Replica, current.Membership, isAllowed)
	}
}

// CreateFirstReplica starts this store's replica of the cluster's first shard,
// unless the store has ever held anything.
func (s *Set) CreateFirstReplica(shard *pb.ShardDescriptor) {
	isEmpty := func() bool {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		return len(s.tombstones) == 0 && len(s.replicas.ListOverlapping(shard)) == 0 && s.CheckQuarantine() == nil
	}
	if !isEmpty() {
		return
	}
	_ = s.Engine.CheckError(s.WithLifecycle(s.ctx.Done(), func() error {
		if !isEmpty() {
			return nil
		}
		state := &pb.ShardState{Shard: shard, AppliedTerm: multiraft.InitialPosition.Term, AppliedIndex: multiraft.InitialPosition.Index, ClusterVersion: shard.InitialClusterVersion}
		if err := s.Engine.Catalog.Commit(new(storage.CatalogEdit).PutReplica(&pb.Checkpoint{State: state}, nil)); err != nil {
			return err
		}
		return s.startReplica(shard.Id, false)
	}))
}
