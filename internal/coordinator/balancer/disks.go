package balancer

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/proto/pb"
)

// GetDiskQuota returns the value for a pb.HeartbeatResponse, which may be nil.
func (b *Balancer) GetDiskQuota() *pb.DiskQuota { return b.diskQuota.Load() }

// addDiskSpace adds the disk space of the last heartbeats to stores, and publishes the
// disk quota.
func (b *Balancer) addDiskSpace(stores []placement.Store, shards []placement.Shard) {
	disks := map[uint64]*pb.DiskStatus{}
	for _, store := range stores {
		if store.State == placement.StoreLive || store.State == placement.StoreDraining {
			disks[store.ID] = b.stores.GetHeartbeat(store.ID).Disk
		}
	}
	quota := computeDiskQuota(disks, shards)
	limiting := quota.GetLimitingDisk()
	if previous := b.diskQuota.Swap(quota).GetLimitingDisk(); limiting == nil && previous != nil {
		b.term.Logger.Info("disks have space again; writes are accepted")
	} else if limiting != nil && previous == nil {
		b.term.Logger.Warn("disks are full; new writes are refused", "store", limiting.StoreName, "available_bytes", limiting.AvailableBytes)
	}
	for index := range stores {
		if store, disk := &stores[index], disks[stores[index].ID]; disk != nil {
			store.SpareBytes, store.IsDiskExhausted = new(disk.SpareBytes), b.isDiskExhausted(store.ID, disk)
			// A store that the cluster does not wait for may soon be unable to append.
			store.IsSlow = store.IsSlow || (disk.Level > pb.DiskStatus_LOW && admission.CompareFullness(disk, limiting) > 0)
		}
	}
}

// isDiskExhausted returns placement.Store.IsDiskExhausted. A disk with less space than a flush needs is
// exhausted even while its shards are idle. One that has a little more may still drop large entries.
func (b *Balancer) isDiskExhausted(nodeID uint64, disk *pb.DiskStatus) bool {
	if disk.Level <= pb.DiskStatus_LOW {
		return false
	}
	isNearlyExhausted := disk.DeletionSpareBytes < 0 || disk.Shortage != ""
	return disk.AvailableBytes < diskspace.MinFlushSpaceBytes || (isNearlyExhausted && len(b.stores.ListLaggingShards(nodeID)) > 0)
}

// cancelMovesWithoutSpace ends the moves to a store that has run low on space, and so may
// refuse their snapshots. The planner then decides whether their learners stay.
func (b *Balancer) cancelMovesWithoutSpace(stores []placement.Store) {
	for _, store := range stores {
		if store.SpareBytes == nil || *store.SpareBytes >= 0 {
			continue
		}
		for _, operation := range b.running {
			if operation.Kind != placement.TransferLeader && slices.Contains(operation.ListTargets(), store.ID) {
				operation.cancel()
			}
		}
	}
}

// findLimitingDisk returns the fullest of disks that a shard needs for its quorum, or nil if
// that is not full. So a minority of full disks, like one of failed stores, refuses no write.
func findLimitingDisk(disks map[uint64]*pb.DiskStatus, shards []placement.Shard) (limiting *pb.DiskStatus) {
	for disk := range listQuorumDisks(disks, shards, admission.CompareFullness) {
		if disk.Level > pb.DiskStatus_LOW && admission.CompareFullness(disk, limiting) > 0 {
			limiting = disk
		}
	}
	return limiting
}

// computeDiskQuota returns nil if disks has no disk of a voter.
func computeDiskQuota(disks map[uint64]*pb.DiskStatus, shards []placement.Shard) *pb.DiskQuota {
	findLeastBytes := func(getBytes func(*pb.DiskStatus) int64) int64 {
		leastBytes := int64(math.MaxInt64)
		for disk := range listQuorumDisks(disks, shards, func(first, second *pb.DiskStatus) int { return cmp.Compare(getBytes(second), getBytes(first)) }) {
			leastBytes = min(leastBytes, getBytes(disk))
		}
		return leastBytes
	}
	indexingBytes := findLeastBytes((*pb.DiskStatus).GetIndexingSpareBytes)
	if indexingBytes == math.MaxInt64 {
		return nil
	}
	return &pb.DiskQuota{
		LimitingDisk: findLimitingDisk(disks, shards), LeaderCount: countLeadersPerDisk(shards), BacklogBytes: computeBacklogShare(disks, shards),
		IndexingSpareBytes: indexingBytes, DeletionSpareBytes: findLeastBytes((*pb.DiskStatus).GetDeletionSpareBytes),
		IsIndexingRejected: slices.ContainsFunc(slices.Collect(maps.Values(disks)), (*pb.DiskStatus).GetIsIndexingRejected),
	}
}

// computeBacklogShare returns pb.DiskQuota.BacklogBytes. It assumes that observers write evenly to all of disks.
// It is positive while a shard has no leader to count its rows, so that the stores keep their reservations.
func computeBacklogShare(disks map[uint64]*pb.DiskStatus, shards []placement.Shard) int64 {
	var totalBytes int64
	for _, disk := range disks {
		totalBytes += disk.GetBacklogBytes()
	}
	copyCount, minBytes := 0, int64(0)
	for _, shard := range shards {
		copyCount = max(copyCount, len(shard.Replicas))
		if disk := disks[shard.Leader]; disk == nil || disk.IsOverheadUnknown {
			minBytes = 1
		}
	}
	return max(totalBytes*int64(min(copyCount, len(disks)))/int64(len(disks)), minBytes)
}

// countLeadersPerDisk returns pb.DiskQuota.LeaderCount.
func countLeadersPerDisk(shards []placement.Shard) (maxCount int64) {
	leadersByStore := map[uint64][]uint64{}
	for _, shard := range shards {
		for _, replica := range shard.Replicas {
			if leaders := leadersByStore[replica.Store]; shard.Leader != 0 && !slices.Contains(leaders, shard.Leader) {
				leadersByStore[replica.Store], maxCount = append(leaders, shard.Leader), max(maxCount, int64(len(leaders)+1))
			}
		}
	}
	return maxCount
}

// listQuorumDisks yields, for each shard, the disks of the quorum that comes first in the order of compare.
func listQuorumDisks(disks map[uint64]*pb.DiskStatus, shards []placement.Shard, compare func(first, second *pb.DiskStatus) int) iter.Seq[*pb.DiskStatus] {
	return func(yield func(*pb.DiskStatus) bool) {
		var voterDisks []*pb.DiskStatus
		for _, shard := range shards {
			voterDisks = voterDisks[:0]
			voterCount := 0
			for _, replica := range shard.Replicas {
				if replica.Learner {
					continue
				}
				if voterCount++; disks[replica.Store] != nil {
					voterDisks = append(voterDisks, disks[replica.Store])
				}
			}
			slices.SortFunc(voterDisks, compare)
			for _, disk := range voterDisks[:min(voterCount/2+1, len(voterDisks))] {
				if !yield(disk) {
					return
				}
			}
		}
	}
}
