package rollback

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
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

// loseStoreAfterAcceptedLoss rolls the first two stores back, and declares the third lost after it has answered
// their survey, but before they have its entries.
func loseStoreAfterAcceptedLoss(f *fixture.Fixture, beforeDeclaration func()) (lost *clustertest.Node) {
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
	beforeDeclaration()
	f.DeclareLost(lost)
	return lost
}

func dropVoteRequests(f *fixture.Fixture) (resume func()) {
	return f.AddFilter(func(m fixture.Message) bool { return m.HasType(raftpb.MsgPreVote, raftpb.MsgVote) })
}

// Failure: the store answers the survey, so no fence follows when it is lost before the old copies have its entries.
func TestStoreThatIsLostAfterAcceptedLossStopsNoShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		lost := loseStoreAfterAcceptedLoss(f, func() {})
		commitInNewHistory(f)
		lost.Start()
		requireFencedStore(f, lost)
	})
}

// Failure: the store returns after the old copies have recovered without it, and they then elect a leader that lacks its entries.
func TestStoreThatIsLostAfterAcceptedLossIsFencedBeforeElection(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		var resumeElections func()
		lost := loseStoreAfterAcceptedLoss(f, func() { resumeElections = dropVoteRequests(f) })
		f.AdvanceTime(10 * time.Second)
		lost.Start()
		f.AdvanceTime(10 * time.Second)
		require.True(t, lost.HasExited())
		resumeElections()
		commitInNewHistory(f)
		requireFencedStore(f, lost)
	})
}

// rebuildWithoutQuorumOfRightShard begins a rebuild from two old copies, which are a quorum only of the left shard.
func rebuildWithoutQuorumOfRightShard(f *fixture.Fixture) (lostStores []*clustertest.Node) {
	f.WaitForVoters(f.StoreNodes...)
	f.SplitShard(fixture.RightRow)
	rolledBack := slices.Clone(f.StoreNodes[:2])
	lostStores = []*clustertest.Node{f.StoreNodes[2], f.AddStore()}
	f.MoveReplica(fixture.RightRow, rolledBack[0], lostStores[1])
	disks := copyDisksBeforeCommit(f, rolledBack)
	stopAndRebuild(f, len(rolledBack))
	acknowledgementCount := f.CountMessages(func(m fixture.Message) bool { return m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgAppResp) })
	for index, store := range rolledBack {
		fixture.RestartWithDisk(store, disks[index])
	}
	for _, store := range lostStores {
		f.DeclareLost(store)
	}
	f.AdvanceTime(20 * time.Second)
	require.Zero(f.T, acknowledgementCount.Load(), "the old copies have replicated entries, although the lost stores may return")
	return lostStores
}

// Failure: the old copies elect a leader of the left shard while the rebuild waits for one of the right shard.
func TestLostStoreThatReturnsDuringRebuildStopsNoShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		fixture.StartNodes(rebuildWithoutQuorumOfRightShard(f))
		f.ConnectClients()
		require.Equal(t, "lost", f.GetCell(fixture.LeftRow))
		f.SetCell(fixture.LeftRow, "confirmed")
		f.SetCell(fixture.RightRow, "confirmed")
		f.Workload.VerifyReplicas()
		requireCurrentHistory(f, f.StoreNodes, nil)
	})
}

// Failure: as above, or the shards wait for each other, so that the recovery does not end.
func TestShardRecoveryEndsWaitOfRebuildForQuorum(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		lostStores := rebuildWithoutQuorumOfRightShard(f)
		f.ConnectClients()
		_, err := salvage.Run(f.Ctx, f.Router)
		require.NoError(t, err)
		commitInNewHistory(f)
		fixture.StartNodes(lostStores)
		requireCurrentHistory(f, f.StoreNodes[:2], lostStores)
	})
}

// Failure: the store gets a record and no fence, although the old copies may already have elected leaders.
func TestUnnamedStoreThatReportsLateInRebuildIsFenced(t *testing.T) {
	t.Parallel()
	for name, restartsCoordinator := range map[string]bool{"same_term": false, "later_term": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				disks, laterStores := addLaterStores(f)
				stopAndRebuild(f, len(disks))
				resumeAppends := f.AddFilter(func(m fixture.Message) bool { return m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgApp) })
				for index, disk := range disks {
					fixture.RestartWithDisk(f.StoreNodes[index], disk)
				}
				f.AdvanceTime(10 * time.Second)
				f.RequireRebuildWait("the leader of a shard")
				current := f.StoreNodes[:len(disks)]
				if restartsCoordinator {
					fixture.StopNodes(slices.Concat(current, f.CoordinatorNodes))
					fixture.StartNodes(f.CoordinatorNodes)
				}
				fixture.StartNodes(laterStores)
				f.AdvanceTime(10 * time.Second)
				if restartsCoordinator {
					fixture.StartNodes(current)
				}
				resumeAppends()
				commitInNewHistory(f)
				requireCurrentHistory(f, current, laterStores)
			})
		})
	}
}
