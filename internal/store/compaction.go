package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

// A store refuses ingest while a partition has overloadRunCount runs that wait for a merge.
const overloadRunCount = 96

// compactionScheduler starts the compactions of a store, one at a time in each replica.
// A round visits the partitions only if a flush or compaction has changed some.
type compactionScheduler struct {
	*store
	slots chan struct{}

	// due is the result of the last survey, and the other fields are its inputs. Its
	// shardIndex refers to surveyed.
	due          []dueCollection
	surveyed     []replicaStatus
	changeCount  uint64
	garbageShare float64
}

func (c *compactionScheduler) runRound(replicas []replicaStatus) {
	// The compactions of these replicas have ended, so the survey finds their results.
	isAvailable := map[*replica]bool{}
	for _, r := range replicas {
		isAvailable[r.replica] = !r.isCompacting.Load()
	}
	c.surveyPartitions(replicas)
	start := func(r *replica, isCollection bool, job func() error) {
		if isAvailable[r] && len(c.slots) < cap(c.slots) {
			isAvailable[r], r.wasCollecting = false, isCollection
			c.startStorageJob(c.slots, &r.isCompacting, job)
		}
	}
	for _, r := range replicas {
		if !r.isFlushing.Load() && r.storedState.Load().SafePoint == r.survey.safePoint && r.survey.needsCheckpoint(r.state.Load(), r.Status, c.garbageShare) {
			r.requestCheckpoint()
		}
		if r.survey.needsInspection {
			start(r.replica, r.wasCollecting, r.inspectPartitions)
		}
	}
	// A collection makes a merge needless, and so comes first. But it takes long, so the two
	// alternate in a replica, and one slot stays free for merges.
	for _, collection := range c.due {
		r := c.surveyed[collection.shardIndex].replica
		isPaused := r.transferCount.Load() > 0 && c.garbageShare == maxGarbageShare
		if isAvailable[r] && !isPaused && len(c.slots) < cap(c.slots)-1 && (!r.wasCollecting || !r.survey.needsMerge) {
			due := c.listDuePartitions(collection.shardIndex)
			start(r, true, func() error { return r.removeGarbage(due) })
		}
	}
	slices.SortFunc(replicas, func(first, second replicaStatus) int { return cmp.Compare(second.RunCount, first.RunCount) })
	c.isCompactionLagging.Store(len(replicas) > 0 && replicas[0].RunCount >= overloadRunCount && replicas[0].survey.needsMerge)
	for _, r := range replicas {
		if r.survey.needsMerge {
			start(r.replica, false, r.mergeRuns)
		}
	}
}

func (c *compactionScheduler) surveyPartitions(replicas []replicaStatus) {
	changeCount, garbageShare := c.directory.GetChangeCount(), maxGarbageShare
	if c.Disk.IsCritical() {
		garbageShare = criticalDiskGarbageShare
	} else if c.getDiskLevel(0) != pb.DiskStatus_OK {
		garbageShare = lowDiskGarbageShare
	}
	hasNewReplica := slices.ContainsFunc(replicas, func(r replicaStatus) bool { return r.survey.partitions == nil })
	if changeCount == c.changeCount && garbageShare == c.garbageShare && !hasNewReplica {
		return
	}
	c.surveyed, c.changeCount, c.garbageShare = slices.Clone(replicas), changeCount, garbageShare
	surveys := make([]shardSurvey, len(replicas))
	var totals compactionTotals
	for index, r := range replicas {
		collector := newCollector(r.storedState.Load())
		r.survey = newShardSurvey(collector.Timestamp, r.tree.DescribePartitions(collector))
		surveys[index] = r.survey
		for _, p := range r.survey.partitions {
			totals.addPartition(p)
		}
	}
	c.due = selectCollections(surveys, garbageShare)
	for _, collection := range c.due {
		if !collection.NeedsInspection && !collection.NeedsMerge {
			totals.pendingBytes += collection.Total.ByteCount
		}
	}
	c.compactionTotals.Store(&totals)
}

// compactionTotals sums a survey, for the metrics.
type compactionTotals struct{ partitionCount, diskBytes, garbageBytes, unexaminedBytes, pendingBytes int64 }

func (t *compactionTotals) addPartition(p lsm.PartitionStatus) {
	t.partitionCount++
	t.diskBytes, t.garbageBytes, t.unexaminedBytes = t.diskBytes+p.DiskBytes, t.garbageBytes+p.GarbageBytes, t.unexaminedBytes+p.Unexamined.ByteCount
	if p.NeedsInspection || p.NeedsMerge {
		t.pendingBytes += p.Total.ByteCount
	}
}

// listDuePartitions returns the shard's due partitions, those with the most garbage first.
func (c *compactionScheduler) listDuePartitions(shardIndex int) (due []*lsm.PartitionStatus) {
	for _, collection := range c.due {
		if collection.shardIndex == shardIndex {
			due = append(due, collection.PartitionStatus)
		}
	}
	return due
}

// pauseCollections keeps the replica from replacing the files that a transfer has sent, unless
// its disk is low.
func (r *replica) pauseCollections() (resume func()) {
	r.transferCount.Add(1)
	return func() {
		r.transferCount.Add(-1)
		queue.Signal(r.store.storageSignal)
	}
}

func (s *store) newCompactionLagFailure() error {
	return pb.NewFailure(pb.Failure_OVERLOADED, "compactions on store %q are lagging", s.Name)
}

func (r *replica) inspectPartitions() error {
	_, err := r.compact(r.tree.PlanInspection)
	return err
}

func (r *replica) mergeRuns() error {
	_, err := r.compact(func(lsm.Collector) *lsm.Compaction { return r.tree.PlanMerge() })
	return err
}

// removeGarbage collects the first partitions of due, as many as one compaction takes. If their
// output could take the space of accepted work, it prunes files of any of due instead, while
// some can be pruned.
func (r *replica) removeGarbage(due []*lsm.PartitionStatus) error {
	var keys [][]byte
	var totalBytes, batchDiskBytes int64
	batchCount := 0
	for index, p := range due {
		keys = append(keys, p.Key)
		if totalBytes += p.Total.ByteCount; totalBytes <= lsm.MaxBatchBytes || index == 0 {
			batchCount, batchDiskBytes = index+1, batchDiskBytes+p.DiskBytes
		}
	}
	if r.store.Disk.GetSpareBytes(diskspace.Snapshot) < batchDiskBytes {
		if err := r.pruneFiles(keys); !errors.Is(err, diskspace.ErrNoSpace) {
			return err
		}
	}
	return r.collectPartitions(keys[:batchCount]...)
}

// pruneFiles rewrites some files of the partitions that have keys. It returns
// diskspace.ErrNoSpace if none of those with garbage fits.
func (r *replica) pruneFiles(keys [][]byte) error {
	plan := func(collector lsm.Collector) *lsm.Compaction { return r.tree.PlanPruning(collector, keys...) }
	// A pruning has checked the space for the files that it does not free.
	_, err := r.runCompaction(plan, func(compaction *lsm.Compaction) error {
		if !compaction.HasTasks() {
			return diskspace.ErrNoSpace
		}
		return nil
	})
	return err
}

// collectPartitions rewrites some of the partitions that have keys, without their garbage.
func (r *replica) collectPartitions(keys ...[]byte) error {
	droppedCount, err := r.compact(func(collector lsm.Collector) *lsm.Compaction { return r.tree.PlanCollection(collector, keys...) })
	if err == nil && r.leader.Load() != nil {
		r.store.events.record(eventCollectedKey, int(droppedCount))
		r.store.events.record(eventCollection, 1)
	}
	return err
}

func (r *replica) compact(plan func(lsm.Collector) *lsm.Compaction) (droppedCount int64, err error) {
	return r.runCompaction(plan, r.checkCompactionGrowth)
}

// runCompaction gives plan the safe point of the runs on disk. The applied one may be ahead of
// them, and a restart would return to theirs. An error of checkOutput discards the compaction.
func (r *replica) runCompaction(plan func(lsm.Collector) *lsm.Compaction, checkOutput func(*lsm.Compaction) error) (droppedCount int64, err error) {
	r.catalogMutex.Lock()
	ctx, compaction := r.rangeContext, plan(newCollector(r.storedState.Load()))
	r.catalogMutex.Unlock()
	defer compaction.Close()
	if droppedCount, err = compaction.Write(ctx); err != nil {
		return 0, err
	}
	if err := checkOutput(compaction); err != nil {
		return 0, err
	}
	r.catalogMutex.Lock()
	defer r.catalogMutex.Unlock()
	if ctx.Err() != nil {
		return 0, multiraft.ErrStopped
	}
	return droppedCount, compaction.Install(func(runs lsm.Partitions) error {
		return r.store.catalog.commit(new(catalogEdit).putRuns(r.id.Group, runs))
	})
}
