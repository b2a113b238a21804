package coordinator

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/proto/pb"
)

// weighDisks adds the disk space of the last heartbeats to stores, and publishes the
// limiting disk.
func (b *balancer) weighDisks(stores []placement.Store, shards []placement.Shard) {
	disks := map[uint64]*pb.DiskStatus{}
	b.mutex.Lock()
	for _, store := range stores {
		if store.State == placement.StoreLive || store.State == placement.StoreDraining {
			disks[store.ID] = b.heartbeats[store.ID].disk
		}
	}
	b.mutex.Unlock()
	b.quorumSpareBytes.Store(findQuorumSpareBytes(disks, shards))
	limiting := findLimitingDisk(disks, shards)
	if previous := b.limitingDisk.Swap(limiting); limiting == nil && previous != nil {
		b.Logger.Info("disks have space again; writes are accepted")
	} else if limiting.GetLevel() != previous.GetLevel() {
		b.Logger.Warn("disks are full; new writes are refused", "store", limiting.StoreName, "disk", limiting.Level, "available_bytes", limiting.AvailableBytes)
	}
	for index := range stores {
		if store, disk := &stores[index], disks[stores[index].ID]; disk != nil {
			store.SpareBytes, store.IsFull = new(disk.SpareBytes), disk.Level > pb.DiskStatus_LOW
			// A store that the cluster does not wait for may soon be unable to append.
			store.IsSlow = store.IsSlow || (store.IsFull && compareFullness(disk, limiting) > 0)
		}
	}
}

// cancelMovesWithoutSpace ends the moves to a store that has run low on space, and so may
// refuse their snapshots. The planner then decides whether their learners stay.
func (b *balancer) cancelMovesWithoutSpace(stores []placement.Store) {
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

// compareFullness orders disks by the writes that they refuse. A nil disk refuses none.
func compareFullness(first, second *pb.DiskStatus) int {
	getRank := func(disk *pb.DiskStatus) int {
		if disk.GetRefusesDeletions() {
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(first.GetLevel(), second.GetLevel()), cmp.Compare(getRank(first), getRank(second)))
}

// findLimitingDisk returns the fullest of disks that a shard needs for its quorum, or nil if
// that is not full. So a minority of full disks, like one of failed stores, refuses no write.
func findLimitingDisk(disks map[uint64]*pb.DiskStatus, shards []placement.Shard) (limiting *pb.DiskStatus) {
	for disk := range listQuorumDisks(disks, shards, compareFullness) {
		if disk.Level > pb.DiskStatus_LOW && compareFullness(disk, limiting) > 0 {
			limiting = disk
		}
	}
	return limiting
}

// findQuorumSpareBytes returns the least space above the level EXHAUSTED of the disks that a
// shard needs for its quorum, or nil if disks has none of those.
func findQuorumSpareBytes(disks map[uint64]*pb.DiskStatus, shards []placement.Shard) (least *int64) {
	getSpareBytes := func(disk *pb.DiskStatus) int64 {
		return disk.SpareBytes + diskspace.Growth.GetFloorBytes(disk.ReserveBytes) - diskspace.AcceptedWork.GetFloorBytes(disk.ReserveBytes)
	}
	compareSpace := func(first, second *pb.DiskStatus) int {
		return cmp.Compare(getSpareBytes(second), getSpareBytes(first))
	}
	for disk := range listQuorumDisks(disks, shards, compareSpace) {
		if spareBytes := getSpareBytes(disk); least == nil || spareBytes < *least {
			least = new(spareBytes)
		}
	}
	return least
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
