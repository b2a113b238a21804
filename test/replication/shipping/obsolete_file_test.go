package shipping

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// stopWithObsoleteDamagedFiles stops node, and damages the indexes of its files, which its peers then replace.
func (f *shippingFixture) stopWithObsoleteDamagedFiles(node *clustertest.Node) {
	f.overwriteRows(fixture.LeftRow, 8)
	node.Stop()
	f.damageFiles(node, -10)
	f.overwriteRows(fixture.LeftRow, 8)
	f.collectGarbage()
}

// requireExitWithFiles starts node, which must exit over its damage without deleting a run file.
func (f *shippingFixture) requireExitWithFiles(node *clustertest.Node) {
	f.T.Helper()
	sizes := f.readFileSizes(node)
	node.Start()
	time.Sleep(2 * settleDuration)
	require.ErrorIs(f.T, f.WaitForExit(node), table.ErrCorrupted)
	require.Equal(f.T, sizes, f.readFileSizes(node))
}

func TestStoreStartsWithDamagedFileThatItsPeersHaveReplaced(t *testing.T) {
	for name, changeShards := range map[string]func(*shippingFixture){
		"same_shard":   func(*shippingFixture) {},
		"missed_split": func(f *shippingFixture) { f.SplitShard(fixture.BoundaryRow) },
	} {
		t.Run(name, func(t *testing.T) {
			runShippingTest(t, func(t *testing.T, f *shippingFixture) {
				node := f.followers[0]
				f.stopWithObsoleteDamagedFiles(node)
				changeShards(f)
				node.Start()
				time.Sleep(2 * settleDuration)
				require.False(t, node.HasExited())
				f.requireRowsOn(node)
			})
		})
	}
}

// isCheckpointRequest matches the request with which a store replaces a damaged replica, instead of deleting it.
func isCheckpointRequest(m fixture.Message) bool { return m.Request.GetReadCheckpoint() != nil }

func TestDamagedReplicaIsReplacedFromOnePeer(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node, peer := f.followers[0], f.followers[1]
		f.stopWithObsoleteDamagedFiles(node)
		peer.Stop()
		node.Start()
		time.Sleep(4 * settleDuration)
		f.writeRows(fixture.LeftRow, 2)
		peer.Start()
		f.requireRowsOn(node)
	})
}

func TestDamagedReplicaIsNotReplacedByOlderOne(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node, peer := f.followers[0], f.followers[1]
		peer.Stop()
		f.overwriteRows(fixture.LeftRow, 8)
		fixture.StopNodes([]*clustertest.Node{node, f.leader})
		f.damageIndexes(node, f.listFilesOfShard(node, fixture.LeftRow))
		peer.Start()
		f.requireExitWithFiles(node)
	})
}

func TestDamagedReplicaIsKeptWhilePeerIsDown(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node, peer := f.followers[0], f.followers[1]
		f.stopWithObsoleteDamagedFiles(node)
		f.AddFilter(isCheckpointRequest)
		peer.Stop()
		f.requireExitWithFiles(node)

		peer.Start()
		node.Start()
		time.Sleep(settleDuration)
		f.requireRowsOn(node)
	})
}

func TestDamagedReplicaIsKeptWhilePeerLacksItsEntries(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node, peer := f.followers[0], f.followers[1]
		oldDisk := f.CopyCurrentDisk(peer)
		f.stopWithObsoleteDamagedFiles(node)
		f.AddFilter(isCheckpointRequest)
		reconnect := f.IsolateReplica(fixture.FirstShardID, peer.Name)
		fixture.RestartWithDisk(peer, oldDisk)
		f.requireExitWithFiles(node)

		reconnect()
		time.Sleep(settleDuration)
		node.Start()
		time.Sleep(settleDuration)
		f.requireRowsOn(node)
	})
}

// Each store sees that its peers have the shard, and their copies are as damaged as its own.
func TestDamagedReplicasAreKeptIfAllCopiesAreDamaged(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		f.overwriteRows(fixture.LeftRow, 8)
		for _, node := range f.StoreNodes {
			f.damageFiles(node, 10)
		}
		sizes := f.readFileSizes(f.leader)
		require.Error(t, f.ReadWithTimeout(fixture.LeftRow+"000", 4*settleDuration))
		require.ErrorIs(t, f.WaitForExit(f.leader), table.ErrCorrupted)
		for _, node := range f.StoreNodes {
			node.AllowedExitError = table.ErrCorrupted
			require.Equal(t, sizes, f.readFileSizes(node), node.Name)
		}
	})
}

// The follower reads the damage when it applies the split, after its peers have collected those files.
func TestRunningStoreReplacesReplicaWhoseDamagedFileHasNoCopy(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node := f.followers[0]
		for range 3 {
			f.writeRows(fixture.LeftRow, 8)
		}
		time.Sleep(settleDuration)
		resumeEntries := f.WithholdEntries(fixture.FirstShardID, node)
		f.SplitShard(fixture.LeftRow + "004")
		f.collectGarbage()
		f.damageFiles(node, 10)
		resumeEntries()
		time.Sleep(2 * settleDuration)
		require.False(t, node.HasExited())
		f.requireRowsOn(node)
	})
}

// The store has frozen the right shard, and has not received the commit of its merge.
func TestStoreStartsWithDamagedFileOfFrozenReplica(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node := f.followers[0]
		f.SplitShard(fixture.BoundaryRow)
		f.overwriteRows(fixture.RightRow, 8)
		reconnect := f.AddFilter(func(m fixture.Message) bool { return m.To == node.Name && m.HasMergeStep(pb.MergeCommand_COMMIT) })
		f.MergeShards(fixture.LeftRow, fixture.RightRow)
		node.Stop()
		reconnect()
		f.damageFiles(node, -10)
		f.overwriteRows(fixture.RightRow, 8)
		node.Start()
		time.Sleep(2 * settleDuration)
		require.False(t, node.HasExited())
		f.requireRowsOn(node)
	})
}
