package shipping

import (
	"context"
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// damageObsoleteFiles damages the index of each file of node that f.leader does not have.
func (f *shippingFixture) damageObsoleteFiles(node *clustertest.Node) {
	leaderSizes, damagedCount := f.readFileSizes(f.leader), 0
	for _, path := range fixture.ListFiles(f.T, node.Disk, fixture.RunDirectory, ".run") {
		if content := fixture.ReadFile(f.T, node.Disk, path); leaderSizes[crc32.ChecksumIEEE(content)] == 0 {
			fixture.OverwriteFile(f.T, node.Disk, path, len(content)-10, []byte("damage"))
			damagedCount++
		}
	}
	require.Positive(f.T, damagedCount)
	node.AllowedExitError = table.ErrCorrupted
}

// restartWithDamagedShards stops both followers, and damages a different shard on the first damagedCount.
// It starts them, also after each exit, and returns the number of those that exit after their third start.
func (f *shippingFixture) restartWithDamagedShards(damagedCount int) (exitCount int) {
	f.SplitShard(fixture.BoundaryRow)
	rows := []string{fixture.LeftRow, fixture.RightRow}
	for _, row := range rows {
		f.TransferLeader(row, f.leader)
		f.overwriteRows(row, 8)
	}
	var reconnects []func()
	for index, row := range rows {
		reconnects = append(reconnects, f.IsolateReplica(f.GetShard(row).Id, f.followers[index].Name))
		f.overwriteRows(row, 8)
	}
	fixture.StopNodes(f.followers)
	for _, reconnect := range reconnects {
		reconnect()
	}
	for _, node := range f.followers[:damagedCount] {
		f.damageObsoleteFiles(node)
	}
	stopped := f.followers
	for range 3 {
		fixture.StartNodes(stopped)
		time.Sleep(2 * settleDuration)
		stopped = nil
		for _, node := range f.followers {
			if node.HasExited() {
				require.ErrorContains(f.T, f.WaitForExit(node), "no quorum of other stores")
				stopped = append(stopped, node)
			}
		}
	}
	return len(stopped)
}

func TestStoresStartTogetherWithDamageInOneShard(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		require.Zero(t, f.restartWithDamagedShards(1))
		f.requireRowsOn(f.followers[0])
	})
}

func TestStoresStartTogetherWithDamageInDifferentShards(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		require.Zero(t, f.restartWithDamagedShards(2))
		for _, node := range f.followers {
			f.requireRowsOn(node)
		}
	})
}

// Failure: each attempt of the comparison ends at one damaged file, and the third fails the command.
func TestReplicaComparisonWaitsForRepairOfEachDamagedFile(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startShippingFixture(t, clustertest.Options{CoordinatorCount: 1, LogRetentionBytes: fixture.SmallLogRetentionBytes, SplitBytes: 8 * valueBytes})
		node := f.followers[0]
		f.writeRows(fixture.LeftRow, 64)
		time.Sleep(settleDuration)
		require.Greater(t, len(f.readFileSizes(node)), 4)
		f.damageFiles(node, 10)
		mismatches, err := admin.New(f.Client).CompareReplicas(f.Ctx)
		require.NoError(t, err)
		require.Empty(t, mismatches)
		f.requireRowsOn(node)
	})
}

// The follower applies the checksum command after its peers have collected the damaged files.
func TestReplicaComparisonOfFileWithoutCopyDoesNotStopStore(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node := f.followers[0]
		for range 3 {
			f.writeRows(fixture.LeftRow, 8)
		}
		time.Sleep(settleDuration)
		resumeEntries := f.WithholdEntries(fixture.FirstShardID, node)
		command := &pb.ChecksumCommand{ChecksumId: f.AllocateTimestamp()}
		require.NoError(t, f.CallRow(fixture.LeftRow, &pb.Request{Body: &pb.Request_StartChecksum{StartChecksum: command}}))
		f.collectGarbage()
		f.damageFiles(node, 10)
		resumeEntries()
		time.Sleep(2 * settleDuration)
		_, err := f.CallStore(f.GetStoreID(node), &pb.Request{Body: &pb.Request_AwaitChecksum{AwaitChecksum: command}})
		require.ErrorContains(t, err, "damaged run file")
		require.False(t, node.HasExited())
		f.requireRowsOn(node)
	})
}

// Failure: the log is still kept for a follower that has stopped after its snapshot.
func TestLogIsTruncatedAfterFollowerStopsDuringCatchUp(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node := f.followers[0]
		resumeEntries := f.WithholdEntries(fixture.FirstShardID, node)
		f.writeRows(fixture.LeftRow, 8)
		resumeAppends := f.AddFilter(func(m fixture.Message) bool {
			return m.To == node.Name && m.IsInGroup(fixture.FirstShardID) && len(m.Raft.Entries) > 0
		})
		transferCount := f.CountMessages(func(m fixture.Message) bool { return m.To == node.Name && m.Chunk.GetIsLast() })
		f.ResumeBySnapshot(resumeEntries, fixture.RightRow, node)
		time.Sleep(settleDuration)
		f.writeRows(fixture.LeftRow, 8)
		time.Sleep(settleDuration)
		require.EqualValues(t, 1, transferCount.Load(), "the log must be kept for a live follower")

		node.Stop()
		resumeAppends()
		time.Sleep(settleDuration)
		node.Start()
		f.requireRowsOn(node)
		require.EqualValues(t, 2, transferCount.Load())
	})
}

// An installation takes several fsyncs, during which the leader writes over four times its log retention.
func TestFollowerWithSlowDiskCatchesUpWithShortLogRetention(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node := f.followers[0]
		fault := f.AttachDiskFault(node)
		node.Stop()
		f.writeRows(fixture.LeftRow, 8)
		stopLoad := f.StartTask(func(ctx context.Context) {
			for index := 0; ctx.Err() == nil; index++ {
				f.SetCell(fmt.Sprint(fixture.LeftRow, "load", index%4), string(make([]byte, valueBytes/4)))
				time.Sleep(50 * time.Millisecond)
			}
		})
		fault.DelayOperations(fixture.IsCatalogSync, time.Second)
		node.Start()
		time.Sleep(3 * settleDuration)
		snapshotCount := f.countStoreEvents(node, "snapshots_installed")
		stopLoad()
		fault.RemoveInjector()
		f.requireRowsOn(node)
		require.LessOrEqual(t, snapshotCount, 3)
	})
}
