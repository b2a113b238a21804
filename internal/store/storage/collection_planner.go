package storage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// The policy of collections, as pure functions. journal/decisions/partitions.md and journal/decisions/engine-cpu.md have the measurements.

const (
	// maxGarbageShare is the share of a store's run files that may be garbage. The estimates lag, so
	// the peak is near a quarter. Collecting a partition with the share g writes (1-g)/g bytes for each
	// byte that it frees.
	maxGarbageShare = 1.0 / 5
	// settledGarbageShare applies instead to the partitions whose last write the safe point has passed.
	settledGarbageShare = 1.0 / 10
	// keyCostBytes is how many stored bytes can be rewritten with the CPU that one more key takes.
	keyCostBytes = 28
	// lowDiskGarbageShare trades three times the rewriting for a third of the garbage.
	lowDiskGarbageShare = 1.0 / 16
	// criticalDiskGarbageShare makes all garbage due.
	criticalDiskGarbageShare = 0
	// A partition with urgentGarbageShare of its bytes or keys is collected even if the store
	// has little garbage: that is cheap, and scans step over the deleted keys until then.
	urgentGarbageShare = 0.5
	// Waiting does not make the collection of a partition cheaper once it is no longer written.
	// idleGarbageShare, times getRewriteCost, is enough when the safe point has passed its last write, and coldGarbageShare
	// coldDelay later.
	idleGarbageShare, coldGarbageShare = 1.0 / 8, 1.0 / 32
	// coldDelay is an hour in timestamps.
	coldDelay = uint64(time.Hour/time.Millisecond) << pb.TimestampCounterBits
	// A small change may hide large values. So it causes a flush and a stale estimate once in each
	// retention period, but at intervals of at least minSmallChangeDelay, and at most coldDelay.
	minSmallChangeDelay = uint64(10*time.Second/time.Millisecond) << pb.TimestampCounterBits
	// maxCaughtUpLag, a second in timestamps, is the lag up to which isSafePointCaughtUp holds.
	maxCaughtUpLag = uint64(time.Second/time.Millisecond) << pb.TimestampCounterBits
)

// isSafePointCaughtUp reports whether the safe point is close to the last write, so that
// minSmallChangeDelay does not apply. The shard is then idle, or the oracle's clock is behind
// its timestamps, in which that delay would not pass until the clock has caught up.
func isSafePointCaughtUp(state *pb.ShardState) bool {
	return state.SafePoint+maxCaughtUpLag >= state.MaxTimestamp
}

// newCollector returns the garbage of the runs that hold what was applied at stored.
func newCollector(stored *pb.ShardState) compaction.Collector {
	if stored.Restore.GetPhase() == pb.RestoreState_IMPORTING {
		// Candidates are below the safe point, and none is garbage before the import has chosen among them.
		return mvcc.NewCollector(0)
	}
	collector := mvcc.NewCollector(stored.SafePoint)
	if !isSafePointCaughtUp(stored) {
		// In a shard that is being written, the safe point is a retention period behind.
		collector.StaleTimestamp -= min(max(stored.MaxTimestamp-stored.SafePoint, minSmallChangeDelay), coldDelay, stored.SafePoint)
	}
	return collector
}

// shardStats describes a replica's partitions at its stored safe point.
type shardStats struct {
	safePoint  uint64
	partitions []compaction.PartitionStatus
	// isFollower is set if another store collects the partitions.
	isFollower bool
	// These summarize the partitions.
	total, unexamined      kv.Usage
	maxTimestamp           uint64
	needsSplit, needsMerge bool
}

func newShardStats(safePoint uint64, partitions []compaction.PartitionStatus) shardStats {
	s := shardStats{safePoint: safePoint, partitions: partitions}
	for _, p := range partitions {
		s.total, s.unexamined, s.maxTimestamp = s.total.Add(p.Total), s.unexamined.Add(p.Unexamined), max(s.maxTimestamp, p.MaxTimestamp)
		s.needsSplit, s.needsMerge = s.needsSplit || p.NeedsSplit, s.needsMerge || p.NeedsMerge
	}
	return s
}

// needsCheckpoint reports whether storing the applied safe point is worth a flush. A busy
// shard's own flushes store it often enough.
func (s *shardStats) needsCheckpoint(applied *pb.ShardState, tree lsm.Status, garbageShare float64) bool {
	unexamined := s.unexamined.Add(tree.Unflushed)
	if unexamined.KeyCount == 0 || applied.SafePoint <= s.safePoint {
		return false
	}
	isLarge := float64(unexamined.KeyCount) >= garbageShare*float64(tree.Total.KeyCount) || float64(unexamined.ByteCount) >= garbageShare*float64(tree.Total.ByteCount)
	isDue := isLarge || isSafePointCaughtUp(applied) || applied.SafePoint >= s.safePoint+minSmallChangeDelay
	// Waiting for the runs to be passed allows one such flush in each retention period.
	passedTimestamp := s.maxTimestamp
	if garbageShare >= maxGarbageShare {
		passedTimestamp += getCheckpointDelay(applied)
	}
	return applied.SafePoint >= s.safePoint+coldDelay || (applied.SafePoint >= passedTimestamp && isDue)
}

// getCheckpointDelay gives each shard a period of its own for the flushes that the safe point causes, and so
// for the collections that follow them. The safe point reaches all shards at once, which would otherwise flush
// in step. The delay is up to half of the retention in a shard that is being written, and zero in an idle one.
func getCheckpointDelay(applied *pb.ShardState) uint64 {
	// The multiples of the golden ratio spread consecutive IDs evenly.
	_, phase := math.Modf(float64(applied.Shard.GetId()) * math.Phi)
	return uint64(phase * float64(applied.MaxTimestamp-min(applied.SafePoint, applied.MaxTimestamp)) / 2)
}

// shardPartition is a partition of the shard at shardIndex.
type shardPartition struct {
	shardIndex int
	*compaction.PartitionStatus
}

// filterByShard returns those of partitions that are in the shard at shardIndex.
func filterByShard(partitions []shardPartition, shardIndex int) []shardPartition {
	return slices.DeleteFunc(slices.Clone(partitions), func(p shardPartition) bool { return p.shardIndex != shardIndex })
}

// selectCollectionBatch returns the first partitions of due, as many as one compaction takes.
func selectCollectionBatch(due []shardPartition) []shardPartition {
	var totalBytes int64
	for index, p := range due {
		if totalBytes += p.Total.ByteCount; totalBytes > compaction.MaxBatchBytes && index > 0 {
			return due[:index]
		}
	}
	return due
}

func getGarbageShare(p *compaction.PartitionStatus) float64 {
	return float64(p.GarbageBytes) / float64(max(p.DiskBytes, 1))
}

// getRewriteCost returns the CPU of a collection for each stored byte, relative to that of large values.
func getRewriteCost(p *compaction.PartitionStatus) float64 {
	return min(1+keyCostBytes*float64(p.Total.KeyCount)/float64(max(p.DiskBytes, 1)), urgentGarbageShare/idleGarbageShare)
}

// getGarbageWeight returns the relative share of garbage that p may have. The square root of the cost
// minimizes the CPU for a given total. A low disk ignores the CPU.
func getGarbageWeight(p *compaction.PartitionStatus, garbageShare float64) float64 {
	if garbageShare < maxGarbageShare {
		return 1
	}
	return math.Sqrt(getRewriteCost(p))
}

// getBuiltGarbageShare returns the limit for the shards that the store builds. If the leaders of the
// others compute theirs likewise, all replicas together have at most garbageShare.
func getBuiltGarbageShare(shards []shardStats, garbageShare float64) float64 {
	var diskBytes, weightedBytes, builtBytes, allowedBytes float64
	for _, shard := range shards {
		for index := range shard.partitions {
			p, share := &shard.partitions[index], garbageShare
			byteCount, weight := float64(p.DiskBytes), getGarbageWeight(p, garbageShare)
			if shard.safePoint > p.MaxTimestamp {
				// Dead ranges keep the larger limit: freeing one rewrites all partitions that share its file.
				share = min(share, settledGarbageShare+float64(p.DeadBytes)/max(byteCount, 1))
			}
			if diskBytes, weightedBytes = diskBytes+byteCount, weightedBytes+weight*byteCount; !shard.isFollower {
				builtBytes, allowedBytes = builtBytes+byteCount, allowedBytes+share*weight*byteCount
			}
		}
	}
	return allowedBytes / max(builtBytes, 1) * diskBytes / max(weightedBytes, 1)
}

// listBuiltPartitions returns the partitions that the store collects, and their sizes.
func listBuiltPartitions(shards []shardStats) (partitions []shardPartition, total compaction.PartitionStatus) {
	for shardIndex, shard := range shards {
		for index := range shard.partitions {
			if p := &shard.partitions[index]; !shard.isFollower {
				partitions, total.DiskBytes, total.GarbageBytes = append(partitions, shardPartition{shardIndex, p}), total.DiskBytes+p.DiskBytes, total.GarbageBytes+p.GarbageBytes
			}
		}
	}
	return partitions, total
}

// selectCollections returns the partitions that are due, those with the greatest weighted share of
// garbage first. Once all leaders have collected theirs, at most garbageShare of all bytes are garbage.
func selectCollections(shards []shardStats, garbageShare float64) (due []shardPartition) {
	candidates, total := listBuiltPartitions(shards)
	candidates = slices.DeleteFunc(candidates, func(p shardPartition) bool { return p.GarbageBytes <= 0 && p.GarbageKeyShare <= 0 })
	getPriority := func(p shardPartition) float64 {
		return getGarbageShare(p.PartitionStatus) / getGarbageWeight(p.PartitionStatus, garbageShare)
	}
	slices.SortFunc(candidates, func(first, second shardPartition) int { return cmp.Compare(getPriority(second), getPriority(first)) })
	builtShare := getBuiltGarbageShare(shards, garbageShare)
	for _, candidate := range candidates {
		if getGarbageShare(&total) > builtShare || shards[candidate.shardIndex].isDueByItself(candidate.PartitionStatus, garbageShare) {
			due, total.DiskBytes, total.GarbageBytes = append(due, candidate), total.DiskBytes-candidate.GarbageBytes, total.GarbageBytes-candidate.GarbageBytes
		}
	}
	return due
}

// isDueByItself reports whether p, which has garbage, is due whatever other partitions hold.
func (s *shardStats) isDueByItself(p *compaction.PartitionStatus, garbageShare float64) bool {
	share, weight := max(getGarbageShare(p), p.GarbageKeyShare), getGarbageWeight(p, garbageShare)
	isIdle, isCold := s.safePoint > p.MaxTimestamp && p.GarbageBytes > p.DeadBytes, s.safePoint >= p.MaxTimestamp+coldDelay
	return share >= urgentGarbageShare || s.total.ByteCount <= SmallMemtableBytes || (isIdle && getGarbageShare(p) >= idleGarbageShare*weight*weight) || (isCold && share >= coldGarbageShare)
}
