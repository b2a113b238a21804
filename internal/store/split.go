package store

import (
	"bytes"
	"fmt"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// flushReplicas flushes the shard on every replica, since a split or a merge does that
// with the shard stopped. The other replicas take about as long as this one.
func (l *leader) flushReplicas() error {
	if l.replica.tree.GetStatus().ActiveBytes <= smallMemtableBytes {
		return nil
	}
	if err := l.proposeMaintenance(&pb.MaintenanceCommand{StartsCheckpoint: true}); err != nil {
		return err
	}
	return l.store.checkEngineError(l.replica.writeCheckpoint())
}

// split makes row the start of a shard.
func (l *leader) split(row []byte, isPinned bool) error {
	if !acquireSlot(l.reshapeSlot, l.ctx.Done()) {
		return errWrongStore
	}
	defer func() { <-l.reshapeSlot }()
	command := &pb.SplitCommand{Row: row, IsPinned: isPinned, AwaitsConfirmation: true}
	if bytes.Equal(row, l.shard.Start) {
		if l.shard.IsStartPinned || !isPinned {
			return l.confirm()
		}
	} else {
		if err := l.confirmSplit(); err != nil {
			return err
		}
		allocated, err := routing.CallCoordinator(l.ctx, l.store.router, pb.CoordinatorClient.AllocateShardID, &pb.Empty{})
		if err != nil {
			return errWrongStore
		}
		if l.store.hasHeldShard(allocated.ShardId) {
			l.store.Logger.Warn("the coordinators allocated a shard ID that has been used", "shard", allocated.ShardId)
			return errWrongStore
		}
		command.RightShardId = allocated.ShardId
		if err := l.flushReplicas(); err != nil {
			return err
		}
	}
	return l.propose(&pb.Command{Effect: &pb.Command_Split{Split: command}}, nil)
}

// applySplit creates the right shard on the same stores. No row moves: both
// shards refer to the same files, until compactions replace them.
func (a *applier) applySplit(command *pb.SplitCommand, entry *multiraft.Entry) error {
	if a.isMerging() || ((a.state.PendingSplit != nil || a.state.Shard.Membership.IsJoint()) && command.RightShardId != 0) {
		entry.Result = errPending
		return nil
	}
	if command.RightShardId == 0 {
		a.advanceEpoch().IsStartPinned = true
		return a.changeEpoch(nil)
	}
	return a.changeRange(func() error {
		if a.store.catalog.hasReplica(command.RightShardId) {
			return fmt.Errorf("a split would replace the rows of shard %d, whose ID the coordinators have allocated twice", command.RightShardId)
		}
		left := a.advanceEpoch()
		right := a.state.CloneVT()
		setPosition(right, multiraft.InitialPosition, 0)
		right.Shard.Id, right.Shard.Start, right.Shard.IsStartPinned = command.RightShardId, command.Row, command.IsPinned
		left.End = command.Row
		if command.AwaitsConfirmation {
			a.state.PendingSplit = &pb.PendingSplit{Row: command.Row, Term: entry.Position.Term, Index: entry.Position.Index, Checksum: entry.Checksum}
		}
		if entry.IsFirstApplication && !a.store.hasHeldShard(command.RightShardId) {
			if err := a.store.host.DeclareNewGroup(command.RightShardId, right.Shard.Membership); err != nil {
				return err
			}
		}
		return a.changeEpoch(func(wasLeader bool) error {
			err := a.storeNewRange(func(runs lsm.Partitions, edit *catalogEdit) (lsm.Partitions, error) {
				leftRuns, rightRuns, err := runs.Split(mvcc.KeyspaceData.GetBound(command.Row))
				edit.putReplica(a.buildCheckpoint(right), rightRuns)
				return leftRuns, err
			})
			if err != nil {
				return err
			}
			if wasLeader {
				a.store.events.record(eventSplit, 1)
			}
			a.store.indexReplica(a.replica)
			if err = a.store.startReplica(command.RightShardId, wasLeader); err == nil {
				a.store.findReplica(command.Row).gaps.CopyFrom(&a.gaps)
			}
			return err
		})
	})
}
