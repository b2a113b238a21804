package store

import (
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	maxBufferAge        = 3 * time.Second
	// maxPendingRollups bounds the counters that wait for a rollup in one shard.
	maxPendingRollups = 1024
	// A shard is collected once this fraction of its keys or bytes has not been
	// examined. That bounds its garbage, and makes scanning cost a constant per write.
	uncollectedDivisor = 2
	// A collection that deletes two thirds of a shard, and at least this many keys, is
	// followed by a compaction. Scans would otherwise step over the engine's tombstones,
	// and the disk stay full, until enough new writes arrive.
	minCompactedKeyCount = 100_000
	// A counter keeps one delta unfolded for so many keys of its shard, up to a limit.
	// Deleting a delta on three replicas costs more than adding it up in the occasional
	// read, which matters only where there are many.
	keysPerSpareDelta  = 4096
	maxSpareDeltaCount = 63
)

// maintainShards does the periodic work of the shards that the store leads.
func (s *store) maintainShards() {
	now := time.Now()
	s.forgetExpiredClaims(now)
	s.isCompactionLagging.Store(s.engine.Metrics().Levels[0].Sublevels >= l0OverloadDepth)
	for _, l := range s.listLeaders() {
		if !l.isFrozen {
			l.maintain(now)
		}
	}
}

// drainIdleBuffers bounds the memory of the write buffers by the rate of writes,
// and not by the number of shards.
func (s *store) drainIdleBuffers() {
	for _, r := range s.listReplicas() {
		_ = s.checkEngineError(r.buffer.Drain(maxBufferAge))
	}
}

func (l *leader) maintain(now time.Time) {
	state := l.replica.state.Load()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.history.rotateIfOld(now)
	l.sweepLocks(now)
	for _, q := range l.notifications {
		q.expire(now)
	}
	l.load.update(now, state.Usage.GetByteCount(), &l.store.config)
	if len(l.rollups) > 0 && l.stableTimestamp != 0 {
		l.startJob(&l.isRollingUp, l.writeRollups)
	}
	if l.collection == nil && needsCollection(state) {
		l.collection = &plannedCollection{safePoint: state.MaxTimestamp, examined: state.Uncollected}
	}
	switch planned := l.collection; {
	case state.Merge != nil:
		l.startJob(&l.isScanning, l.abortAbandonedMerge)
	case planned != nil && state.SafePoint >= planned.safePoint:
		l.startScan(func() { l.collectGarbage(planned) })
	case state.Usage.GetByteCount() >= max(l.store.config.SplitBytes, l.load.unsplittableBytes):
		l.startScan(l.splitBySize)
	default:
		if row := l.load.findSplitRow(now, l.shard); row != nil {
			l.startScan(func() { _ = l.split(row, nil, false) })
		}
	}
}

// startScan runs a job that reads much of the shard.
func (l *leader) startScan(job func()) {
	l.startJob(&l.isScanning, func() {
		if acquireSlot(l.store.scanSlots, l.ctx.Done()) {
			defer func() { <-l.store.scanSlots }()
			job()
		}
	})
}

type counterAddress struct{ row, column string }

// requestRollup notes a counter that has, or may have, many deltas.
func (l *leader) requestRollup(row, column []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.rollups) < maxPendingRollups {
		l.rollups[counterAddress{string(row), string(column)}] = struct{}{}
	}
}

// writeRollups records the sums of the requested counters at the stable timestamp.
func (l *leader) writeRollups() {
	l.mutex.Lock()
	var requested []*pb.Cell
	for address := range l.rollups {
		requested = append(requested, &pb.Cell{Row: []byte(address.row), Column: []byte(address.column)})
	}
	stable := l.stableTimestamp
	l.rollups = map[counterAddress]struct{}{}
	l.mutex.Unlock()
	command := &pb.MaintenanceCommand{ReadTimestamp: stable, UsageChange: &pb.Usage{}}
	err := l.readEngine(l.shard.Start, l.shard.End, listCellRows(requested), stable, func(reader *mvcc.Reader) {
		for _, counter := range requested {
			if rollup := reader.ComputeRollup(counter.Row, counter.Column, stable); rollup != nil {
				command.Sets = append(command.Sets, rollup)
				command.UsageChange.Record(len(rollup.Key), len(rollup.Value))
			}
		}
	})
	command.UncollectedChange = command.UsageChange
	if err == nil && len(command.Sets) > 0 && l.proposeMaintenance(command) == nil {
		l.store.events.record(eventRollup, len(command.Sets))
	}
}

func (l *leader) proposeMaintenance(command *pb.MaintenanceCommand) error {
	return l.propose(&pb.Command{Effect: &pb.Command_Maintenance{Maintenance: command}}, nil)
}

// plannedCollection waits for the safe point to pass the writes that caused it.
type plannedCollection struct {
	safePoint uint64
	examined  *pb.Usage
}

func needsCollection(state *pb.ShardState) bool {
	uncollected, usage := state.Uncollected, state.Usage
	return uncollected.GetKeyCount() > 0 &&
		(uncollected.KeyCount*uncollectedDivisor >= usage.GetKeyCount() || uncollected.ByteCount*uncollectedDivisor >= usage.GetByteCount())
}

// collectGarbage deletes through the log, so that the replicas stay identical.
func (l *leader) collectGarbage(planned *plannedCollection) {
	state := l.replica.state.Load()
	if l.store.checkEngineError(l.replica.buffer.Drain(0)) != nil {
		return
	}
	var proposalError error
	var deletedCount int64
	spareDeltaCount := int(min(max(state.Usage.GetKeyCount(), 0)/keysPerSpareDelta, maxSpareDeltaCount))
	usage, err := mvcc.CollectGarbage(l.store.engine, l.shard.Start, l.shard.End, state.SafePoint, spareDeltaCount, func(command *pb.MaintenanceCommand) error {
		if proposalError = l.proposeMaintenance(command); proposalError == nil {
			l.store.events.record(eventCollectedKey, len(command.Deletes))
			deletedCount += int64(len(command.Deletes))
		}
		return proposalError
	})
	if proposalError != nil || l.store.checkEngineError(err) != nil {
		return
	}
	last := &pb.MaintenanceCommand{
		UsageChange: usage.Subtract(state.Usage), UncollectedChange: new(pb.Usage).Subtract(planned.examined),
		Compacts: deletedCount >= minCompactedKeyCount && 3*deletedCount >= 2*usage.KeyCount,
	}
	if l.proposeMaintenance(last) == nil {
		l.store.events.record(eventCollection, 1)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.collection = nil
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
