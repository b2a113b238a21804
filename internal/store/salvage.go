package store

import (
	"slices"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// These requests carry out the plan of package salvage for shards that have lost their quorum.

func (s *store) describe(request *pb.DescribeRequest) (*pb.StoreDescription, error) {
	description := &pb.StoreDescription{ClusterId: s.GetClusterID(), Generation: s.GetGeneration(), NodeId: s.GetID(), IsAcceptingLoss: s.isAcceptingLoss()}
	description.CoordinatorPosition, description.AnsweredHeartbeatCount = s.coordinatorPosition.Load(), s.answeredHeartbeatCount.Load()
	s.learnCoordinatorGroup(request.CoordinatorGroup)
	if description.CoordinatorGroup = s.barriers.coordinatorGroup.Load(); !request.ListsReplicas {
		return description, nil
	}
	if !s.hasReplayed() {
		return nil, errPending
	}
	if err := s.describeBarriers(description); err != nil {
		return nil, err
	}
	// The lock keeps both halves of a split in the list.
	return description, s.withLifecycle(s.ctx.Done(), func() error {
		for _, r := range s.listReplicas() {
			last := r.group.GetLastPosition()
			description.Replicas = append(description.Replicas, &pb.ReplicaDescription{State: r.state.Load(), LastTerm: last.Term, LastIndex: last.Index})
		}
		return nil
	})
}

func (s *store) findSalvageSource(shard *pb.ShardDescriptor) (*replica, error) {
	r := s.findShardReplica(shard)
	switch {
	case r == nil:
		return nil, pb.NewFailure(pb.Failure_INVALID, "store %q has no replica of shard %d", s.Name, shard.Id)
	case r.group.GetLeaderNodeID() != 0:
		// A leader takes a few seconds to notice that its quorum is gone.
		return nil, pb.NewFailure(pb.Failure_PENDING, "shard %d has a leader", shard.Id)
	default:
		return r, nil
	}
}

func (s *store) commitLog(shard *pb.ShardDescriptor) error {
	r, err := s.findSalvageSource(shard)
	if err != nil {
		return err
	}
	r.isSalvageSource.Store(true)
	return r.group.CommitLog()
}

// salvage replaces the source replica, if there is one, by the new shards in one write
// of the catalog. Their new IDs and epochs make every other copy of those rows stale.
func (s *store) salvage(request *pb.SalvageRequest) (err error) {
	var source *replica
	if request.Source != nil {
		if source, err = s.findSalvageSource(request.Source); err != nil {
			return err
		}
		if err := source.writeCheckpoint(); err != nil {
			return s.checkEngineError(err)
		}
	}
	return s.withLifecycle(s.ctx.Done(), func() error {
		if !s.canSalvage(source, request) {
			return pb.NewFailure(pb.Failure_INVALID, "the replicas of store %q have changed since they were listed", s.Name)
		}
		return s.checkEngineError(s.replaceBySalvagedShards(source, request))
	})
}

// canSalvage reports whether the source is unchanged, and is all that the new shards overlap.
func (s *store) canSalvage(source *replica, request *pb.SalvageRequest) bool {
	if source != nil && (s.findShardReplica(request.Source) != source || !source.getShard().EqualVT(request.Source)) {
		return false
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return !slices.ContainsFunc(request.Shards, func(shard *pb.ShardDescriptor) bool {
		return shard.Membership.FindNode(s.GetID()) == nil ||
			slices.ContainsFunc(s.replicas.ListOverlapping(shard), func(other *pb.ShardDescriptor) bool { return other.Id != request.Source.GetId() })
	})
}

func (s *store) replaceBySalvagedShards(source *replica, request *pb.SalvageRequest) error {
	edit, stored := &catalogEdit{}, &pb.Checkpoint{State: &pb.ShardState{}}
	var runs lsm.Partitions
	if source != nil {
		s.stopReplica(source)
		if err := s.catalog.readRecord(source.id.Group, recordCheckpoint, stored); err != nil {
			return err
		}
		runs = s.catalog.getRuns(source.id.Group)
		// If the source missed a split, its shard may live on, and send it a snapshot.
		edit.removeReplica(source.id.Group, s.recordTombstone(source.id.Group, 0, nil))
	}
	// The outcome of an older lock may have been collected, so nothing could release it.
	stored.Locks = slices.DeleteFunc(stored.Locks, func(lock *pb.LockRecord) bool { return lock.StartTimestamp < request.SafePoint })
	writer := mvcc.NewWriter(nil, stored)
	endSalvagedRestore(stored.State)
	adoptRegistrations(stored.State, writer, request)
	for _, shard := range request.Shards {
		lower, upper := getDataSpan(shard)
		_, shardRuns, err := runs.Split(lower)
		if err == nil {
			shardRuns, _, err = shardRuns.Split(upper)
		}
		if err != nil {
			return err
		}
		if err := s.host.DeclareNewGroup(shard.Id, shard.Membership); err != nil {
			return err
		}
		edit.putReplica(writer.GetCheckpoint(newSalvagedState(stored.State, shard, request)), shardRuns)
	}
	if err := s.catalog.commit(edit); err != nil {
		return err
	}
	for _, shard := range request.Shards {
		s.Logger.Warn("creating a shard in place of one that lost its quorum", "shard", shard.Id, "source_shard", request.Source.GetId())
		if err := s.startReplica(shard.Id, true); err != nil {
			return err
		}
	}
	if source == nil {
		return nil
	}
	return s.removeLogs(source.id)
}

func newSalvagedState(source *pb.ShardState, shard *pb.ShardDescriptor, request *pb.SalvageRequest) *pb.ShardState {
	state := source.CloneVT()
	state.Shard, state.Merge, state.Freeze, state.PendingSplit = shard.CloneVT(), nil, nil, nil
	setPosition(state, multiraft.InitialPosition, 0)
	state.Fence, state.SafePoint = max(state.Fence, request.Fence), max(state.SafePoint, request.SafePoint)
	return state
}
