package rollback

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// copyDisksBeforeCommit differs from commitAfterCopies in that a commit directly follows the copies.
// The empty entry of a new leader could be the same in both histories.
func copyDisksBeforeCommit(f *fixture.Fixture, rolledBack []*clustertest.Node) (disks []*vfs.MemFS) {
	f.SetCell(fixture.LeftRow, "copied")
	for _, store := range rolledBack {
		disks = append(disks, f.CopyCurrentDisk(store))
	}
	for _, store := range slices.Repeat(f.StoreNodes[:3], 3) {
		f.SetCell(fixture.LeftRow, "lost")
		f.TransferLeader(fixture.LeftRow, store)
	}
	f.AdvanceTime(time.Second)
	return disks
}

// expectAdmissionAfterDivergence starts lostStores, and expects bugName to fail the check that they are fenced
// if hasDiverged. Their first replicas are isolated, since the damage that they cause depends on the elections.
func expectAdmissionAfterDivergence(f *fixture.Fixture, bugName string, hasDiverged bool, lostStores ...*clustertest.Node) {
	for _, store := range lostStores {
		f.IsolateReplica(fixture.FirstShardID, store.Name)
		store.Start()
	}
	f.AdvanceTime(10 * time.Second)
	isAdmitted := !lostStores[0].HasExited()
	for _, store := range lostStores {
		if store.HasExited() {
			require.ErrorContains(f.T, store.WaitForExit(), "start it with an empty data directory")
		}
	}
	knownbug.ExpectFailure(f.T, bugName, func(t require.TestingT) {
		require.False(t, hasDiverged && isAdmitted, "%s runs, although its peers have committed other entries", lostStores[0].Name)
	})
}

// Failure: the store answers the survey, so no fence follows when it is lost before the old copies have its entries.
func TestStoreThatIsLostAfterAcceptedLossStopsNoShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.WaitForVoters(f.StoreNodes...)
		rolledBack, lost := f.StoreNodes[:2], f.StoreNodes[2]
		disks := copyDisksBeforeCommit(f, rolledBack)
		f.TransferLeader(fixture.LeftRow, rolledBack[0])
		reconnect := f.IsolateReplica(fixture.FirstShardID, lost.Name)
		// Only the two rolled-back stores are registered as holders of this commit.
		f.SetCell(fixture.LeftRow, "lost")
		restartWithAcceptedLoss(f, rolledBack, disks)
		f.AdvanceTime(10 * time.Second)
		lost.Stop()
		reconnect()
		f.DeclareLost(lost)
		commitInNewHistory(f)
		expectAdmissionAfterDivergence(f, "store-lost-after-accepted-loss-stops-cluster", true, lost)
	})
}

// Failure: the old copies elect a leader of the left shard while the rebuild waits for one of the right shard.
func TestLostStoreThatReturnsDuringRebuildStopsNoShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.WaitForVoters(f.StoreNodes...)
		f.SplitShard(fixture.RightRow)
		rolledBack := slices.Clone(f.StoreNodes[:2])
		lostStores := []*clustertest.Node{f.StoreNodes[2], f.AddStore()}
		f.MoveReplica(fixture.RightRow, rolledBack[0], lostStores[1])
		disks := copyDisksBeforeCommit(f, rolledBack)
		fixture.StopNodes(f.StoreNodes)
		f.RebuildStoreCount = len(rolledBack)
		f.RebuildCoordinators()
		acknowledgementCount := f.CountMessages(func(m fixture.Message) bool { return m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgAppResp) })
		for index, store := range rolledBack {
			fixture.RestartWithDisk(store, disks[index])
		}
		for _, store := range lostStores {
			f.DeclareLost(store)
		}
		f.AdvanceTime(20 * time.Second)
		expectAdmissionAfterDivergence(f, "lost-store-returning-during-rebuild-stops-shards", acknowledgementCount.Load() > 0, lostStores...)
	})
}
