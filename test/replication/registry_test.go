package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
)

func TestReplicaRecoversFromLastWinnerWhileThirdIsDown(t *testing.T) {
	t.Parallel()
	for name, isRolledBack := range map[string]bool{"current disk": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				leader, restarted, down := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
				disk := f.copyCurrentDisk(restarted)
				// No other replica may campaign, as it could on a busy machine.
				f.addFilter(func(m message) bool {
					return m.isInGroup(firstShardID) && m.from != leader.Name && m.hasType(raftpb.MsgPreVote)
				})
				f.transferLeader(leftRow, leader)
				down.Stop()
				f.setCell(leftRow, "committed")
				if restarted.Stop(); isRolledBack {
					restarted.Disk = disk
				}
				restartWithDisk(restarted, restarted.Disk)
				require.Equal(t, "committed", f.getCell(leftRow))
				f.workload.commitTransactions(3)
				down.Start()
				f.workload.verifyReplicas()
			})
		})
	}
}

// Failure: the deposed leader has never stepped down, so a replica that forgot its vote for
// the silent successor takes it for the current leader, and the two overwrite commits.
func TestRolledBackReplicaDoesNotRecoverFromDeposedLeader(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.transferLeader(leftRow, f.StoreNodes[0])
		successor, rolledBack := f.StoreNodes[1], f.StoreNodes[2]
		disk := f.copyCurrentDisk(rolledBack)
		deposed, reconnect := f.deposeLeader(firstShardID, f.StoreNodes)
		require.Same(t, f.StoreNodes[0], deposed)
		showToClient := f.hideFromClient(deposed)
		f.setCell(leftRow, "new")

		reconnectSuccessor := f.isolateReplica(firstShardID, successor.Name)
		rolledBack.Stop()
		f.markCrashed(rolledBack.Name)
		raftCount := f.countMessages(func(m message) bool {
			return m.from == rolledBack.Name && m.isInGroup(firstShardID) && !m.isRecovery()
		})
		restartWithDisk(rolledBack, disk)
		reconnect()
		replyCount := f.countMessages(func(m message) bool { return m.from == deposed.Name && m.raft.GetRecoveryReply().GetWonTerm() != 0 })
		f.waitUntil("the deposed leader has answered for a while", func() bool { return replyCount.Load() >= 20 || raftCount.Load() > 0 })
		require.Zero(t, raftCount.Load(), "%s took part in Raft", rolledBack.Name)
		reconnectSuccessor()
		showToClient()
		require.Equal(t, "new", f.getCell(leftRow))
	})
}

// Failure: a replica votes in a term that the registry lacks, forgets that, and recovers
// from the previous leader.
func TestCandidateAsksForNoVoteBeforeItsTermIsRegistered(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.CoordinatorNodes[0].Stop()
		f.StoreNodes[0].Stop()
		voteCount := f.countMessages(func(m message) bool { return m.isInGroup(firstShardID) && m.hasType(raftpb.MsgVote) })
		// Each granted pre-vote makes a candidate.
		grantCount := f.countMessages(func(m message) bool { return m.hasType(raftpb.MsgPreVoteResp) && !m.raft.Reject })
		f.waitUntil("the replicas have campaigned", func() bool { return grantCount.Load() >= 3 || voteCount.Load() > 0 })
		require.Zero(t, voteCount.Load())
		f.CoordinatorNodes[0].Start()
		f.workload.commitTransactions(1)
	})
}
