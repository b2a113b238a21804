package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// DiscardDamagedReplicas deletes the replicas of listShardIDs, so that snapshots replace them. It deletes
// none unless checkCopies passes for each. It may precede Open.
//
// The replicas are stopped during the checks, so they acknowledge nothing more. DescribeReplicas waits for
// the lifecycle lock, so two stores that discard a shard concurrently cannot count each other as copies.
func (s *Set) DiscardDamagedReplicas(cancelled <-chan struct{}, listShardIDs func() []uint64, checkCopies func(raftlog.ID, *pb.ShardState) error) error {
	return s.WithLifecycle(cancelled, func() error {
		states, err := s.readDiscardedStates(listShardIDs())
		if err = errors.Join(err, s.loadTombstones()); err != nil {
			return err
		}
		var stopped []raftlog.ID
		for _, state := range states {
			if r := s.FindShardReplica(state.Shard); r != nil {
				s.stopReplica(r)
				stopped = append(stopped, r.ID)
				if r.isSalvageSource.Load() {
					err = fmt.Errorf("recover-shards uses the replica of shard %d", r.ID.Group)
				}
			}
		}
		for _, state := range states {
			if err == nil {
				err = checkCopies(s.getReplicaID(state.Shard), state)
			}
		}
		if err != nil {
			for _, id := range stopped {
				err = errors.Join(err, s.startReplica(id.Group, false))
			}
			return err
		}
		edit := &storage.CatalogEdit{}
		for _, state := range states {
			s.Logger.Info("destroying damaged replica", "shard", state.Shard.Id)
			edit.RemoveReplica(state.Shard.Id, s.recordTombstone(state.Shard.Id, 0, nil))
		}
		if err := s.Engine.Catalog.Commit(edit); err != nil {
			return err
		}
		// Before Open none has stopped, and finishReplay removes the logs.
		return s.removeLogs(stopped...)
	})
}

// readDiscardedStates returns the stored states of shardIDs, and of the replicas that need one of those for
// a merge. A merge that finds no frozen replica would delete its target without any check.
func (s *Set) readDiscardedStates(shardIDs []uint64) (states []*pb.ShardState, _ error) {
	for index := 0; index < len(shardIDs); index++ {
		if !s.Engine.Catalog.HasReplica(shardIDs[index]) {
			return nil, errors.New("the file belongs to an unfinished import")
		}
		var stored pb.Checkpoint
		if err := s.Engine.Catalog.ReadRecord(shardIDs[index], storage.RecordCheckpoint, &stored); err != nil {
			return nil, err
		}
		states = append(states, stored.State)
		if left := stored.State.Freeze.GetLeft(); left != nil && s.Engine.Catalog.HasReplica(left.Id) && !slices.Contains(shardIDs, left.Id) {
			shardIDs = append(slices.Clip(shardIDs), left.Id)
		}
	}
	return states, nil
}
