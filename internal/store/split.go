package store

import (
	"bytes"
	"math"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

func (l *leader) findMiddleRow(end []byte, byteCount int64) (row []byte, below *pb.Usage, err error) {
	if err := l.replica.buffer.Drain(0); err != nil {
		return nil, nil, err
	}
	return mvcc.FindMiddleRow(l.store.engine, l.shard.Start, end, byteCount)
}

func (l *leader) splitBySize() {
	byteCount := l.replica.state.Load().Usage.GetByteCount()
	row, leftUsage, err := l.findMiddleRow(l.shard.End, byteCount/2)
	if err == nil && row == nil {
		// The last row has most of the data, so split off the rows before it.
		row, leftUsage, err = l.findMiddleRow(l.shard.End, byteCount/8)
	}
	if l.store.checkEngineError(err) != nil {
		return
	}
	if row != nil {
		_ = l.split(row, leftUsage, false)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.load.unsplittableBytes = byteCount + byteCount/2
}

// split makes row the start of a shard. leftUsage is measured if it is nil.
func (l *leader) split(row []byte, leftUsage *pb.Usage, isPinned bool) error {
	if !acquireSlot(l.reshapeSlot, l.ctx.Done()) {
		return errWrongStore
	}
	defer func() { <-l.reshapeSlot }()
	command := &pb.SplitCommand{Row: row, IsPinned: isPinned, LeftUsage: leftUsage}
	if bytes.Equal(row, l.shard.Start) {
		if l.shard.IsStartPinned || !isPinned {
			return l.confirm()
		}
	} else {
		allocated, err := routing.CallCoordinator(l.ctx, l.store.router, pb.CoordinatorClient.AllocateShardID, &pb.Empty{})
		if err != nil {
			return errWrongStore
		}
		command.RightShardId = allocated.ShardId
		if leftUsage == nil {
			if _, command.LeftUsage, err = l.findMiddleRow(row, math.MaxInt64); err != nil {
				return l.store.checkEngineError(err)
			}
		}
	}
	return l.propose(&pb.Command{Effect: &pb.Command_Split{Split: command}}, nil)
}

// applySplit creates the right shard on the same stores. No row moves: locks and
// notifications are keyed by row, and only lock records that straddle the boundary
// are rewritten.
func (a *applier) applySplit(command *pb.SplitCommand, entry *multiraft.Entry) error {
	if a.isMerging() {
		entry.Result = errPending
		return nil
	}
	if command.RightShardId == 0 {
		a.advanceEpoch().IsStartPinned = true
		return a.changeEpoch(nil)
	}
	return a.store.withLifecycle(a.group.Stopping(), func() error {
		a.foldUsage()
		left := a.advanceEpoch()
		right := a.state.CloneVT()
		right.AppliedTerm, right.AppliedIndex = multiraft.InitialPosition.Term, multiraft.InitialPosition.Index
		right.Shard.Id, right.Shard.Start, right.Shard.IsStartPinned = command.RightShardId, command.Row, command.IsPinned
		left.End = command.Row

		leftShare := min(float64(command.LeftUsage.GetByteCount())/float64(max(right.Usage.ByteCount, 1)), 1)
		a.state.Usage = command.LeftUsage
		a.state.Uncollected = &pb.Usage{KeyCount: int64(leftShare * float64(right.Uncollected.KeyCount)), ByteCount: int64(leftShare * float64(right.Uncollected.ByteCount))}
		right.Usage, right.Uncollected = right.Usage.Subtract(a.state.Usage), right.Uncollected.Subtract(a.state.Uncollected)

		a.writer.SplitLocks(command.Row)
		a.writer.Set(encodeShardKey(keyspaceState, command.RightShardId), pb.MustMarshal(right))
		return a.changeEpoch(func(wasLeader bool) error {
			if wasLeader {
				a.store.events.record(eventSplit, 1)
			}
			var standing multiraft.Standing
			if entry.IsFirstApplication {
				standing = multiraft.NewGroupStanding()
			}
			a.store.indexReplica(a.replica)
			return a.store.startReplica(command.RightShardId, standing, wasLeader)
		})
	})
}
