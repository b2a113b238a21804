package rollback

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// rollback is the scenario in which a forgetful replica would elect a leader that
// lacks commits:
//
//  1. The leader commits with the acknowledgement of rolledBack alone.
//  2. The leader is isolated, and rolledBack restarts on an old or empty disk.
//  3. lagging, which lacks the commits, asks rolledBack for its vote.
type rollback struct {
	groupID                     uint64
	leader, lagging, rolledBack *clustertest.Node
	disk                        *vfs.MemFS
	// answersRecovery lets the isolated leader tell rolledBack its log position.
	answersRecovery bool
	commit          func()
}

func requireNoElectionAfterRollback(f *fixture.Fixture, r rollback) {
	f.T.Helper()
	reconnectLagging := f.IsolateReplica(r.groupID, r.lagging.Name)
	r.commit()
	reconnectLeader := f.AddFilter(func(m fixture.Message) bool {
		return m.IsInGroup(r.groupID) && m.InvolvesNode(r.leader.Name) && (!r.answersRecovery || !m.IsRecovery())
	})
	r.rolledBack.Stop()
	f.MarkCrashed(r.rolledBack.Name)
	voteCount := f.CountMessages(func(m fixture.Message) bool {
		isVote := m.HasType(raftpb.MsgPreVoteResp, raftpb.MsgVoteResp) && !m.Raft.Reject
		return m.From == r.rolledBack.Name && m.IsInGroup(r.groupID) && (isVote || m.HasType(raftpb.MsgPreVote, raftpb.MsgVote))
	})
	// The machine keeps its restart record, which must not pass for that of this disk.
	r.rolledBack.Disk = r.disk
	r.rolledBack.Start()
	reconnectLagging()

	campaignCount := f.CountMessages(func(m fixture.Message) bool {
		return m.From == r.lagging.Name && m.To == r.rolledBack.Name && m.IsInGroup(r.groupID) && m.HasType(raftpb.MsgPreVote)
	})
	f.WaitUntil("the lagging replica has campaigned", func() bool { return campaignCount.Load() >= 3 || voteCount.Load() > 0 })
	require.Zero(f.T, voteCount.Load(), "%s voted or campaigned before it caught up", r.rolledBack.Name)
	reconnectLeader()
}

func TestRolledBackStoreElectsNoLeaderThatLacksCommits(t *testing.T) {
	t.Parallel()
	// Each case returns the disk to which the third store is rolled back.
	cases := map[string]func(f *fixture.Fixture) *vfs.MemFS{
		"old disk": func(f *fixture.Fixture) *vfs.MemFS { return f.CopyCurrentDisk(f.StoreNodes[2]) },
		"before split": func(f *fixture.Fixture) *vfs.MemFS {
			disk := f.CopyCurrentDisk(f.StoreNodes[2])
			f.SplitShard(fixture.BoundaryRow)
			return disk
		},
		"before merge": func(f *fixture.Fixture) *vfs.MemFS {
			f.SplitShard(fixture.BoundaryRow)
			disk := f.CopyCurrentDisk(f.StoreNodes[2])
			f.Workload.CommitTransactions(3)
			f.MergeShards(fixture.LeftRow, fixture.RightRow)
			return disk
		},
		"before membership change": func(f *fixture.Fixture) *vfs.MemFS {
			disk := f.CopyCurrentDisk(f.StoreNodes[2])
			// The replicas return to the same stores under new IDs.
			spare := f.AddStore()
			for _, node := range f.StoreNodes[:2] {
				f.MoveReplica(fixture.RightRow, node, spare)
				f.MoveReplica(fixture.RightRow, spare, node)
			}
			return disk
		},
		"before its own replica was replaced": func(f *fixture.Fixture) *vfs.MemFS {
			disk, spare := f.CopyCurrentDisk(f.StoreNodes[2]), f.AddStore()
			f.MoveReplica(fixture.RightRow, f.StoreNodes[2], spare)
			f.MoveReplica(fixture.RightRow, spare, f.StoreNodes[2])
			return disk
		},
	}
	for name, prepare := range cases {
		for suffix, answersRecovery := range map[string]bool{"leader is silent": false, "leader reports its log": true} {
			t.Run(name+"/"+suffix, func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := fixture.Start(t, clustertest.Options{})
					disk := prepare(f)
					f.Workload.VerifyReplicas()
					f.TransferLeader(fixture.RightRow, f.StoreNodes[0])
					requireNoElectionAfterRollback(f, rollback{
						groupID: f.GetShard(fixture.RightRow).Id, leader: f.StoreNodes[0], lagging: f.StoreNodes[1], rolledBack: f.StoreNodes[2],
						disk: disk, answersRecovery: answersRecovery, commit: func() { f.SetCell(fixture.RightRow, "committed") },
					})
					f.TransferLeader(fixture.RightRow, f.StoreNodes[2])
					require.Equal(t, "committed", f.GetCell(fixture.RightRow))
					f.Workload.VerifyReplicas()
				})
			})
		}
	}
}

func TestWipedStoreGetsNewIdentityAndDoesNotVote(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		wiped := f.StoreNodes[2]
		oldID := f.GetStoreID(wiped)
		f.Workload.VerifyReplicas()
		f.TransferLeader(fixture.RightRow, f.StoreNodes[0])
		requireNoElectionAfterRollback(f, rollback{
			groupID: fixture.FirstShardID, leader: f.StoreNodes[0], lagging: f.StoreNodes[1], rolledBack: wiped,
			disk: vfs.NewCrashableMem(), commit: func() { f.SetCell(fixture.RightRow, "committed") },
		})
		require.NotEqual(t, oldID, f.GetStoreID(wiped))
		f.EnableBalancer()
		f.WaitForVoters(f.StoreNodes...)
		require.Equal(t, "committed", f.GetCell(fixture.RightRow))
		f.Workload.VerifyReplicas()
	})
}

// Failure: the leader still counts the acknowledgements that a follower has lost,
// so it never sends those entries again, and its commit index is past that log.
func TestFollowerRolledBackUnderSameLeaderCatchesUp(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]clustertest.Options{"whole log": {}, "truncated log": {LogRetentionBytes: fixture.SmallLogRetentionBytes}} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, options)
				follower := f.StoreNodes[2]
				f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
				disk := f.CopyCurrentDisk(follower)
				f.SplitShard(fixture.BoundaryRow)
				f.Workload.CommitTransactions(30)
				f.Workload.VerifyReplicas()
				fixture.RestartWithDisk(follower, disk)
				f.TransferLeader(fixture.LeftRow, follower)
				f.TransferLeader(fixture.RightRow, follower)
				f.Workload.VerifyReplicas()
			})
		})
	}
}

// Failure: an acknowledgement from before the rollback reaches the leader after the
// follower has recovered. The next heartbeat commits entries that the follower lacks.
func TestAcknowledgementDelayedAcrossRollbackIsForgotten(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		leader, follower := f.StoreNodes[0], f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, leader)
		disk := f.CopyCurrentDisk(follower)
		acknowledgements := make(chan *pb.RaftBatch, 1024)
		stopDelaying := f.AddFilter(func(m fixture.Message) bool {
			isDelayed := m.From == follower.Name && m.HasType(raftpb.MsgAppResp)
			if isDelayed {
				acknowledgements <- m.CopyAsBatch()
			}
			return isDelayed
		})
		f.Workload.CommitTransactions(3)
		f.WaitUntil("the follower has acknowledged", func() bool { return len(acknowledgements) > 0 })
		resumeAppends := f.AddFilter(func(m fixture.Message) bool { return m.To == follower.Name && m.HasType(raftpb.MsgApp) })
		follower.Stop()
		f.MarkCrashed(follower.Name)
		stopDelaying()
		fixture.RestartWithDisk(follower, disk)
		f.WaitForMessages("the follower has recovered", 1, func(m fixture.Message) bool { return m.From == follower.Name && m.HasType(raftpb.MsgHeartbeatResp) })

		stream, err := pb.NewRaftClient(f.DialNode(leader)).Deliver(f.Ctx)
		require.NoError(t, err)
		for len(acknowledgements) > 0 {
			require.NoError(t, stream.Send(<-acknowledgements))
		}
		f.WaitForMessages("a new term has begun", 1, func(m fixture.Message) bool { return m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgVote) })
		resumeAppends()
		f.Workload.VerifyReplicas()
	})
}

// Failure: a replica forgets the term in which it helped to elect a successor, and
// forms a quorum with the deposed leader, which then serves an overwritten value.
func TestRolledBackReplicaDoesNotConfirmDeposedLeader(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.SetCell(fixture.LeftRow, "old")
		successor, rolledBack := f.StoreNodes[1], f.StoreNodes[2]
		disk := f.CopyCurrentDisk(rolledBack)
		deposed, reconnect := f.DeposeLeader(fixture.FirstShardID, f.StoreNodes)
		require.Same(t, f.StoreNodes[0], deposed)
		deposedID := f.GetStoreID(deposed)
		f.HideFromClient(deposed)
		f.SetCell(fixture.LeftRow, "new")

		// The rolled-back replica can learn of the new term only through recovery.
		f.AddFilter(func(m fixture.Message) bool {
			return m.IsInGroup(fixture.FirstShardID) && m.InvolvesNode(successor.Name) && !m.IsRecovery()
		})
		fixture.RestartWithDisk(rolledBack, disk)
		read := fixture.NewRead(fixture.LeftRow, f.AllocateTimestamp())
		result := fixture.StartCall(func() error {
			_, err := f.CallStore(deposedID, read)
			return err
		})
		f.WaitForMessages("the replica is recovering", 1, func(m fixture.Message) bool { return m.To == rolledBack.Name && m.Raft.GetRecoveryReply() != nil })
		reconnect()
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}

// Failure: a store whose disk is from before a freeze replays the merge against a
// right replica that lacks the last commits.
func TestRolledBackStoreDoesNotMergeUnfrozenReplica(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		rolledBack := f.StoreNodes[2]
		f.SplitShard(fixture.BoundaryRow)
		disk := f.CopyCurrentDisk(rolledBack)
		f.SetCell(fixture.RightRow, "committed")
		f.MergeShards(fixture.LeftRow, fixture.RightRow)
		fixture.RestartWithDisk(rolledBack, disk)
		f.TransferLeader(fixture.RightRow, rolledBack)
		require.Equal(t, "committed", f.GetCell(fixture.RightRow))
		f.Workload.VerifyReplicas()
	})
}

func TestStoreRefusesDiskOfAnotherCluster(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		foreign := clustertest.Start(t, clustertest.Options{Network: &memnet.Network{}}).StoreNodes[0]
		foreign.Stop()
		store := f.StoreNodes[2]
		ownDisk := store.Disk
		store.Stop()
		f.MarkCrashed(store.Name)
		messageCount := f.CountMessages(func(m fixture.Message) bool { return m.InvolvesNode(store.Name) && (m.Raft != nil || m.Request != nil) })
		fixture.RestartWithDisk(store, foreign.Disk)
		require.ErrorContains(t, f.WaitForExit(store), "belongs to cluster")
		require.Zero(t, messageCount.Load())
		fixture.RestartWithDisk(store, ownDisk)
		f.Workload.VerifyReplicas()
	})
}
