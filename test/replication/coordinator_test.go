package replication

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
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// allocateShardID commits an entry whose loss would show as a repeated ID.
func (f *fixture) allocateShardID() uint64 {
	f.t.Helper()
	response, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.AllocateShardID, &pb.Empty{})
	require.NoError(f.t, err)
	return response.ShardId
}

// requireCoordinatorVotes proves that the node is a full member: the group commits
// while one of the other two is isolated.
func (f *fixture) requireCoordinatorVotes(node *clustertest.Node, lastShardID uint64) {
	f.t.Helper()
	identity := &pb.IdentifyResponse{}
	connection := pb.NewCoordinatorClient(f.dialNode(node))
	f.retryUntilSuccess("identify "+node.Name, func() (err error) {
		identity, err = connection.Identify(f.ctx, &pb.Empty{})
		return err
	})
	f.waitUntil("every coordinator is a voter", func() bool {
		statuses := f.getStatus().Coordinators
		return slices.ContainsFunc(statuses, func(status *pb.CoordinatorStatus) bool { return status.NodeId == identity.NodeId }) &&
			!slices.ContainsFunc(statuses, func(status *pb.CoordinatorStatus) bool { return status.State != "leader" && status.State != "follower" })
	})
	// The status does not show a lost member, which counts toward the quorum until it
	// is removed. A recovery query, which changes nothing, returns the membership.
	f.waitUntil("the lost member is removed", func() bool {
		membership := f.queryCoordinatorMembership(node, identity.NodeId)
		return len(membership.GetMembers()) == 3 && membership.CountVoters() == 3
	})
	defer f.isolateReplica(coordinatorGroupID, excludeNode(f.CoordinatorNodes, node)[0].Name)()
	require.Greater(f.t, f.allocateShardID(), lastShardID)
}

// queryCoordinatorMembership returns the membership that a coordinator has applied,
// or nil if it has not caught up. It turns heartbeat traffic into the queries.
func (f *fixture) queryCoordinatorMembership(node *clustertest.Node, nodeID uint64) *pb.Membership {
	const nonce = 1
	var reply atomic.Pointer[pb.RecoveryReply]
	defer f.addFilter(func(m message) bool {
		if m.to == node.Name && m.batch.GetToNodeId() == nodeID && m.hasType(raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp) && reply.Load() == nil {
			m.raft.RecoveryQuery = &pb.RecoveryQuery{Nonce: nonce}
		}
		if m.from == node.Name && m.raft.GetRecoveryReply().GetNonce() == nonce {
			reply.Store(m.raft.RecoveryReply.CloneVT())
		}
		return false
	})()
	f.waitUntil(node.Name+" answers a recovery query", func() bool { return reply.Load() != nil })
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
				f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
				f.waitForCoordinatorRecovery()
				leader := f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
				followers := excludeNode(f.CoordinatorNodes, leader)
				var shardID uint64
				f.requireNoElectionAfterRollback(rollback{
					groupID: coordinatorGroupID, leader: leader, lagging: followers[0], rolledBack: followers[1],
					disk: followers[1].CopyDisk(), answersRecovery: answersRecovery, commit: func() { shardID = f.allocateShardID() },
				})
				f.requireCoordinatorVotes(followers[1], shardID)
				f.workload.verifyData()
			})
		})
	}
}

// waitForCoordinatorRecovery returns once every coordinator takes part in the group.
func (f *fixture) waitForCoordinatorRecovery() {
	for _, node := range f.CoordinatorNodes {
		f.waitForMessages(node.Name+" takes part", 1, func(m message) bool {
			return m.from == node.Name && m.hasType(raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp)
		})
	}
}

func TestWipedCoordinatorDoesNotVoteUntilItHasRejoined(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.waitForCoordinatorRecovery()
		leader := f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
		lagging, wiped := excludeNode(f.CoordinatorNodes, leader)[0], excludeNode(f.CoordinatorNodes, leader)[1]
		reconnectLagging := f.isolateReplica(coordinatorGroupID, lagging.Name)
		shardID := f.allocateShardID()
		reconnectLeader := f.isolateReplica(coordinatorGroupID, leader.Name)
		wiped.Stop()
		f.markCrashed(wiped.Name)
		messageCount := f.countMessages(func(m message) bool { return m.from == wiped.Name && m.raft != nil })
		restartWithDisk(wiped, vfs.NewCrashableMem())
		reconnectLagging()
		f.waitForMessages("the lagging coordinator has campaigned", 3, func(m message) bool {
			return m.from == lagging.Name && m.to == leader.Name && m.hasType(raftpb.MsgPreVote)
		})
		require.Zero(t, messageCount.Load())
		reconnectLeader()
		f.requireCoordinatorVotes(wiped, shardID)
		f.workload.verifyData()
	})
}

func TestEveryCoordinatorCanBeWipedInTurn(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.waitForCoordinatorRecovery()
		f.splitShard(boundaryRow)
		stopLoad := f.workload.startLoad()
		for _, node := range f.CoordinatorNodes {
			shardID, timestamp := f.allocateShardID(), f.allocateTimestamp()
			restartWithDisk(node, vfs.NewCrashableMem())
			f.requireCoordinatorVotes(node, shardID)
			require.Greater(t, f.allocateTimestamp(), timestamp)
		}
		stopLoad()
		f.workload.verifyData()
	})
}

// The old disk belongs to a member that has been removed since.
func TestReplacedCoordinatorReturnsWithItsOldDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.waitForCoordinatorRecovery()
		node := f.CoordinatorNodes[2]
		oldDisk := node.CopyDisk()
		for _, disk := range []*vfs.MemFS{vfs.NewCrashableMem(), oldDisk} {
			shardID := f.allocateShardID()
			restartWithDisk(node, disk)
			f.requireCoordinatorVotes(node, shardID)
		}
		f.workload.verifyData()
	})
}

func TestCoordinatorIsReplacedAtNewAddress(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.workload.commitTransactions(3)
		shardID := f.allocateShardID()
		replacement := f.ReplaceCoordinator(2)
		for _, node := range slices.Concat(f.CoordinatorNodes[:2], f.StoreNodes) {
			restartWithDisk(node, node.Disk)
		}
		f.connectClients()
		f.requireCoordinatorVotes(replacement, shardID)
		f.workload.verifyData()
	})
}

// Failure: a coordinator starts on the disk of another cluster. If that cluster had
// one coordinator, the node elects itself, and serves its timestamps and shard map.
func TestCoordinatorRefusesDiskOfAnotherCluster(t *testing.T) {
	t.Parallel()
	for _, foreignCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("foreignCoordinatorCount=%d", foreignCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
				f.waitForCoordinatorRecovery()
				foreignDisk := clustertest.Start(t, clustertest.Options{CoordinatorCount: foreignCount, Network: &memnet.Network{}}).CoordinatorNodes[0].CopyDisk()
				node := f.CoordinatorNodes[0]
				restartWithDisk(node, foreignDisk)
				connection := pb.NewCoordinatorClient(f.dialNode(node))
				f.waitUntil("the coordinator exits", func() bool {
					_, err := connection.LocateShards(f.ctx, &pb.LocateShardsRequest{Limit: 1})
					require.Error(t, err, "the coordinator served another cluster's shard map")
					return node.HasExited()
				})
				require.ErrorContains(t, node.WaitForExit(), "belongs to cluster")
				f.workload.verifyData()
			})
		})
	}
}
