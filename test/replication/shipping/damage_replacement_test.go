package shipping

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// These tests combine the replacement of a damaged replica from one peer with a second fault.

const lastRow = fixture.LeftRow + "-last"

// commitWithoutPeer commits lastRow on the leader and node only, and stops all stores. The checkpoint of peer is
// at least as new as that of node.
func (f *shippingFixture) commitWithoutPeer(node, peer *clustertest.Node) {
	peer.Stop()
	f.SetCell(lastRow, "committed")
	f.values[lastRow] = "committed"
	fixture.StopNodes([]*clustertest.Node{node, f.leader})
}

// startWithDamagedShard damages the files of row on the stopped node, and requires that it replaces them.
func (f *shippingFixture) startWithDamagedShard(node *clustertest.Node, row string) {
	f.T.Helper()
	paths := f.listFilesOfShard(node, row)
	f.damageIndexes(node, paths)
	node.Start()
	time.Sleep(4 * settleDuration)
	require.False(f.T, node.HasExited())
	require.NotContains(f.T, fixture.ListFiles(f.T, node.Disk, fixture.RunDirectory, ".run"), paths[0])
}

// Failure: the replacement drops the log, which has the only running copy of the commit.
func TestReplacedReplicaKeepsCommitThatItsSourceLacks(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node, peer := f.followers[0], f.followers[1]
		hideFilesFromRepairs(f.Fixture)
		f.overwriteRows(fixture.LeftRow, 8)
		f.commitWithoutPeer(node, peer)
		peer.Start()
		f.startWithDamagedShard(node, fixture.LeftRow)
		require.Equal(t, "committed", f.GetCell(lastRow))
		f.leader.Start()
		f.requireRowsOn(node)
	})
}

// Failure: the old disk and its source elect a leader that lacks the commit.
func TestReplacedReplicaOnOldDiskJoinsNoQuorum(t *testing.T) {
	for _, missedRowCount := range []int{0, 8} {
		t.Run(fmt.Sprintf("%d missed rows", missedRowCount), func(t *testing.T) {
			runShippingTest(t, func(t *testing.T, f *shippingFixture) {
				node, peer := f.followers[0], f.followers[1]
				hideFilesFromRepairs(f.Fixture)
				f.overwriteRows(fixture.LeftRow, 8)
				oldDisk := f.CopyCurrentDisk(node)
				f.overwriteRows(fixture.LeftRow+"-missed", missedRowCount)
				f.commitWithoutPeer(node, peer)
				node.Disk = oldDisk
				peer.Start()
				f.startWithDamagedShard(node, fixture.LeftRow)
				require.Error(t, f.ReadWithTimeout(lastRow, 2*settleDuration))
				fixture.RestartWithDisk(node, node.Disk)
				require.Error(t, f.ReadWithTimeout(lastRow, 2*settleDuration))
				f.leader.Start()
				f.requireRowsOnRunningStores()
			})
		})
	}
}

// The two halves of a split share the damaged files. Failure: the store replaces only the right one, and exits,
// since the first checkpoint that it gets for the left one has the pending split.
func TestDamagedFileOfTwoShardsIsReplacedFromOnePeer(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node, peer := f.followers[0], f.followers[1]
		hideFilesFromRepairs(f.Fixture)
		f.overwriteRows(fixture.LeftRow, 8)
		f.SplitShard(fixture.LeftRow + "004")
		time.Sleep(settleDuration)
		fixture.StopNodes(f.followers)
		f.startWithDamagedShard(node, fixture.LeftRow)
		f.writeRows(fixture.LeftRow, 8)
		peer.Start()
		f.requireRowsOnRunningStores()
	})
}
