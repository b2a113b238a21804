package rollback

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// requireCoordinatorVotes proves that the node is a full member: the group commits
// while one of the other two is isolated.
func requireCoordinatorVotes(f *fixture.Fixture, node *clustertest.Node, lastShardID uint64) {
	f.T.Helper()
	identity := &pb.IdentifyResponse{}
	connection := pb.NewCoordinatorClient(f.DialNode(node))
	f.RetryUntilSuccess("identify "+node.Name, func() (err error) {
		identity, err = connection.Identify(f.Ctx, &pb.Empty{})
		return err
	})
	f.WaitUntil("every coordinator is a voter", func() bool {
		statuses := f.GetStatus().Coordinators
		return slices.ContainsFunc(statuses, func(status *pb.CoordinatorStatus) bool { return status.NodeId == identity.NodeId }) &&
			!slices.ContainsFunc(statuses, func(status *pb.CoordinatorStatus) bool { return status.State != "leader" && status.State != "follower" })
	})
	// The status does not show a lost member, which counts toward the quorum until it
	// is removed. A recovery query, which changes nothing, returns the membership.
	f.WaitUntil("the lost member is removed", func() bool {
		membership := queryCoordinatorMembership(f, node, identity.NodeId)
		return len(membership.GetMembers()) == 3 && membership.CountVoters() == 3
	})
	defer f.IsolateReplica(fixture.CoordinatorGroupID, fixture.ExcludeNode(f.CoordinatorNodes, node)[0].Name)()
	require.Greater(f.T, f.AllocateShardID(), lastShardID)
}

// queryCoordinatorMembership returns the membership that a coordinator has applied,
// or nil if it has not caught up. It turns heartbeat traffic into the queries.
func queryCoordinatorMembership(f *fixture.Fixture, node *clustertest.Node, nodeID uint64) *pb.Membership {
	const nonce = 1
	var reply atomic.Pointer[pb.RecoveryReply]
	defer f.AddFilter(func(m fixture.Message) bool {
		if m.To == node.Name && m.Batch.GetToNodeId() == nodeID && m.HasType(raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp) && reply.Load() == nil {
			m.Raft.RecoveryQuery = &pb.RecoveryQuery{Nonce: nonce}
		}
		if m.From == node.Name && m.Raft.GetRecoveryReply().GetNonce() == nonce {
			reply.Store(m.Raft.RecoveryReply.CloneVT())
		}
		return false
	})()
	f.WaitUntil(node.Name+" answers a recovery query", func() bool { return reply.Load() != nil })
	if !reply.Load().IsRecovered {
		return nil
	}
	return reply.Load().Membership
}

func TestRolledBackCoordinatorElectsNoLeaderThatLacksCommits(t *testing.T) {
	t.Parallel()
	for _, answersRecovery := range []bool{false, true} {
		t.Run(fmt.Sprintf("answersRecovery=%t", answersRecovery), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
				f.WaitForCoordinatorRecovery()
				leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
				followers := fixture.ExcludeNode(f.CoordinatorNodes, leader)
				var shardID uint64
				requireNoElectionAfterRollback(f, rollback{
					groupID: fixture.CoordinatorGroupID, leader: leader, lagging: followers[0], rolledBack: followers[1],
					disk: followers[1].CopyDisk(), answersRecovery: answersRecovery, commit: func() { shardID = f.AllocateShardID() },
				})
				requireCoordinatorVotes(f, followers[1], shardID)
				f.Workload.VerifyData()
			})
		})
	}
}

func TestWipedCoordinatorDoesNotVoteUntilItHasRejoined(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		lagging, wiped := fixture.ExcludeNode(f.CoordinatorNodes, leader)[0], fixture.ExcludeNode(f.CoordinatorNodes, leader)[1]
		reconnectLagging := f.IsolateReplica(fixture.CoordinatorGroupID, lagging.Name)
		shardID := f.AllocateShardID()
		reconnectLeader := f.IsolateReplica(fixture.CoordinatorGroupID, leader.Name)
		wiped.Stop()
		f.MarkCrashed(wiped.Name)
		messageCount := f.CountMessages(func(m fixture.Message) bool { return m.From == wiped.Name && m.Raft != nil })
		fixture.RestartWithDisk(wiped, vfs.NewCrashableMem())
		reconnectLagging()
		f.WaitForMessages("the lagging coordinator has campaigned", 3, func(m fixture.Message) bool {
			return m.From == lagging.Name && m.To == leader.Name && m.HasType(raftpb.MsgPreVote)
		})
		require.Zero(t, messageCount.Load())
		reconnectLeader()
		requireCoordinatorVotes(f, wiped, shardID)
		f.Workload.VerifyData()
	})
}

func TestEveryCoordinatorCanBeWipedInTurn(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		f.SplitShard(fixture.BoundaryRow)
		stopLoad := f.Workload.StartLoad()
		for _, node := range f.CoordinatorNodes {
			shardID, timestamp := f.AllocateShardID(), f.AllocateTimestamp()
			fixture.RestartWithDisk(node, vfs.NewCrashableMem())
			requireCoordinatorVotes(f, node, shardID)
			require.Greater(t, f.AllocateTimestamp(), timestamp)
		}
		stopLoad()
		f.Workload.VerifyData()
	})
}

// The old disk belongs to a member that has been removed since.
func TestReplacedCoordinatorReturnsWithItsOldDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		node := f.CoordinatorNodes[2]
		oldDisk := node.CopyDisk()
		for _, disk := range []*vfs.MemFS{vfs.NewCrashableMem(), oldDisk} {
			shardID := f.AllocateShardID()
			fixture.RestartWithDisk(node, disk)
			requireCoordinatorVotes(f, node, shardID)
		}
		f.Workload.VerifyData()
	})
}

func TestCoordinatorIsReplacedAtNewAddress(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.Workload.CommitTransactions(3)
		shardID := f.AllocateShardID()
		replacement := f.ReplaceCoordinator(2)
		for _, node := range slices.Concat(f.CoordinatorNodes[:2], f.StoreNodes) {
			fixture.RestartWithDisk(node, node.Disk)
		}
		f.ConnectClients()
		requireCoordinatorVotes(f, replacement, shardID)
		f.Workload.VerifyData()
	})
}

// Failure: a coordinator starts on the disk of another cluster. If that cluster had
// one coordinator, the node elects itself, and serves its timestamps and shard map.
func TestCoordinatorRefusesDiskOfAnotherCluster(t *testing.T) {
	t.Parallel()
	for _, foreignCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("foreignCoordinatorCount=%d", foreignCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
				f.WaitForCoordinatorRecovery()
				foreignDisk := clustertest.Start(t, clustertest.Options{CoordinatorCount: foreignCount, Network: &memnet.Network{}}).CoordinatorNodes[0].CopyDisk()
				node := f.CoordinatorNodes[0]
				fixture.RestartWithDisk(node, foreignDisk)
				connection := pb.NewCoordinatorClient(f.DialNode(node))
				f.WaitUntil("the coordinator exits", func() bool {
					_, err := connection.LocateShards(f.Ctx, &pb.LocateShardsRequest{Limit: 1})
					require.Error(t, err, "the coordinator served another cluster's shard map")
					return node.HasExited()
				})
				require.ErrorContains(t, node.WaitForExit(), "belongs to cluster")
				f.Workload.VerifyData()
			})
		})
	}
}
