package storage

import (
	"context"
	"errors"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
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

func (s *Shard) splitPartitions() error {
	_, err := s.runCompaction(func(compaction.Collector) *compaction.Compaction { return compaction.PlanSplit(s.Tree) })
	return err
}

func (s *Shard) mergeRuns() error {
	if !s.IsBuilder() {
		if hasFound, err := s.trimFile(); hasFound {
			return err
		}
	}
	_, err := s.runCompaction(func(compaction.Collector) *compaction.Compaction { return compaction.PlanMerge(s.Tree) })
	return err
}

// removeGarbage collects the first partitions of due, as many as one compaction takes. If their
// output could take the space of accepted work, it prunes files of any of due instead, while
// some can be pruned.
func (s *Shard) removeGarbage(due []shardPartition) error {
	batch := selectCollectionBatch(due)
	var batchDiskBytes int64
	for _, p := range batch {
		batchDiskBytes += p.DiskBytes
	}
	if s.engine.Disk.GetSpareBytes(diskspace.Background) < batchDiskBytes {
		if err := s.pruneFiles(listKeys(due)); !errors.Is(err, diskspace.ErrNoSpace) {
			return err
		}
	}
	return s.CollectPartitions(listKeys(batch)...)
}

func listKeys(partitions []shardPartition) (keys [][]byte) {
	for _, p := range partitions {
		keys = append(keys, p.Key)
	}
	return keys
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

func (s *Shard) runCompaction(plan func(compaction.Collector) *compaction.Compaction) (droppedCount int64, err error) {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	ctx, planned := planJob(s, plan)
	defer planned.Close()
	if droppedCount, err = planned.Write(ctx); err != nil {
		return 0, err
	}
	return droppedCount, s.installRuns(ctx, planned.ListChanges(), planned.Install)
}

// installRuns is installJob for a job that changes the runs.
func (s *Shard) installRuns(ctx context.Context, changes []compaction.Change, install func(lsm.Commit) error) error {
	return s.installJob(ctx, func() error {
		err := install(func(runs lsm.Partitions) error { return s.engine.Catalog.Commit(new(CatalogEdit).PutRuns(s.id, runs)) })
		if err == nil {
			s.recordChanges(changes)
			s.publishManifest()
		}
		return err
	})
}

// estimateGarbage renews and returns the estimates of the partitions that have keys.
func (s *Shard) estimateGarbage(keys [][]byte) ([]*lsm.GarbageEstimate, error) {
	ctx, planned := planJob(s, func(collector compaction.Collector) *compaction.Estimation {
		return compaction.PlanEstimation(s.Tree, collector, keys...)
	})
	defer planned.Close()
	estimates, err := planned.Sample(ctx)
	if err != nil {
		return nil, err
	}
	return estimates, s.installJob(ctx, func() error {
		planned.Install()
		return nil
	})
}

// planJob gives plan the safe point of the runs on disk. The applied one may be ahead of
// them, and a restart would return to theirs. The context ends with the shard's current range.
func planJob[Job any](s *Shard, plan func(compaction.Collector) Job) (context.Context, Job) {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	return s.rangeContext, plan(newCollector(s.storedState.Load()))
}

// installJob calls install unless ctx, which is from planJob, has ended.
func (s *Shard) installJob(ctx context.Context, install func() error) error {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	if ctx.Err() != nil {
		return multiraft.ErrStopped
	}
	return install()
}
