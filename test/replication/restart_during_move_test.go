package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
)

func (f *fixture) removeReplica(node *clustertest.Node) {
	f.t.Helper()
	request := newMove(firstShardID, f.getStoreID(node), 0)
	f.retryUntilSuccess("remove the replica on "+node.Name, func() error { return f.callRow(leftRow, request) })
	f.waitUntil("the replica is destroyed", func() bool { return f.getLocalShard(node, leftRow) == nil })
}

func (f *fixture) addVoter(node *clustertest.Node) {
	f.t.Helper()
	request := newMove(firstShardID, 0, f.getStoreID(node))
	f.retryUntilSuccess("add a voter on "+node.Name, func() error { return f.callRow(leftRow, request) })
}

// Failure: a recovering replica hears from two of three peers, and the third is then
// removed. It never asks those two again, so it waits for the removed one for ever.
func TestRecoveringReplicaLearnsThatSilentPeerWasRemoved(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		leader, removed, restarted := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		f.transferLeader(leftRow, leader)
		f.addVoter(f.AddStore())
		f.setCell(leftRow, "value")
		restarted.Stop()
		f.addFilter(func(m message) bool { return m.involvesNode(removed.Name) && m.involvesNode(restarted.Name) })
		// The replica must not recover from the winner of the last election alone.
		f.addFilter(func(m message) bool {
			if reply := m.raft.GetRecoveryReply(); reply != nil {
				reply.WonTerm = 0
			}
			return false
		})
		leaderReplies := f.countMessages(func(m message) bool { return m.from == leader.Name && m.raft.GetRecoveryReply().GetIsRecovered() })
		addedReplies := f.countMessages(func(m message) bool {
			return m.from == f.StoreNodes[3].Name && m.raft.GetRecoveryReply().GetIsRecovered()
		})
		restartWithDisk(restarted, restarted.Disk)
		f.waitUntil("two peers have replied", func() bool { return leaderReplies.Load() > 0 && addedReplies.Load() > 0 })

		f.removeReplica(removed)
		f.transferLeader(leftRow, restarted)
		require.Equal(t, "value", f.getCell(leftRow))
	})
}

// Failure: a replica starts recovery with the membership in its engine, and then
// replays a move from its log. No peer reports that move, so it waits for the
// removed replica for ever.
func TestRecoveringReplicaUsesMembershipThatItReplayed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		leader, removed, lagging, added := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2], f.AddStore()
		f.transferLeader(leftRow, leader)
		f.getStoreID(added)
		diskWithoutReplica := added.CopyDisk()
		resumeEntries := f.withholdEntries(firstShardID, lagging)
		f.addVoter(added)
		f.removeReplica(removed)
		f.setCell(leftRow, "value")

		leaderDisk := leader.CopyDisk()
		leader.Stop()
		restartWithDisk(added, diskWithoutReplica)
		resumeEntries()
		restartWithDisk(leader, leaderDisk)
		require.Equal(t, "value", f.getCell(leftRow))
	})
}

// Failure: the commit index is not synced, so after a power loss only the replica
// that destroyed itself knew that its removal was committed. The others wait for it
// for ever.
func TestPowerLossAfterRemovalLeavesShardAvailable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		removed := f.StoreNodes[1]
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.setCell(leftRow, "value")
		f.addVoter(f.AddStore())
		f.removeReplica(removed)

		remaining, disks := excludeNode(f.StoreNodes, removed), map[*clustertest.Node]*vfs.MemFS{}
		for _, node := range remaining {
			f.markCrashed(node.Name)
			disks[node] = node.CopyDisk()
		}
		for _, node := range remaining {
			node.Stop()
		}
		for _, node := range remaining {
			restartWithDisk(node, disks[node])
		}
		require.Equal(t, "value", f.getCell(leftRow))
	})
}

// The removed replica destroys itself, so the only voter that is left must not
// forget that the removal was committed.
func TestOnlyReplicaSurvivesPowerLossAfterMove(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		f.setCell(leftRow, "value")
		source, target := f.StoreNodes[0], f.AddStore()
		f.moveReplica(leftRow, source, target)
		f.waitUntil("the replica is destroyed", func() bool { return f.getLocalShard(source, leftRow) == nil })
		f.markCrashed(target.Name)
		restartWithDisk(target, target.CopyDisk())
		require.Equal(t, "value", f.getCell(leftRow))
	})
}

// Failure: a replica that has not caught up is removed. The leader's replies to its
// recovery queries make it believe that it still has a leader, so its store never asks
// the coordinator about it, and its range blocks the snapshots of other shards.
func TestReplicaRemovedBeforeCatchingUpIsDestroyed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		leader, lagging := f.StoreNodes[0], f.StoreNodes[1]
		f.transferLeader(leftRow, leader)
		f.addVoter(f.AddStore())
		lagging.Stop()
		f.withholdEntries(firstShardID, lagging)
		f.setCell(leftRow, "value")
		restartWithDisk(lagging, lagging.Disk)
		f.waitForMessages("the replica follows the leader", 1, func(m message) bool { return m.from == lagging.Name && m.hasType(raftpb.MsgHeartbeatResp) })
		// Its recovery queries resume after three election timeouts.
		f.waitForMessages("the replica queries its peers again", 1, func(m message) bool { return m.from == lagging.Name && m.raft.GetRecoveryQuery() != nil })
		f.removeReplica(lagging)
	})
}
