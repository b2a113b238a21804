package storage

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/store/events"
)

const (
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
	// minBudgetDelay bounds the rate of passes while estimates wait for a slot or for the seekBudget.
	minBudgetDelay = time.Second
	// diskCheckInterval is how soon a store without writes flushes its memtables if the free space falls.
	diskCheckInterval = 2 * time.Second
)

// Scheduler starts the flushes, compactions and estimations of an engine, one of each at a time in
// a shard. A pass visits the partitions only if one of those jobs has changed some.
type Scheduler struct {
	engine     *Engine
	listShards func() []*Shard
	// Each kind of job has its own slots, so that none starves another.
	flushSlots, mergeSlots, collectionSlots, estimationSlots chan struct{}
	seekBudget                                               seekBudget

	// The due lists and totals are the results of the last updateStats, and the other fields are its
	// inputs. Each shardIndex refers to measured.
	dueCollections, dueEstimates []shardPartition
	totals                       compactionTotals
	measured                     []shardStatus
	changeCount                  uint64
	garbageShare                 float64
}

type shardStatus struct {
	*Shard
	lsm.Status
	isBuilder bool
}

// NewScheduler returns the scheduler of the shards that listShards returns.
func NewScheduler(engine *Engine, listShards func() []*Shard) *Scheduler {
	slotCount := max(runtime.GOMAXPROCS(0)/8, 2)
	newSlots := func() chan struct{} { return make(chan struct{}, slotCount) }
	return &Scheduler{engine: engine, listShards: listShards, flushSlots: newSlots(), mergeSlots: newSlots(), collectionSlots: newSlots(), estimationSlots: newSlots()}
}

// Run schedules jobs until the store stops. It sleeps until Engine.WakeScheduler reports a
// change or a stale estimate may be renewed, so an idle store with small memtables does nothing.
func (s *Scheduler) Run() {
	for {
		shardCount := s.StartDueJobs()
		if rpc.Sleep(s.engine.ctx, passInterval+time.Duration(shardCount)*passIntervalPerShard) != nil {
			return
		}
		var budgetTimer <-chan time.Time
		if len(s.dueEstimates) > 0 {
			budgetTimer = time.After(max(s.seekBudget.getDelay(), minBudgetDelay))
		}
		var diskTimer <-chan time.Time
		if s.engine.GetFlushBytes() > SmallMemtableBytes {
			diskTimer = time.After(diskCheckInterval)
		}
		select {
		case <-s.engine.signal:
		case <-budgetTimer:
		case <-diskTimer:
		case <-s.engine.ctx.Done():
			return
		}
	}
}

// StartDueJobs is one pass of Run.
func (s *Scheduler) StartDueJobs() (shardCount int) {
	var shards []shardStatus
	for _, shard := range s.listShards() {
		shards = append(shards, shardStatus{shard, shard.Tree.GetStatus(), shard.IsBuilder()})
	}
	s.engine.reserveFlushSpace()
	s.startFlushes(shards)
	// These are read first, so that updateStats finds the results of the jobs that have ended.
	canCompact, canEstimate := map[*Shard]bool{}, map[*Shard]bool{}
	for _, shard := range shards {
		canCompact[shard.Shard], canEstimate[shard.Shard] = !shard.isCompacting.Load() && !shard.isAdopting.Load(), !shard.isEstimating.Load()
	}
	s.updateStats(shards)
	s.requestCheckpoints(shards)
	s.engine.isCompactionLagging.Store(slices.ContainsFunc(shards, func(shard shardStatus) bool { return shard.RunCount >= OverloadRunCount && shard.stats.needsMerge }))
	s.startCompactions(canCompact)
	s.startEstimations(canEstimate)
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
	slices.SortFunc(shards, func(first, second shardStatus) int {
		return cmp.Compare(second.ActiveFlushBytes, first.ActiveFlushBytes)
	})
	maxMemtableBytes := getMaxMemtableBytes(s.engine.MemoryBytes)
	flushBytes, _ := s.engine.getMemtableLimits()
	excessBytes, excessDiskBytes := -flushBytes, -s.engine.getDiskFlushBytes()
	for _, shard := range shards {
		excessBytes, excessDiskBytes = excessBytes+shard.ActiveBytes, excessDiskBytes+shard.ActiveFlushBytes
	}
	for _, shard := range shards {
		isDue := excessBytes >= 0 || excessDiskBytes >= 0 || shard.ActiveBytes >= maxMemtableBytes || shard.needsCheckpoint.Load()
		if shard.isFlushing.Load() || len(s.flushSlots) == cap(s.flushSlots) {
			continue
		}
		if isDue {
			excessBytes, excessDiskBytes = excessBytes-shard.ActiveBytes, excessDiskBytes-shard.ActiveFlushBytes
		}
		if flush := shard.selectFlush(isDue); flush != nil {
			s.startJob(s.flushSlots, &shard.isFlushing, flush)
		}
	}
}

// OverloadRunCount is the number of unmerged runs in a partition at which a store rejects ingest.
const OverloadRunCount = 96

func (s *Scheduler) requestCheckpoints(shards []shardStatus) {
	for _, shard := range shards {
		if _, isQueued := shard.GetQueuedCheckpoint(); isQueued || !shard.isBuilder {
			continue
		}
		if !shard.isFlushing.Load() && shard.storedState.Load().SafePoint == shard.stats.safePoint && shard.stats.needsCheckpoint(shard.source.GetState(), shard.Status, s.garbageShare) {
			shard.RequestCheckpoint()
		}
	}
}

func (s *Scheduler) startCompactions(isAvailable map[*Shard]bool) {
	planner := compactionPlanner{
		shards: make([]compactionCandidate, len(s.measured)), dueCollections: s.dueCollections,
		slotCount: cap(s.mergeSlots), mergeCount: len(s.mergeSlots), collectionCount: len(s.collectionSlots),
		allowedGarbageShare: s.garbageShare, garbageShare: float64(s.totals.garbageBytes) / float64(max(s.totals.diskBytes, 1)),
	}
	for index, shard := range s.measured {
		planner.shards[index] = compactionCandidate{
			isAvailable: isAvailable[shard.Shard], isTransferring: shard.transferCount.Load() > 0,
			needsSplit: shard.stats.needsSplit, needsMerge: shard.stats.needsMerge, runCount: shard.RunCount, history: &shard.history,
		}
	}
	for _, job := range planner.planJobs() {
		shard, slots := s.measured[job.shardIndex].Shard, s.mergeSlots
		if job.usesCollectionSlot {
			slots = s.collectionSlots
		}
		switch job.kind {
		case jobSplit:
			s.startJob(slots, &shard.isCompacting, shard.splitPartitions)
		case jobMerge:
			s.startJob(slots, &shard.isCompacting, shard.mergeRuns)
		case jobCollection:
			s.startJob(slots, &shard.isCompacting, func() error { return shard.removeGarbage(job.duePartitions) })
		}
	}
}

func (s *Scheduler) startEstimations(isAvailable map[*Shard]bool) {
	// A low disk needs to find all its garbage, whatever that costs.
	budget := &s.seekBudget
	if s.garbageShare < maxGarbageShare {
		budget = nil
	}
	for _, first := range s.dueEstimates {
		if len(s.estimationSlots) == cap(s.estimationSlots) {
			return
		}
		shard := s.measured[first.shardIndex].Shard
		if !isAvailable[shard] {
			continue
		}
		batch := budget.admitBatch(filterByShard(s.dueEstimates, first.shardIndex))
		if len(batch) == 0 {
			return
		}
		isAvailable[shard] = false
		s.startJob(s.estimationSlots, &shard.isEstimating, func() error {
			estimates, err := shard.estimateGarbage(listKeys(batch))
			budget.refundUrgent(batch, estimates)
			return err
		})
	}
}

func (s *Scheduler) updateStats(shards []shardStatus) {
	changeCount, garbageShare := s.engine.Directory.GetChangeCount(), s.engine.getGarbageShare()
	hasNewReplica := slices.ContainsFunc(shards, func(shard shardStatus) bool {
		return shard.stats.partitions == nil || shard.isBuilder != shard.wasBuilder
	})
	if changeCount == s.changeCount && garbageShare == s.garbageShare && !hasNewReplica {
		return
	}
	s.measured, s.changeCount, s.garbageShare = slices.Clone(shards), changeCount, garbageShare
	stats := make([]shardStats, len(shards))
	var totals compactionTotals
	for index, shard := range shards {
		collector := newCollector(shard.storedState.Load())
		shard.stats, shard.wasBuilder = newShardStats(collector.Timestamp, shard.describePartitions(collector)), shard.isBuilder
		shard.stats.isFollower = !shard.isBuilder
		stats[index], totals.maxRunCount = shard.stats, max(totals.maxRunCount, int64(shard.RunCount))
		for _, p := range shard.stats.partitions {
			totals.addPartition(p)
		}
	}
	// Only builders estimate, so the other replicas count with the same share.
	_, built := listBuiltPartitions(stats)
	totals.garbageBytes = max(totals.garbageBytes, int64(getGarbageShare(&built)*float64(totals.diskBytes)))
	s.dueCollections, s.dueEstimates = selectCollections(stats, garbageShare), selectEstimates(stats)
	for _, collection := range s.dueCollections {
		if !hasPendingJob(collection.PartitionStatus) {
			totals.pendingBytes += collection.Total.ByteCount
		}
	}
	s.totals = totals
	s.engine.totals.Store(&totals)
}

// describePartitions omits the jobs that a follower leaves to its leader. It merges only if its runs
// have diverged, and so have become many.
func (s shardStatus) describePartitions(collector compaction.Collector) []compaction.PartitionStatus {
	partitions := compaction.DescribePartitions(s.Tree, collector)
	if s.isBuilder {
		return partitions
	}
	needsTrimming := s.findTrimmableFile(s.Tree.GetPartitions()) != nil
	for index := range partitions {
		p := &partitions[index]
		p.NeedsSplit, p.EstimateState = false, compaction.EstimateCurrent
		p.NeedsMerge = (p.NeedsMerge && s.RunCount > s.getMaxFollowerRunCount()) || (needsTrimming && index == 0)
	}
	return partitions
}

// compactionTotals sums the statistics of all shards, for the metrics.
type compactionTotals struct{ partitionCount, diskBytes, garbageBytes, unexaminedBytes, pendingBytes, maxRunCount int64 }

func (t *compactionTotals) addPartition(p compaction.PartitionStatus) {
	t.partitionCount++
	t.diskBytes, t.garbageBytes, t.unexaminedBytes = t.diskBytes+p.DiskBytes, t.garbageBytes+p.GarbageBytes, t.unexaminedBytes+p.Unexamined.ByteCount
	if hasPendingJob(&p) {
		t.pendingBytes += p.Total.ByteCount
	}
}

// hasPendingJob reports whether a job other than a collection is due in p.
func hasPendingJob(p *compaction.PartitionStatus) bool {
	return p.NeedsSplit || p.NeedsMerge || p.EstimateState == compaction.EstimateDue
}
