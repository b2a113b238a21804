package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// missSplit stops the third store, and splits the shard so that the store can get the right
// half only by a snapshot. It then stops the leader of that half.
func missSplit(f *fixture.Fixture) (missing *clustertest.Node) {
	missing = f.StoreNodes[2]
	f.Workload.VerifyReplicas()
	missing.Stop()
	f.SplitShard(fixture.BoundaryRow)
	for range 20 {
		f.SetCell(fixture.LeftRow, string(make([]byte, 2<<10)))
		time.Sleep(100 * time.Millisecond)
	}
	f.SetCell(fixture.RightRow, "committed")
	f.TransferLeader(fixture.RightRow, f.StoreNodes[1])
	f.StoreNodes[1].Stop()
	return missing
}

// Failure: the replica has never run, as its store can prove, but waits for the dead leader.
func TestStoreThatMissedSplitServesWhileLeaderIsDown(t *testing.T) {
	t.Parallel()
	for name, hasRebootedEarlier := range map[string]bool{"first boot": false, "later boot": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
				if hasRebootedEarlier {
					fixture.RestartWithDisk(f.StoreNodes[2], f.StoreNodes[2].Disk)
					f.TransferLeader(fixture.LeftRow, f.StoreNodes[2])
				}
				missSplit(f).Start()
				require.Equal(t, "committed", f.GetCell(fixture.RightRow))
			})
		})
	}
}

// Failure: a snapshot gives a restored disk a replica that has run before. It takes part at
// once, and elects a leader that lacks what it once acknowledged.
func TestReplicaThatRanOnForgottenDiskRecoversAfterSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		leader, lagging, rolledBack := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		disk, right := f.CopyCurrentDisk(rolledBack), f.SplitShard(fixture.BoundaryRow)
		for range 20 {
			f.SetCell(fixture.LeftRow, string(make([]byte, 2<<10)))
			time.Sleep(100 * time.Millisecond)
		}
		f.TransferLeader(fixture.RightRow, leader)
		reconnectLagging := f.IsolateReplica(right.Id, lagging.Name)
		f.SetCell(fixture.RightRow, "committed")
		reconnectLeader := f.AddFilter(func(m fixture.Message) bool {
			return m.InvolvesNode(leader.Name) && (m.IsInGroup(right.Id) || m.OffersSnapshot(right.Id))
		})
		rolledBack.Stop()
		rolledBack.Disk = disk
		rolledBack.Start()
		reconnectLagging()
		f.WaitUntil("a snapshot has created the replica", func() bool { return f.GetLocalShard(rolledBack, fixture.RightRow).GetId() == right.Id })
		f.RequireNoLeader(lagging, fixture.RightRow)
		reconnectLeader()
		require.Equal(t, "committed", f.GetCell(fixture.RightRow))
	})
}

// Failure: the coordinators allocate a shard's ID again, and the split overwrites that shard.
func TestSplitReplacesNoShardWithTheSameID(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.RightRow, "committed")
		leader, follower := f.StoreNodes[0], f.StoreNodes[2]
		right := f.SplitShard(fixture.BoundaryRow)
		f.TransferLeader(fixture.LeftRow, leader)
		f.Workload.VerifyReplicas()
		restoreEntries := f.AddFilter(func(m fixture.Message) bool {
			for _, entry := range m.Raft.GetEntries() {
				if command := (&pb.Command{}); m.To == follower.Name && command.UnmarshalVT(entry.Data) == nil && command.GetSplit() != nil {
					command.GetSplit().RightShardId = right.Id
					entry.Data = pb.MustMarshal(command)
				}
			}
			return false
		})
		f.SplitShard(fixture.LeftRow)
		require.ErrorContains(t, f.WaitForExit(follower), "allocated twice")
		restoreEntries()
		require.Equal(t, "committed", f.GetCell(fixture.RightRow))
	})
}

// Failure: coordinators that have forgotten an allocation repeat it.
func TestCoordinatorsAllocateNoReportedShardID(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		coordinator := f.CoordinatorNodes[0]
		disk := coordinator.CopyDisk()
		right := f.SplitShard(fixture.BoundaryRow)
		// A store that kept running, or its barriers, would expose the rollback.
		fixture.StopNodes(f.StoreNodes)
		for _, store := range f.StoreNodes {
			require.NoError(t, store.Disk.Remove(fixture.BarriersPath))
		}
		fixture.RestartWithDisk(coordinator, disk)
		fixture.StartNodes(f.StoreNodes)
		f.WaitUntil("the split is reported", func() bool { return len(f.GetStatus().Shards) == 2 })
		require.Greater(t, f.AllocateShardID(), right.Id)
	})
}
