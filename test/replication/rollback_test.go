package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/proto/pb"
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

func (f *fixture) requireNoElectionAfterRollback(r rollback) {
	f.t.Helper()
	reconnectLagging := f.isolateReplica(r.groupID, r.lagging.Name)
	r.commit()
	reconnectLeader := f.addFilter(func(m message) bool {
		return m.isInGroup(r.groupID) && m.involvesNode(r.leader.Name) && (!r.answersRecovery || !m.isRecovery())
	})
	r.rolledBack.Stop()
	f.markCrashed(r.rolledBack.Name)
	voteCount := f.countMessages(func(m message) bool {
		isVote := m.hasType(raftpb.MsgPreVoteResp, raftpb.MsgVoteResp) && !m.raft.Reject
		return m.from == r.rolledBack.Name && m.isInGroup(r.groupID) && (isVote || m.hasType(raftpb.MsgPreVote, raftpb.MsgVote))
	})
	// The machine keeps its restart record, which must not pass for that of this disk.
	r.rolledBack.Disk = r.disk
	r.rolledBack.Start()
	reconnectLagging()

	campaignCount := f.countMessages(func(m message) bool {
		return m.from == r.lagging.Name && m.to == r.rolledBack.Name && m.isInGroup(r.groupID) && m.hasType(raftpb.MsgPreVote)
	})
	f.waitUntil("the lagging replica has campaigned", func() bool { return campaignCount.Load() >= 3 || voteCount.Load() > 0 })
	require.Zero(f.t, voteCount.Load(), "%s voted or campaigned before it caught up", r.rolledBack.Name)
	reconnectLeader()
}

// copyCurrentDisk copies the disk once the store has every entry so far.
func (f *fixture) copyCurrentDisk(node *clustertest.Node) *vfs.MemFS {
	f.workload.verifyReplicas()
	return node.CopyDisk()
}

func TestRolledBackStoreElectsNoLeaderThatLacksCommits(t *testing.T) {
	t.Parallel()
	// Each case returns the disk to which the third store is rolled back.
	cases := map[string]func(f *fixture) *vfs.MemFS{
		"old disk": func(f *fixture) *vfs.MemFS { return f.copyCurrentDisk(f.StoreNodes[2]) },
		"before split": func(f *fixture) *vfs.MemFS {
			disk := f.copyCurrentDisk(f.StoreNodes[2])
			f.splitShard(boundaryRow)
			return disk
		},
		"before merge": func(f *fixture) *vfs.MemFS {
			f.splitShard(boundaryRow)
			disk := f.copyCurrentDisk(f.StoreNodes[2])
			f.workload.commitTransactions(3)
			f.mergeShards(leftRow, rightRow)
			return disk
		},
		"before membership change": func(f *fixture) *vfs.MemFS {
			disk := f.copyCurrentDisk(f.StoreNodes[2])
			// The replicas return to the same stores under new IDs.
			spare := f.AddStore()
			for _, node := range f.StoreNodes[:2] {
				f.moveReplica(rightRow, node, spare)
				f.moveReplica(rightRow, spare, node)
			}
			return disk
		},
		"before its own replica was replaced": func(f *fixture) *vfs.MemFS {
			disk, spare := f.copyCurrentDisk(f.StoreNodes[2]), f.AddStore()
			f.moveReplica(rightRow, f.StoreNodes[2], spare)
			f.moveReplica(rightRow, spare, f.StoreNodes[2])
			return disk
		},
	}
	for name, prepare := range cases {
		for suffix, answersRecovery := range map[string]bool{"leader is silent": false, "leader reports its log": true} {
			t.Run(name+"/"+suffix, func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := startFixture(t, clustertest.Options{})
					disk := prepare(f)
					f.workload.verifyReplicas()
					f.transferLeader(rightRow, f.StoreNodes[0])
					f.requireNoElectionAfterRollback(rollback{
						groupID: f.getShard(rightRow).Id, leader: f.StoreNodes[0], lagging: f.StoreNodes[1], rolledBack: f.StoreNodes[2],
						disk: disk, answersRecovery: answersRecovery, commit: func() { f.setCell(rightRow, "committed") },
					})
					f.transferLeader(rightRow, f.StoreNodes[2])
					require.Equal(t, "committed", f.getCell(rightRow))
					f.workload.verifyReplicas()
				})
			})
		}
	}
}

func TestWipedStoreGetsNewIdentityAndDoesNotVote(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		wiped := f.StoreNodes[2]
		oldID := f.getStoreID(wiped)
		f.workload.verifyReplicas()
		f.transferLeader(rightRow, f.StoreNodes[0])
		f.requireNoElectionAfterRollback(rollback{
			groupID: firstShardID, leader: f.StoreNodes[0], lagging: f.StoreNodes[1], rolledBack: wiped,
			disk: vfs.NewCrashableMem(), commit: func() { f.setCell(rightRow, "committed") },
		})
		require.NotEqual(t, oldID, f.getStoreID(wiped))
		f.enableBalancer()
		f.waitForVoters(f.StoreNodes...)
		require.Equal(t, "committed", f.getCell(rightRow))
		f.workload.verifyReplicas()
	})
}

// Failure: the leader still counts the acknowledgements that a follower has lost,
// so it never sends those entries again, and its commit index is past that log.
func TestFollowerRolledBackUnderSameLeaderCatchesUp(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]clustertest.Options{"whole log": {}, "truncated log": {LogRetentionBytes: smallLogRetentionBytes}} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, options)
				follower := f.StoreNodes[2]
				f.transferLeader(leftRow, f.StoreNodes[0])
				disk := f.copyCurrentDisk(follower)
				f.splitShard(boundaryRow)
				f.workload.commitTransactions(30)
				f.workload.verifyReplicas()
				restartWithDisk(follower, disk)
				f.transferLeader(leftRow, follower)
				f.transferLeader(rightRow, follower)
				f.workload.verifyReplicas()
			})
		})
	}
}

// Failure: an acknowledgement from before the rollback reaches the leader after the
// follower has recovered. The next heartbeat commits entries that the follower lacks.
func TestAcknowledgementDelayedAcrossRollbackIsForgotten(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		leader, follower := f.StoreNodes[0], f.StoreNodes[2]
		f.transferLeader(leftRow, leader)
		disk := f.copyCurrentDisk(follower)
		acknowledgements := make(chan *pb.RaftBatch, 1024)
		stopDelaying := f.addFilter(func(m message) bool {
			isDelayed := m.from == follower.Name && m.hasType(raftpb.MsgAppResp)
			if isDelayed {
				acknowledgements <- m.copyAsBatch()
			}
			return isDelayed
		})
		f.workload.commitTransactions(3)
		f.waitUntil("the follower has acknowledged", func() bool { return len(acknowledgements) > 0 })
		resumeAppends := f.addFilter(func(m message) bool { return m.to == follower.Name && m.hasType(raftpb.MsgApp) })
		follower.Stop()
		f.markCrashed(follower.Name)
		stopDelaying()
		restartWithDisk(follower, disk)
		f.waitForMessages("the follower has recovered", 1, func(m message) bool { return m.from == follower.Name && m.hasType(raftpb.MsgHeartbeatResp) })

		stream, err := pb.NewRaftClient(f.dialNode(leader)).Deliver(f.ctx)
		require.NoError(t, err)
		for len(acknowledgements) > 0 {
			require.NoError(t, stream.Send(<-acknowledgements))
		}
		f.waitForMessages("a new term has begun", 1, func(m message) bool { return m.isInGroup(firstShardID) && m.hasType(raftpb.MsgVote) })
		resumeAppends()
		f.workload.verifyReplicas()
	})
}

// Failure: a replica forgets the term in which it helped to elect a successor, and
// forms a quorum with the deposed leader, which then serves an overwritten value.
func TestRolledBackReplicaDoesNotConfirmDeposedLeader(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.setCell(leftRow, "old")
		successor, rolledBack := f.StoreNodes[1], f.StoreNodes[2]
		disk := f.copyCurrentDisk(rolledBack)
		deposed, reconnect := f.deposeLeader(firstShardID, f.StoreNodes)
		require.Same(t, f.StoreNodes[0], deposed)
		deposedID := f.getStoreID(deposed)
		f.hideFromClient(deposed)
		f.setCell(leftRow, "new")

		// The rolled-back replica can learn of the new term only through recovery.
		f.addFilter(func(m message) bool {
			return m.isInGroup(firstShardID) && m.involvesNode(successor.Name) && !m.isRecovery()
		})
		restartWithDisk(rolledBack, disk)
		read := newRead(leftRow, f.allocateTimestamp())
		result := startCall(func() error {
			_, err := f.callStore(deposedID, read)
			return err
		})
		f.waitForMessages("the replica is recovering", 1, func(m message) bool { return m.to == rolledBack.Name && m.raft.GetRecoveryReply() != nil })
		reconnect()
		requireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}

// Failure: a store whose disk is from before a freeze replays the merge against a
// right replica that lacks the last commits.
func TestRolledBackStoreDoesNotMergeUnfrozenReplica(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		rolledBack := f.StoreNodes[2]
		f.splitShard(boundaryRow)
		disk := f.copyCurrentDisk(rolledBack)
		f.setCell(rightRow, "committed")
		f.mergeShards(leftRow, rightRow)
		restartWithDisk(rolledBack, disk)
		f.transferLeader(rightRow, rolledBack)
		require.Equal(t, "committed", f.getCell(rightRow))
		f.workload.verifyReplicas()
	})
}

func TestStoreRefusesDiskOfAnotherCluster(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		foreign := clustertest.Start(t, clustertest.Options{Network: &memnet.Network{}}).StoreNodes[0]
		foreign.Stop()
		store := f.StoreNodes[2]
		ownDisk := store.Disk
		store.Stop()
		f.markCrashed(store.Name)
		messageCount := f.countMessages(func(m message) bool { return m.involvesNode(store.Name) && (m.raft != nil || m.request != nil) })
		restartWithDisk(store, foreign.Disk)
		require.ErrorContains(t, f.waitForExit(store), "belongs to cluster")
		require.Zero(t, messageCount.Load())
		restartWithDisk(store, ownDisk)
		f.workload.verifyReplicas()
	})
}
