package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/snapshot"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// OpenSnapshot implements multiraft.StateMachine.
func (r *Replica) OpenSnapshot() (sender *multiraft.Snapshot, err error) {
	err = r.RunBetweenApplies(func() { sender = snapshot.NewSender(r.set.Engine, r.Storage, r.GetState(), r.openView) })
	return sender, err
}

// CheckSnapshot implements snapshot.Target.
func (s *Set) CheckSnapshot(id raftlog.ID, state *pb.ShardState) error {
	if err := s.RaiseClusterVersion(state.ClusterVersion); err != nil {
		return err
	}
	if !s.HasReplayed() {
		return errors.New("store is replaying its log")
	}
	_, err := s.listReplaced(id, state)
	return err
}

// FindLocalShard implements snapshot.Target.
func (s *Set) FindLocalShard(row []byte) *pb.ShardDescriptor {
	if r := s.FindReplica(row); r != nil {
		return r.GetShard()
	}
	return nil
}

// InstallSnapshot implements snapshot.Target.
func (s *Set) InstallSnapshot(id raftlog.ID, checkpoint *pb.Checkpoint, runs lsm.Partitions) error {
	right, err := s.fetchSplitOffReplica(s.ctx, checkpoint.State)
	if err != nil {
		return err
	}
	defer right.Runs.Release()
	return s.WithLifecycle(s.ctx.Done(), func() error {
		replaced, err := s.listReplaced(id, checkpoint.State)
		if err != nil {
			return err
		}
		replaced, images, err := s.includeSplitOffReplica(replaced, Image{checkpoint, runs}, right)
		if err != nil {
			return err
		}
		return s.Engine.CheckError(s.replaceReplicas(replaced, id, images))
	})
}

// Image is a replica at one log index, whose files are durable.
type Image struct {
	Checkpoint *pb.Checkpoint
	Runs       lsm.Partitions
}

// listReplaced returns the local replicas that the snapshot overlaps, or an error
// if one of them must stay. Such a replica has yet to apply a split or a merge,
// and destroying it would lose entries that it has acknowledged.
func (s *Set) listReplaced(id raftlog.ID, state *pb.ShardState) ([]*Replica, error) {
	shard := state.Shard
	if shard.Membership.FindNode(s.NodeID).GetReplicaId() != id.Replica || s.IsRemoved(id) {
		return nil, fmt.Errorf("replica %d of shard %d has been removed", id.Replica, shard.Id)
	}
	if err := s.quarantine.checkRows(shard); err != nil {
		return nil, err
	}
	if s.Engine.Catalog.HasReplica(shard.Id) && s.FindShardReplica(shard) == nil {
		return nil, fmt.Errorf("snapshot of shard %d has the ID of a replica with other rows", shard.Id)
	}
	replaced := s.listOverlappingReplicas(shard)
	for _, r := range replaced {
		isOlderCopy := r.ID.Group == id.Group && r.ID.Replica <= id.Replica
		if r.ID == id {
			if err := r.requireSplitApplied(state.PendingSplit); err != nil {
				return nil, err
			}
		}
		mergeTarget := s.findMergeTarget(r)
		if !isOlderCopy && (!IsMergedAway(r.GetShard(), shard) || s.quarantine.hasMergeTarget(r) || (mergeTarget != nil && !slices.Contains(replaced, mergeTarget))) {
			return nil, fmt.Errorf("snapshot of shard %d overlaps replica %d of shard %d", shard.Id, r.ID.Replica, r.ID.Group)
		}
		if bytes.Compare(r.GetShard().End, shard.End) > 0 && s.MayBeLastCopy(r, shard) {
			return nil, fmt.Errorf("snapshot of shard %d lacks rows of which replica %d of shard %d may be the last copy", shard.Id, r.ID.Replica, r.ID.Group)
		}
	}
	return replaced, nil
}

func (s *Set) listOverlappingReplicas(shard *pb.ShardDescriptor) []*Replica {
	return slices.DeleteFunc(s.ListReplicas(), func(r *Replica) bool { return !hasCommonRows(r.GetShard(), shard) })
}

func hasCommonRows(first, second *pb.ShardDescriptor) bool {
	return bytes.Compare(first.End, second.Start) > 0 && bytes.Compare(first.Start, second.End) < 0
}

func (s *Set) replaceReplicas(replaced []*Replica, id raftlog.ID, images []Image) error {
	if index := slices.IndexFunc(replaced, func(r *Replica) bool { return r.ID == id }); index >= 0 {
		s.stopReplica(replaced[index])
		// The log may have caught up during the transfer. Resetting it would then
		// drop entries that the replica has acknowledged.
		if s.host.HasPosition(id, multiraft.GetAppliedPosition(images[0].Checkpoint.State)) {
			return s.startReplica(id.Group, false)
		}
	}
	return s.storeReplacement(replaced, id, images)
}

// storeReplacement starts the replicas of images, the first of which is id. If that replica is in replaced, it must have stopped.
func (s *Set) storeReplacement(replaced []*Replica, id raftlog.ID, images []Image) error {
	edit := &storage.CatalogEdit{}
	var removedLogs []raftlog.ID
	for _, r := range replaced {
		if r.ID == id {
			continue
		}
		s.stopReplica(r)
		tombstone := uint64(allReplicas)
		if r.ID.Group == id.Group {
			tombstone = r.ID.Replica
		}
		edit.RemoveReplica(r.ID.Group, s.recordTombstone(r.ID.Group, tombstone, nil))
		removedLogs = append(removedLogs, r.ID)
	}
	for _, image := range images {
		edit.PutReplica(image.Checkpoint, image.Runs)
	}
	if err := s.Engine.Catalog.Commit(edit); err != nil {
		return err
	}
	if err := s.removeLogs(removedLogs...); err != nil {
		return err
	}
	s.Events.Record(events.Snapshot, 1)
	for _, image := range images {
		if err := s.startReplica(image.Checkpoint.State.Shard.Id, false); err != nil {
			return err
		}
	}
	return nil
}
