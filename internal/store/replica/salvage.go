package replica

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// These requests carry out the plan of package salvage for shards that have lost their quorum.

func (s *Set) findSalvageSource(shard *pb.ShardDescriptor) (*Replica, error) {
	r := s.FindShardReplica(shard)
	switch {
	case r == nil:
		return nil, pb.NewFailure(pb.Failure_INVALID, "store %q has no replica of shard %d", s.StoreName, shard.Id)
	case r.Group.GetLeaderNodeID() != 0:
		// A leader takes a few seconds to notice that its quorum is gone.
		return nil, pb.NewFailure(pb.Failure_PENDING, "shard %d has a leader", shard.Id)
	default:
		return r, nil
	}
}

// CommitLog has the replica of a shard without a leader apply all entries of its log.
func (s *Set) CommitLog(shard *pb.ShardDescriptor) error {
	r, err := s.findSalvageSource(shard)
	if err != nil {
		return err
	}
	r.isSalvageSource.Store(true)
	return r.Group.CommitLog()
}

// Salvage replaces the source replica, if there is one, by the new shards in one write
// of the catalog. Their new IDs and epochs make every other copy of those rows stale.
func (s *Set) Salvage(request *pb.SalvageRequest) (err error) {
	if slices.ContainsFunc(request.Shards, isMalformedSalvagedShard) {
		return pb.NewFailure(pb.Failure_INVALID, "each salvaged shard needs an ID, a range of rows, and exactly one voter with a replica ID")
	}
	var source *Replica
	if request.Source != nil {
		if source, err = s.findSalvageSource(request.Source); err != nil {
			return err
		}
		if err := source.WriteCheckpoint(); err != nil {
			return s.Engine.CheckError(err)
		}
	}
	return s.WithLifecycle(s.ctx.Done(), func() error {
		if !s.canSalvage(source, request) {
			return pb.NewFailure(pb.Failure_INVALID, "the replicas of store %q have changed since they were listed", s.StoreName)
		}
		return s.Engine.CheckError(s.replaceBySalvagedShards(source, request))
	})
}

func isMalformedSalvagedShard(shard *pb.ShardDescriptor) bool {
	members := shard.GetMembership().GetMembers()
	return shard.Id == 0 || bytes.Compare(shard.Start, shard.End) >= 0 || len(members) != 1 ||
		members[0].ReplicaId == 0 || members[0].IsLearner || shard.Membership.IsJoint()
}

// canSalvage reports whether the source is unchanged, and is all that the new shards overlap.
func (s *Set) canSalvage(source *Replica, request *pb.SalvageRequest) bool {
	if source != nil && (s.FindShardReplica(request.Source) != source || !source.GetShard().EqualVT(request.Source)) {
		return false
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return !slices.ContainsFunc(request.Shards, func(shard *pb.ShardDescriptor) bool {
		return shard.Membership.FindNode(s.NodeID) == nil || s.quarantine.checkRows(shard) != nil ||
			slices.ContainsFunc(s.replicas.ListOverlapping(shard), func(other *pb.ShardDescriptor) bool { return other.Id != request.Source.GetId() })
	})
}

func (s *Set) replaceBySalvagedShards(source *Replica, request *pb.SalvageRequest) error {
	edit, stored := &storage.CatalogEdit{}, &pb.Checkpoint{State: &pb.ShardState{}}
	var runs lsm.Partitions
	if source != nil {
		s.stopReplica(source)
		if err := s.Engine.Catalog.ReadRecord(source.ID.Group, storage.RecordCheckpoint, stored); err != nil {
			return err
		}
		runs = s.Engine.Catalog.GetRuns(source.ID.Group)
		// If the source missed a split, its shard may live on, and send it a snapshot.
		edit.RemoveReplica(source.ID.Group, s.recordTombstone(source.ID.Group, 0, nil))
	}
	// The outcome of an older lock may have been collected, so nothing could release it.
	stored.Locks = slices.DeleteFunc(stored.Locks, func(lock *pb.LockRecord) bool { return lock.StartTimestamp < request.SafePoint })
	writer := mvcc.NewWriter(nil, stored)
	endSalvagedRestore(stored.State)
	adoptRegistrations(stored.State, writer, request)
	for _, shard := range request.Shards {
		lower, upper := storage.GetDataSpan(shard)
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
		edit.PutReplica(writer.GetCheckpoint(newSalvagedState(stored.State, shard, request)), shardRuns)
	}
	if err := s.Engine.Catalog.Commit(edit); err != nil {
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
	return s.removeLogs(source.ID)
}

func newSalvagedState(source *pb.ShardState, shard *pb.ShardDescriptor, request *pb.SalvageRequest) *pb.ShardState {
	state := source.CloneVT()
	state.Shard, state.Merge, state.Freeze, state.PendingSplit = shard.CloneVT(), nil, nil, nil
	setPosition(state, multiraft.InitialPosition, 0)
	state.Fence, state.SafePoint = max(state.Fence, request.Fence), max(state.SafePoint, request.SafePoint)
	return state
}

// adoptRegistrations updates the state and the writer of a salvaged shard by the
// registrations of all surviving replicas.
func adoptRegistrations(state *pb.ShardState, writer *mvcc.Writer, request *pb.SalvageRequest) {
	adopted := registration.GetRegistrations(state).Adopt(registration.Registrations{Columns: request.ObservedColumns, Removals: request.ObserverRemovals})
	for _, observer := range adopted.ListRemoved(state.ObservedColumns) {
		writer.RemoveNotifications(observer)
		state.Spills = notification.DiscardSpill(state.Spills, observer)
	}
	state.ObservedColumns, state.ObserverRemovals = adopted.Columns, adopted.Removals
}

// DescribeReplicas returns the state and the last log position of each running replica. It fails
// if others are quarantined, unless acceptsPartialList is set.
func (s *Set) DescribeReplicas(acceptsPartialList bool) (descriptions []*pb.ReplicaDescription, isPartialList bool, err error) {
	// The lock keeps both halves of a split in the list.
	err = s.WithLifecycle(s.ctx.Done(), func() error {
		cause := s.CheckQuarantine()
		if isPartialList = cause != nil; isPartialList && !acceptsPartialList {
			return pb.NewFailure(pb.Failure_INVALID, "%v; start those or, if they are gone, stop store %q and declare it lost too", cause, s.StoreName)
		}
		for _, r := range s.ListReplicas() {
			last := r.Group.GetLastPosition()
			descriptions = append(descriptions, &pb.ReplicaDescription{State: r.GetState(), LastTerm: last.Term, LastIndex: last.Index, Term: r.Group.GetStoredTerm()})
		}
		return nil
	})
	return descriptions, isPartialList, err
}
