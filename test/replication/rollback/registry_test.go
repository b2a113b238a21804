package rollback

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestReplicaRecoversFromLastWinnerWhileThirdIsDown(t *testing.T) {
	t.Parallel()
	for name, isRolledBack := range map[string]bool{"current disk": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				leader, restarted, down := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
				disk := f.CopyCurrentDisk(restarted)
				// No other replica may campaign, as it could on a busy machine.
				f.AddFilter(func(m fixture.Message) bool {
					return m.IsInGroup(fixture.FirstShardID) && m.From != leader.Name && m.HasType(raftpb.MsgPreVote)
				})
				f.TransferLeader(fixture.LeftRow, leader)
				down.Stop()
				f.SetCell(fixture.LeftRow, "committed")
				if restarted.Stop(); isRolledBack {
					restarted.Disk = disk
				}
				fixture.RestartWithDisk(restarted, restarted.Disk)
				require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
				f.Workload.CommitTransactions(3)
				down.Start()
				f.Workload.VerifyReplicas()
			})
		})
	}
}

// Failure: the deposed leader has never stepped down, so a replica that forgot its vote for
// the silent successor takes it for the current leader, and the two overwrite commits.
func TestRolledBackReplicaDoesNotRecoverFromDeposedLeader(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		successor, rolledBack := f.StoreNodes[1], f.StoreNodes[2]
		disk := f.CopyCurrentDisk(rolledBack)
		deposed, reconnect := f.DeposeLeader(fixture.FirstShardID, f.StoreNodes)
		require.Same(t, f.StoreNodes[0], deposed)
		showToClient := f.HideFromClient(deposed)
		f.SetCell(fixture.LeftRow, "new")

		reconnectSuccessor := f.IsolateReplica(fixture.FirstShardID, successor.Name)
		rolledBack.Stop()
		f.MarkCrashed(rolledBack.Name)
		raftCount := f.CountMessages(func(m fixture.Message) bool {
			return m.From == rolledBack.Name && m.IsInGroup(fixture.FirstShardID) && !m.IsRecovery()
		})
		fixture.RestartWithDisk(rolledBack, disk)
		reconnect()
		replyCount := f.CountMessages(func(m fixture.Message) bool {
			return m.From == deposed.Name && m.Raft.GetRecoveryReply().GetWonTerm() != 0
		})
		f.WaitUntil("the deposed leader has answered for a while", func() bool { return replyCount.Load() >= 20 || raftCount.Load() > 0 })
		require.Zero(t, raftCount.Load(), "%s took part in Raft", rolledBack.Name)
		reconnectSuccessor()
		showToClient()
		require.Equal(t, "new", f.GetCell(fixture.LeftRow))
	})
}

// Failure: a replica votes in a term that the registry lacks, forgets that, and recovers
// from the previous leader.
func TestCandidateAsksForNoVoteBeforeItsTermIsRegistered(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.CoordinatorNodes[0].Stop()
		f.StoreNodes[0].Stop()
		voteCount := f.CountMessages(func(m fixture.Message) bool { return m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgVote) })
		// Each granted pre-vote makes a candidate.
		grantCount := f.CountMessages(func(m fixture.Message) bool { return m.HasType(raftpb.MsgPreVoteResp) && !m.Raft.Reject })
		f.WaitUntil("the replicas have campaigned", func() bool { return grantCount.Load() >= 3 || voteCount.Load() > 0 })
		require.Zero(t, voteCount.Load())
		f.CoordinatorNodes[0].Start()
		f.Workload.CommitTransactions(1)
	})
}
