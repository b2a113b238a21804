package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// missSplit stops the third store, and splits the shard so that the store can get the right
// half only by a snapshot. It then stops the leader of that half.
func (f *fixture) missSplit() (missing *clustertest.Node) {
	missing = f.StoreNodes[2]
	f.workload.verifyReplicas()
	missing.Stop()
	f.splitShard(boundaryRow)
	for range 20 {
		f.setCell(leftRow, string(make([]byte, 2<<10)))
		time.Sleep(100 * time.Millisecond)
	}
	f.setCell(rightRow, "committed")
	f.transferLeader(rightRow, f.StoreNodes[1])
	f.StoreNodes[1].Stop()
	return missing
}

// Failure: the replica has never run, as its store can prove, but waits for the dead leader.
func TestStoreThatMissedSplitServesWhileLeaderIsDown(t *testing.T) {
	t.Parallel()
	for name, hasRebootedEarlier := range map[string]bool{"first boot": false, "later boot": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
				if hasRebootedEarlier {
					restartWithDisk(f.StoreNodes[2], f.StoreNodes[2].Disk)
					f.transferLeader(leftRow, f.StoreNodes[2])
				}
				f.missSplit().Start()
				require.Equal(t, "committed", f.getCell(rightRow))
			})
		})
	}
}

// Failure: a snapshot gives a restored disk a replica that has run before. It takes part at
// once, and elects a leader that lacks what it once acknowledged.
func TestReplicaThatRanOnForgottenDiskRecoversAfterSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
		leader, lagging, rolledBack := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		disk, right := f.copyCurrentDisk(rolledBack), f.splitShard(boundaryRow)
		for range 20 {
			f.setCell(leftRow, string(make([]byte, 2<<10)))
			time.Sleep(100 * time.Millisecond)
		}
		f.transferLeader(rightRow, leader)
		reconnectLagging := f.isolateReplica(right.Id, lagging.Name)
		f.setCell(rightRow, "committed")
		reconnectLeader := f.addFilter(func(m message) bool {
			return m.involvesNode(leader.Name) && (m.isInGroup(right.Id) || m.offersSnapshot(right.Id))
		})
		rolledBack.Stop()
		rolledBack.Disk = disk
		rolledBack.Start()
		reconnectLagging()
		f.waitUntil("a snapshot has created the replica", func() bool { return f.getLocalShard(rolledBack, rightRow).GetId() == right.Id })
		f.requireNoLeader(lagging, rightRow)
		reconnectLeader()
		require.Equal(t, "committed", f.getCell(rightRow))
	})
}

// Failure: the coordinators allocate a shard's ID again, and the split overwrites that shard.
func TestSplitReplacesNoShardWithTheSameID(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(rightRow, "committed")
		leader, follower := f.StoreNodes[0], f.StoreNodes[2]
		right := f.splitShard(boundaryRow)
		f.transferLeader(leftRow, leader)
		f.workload.verifyReplicas()
		restoreEntries := f.addFilter(func(m message) bool {
			for _, entry := range m.raft.GetEntries() {
				if command := (&pb.Command{}); m.to == follower.Name && command.UnmarshalVT(entry.Data) == nil && command.GetSplit() != nil {
					command.GetSplit().RightShardId = right.Id
					entry.Data = pb.MustMarshal(command)
				}
			}
			return false
		})
		f.splitShard(leftRow)
		require.ErrorContains(t, f.waitForExit(follower), "allocated twice")
		restoreEntries()
		require.Equal(t, "committed", f.getCell(rightRow))
	})
}

// Failure: coordinators that have forgotten an allocation repeat it.
func TestCoordinatorsAllocateNoReportedShardID(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		coordinator := f.CoordinatorNodes[0]
		disk := coordinator.CopyDisk()
		right := f.splitShard(boundaryRow)
		// A store that kept running, or its barriers, would expose the rollback.
		stopNodes(f.StoreNodes)
		for _, store := range f.StoreNodes {
			require.NoError(t, store.Disk.Remove(barriersPath))
		}
		restartWithDisk(coordinator, disk)
		startNodes(f.StoreNodes)
		f.waitUntil("the split is reported", func() bool { return len(f.getStatus().Shards) == 2 })
		require.Greater(t, f.allocateShardID(), right.Id)
	})
}
