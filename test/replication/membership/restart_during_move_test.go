package membership

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func removeReplica(f *fixture.Fixture, node *clustertest.Node) {
	f.T.Helper()
	request := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(node), 0)
	f.RetryUntilSuccess("remove the replica on "+node.Name, func() error { return f.CallRow(fixture.LeftRow, request) })
	f.WaitUntil("the replica is destroyed", func() bool { return f.GetLocalShard(node, fixture.LeftRow) == nil })
}

// Failure: a recovering replica hears from two of three peers, and the third is then
// removed. It never asks those two again, so it waits for the removed one for ever.
func TestRecoveringReplicaLearnsThatSilentPeerWasRemoved(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{}, fixture.ReportIncompleteRecords())
		leader, removed, restarted := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, leader)
		f.AddVoter(f.AddStore())
		f.SetCell(fixture.LeftRow, "value")
		restarted.Stop()
		f.AddFilter(func(m fixture.Message) bool { return m.InvolvesNode(removed.Name) && m.InvolvesNode(restarted.Name) })
		leaderReplies := f.CountMessages(func(m fixture.Message) bool {
			return m.From == leader.Name && m.Raft.GetRecoveryReply().GetIsRecovered()
		})
		addedReplies := f.CountMessages(func(m fixture.Message) bool {
			return m.From == f.StoreNodes[3].Name && m.Raft.GetRecoveryReply().GetIsRecovered()
		})
		fixture.RestartWithDisk(restarted, restarted.Disk)
		f.WaitUntil("two peers have replied", func() bool { return leaderReplies.Load() > 0 && addedReplies.Load() > 0 })

		removeReplica(f, removed)
		f.TransferLeader(fixture.LeftRow, restarted)
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

// Failure: a replica starts recovery with the membership in its engine, and then
// replays a move from its log. No peer reports that move, so it waits for the
// removed replica for ever.
func TestRecoveringReplicaUsesMembershipThatItReplayed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{}, fixture.ReportIncompleteRecords())
		leader, removed, lagging, added := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2], f.AddStore()
		f.TransferLeader(fixture.LeftRow, leader)
		f.GetStoreID(added)
		diskWithoutReplica := added.CopyDisk()
		resumeEntries := f.WithholdEntries(fixture.FirstShardID, lagging)
		f.AddVoter(added)
		removeReplica(f, removed)
		f.SetCell(fixture.LeftRow, "value")

		leaderDisk := leader.CopyDisk()
		leader.Stop()
		fixture.RestartWithDisk(added, diskWithoutReplica)
		resumeEntries()
		fixture.RestartWithDisk(leader, leaderDisk)
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

// Failure: the commit index is not synced, so after a power loss only the replica
// that destroyed itself knew that its removal was committed. The others wait for it
// for ever.
func TestPowerLossAfterRemovalLeavesShardAvailable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		removed := f.StoreNodes[1]
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.SetCell(fixture.LeftRow, "value")
		f.AddVoter(f.AddStore())
		removeReplica(f, removed)

		remaining, disks := fixture.ExcludeNode(f.StoreNodes, removed), map[*clustertest.Node]*vfs.MemFS{}
		for _, node := range remaining {
			f.MarkCrashed(node.Name)
			disks[node] = node.CopyDisk()
		}
		for _, node := range remaining {
			node.Stop()
		}
		for _, node := range remaining {
			fixture.RestartWithDisk(node, disks[node])
		}
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

// The removed replica destroys itself, so the only voter that is left must not
// forget that the removal was committed.
func TestOnlyReplicaSurvivesPowerLossAfterMove(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		f.SetCell(fixture.LeftRow, "value")
		source, target := f.StoreNodes[0], f.AddStore()
		f.MoveReplica(fixture.LeftRow, source, target)
		f.WaitUntil("the replica is destroyed", func() bool { return f.GetLocalShard(source, fixture.LeftRow) == nil })
		f.MarkCrashed(target.Name)
		fixture.RestartWithDisk(target, target.CopyDisk())
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

// Failure: a replica that has not caught up is removed. The leader's replies to its
// recovery queries make it believe that it still has a leader, so its store never asks
// the coordinator about it, and its range blocks the snapshots of other shards.
func TestReplicaRemovedBeforeCatchingUpIsDestroyed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		leader, lagging := f.StoreNodes[0], f.StoreNodes[1]
		f.TransferLeader(fixture.LeftRow, leader)
		f.AddVoter(f.AddStore())
		lagging.Stop()
		f.WithholdEntries(fixture.FirstShardID, lagging)
		f.SetCell(fixture.LeftRow, "value")
		fixture.RestartWithDisk(lagging, lagging.Disk)
		f.WaitForMessages("the replica follows the leader", 1, func(m fixture.Message) bool { return m.From == lagging.Name && m.HasType(raftpb.MsgHeartbeatResp) })
		// Its recovery queries resume after three election timeouts.
		f.WaitForMessages("the replica queries its peers again", 1, func(m fixture.Message) bool { return m.From == lagging.Name && m.Raft.GetRecoveryQuery() != nil })
		removeReplica(f, lagging)
	})
}
