package store

import (
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxPendingRollups bounds the counters that wait for a rollup in one shard.
	maxPendingRollups = 1024
)

func (l *leader) maintain(now time.Time) {
	state, byteCount := l.replica.state.Load(), l.replica.tree.GetStatus().Total.ByteCount
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.history.rotateIfOld(now)
	l.sweepLocks(now)
	for _, q := range l.notifications {
		q.expire(now)
	}
	if !isRestoring(state) {
		l.startBackfill()
	}
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	l.load.update(now, byteCount, l.store)
	if len(l.rollups) > 0 && l.stableTimestamp != 0 {
		l.startJob(&l.isRollingUp, l.writeRollups)
	}
	switch {
	case state.Merge != nil:
		l.startJob(&l.isReshaping, l.abortAbandonedMerge)
	case byteCount >= max(l.store.config.SplitBytes, l.load.unsplittableBytes):
		l.startJob(&l.isReshaping, l.splitBySize)
	default:
		if rows := l.load.findSplitRows(now, *l.store.splitLoad.Load()); rows != nil {
			l.startJob(&l.isReshaping, func() { l.splitByLoad(rows) })
		}
	}
}

type counterAddress struct{ row, column string }

// requestRollup notes a counter that has, or may have, many deltas.
func (l *leader) requestRollup(row, column []byte) {
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	if len(l.rollups) < maxPendingRollups {
		l.rollups[counterAddress{string(row), string(column)}] = struct{}{}
	}
}

// writeRollups records the sums of the requested counters at the stable timestamp.
func (l *leader) writeRollups() {
	l.readMutex.Lock()
	var requested []*pb.Cell
	for address := range l.rollups {
		requested = append(requested, &pb.Cell{Row: []byte(address.row), Column: []byte(address.column)})
	}
	stable := l.stableTimestamp
	l.rollups = map[counterAddress]struct{}{}
	l.readMutex.Unlock()
	command := &pb.MaintenanceCommand{ReadTimestamp: stable}
	err := l.readEngine(l.shard.Start, l.shard.End, stable, func(reader *mvcc.Reader) {
		for _, counter := range requested {
			if rollup := reader.ComputeRollup(counter.Row, counter.Column, stable); rollup != nil {
				command.Rollups = append(command.Rollups, rollup)
			}
		}
	})
	if err == nil && len(command.Rollups) > 0 && l.proposeMaintenance(command) == nil {
		l.store.events.record(eventRollup, len(command.Rollups))
	}
}

func (l *leader) proposeMaintenance(command *pb.MaintenanceCommand) error {
	return l.propose(&pb.Command{Effect: &pb.Command_Maintenance{Maintenance: command}}, nil)
}

// advanceSafePoint raises the fence and the safe point. It succeeds once no lock
// below the fence remains; none can arrive afterwards.
func (l *leader) advanceSafePoint(c call, command *pb.SafePointCommand) error {
	// Proposed even if it changes nothing: that proves that the locks are current.
	if err := l.propose(&pb.Command{Effect: &pb.Command_SafePoint{SafePoint: command}}, nil); err != nil {
		return err
	}
	var oldLocks []*heldLock
	l.mutex.Lock()
	for held := range l.locks.listAll() {
		if held.StartTimestamp < command.Fence {
			oldLocks = append(oldLocks, held)
		}
	}
	l.mutex.Unlock()
	for _, held := range oldLocks {
		for ; held != nil; held = held.remainder {
			if err := l.await(c, held.released); err != nil {
				return err
			}
		}
	}
	return nil
}
