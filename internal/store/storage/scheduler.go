package storage

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/compaction"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/store/events"
)

const (
	// maxMemtableBytes bounds the duration of one flush.
	maxMemtableBytes = 64 << 20
	// SmallMemtableBytes take a few milliseconds to flush or to replay.
	SmallMemtableBytes = 1 << 20
	// The size of a compaction's output is unknown until it is written. One that runs out of
	// space is discarded, and repeated after noSpacePauseFactor times its duration.
	noSpacePauseFactor = 10
	minNoSpacePause    = time.Second
	// passInterval is the time between two passes over all replicas of a busy
	// store. It grows by passIntervalPerShard for each of them.
	passInterval         = 20 * time.Millisecond
	passIntervalPerShard = 50 * time.Microsecond
)

// Scheduler starts the flushes and compactions of an engine, one of each at a time in a shard.
// A pass visits the partitions only if a flush or compaction has changed some.
type Scheduler struct {
	engine                      *Engine
	listShards                  func() []*Shard
	flushSlots, compactionSlots chan struct{}

	// due is the result of the last updateStats, and the other fields are its inputs. Its
	// shardIndex refers to measured.
	due          []dueCollection
	measured     []shardStatus
	changeCount  uint64
	garbageShare float64
}

type shardStatus struct {
	*Shard
	lsm.Status
}

// NewScheduler returns the scheduler of the shards that listShards returns.
func NewScheduler(engine *Engine, listShards func() []*Shard) *Scheduler {
	slotCount := max(runtime.GOMAXPROCS(0)/8, 2)
	return &Scheduler{engine: engine, listShards: listShards, flushSlots: make(chan struct{}, slotCount), compactionSlots: make(chan struct{}, slotCount)}
}

// Run schedules jobs until the store stops. It sleeps until Engine.WakeScheduler reports a
// change, so an idle store does nothing.
func (s *Scheduler) Run() {
	for {
		shardCount := s.StartDueJobs()
		if rpc.Sleep(s.engine.ctx, passInterval+time.Duration(shardCount)*passIntervalPerShard) != nil {
			return
		}
		select {
		case <-s.engine.signal:
		case <-s.engine.ctx.Done():
			return
		}
	}
}

// StartDueJobs is one pass of Run.
func (s *Scheduler) StartDueJobs() (shardCount int) {
	var shards []shardStatus
	for _, shard := range s.listShards() {
		shards = append(shards, shardStatus{shard, shard.Tree.GetStatus()})
	}
	s.engine.reserveFlushSpace()
	s.startFlushes(shards)
	s.startCompactions(shards)
	return len(shards)
}

// startJob runs job in the background, in a slot that must be free.
func (s *Scheduler) startJob(slots chan struct{}, isRunning *atomic.Bool, job func() error) {
	slots <- struct{}{}
	isRunning.Store(true)
	s.engine.Tasks.Go(func() {
		startTime := time.Now()
		err := s.engine.CheckError(job())
		<-slots
		if errors.Is(err, diskspace.ErrNoSpace) {
			s.engine.Events.Record(events.DeferredCompaction, 1)
			s.engine.WakeScheduler()
			_ = rpc.Sleep(s.engine.ctx, max(noSpacePauseFactor*time.Since(startTime), minNoSpacePause))
		}
		isRunning.Store(false)
		s.engine.WakeScheduler()
	})
}

func (s *Scheduler) startFlushes(shards []shardStatus) {
	slices.SortFunc(shards, func(first, second shardStatus) int { return cmp.Compare(second.ActiveBytes, first.ActiveBytes) })
	flushBytes, _ := s.engine.getMemtableLimits()
	excessBytes := -min(flushBytes, s.engine.getDiskFlushBytes())
	for _, shard := range shards {
		excessBytes += shard.ActiveBytes
	}
	for _, shard := range shards {
		isDue := excessBytes >= 0 || shard.ActiveBytes >= maxMemtableBytes || shard.needsCheckpoint.Load()
		if isDue && !shard.isFlushing.Load() && len(s.flushSlots) < cap(s.flushSlots) {
			excessBytes -= shard.ActiveBytes
			shard.needsCheckpoint.Store(false)
			s.startJob(s.flushSlots, &shard.isFlushing, shard.source.WriteCheckpoint)
		}
	}
}

// OverloadRunCount is the number of unmerged runs in a partition at which a store rejects ingest.
const OverloadRunCount = 96

func (s *Scheduler) startCompactions(shards []shardStatus) {
	// The compactions of these replicas have ended, so updateStats finds their results.
	isAvailable := map[*Shard]bool{}
	for _, shard := range shards {
		isAvailable[shard.Shard] = !shard.isCompacting.Load()
	}
	s.updateStats(shards)
	start := func(shard *Shard, isCollection bool, job func() error) {
		if isAvailable[shard] && len(s.compactionSlots) < cap(s.compactionSlots) {
			isAvailable[shard], shard.wasCollecting = false, isCollection
			s.startJob(s.compactionSlots, &shard.isCompacting, job)
		}
	}
	for _, shard := range shards {
		if !shard.isFlushing.Load() && shard.storedState.Load().SafePoint == shard.stats.safePoint && shard.stats.needsCheckpoint(shard.source.GetState(), shard.Status, s.garbageShare) {
			shard.RequestCheckpoint()
		}
		if shard.stats.needsInspection {
			start(shard.Shard, shard.wasCollecting, shard.inspectPartitions)
		}
	}
	// A collection makes a merge unnecessary, and so comes first. But it takes long, so the two
	// alternate in a replica, and one slot stays free for merges.
	collectionSlotCount := cap(s.compactionSlots) - 1
	if s.garbageShare == criticalDiskGarbageShare {
		// The headroom holds the output of one.
		collectionSlotCount = 1
	}
	for _, collection := range s.due {
		shard := s.measured[collection.shardIndex].Shard
		isPaused := shard.transferCount.Load() > 0 && s.garbageShare == maxGarbageShare
		if isAvailable[shard] && !isPaused && len(s.compactionSlots) < collectionSlotCount && (!shard.wasCollecting || !shard.stats.needsMerge) {
			due := s.listDuePartitions(collection.shardIndex)
			start(shard, true, func() error { return shard.removeGarbage(due) })
		}
	}
	slices.SortFunc(shards, func(first, second shardStatus) int { return cmp.Compare(second.RunCount, first.RunCount) })
	s.engine.isCompactionLagging.Store(len(shards) > 0 && shards[0].RunCount >= OverloadRunCount && shards[0].stats.needsMerge)
	for _, shard := range shards {
		if shard.stats.needsMerge {
			start(shard.Shard, false, shard.mergeRuns)
		}
	}
}

func (s *Scheduler) updateStats(shards []shardStatus) {
	changeCount, garbageShare := s.engine.Directory.GetChangeCount(), s.engine.getGarbageShare()
	hasNewReplica := slices.ContainsFunc(shards, func(shard shardStatus) bool { return shard.stats.partitions == nil })
	if changeCount == s.changeCount && garbageShare == s.garbageShare && !hasNewReplica {
		return
	}
	s.measured, s.changeCount, s.garbageShare = slices.Clone(shards), changeCount, garbageShare
	stats := make([]shardStats, len(shards))
	var totals compactionTotals
	for index, shard := range shards {
		collector := newCollector(shard.storedState.Load())
		shard.stats = newShardStats(collector.Timestamp, compaction.DescribePartitions(shard.Tree, collector))
		stats[index] = shard.stats
		for _, p := range shard.stats.partitions {
			totals.addPartition(p)
		}
	}
	s.due = selectCollections(stats, garbageShare)
	for _, collection := range s.due {
		if !collection.NeedsInspection && !collection.NeedsMerge {
			totals.pendingBytes += collection.Total.ByteCount
		}
	}
	s.engine.totals.Store(&totals)
}

// compactionTotals sums the statistics of all shards, for the metrics.
type compactionTotals struct{ partitionCount, diskBytes, garbageBytes, unexaminedBytes, pendingBytes int64 }

func (t *compactionTotals) addPartition(p compaction.PartitionStatus) {
	t.partitionCount++
	t.diskBytes, t.garbageBytes, t.unexaminedBytes = t.diskBytes+p.DiskBytes, t.garbageBytes+p.GarbageBytes, t.unexaminedBytes+p.Unexamined.ByteCount
	if p.NeedsInspection || p.NeedsMerge {
		t.pendingBytes += p.Total.ByteCount
	}
}

// listDuePartitions returns the shard's due partitions, those with the most garbage first.
func (s *Scheduler) listDuePartitions(shardIndex int) (due []*compaction.PartitionStatus) {
	for _, collection := range s.due {
		if collection.shardIndex == shardIndex {
			due = append(due, collection.PartitionStatus)
		}
	}
	return due
}
