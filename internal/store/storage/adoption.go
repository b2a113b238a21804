package storage

import (
	"errors"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrOtherPosition reports a manifest that is not of the replica's stored checkpoint.
var ErrOtherPosition = errors.New("manifest is of another log position")

// SetFollowing tells whether the replica can obtain the files of its leader.
func (s *Shard) SetFollowing(isFollowing bool) {
	if s.isFollowing.Swap(isFollowing) != isFollowing {
		s.engine.WakeScheduler()
	}
}

// IsBuilder reports whether the replica builds its own files. A low disk needs collections that
// the leader's does not.
func (s *Shard) IsBuilder() bool {
	return !s.isFollowing.Load() || s.engine.Disk.GetSpareBytes(diskspace.Rebalance) < 0
}

// NewComparisonFilter returns a filter that has the same result on all replicas that have applied safePoint
// and the same writes.
func NewComparisonFilter(safePoint uint64) compaction.Filter {
	return func(view *lsm.View, emit lsm.Visitor) error {
		return mvcc.NewGarbageFilter(safePoint)(view, func(key, value []byte) error {
			// An earlier release dropped such a record even if it committed above the safe point.
			if mvcc.IsOutcomeBelow(key, safePoint) {
				return nil
			}
			return emit(key, value)
		})
	}
}

// FetchPartitions returns the durable partitions of a manifest, which the caller must release.
type FetchPartitions func(needed lsm.Manifest) (lsm.Partitions, error)

// AdoptPartitions replaces some runs by the partitions of another replica, if any differ.
// isExhaustive is that of compaction.CheckOptions.
func (s *Shard) AdoptPartitions(manifest *pb.ShardManifest, isExhaustive bool, fetch FetchPartitions) (err error) {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	var stored *pb.ShardState
	isKnown := map[uint64]bool{}
	ctx, planned := planJob(s, func(compaction.Collector) *compaction.Adoption {
		if stored = s.storedState.Load(); multiraft.GetAppliedPosition(stored) != multiraft.GetAppliedPosition(manifest) {
			err = ErrOtherPosition
			return nil
		}
		for _, change := range s.recentChanges {
			isKnown[change.RemovedDigest] = true
		}
		offered := DecodeRuns(manifest.Runs)
		compaction.CopyEstimates(s.Tree, s.getStoredSpan(), offered)
		return compaction.PlanAdoption(s.Tree, s.getStoredSpan(), offered)
	})
	if planned == nil {
		return err
	}
	defer planned.Close()
	defer s.engine.WakeScheduler()
	s.isAdopting.Store(true)
	defer s.isAdopting.Store(false)
	var byteCount int64
	for _, file := range planned.Needed.Files {
		byteCount += file.DiskBytes
	}
	s.engine.adoptingBytes.Add(byteCount)
	defer s.engine.adoptingBytes.Add(-byteCount)

	adopted, err := fetch(planned.Needed)
	if err != nil {
		return err
	}
	defer adopted.Release()
	options := compaction.CheckOptions{Filter: NewComparisonFilter(stored.SafePoint), Timestamp: stored.SafePoint, IsExhaustive: isExhaustive}
	for _, change := range manifest.Changes {
		if isKnown[change.RemovedDigest] {
			continue
		}
		options.Changes = append(options.Changes, compaction.Change{Span: kv.Span{Lower: change.Lower, Upper: change.Upper}, Removed: kv.Digest(change.RemovedDigest), Timestamp: change.SafePoint})
	}
	if err := planned.Check(ctx, adopted, options); err != nil {
		return err
	}
	return s.installRuns(ctx, planned.Changes, planned.Install)
}
