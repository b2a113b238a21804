package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestReplicaRecoversFromRegistryWhileThirdIsDown(t *testing.T) {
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
		grantedTerm := registerCommit(f, &pb.CommitRegistration{ShardId: fixture.FirstShardID}).GrantedTerm
		promiseCount := f.CountMessages(func(m fixture.Message) bool {
			isVote := m.HasType(raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp) && !m.Raft.Reject
			return m.From == rolledBack.Name && m.IsInGroup(fixture.FirstShardID) && !m.IsRecovery() && (isVote || m.Raft.Term < grantedTerm)
		})
		fixture.RestartWithDisk(rolledBack, disk)
		reconnect()
		f.RequireNoLeader(deposed, fixture.LeftRow)
		f.AdvanceTime(fixture.ElectionDuration)
		require.Zero(t, promiseCount.Load(), "%s voted, or answered in the deposed leader's term", rolledBack.Name)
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
		// Both followers must have joined the shard before the coordinator stops.
		f.Workload.VerifyReplicas()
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

// The commit is on a store that is down, and was on one that has returned on an old disk.
func TestStoreOnOldDiskReportsWaitForLastHolder(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		holder, rolledBack := f.StoreNodes[0], f.StoreNodes[1]
		f.TransferLeader(fixture.LeftRow, holder)
		disk := f.CopyCurrentDisk(rolledBack)
		reconnect := f.IsolateReplica(fixture.FirstShardID, f.StoreNodes[2].Name)
		f.SetCell(fixture.LeftRow, "committed")
		holder.Kill()
		fixture.RestartWithDisk(rolledBack, disk)
		reconnect()
		f.RequireOutage()
		waits := admin.New(f.Client).ListRecoveryWaits(f.Ctx)
		require.Len(t, waits, 1)
		require.Contains(t, waits[0].Description, "start "+holder.Name)
		holder.Start()
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
		f.WaitUntil("no wait is reported", func() bool { return len(admin.New(f.Client).ListRecoveryWaits(f.Ctx)) == 0 })
	})
}

func TestRebootedMajorityOfStoresServesWithoutThird(t *testing.T) {
	t.Parallel()
	for name, changeCluster := range map[string]func(*fixture.Fixture){
		"no change": func(*fixture.Fixture) {},
		"split":     func(f *fixture.Fixture) { f.SplitShard(fixture.BoundaryRow) },
		"merge": func(f *fixture.Fixture) {
			f.SplitShard(fixture.BoundaryRow)
			f.MergeShards(fixture.LeftRow, fixture.RightRow)
		},
		"recovery": func(f *fixture.Fixture) {
			f.Recover(f.StoreNodes...)
			f.AllocateTimestamp()
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
				f.SetCell(fixture.RightRow, "committed")
				changeCluster(f)
				f.AdvanceTime(time.Second)
				for _, store := range f.StoreNodes {
					store.Kill()
				}
				for _, store := range f.StoreNodes[1:] {
					fixture.RestartWithDisk(store, store.Disk)
				}
				require.NoError(t, f.ReadWithTimeout(fixture.RightRow, fixture.ElectionDuration))
				require.Equal(t, "committed", f.GetCell(fixture.RightRow))
				f.SetCell(fixture.LeftRow, "later")
			})
		})
	}
}

// An accepted loss of v0.5.0 has cleared every record that names the store, also that of an idle shard with a leader.
func TestLeaderCompletesRecordThatWasCleared(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "committed")
		f.AdvanceTime(time.Second)
		read := &pb.CommitRegistration{ShardId: fixture.FirstShardID}
		before := registerCommit(f, read)
		_, err := f.Router.RegisterCommits(f.Ctx, &pb.RegisterCommitsRequest{HolderNodeId: before.Holders[0].NodeId, IsLossAccepted: true})
		require.NoError(t, err)
		f.WaitUntil("the record is complete", func() bool { return registerCommit(f, read).IsComplete })
		require.Equal(t, before.Index, registerCommit(f, read).Index)
	})
}
