package storage

import (
	"errors"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/events"
)

// PauseCollections keeps the replica from replacing the files that a transfer has sent, unless
// its disk is low.
func (s *Shard) PauseCollections() (resume func()) {
	s.transferCount.Add(1)
	return func() {
		s.transferCount.Add(-1)
		s.engine.WakeScheduler()
	}
}

func (s *Shard) inspectPartitions() error {
	_, err := s.compact(s.Tree.PlanInspection)
	return err
}

func (s *Shard) mergeRuns() error {
	_, err := s.compact(func(lsm.Collector) *lsm.Compaction { return s.Tree.PlanMerge() })
	return err
}

// removeGarbage collects the first partitions of due, as many as one compaction takes. If their
// output could take the space of accepted work, it prunes files of any of due instead, while
// some can be pruned.
func (s *Shard) removeGarbage(due []*lsm.PartitionStatus) error {
	var keys [][]byte
	var totalBytes, batchDiskBytes int64
	batchCount := 0
	for index, p := range due {
		keys = append(keys, p.Key)
		if totalBytes += p.Total.ByteCount; totalBytes <= lsm.MaxBatchBytes || index == 0 {
			batchCount, batchDiskBytes = index+1, batchDiskBytes+p.DiskBytes
		}
	}
	if s.engine.Disk.GetSpareBytes(diskspace.Snapshot) < batchDiskBytes {
		if err := s.pruneFiles(keys); !errors.Is(err, diskspace.ErrNoSpace) {
			return err
		}
	}
	return s.CollectPartitions(keys[:batchCount]...)
}

// pruneFiles rewrites some files of the partitions that have keys. It returns
// diskspace.ErrNoSpace if none of those with garbage fits.
func (s *Shard) pruneFiles(keys [][]byte) error {
	plan := func(collector lsm.Collector) *lsm.Compaction { return s.Tree.PlanPruning(collector, keys...) }
	// A pruning has checked the space for the files that it does not free.
	_, err := s.runCompaction(plan, func(compaction *lsm.Compaction) error {
		if !compaction.HasTasks() {
			return diskspace.ErrNoSpace
		}
		return nil
	})
	return err
}

// CollectPartitions rewrites some of the partitions that have keys, without their garbage.
func (s *Shard) CollectPartitions(keys ...[]byte) error {
	droppedCount, err := s.compact(func(collector lsm.Collector) *lsm.Compaction { return s.Tree.PlanCollection(collector, keys...) })
	if err == nil && s.source.IsLeader() {
		s.engine.Events.Record(events.CollectedKey, int(droppedCount))
		s.engine.Events.Record(events.Collection, 1)
	}
	return err
}

func (s *Shard) compact(plan func(lsm.Collector) *lsm.Compaction) (droppedCount int64, err error) {
	return s.runCompaction(plan, func(compaction *lsm.Compaction) error {
		return admission.CheckCompactionGrowth(s.engine.Disk, compaction)
	})
}

// runCompaction gives plan the safe point of the runs on disk. The applied one may be ahead of
// them, and a restart would return to theirs. An error of checkOutput discards the compaction.
func (s *Shard) runCompaction(plan func(lsm.Collector) *lsm.Compaction, checkOutput func(*lsm.Compaction) error) (droppedCount int64, err error) {
	s.catalogMutex.Lock()
	ctx, compaction := s.rangeContext, plan(newCollector(s.storedState.Load()))
	s.catalogMutex.Unlock()
	defer compaction.Close()
	if droppedCount, err = compaction.Write(ctx); err != nil {
		return 0, err
	}
	if err := checkOutput(compaction); err != nil {
		return 0, err
	}
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	if ctx.Err() != nil {
		return 0, multiraft.ErrStopped
	}
	return droppedCount, compaction.Install(func(runs lsm.Partitions) error {
		return s.engine.Catalog.Commit(new(CatalogEdit).PutRuns(s.id, runs))
	})
}
