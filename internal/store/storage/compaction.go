package storage

import (
	"errors"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/compaction"
	"github.com/cutwater/cutwater/internal/multiraft"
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
	_, err := s.runCompaction(func(collector compaction.Collector) *compaction.Compaction {
		return compaction.PlanInspection(s.Tree, collector)
	})
	return err
}

func (s *Shard) mergeRuns() error {
	_, err := s.runCompaction(func(compaction.Collector) *compaction.Compaction { return compaction.PlanMerge(s.Tree) })
	return err
}

// removeGarbage collects the first partitions of due, as many as one compaction takes. If their
// output could take the space of accepted work, it prunes files of any of due instead, while
// some can be pruned.
func (s *Shard) removeGarbage(due []*compaction.PartitionStatus) error {
	var keys [][]byte
	var totalBytes, batchDiskBytes int64
	batchCount := 0
	for index, p := range due {
		keys = append(keys, p.Key)
		if totalBytes += p.Total.ByteCount; totalBytes <= compaction.MaxBatchBytes || index == 0 {
			batchCount, batchDiskBytes = index+1, batchDiskBytes+p.DiskBytes
		}
	}
	if s.engine.Disk.GetSpareBytes(diskspace.Background) < batchDiskBytes {
		if err := s.pruneFiles(keys); !errors.Is(err, diskspace.ErrNoSpace) {
			return err
		}
	}
	return s.CollectPartitions(keys[:batchCount]...)
}

// pruneFiles rewrites some files of the partitions that have keys. It returns
// diskspace.ErrNoSpace if none of those with garbage fits.
func (s *Shard) pruneFiles(keys [][]byte) error {
	_, err := s.runCompaction(func(collector compaction.Collector) *compaction.Compaction {
		return compaction.PlanPruning(s.Tree, collector, keys...)
	})
	return err
}

// CollectPartitions rewrites some of the partitions that have keys, without their garbage.
func (s *Shard) CollectPartitions(keys ...[]byte) error {
	droppedCount, err := s.runCompaction(func(collector compaction.Collector) *compaction.Compaction {
		return compaction.PlanCollection(s.Tree, collector, keys...)
	})
	if err == nil && s.source.IsLeader() {
		s.engine.Events.Record(events.CollectedKey, int(droppedCount))
		s.engine.Events.Record(events.Collection, 1)
	}
	return err
}

// runCompaction gives plan the safe point of the runs on disk. The applied one may be ahead of
// them, and a restart would return to theirs.
func (s *Shard) runCompaction(plan func(compaction.Collector) *compaction.Compaction) (droppedCount int64, err error) {
	s.catalogMutex.Lock()
	ctx, planned := s.rangeContext, plan(newCollector(s.storedState.Load()))
	s.catalogMutex.Unlock()
	defer planned.Close()
	if droppedCount, err = planned.Write(ctx); err != nil {
		return 0, err
	}
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	if ctx.Err() != nil {
		return 0, multiraft.ErrStopped
	}
	return droppedCount, planned.Install(func(runs lsm.Partitions) error {
		return s.engine.Catalog.Commit(new(CatalogEdit).PutRuns(s.id, runs))
	})
}
