package replica

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// A replica that uses a damaged file without a copy is quarantined: it is stopped, and keeps its checkpoint,
// its files and its log. The host answers no message for it, and no snapshot replaces its rows. The store's
// other replicas run, since the quorums that must prove their copies may need them.
//
// DescribeReplicas omits quarantined replicas, so two stores cannot count each other as copies of one shard.

// quarantine changes only under the lifecycle lock.
type quarantine struct {
	mutex    sync.Mutex
	replicas map[uint64]*quarantinedReplica
}

type quarantinedReplica struct {
	stored *pb.ShardState
	// fileNumbers are the damaged files that keep the replica stopped.
	fileNumbers map[uint64]bool
}

// listStates returns the stored states of the replicas that match, in the order of their shard IDs.
func (q *quarantine) listStates(matches func(*quarantinedReplica) bool) (states []*pb.ShardState) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, shardID := range slices.Sorted(maps.Keys(q.replicas)) {
		if matches(q.replicas[shardID]) {
			states = append(states, q.replicas[shardID].stored)
		}
	}
	return states
}

func (q *quarantine) listFileUsers(fileNumber uint64) []*pb.ShardState {
	return q.listStates(func(r *quarantinedReplica) bool { return r.fileNumbers[fileNumber] })
}

func (q *quarantine) hasShard(shardID uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.replicas[shardID] != nil
}

// hasMergeTarget reports whether r is frozen for a merge into a quarantined replica.
func (q *quarantine) hasMergeTarget(r *Replica) bool {
	return q.hasShard(r.GetState().Freeze.GetLeft().GetId())
}

// listOverlappingStates returns those of the replicas that have rows of shard, or all if shard is nil.
func (q *quarantine) listOverlappingStates(shard *pb.ShardDescriptor) []*pb.ShardState {
	return q.listStates(func(r *quarantinedReplica) bool { return shard == nil || hasCommonRows(r.stored.Shard, shard) })
}

func (q *quarantine) updateState(stored *pb.ShardState) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.replicas[stored.Shard.Id].stored = stored
}

// checkRows fails if a quarantined replica has rows of shard, or any rows if shard is nil.
func (q *quarantine) checkRows(shard *pb.ShardDescriptor) error {
	states := q.listOverlappingStates(shard)
	if len(states) == 0 {
		return nil
	}
	return fmt.Errorf("the replica of shard %d is quarantined for a damaged run file, and waits for the other stores of that shard", states[0].Shard.Id)
}

func (q *quarantine) addFileUser(fileNumber uint64, stored *pb.ShardState) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.replicas[stored.Shard.Id] == nil {
		q.replicas[stored.Shard.Id] = &quarantinedReplica{stored, map[uint64]bool{}}
	}
	q.replicas[stored.Shard.Id].fileNumbers[fileNumber] = true
}

// removeFile returns the shards whose last damaged file was fileNumber. They stay quarantined until removeShard.
func (q *quarantine) removeFile(fileNumber uint64) []*pb.ShardState {
	return q.listStates(func(r *quarantinedReplica) bool {
		delete(r.fileNumbers, fileNumber)
		return len(r.fileNumbers) == 0
	})
}

func (q *quarantine) removeShard(shardID uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.replicas, shardID)
}

// CheckQuarantine fails while a replica is quarantined.
func (s *Set) CheckQuarantine() error { return s.quarantine.checkRows(nil) }

// quarantineReplicas quarantines those that own the run lists recordIDs, and the replicas that need one of them for a merge. A merge
// that finds no frozen replica would delete its target without any check. The caller holds the lifecycle lock.
func (s *Set) quarantineReplicas(fileNumber uint64, recordIDs []uint64) error {
	shardIDs, err := s.Engine.Catalog.ListOwningReplicas(recordIDs)
	if err != nil {
		return err
	}
	for index := 0; index < len(shardIDs); index++ {
		for _, r := range s.ListReplicas() {
			if r.ID.Group == shardIDs[index] {
				s.stopReplica(r)
			}
		}
		var stored pb.Checkpoint
		if err := s.Engine.Catalog.ReadRecord(shardIDs[index], storage.RecordCheckpoint, &stored); err != nil {
			return err
		}
		s.quarantine.addFileUser(fileNumber, stored.State)
		if left := stored.State.Freeze.GetLeft(); left != nil && s.Engine.Catalog.HasReplica(left.Id) && !slices.Contains(shardIDs, left.Id) {
			shardIDs = append(shardIDs, left.Id)
		}
	}
	return nil
}

// DiscardDamagedReplicas quarantines the replicas of listShardIDs for the file fileNumber. It then deletes all that are
// quarantined for that file, so that snapshots replace them, if checkCopies passes for each. It may precede Open.
//
// The checks run without the lifecycle lock, since the peers may be checking this store for other shards.
func (s *Set) DiscardDamagedReplicas(cancelled <-chan struct{}, fileNumber uint64, listShardIDs func() []uint64, checkCopies func(raftlog.ID, *pb.ShardState) error) error {
	if err := s.WithLifecycle(cancelled, func() error { return s.quarantineReplicas(fileNumber, listShardIDs()) }); err != nil {
		return err
	}
	for _, stored := range s.quarantine.listFileUsers(fileNumber) {
		// The discard for another file may have deleted the replica, whose successor has a later log.
		if err := checkCopies(s.getReplicaID(stored.Shard), stored); err != nil && slices.Contains(s.quarantine.listFileUsers(fileNumber), stored) {
			return err
		}
	}
	return s.WithLifecycle(s.ctx.Done(), func() error {
		if err := s.loadTombstones(); err != nil {
			return err
		}
		edit, states := &storage.CatalogEdit{}, s.quarantine.listFileUsers(fileNumber)
		var logIDs []raftlog.ID
		for _, stored := range states {
			s.Logger.Info("destroying damaged replica", "shard", stored.Shard.Id)
			edit.RemoveReplica(stored.Shard.Id, s.recordTombstone(stored.Shard.Id, 0, nil))
			logIDs = append(logIDs, s.getReplicaID(stored.Shard))
		}
		if err := s.Engine.Catalog.Commit(edit); err != nil {
			return err
		}
		for _, id := range logIDs {
			s.quarantine.removeShard(id.Group)
		}
		if s.host == nil {
			// finishReplay removes the logs.
			return nil
		}
		return s.removeLogs(logIDs...)
	})
}

// ResumeReplicas follows a successful storage.Engine.ResolveDamage. It starts the replicas that were quarantined
// only for the file fileNumber.
func (s *Set) ResumeReplicas(fileNumber uint64) error {
	return s.WithLifecycle(s.ctx.Done(), func() error {
		for _, stored := range s.quarantine.removeFile(fileNumber) {
			if err := s.Engine.Catalog.OpenDeferredRuns(s.Engine.Directory, stored.Shard.Id); err != nil {
				return err
			}
			if err := s.startReplica(stored.Shard.Id, false); err != nil {
				return err
			}
			s.quarantine.removeShard(stored.Shard.Id)
		}
		return nil
	})
}
