package replication

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/proto/pb"
)

// splitIntoShards pins a boundary at each digit, which makes ten shards.
func (f *fixture) splitIntoShards() {
	for _, digit := range "123456789" {
		f.retryUntilSuccess("split", func() error { return f.client.Split(f.ctx, tableName, string(digit)) })
	}
}

func TestMoveOfEveryReplicaCarriesPendingState(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitShard(boundaryRow)
		verifyPendingState := f.createPendingState()
		for _, from := range slices.Clone(f.StoreNodes) {
			to := f.AddStore()
			for _, row := range []string{leftRow, rightRow} {
				f.transferLeader(row, from)
				f.moveReplica(row, from, to)
				f.waitUntil("the replica is destroyed", func() bool { return f.getLocalShard(from, row) == nil })
			}
		}
		f.waitForVoters(f.StoreNodes[3:]...)
		verifyPendingState()
	})
}

// Failure: during a move, the new store answers or leads before it has the data, or
// the old store answers after it has deleted it.
func TestMovingReplicaServesOnlyDataThatItHolds(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		source, target := f.StoreNodes[0], f.AddStore()
		sourceID, targetID := f.getStoreID(source), f.getStoreID(target)
		f.transferLeader(leftRow, source)
		f.setCell(leftRow, "value")
		read := newRead(leftRow, f.allocateTimestamp())

		finishSnapshot := f.addFilter(func(m message) bool { return m.chunk.GetIsLast() })
		attemptCount := f.countMessages(func(m message) bool { return m.chunk.GetIsLast() })
		move := startCall(func() error { return f.callRow(leftRow, newMove(firstShardID, sourceID, targetID)) })
		f.waitUntil("two snapshots have been cut short", func() bool { return attemptCount.Load() >= 2 })
		membership := f.getShard(leftRow).Membership
		require.True(t, membership.FindNode(targetID).IsLearner)
		require.NotNil(t, membership.FindNode(sourceID))
		_, err := f.callStore(targetID, read)
		requireFailure(t, pb.Failure_WRONG_STORE, err)
		requireFailure(t, pb.Failure_INVALID, f.callRow(leftRow, &pb.Request{Body: &pb.Request_TransferLeader{TransferLeader: &pb.TransferLeaderRequest{ToNodeId: targetID}}}))

		finishSnapshot()
		require.NoError(t, <-move)
		f.waitUntil("the replica is destroyed", func() bool { return f.getLocalShard(source, leftRow) == nil })
		_, err = f.callStore(sourceID, read)
		requireFailure(t, pb.Failure_WRONG_STORE, err)
		f.transferLeader(leftRow, target)
		response, err := f.callStore(targetID, read)
		require.NoError(t, err)
		require.Equal(t, "value", string(response.Read.Cells[0].Value))
	})
}

// Failure: the sender takes the error of a snapshot's stream for one of its disk, and stops.
func TestInterruptedSnapshotDoesNotStopItsSender(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		source, target := f.StoreNodes[0], f.AddStore()
		f.transferLeader(leftRow, source)
		// More than the stream's flow-control window, so that a send sees the failure.
		for index := range 24 {
			f.setCell(leftRow+strings.Repeat("x", index), newIncompressibleValue(multiraft.SnapshotChunkBytes))
		}
		isFullChunk := func(m message) bool { return len(m.chunk.GetData()) >= multiraft.SnapshotChunkBytes }
		finishSnapshot, attemptCount := f.addFilter(isFullChunk), f.countMessages(isFullChunk)
		move := startCall(func() error {
			return f.callRow(leftRow, newMove(firstShardID, f.getStoreID(f.StoreNodes[1]), f.getStoreID(target)))
		})
		f.waitUntil("two snapshots have been cut short", func() bool { return attemptCount.Load() >= 2 })
		finishSnapshot()
		require.NoError(t, <-move)
		f.transferLeader(leftRow, source)
	})
}

// Failure: a delayed snapshot recreates a replica that has since been removed, under
// an ID whose votes and acknowledgements the store has forgotten.
func TestDelayedSnapshotDoesNotRecreateRemovedReplica(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		visited := f.AddStore()
		var header atomic.Pointer[pb.SnapshotHeader]
		f.addFilter(func(m message) bool {
			if m.to == visited.Name && m.chunk.GetHeader() != nil {
				header.Store(m.chunk.Header.CloneVT())
			}
			return false
		})
		f.moveReplica(leftRow, f.StoreNodes[0], visited)
		f.moveReplica(leftRow, visited, f.StoreNodes[0])
		f.waitUntil("the replica is destroyed", func() bool { return f.getLocalShard(visited, leftRow) == nil })
		restartWithDisk(visited, visited.Disk)

		raft := pb.NewRaftClient(f.dialNode(visited))
		f.waitUntil("the snapshot is refused because of the tombstone", func() bool {
			stream, err := raft.TransferSnapshot(f.ctx)
			if err == nil {
				_ = stream.Send(&pb.SnapshotChunk{Header: header.Load()})
				_, err = stream.Recv()
			}
			require.Error(t, err)
			return strings.Contains(err.Error(), "has been removed")
		})
		f.workload.verifyReplicas()
	})
}

func TestReplicaThatMissedItsRemovalIsDestroyed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		removed := f.StoreNodes[2]
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.isolateReplica(firstShardID, removed.Name)
		f.moveReplica(leftRow, removed, f.AddStore())
		f.waitUntil("the replica is destroyed", func() bool { return f.getLocalShard(removed, leftRow) == nil })
		f.workload.verifyReplicas()
	})
}

// Failure: a leadership confirmation waits for a voter that is then removed. The
// sole remaining voter gets no heartbeat response again, and never serves a read.
func TestSoleVoterConfirmsReadsAfterItsPeerIsRemoved(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		f.setCell(leftRow, "value")
		peerID := f.getStoreID(f.AddStore())
		require.NoError(t, f.callRow(leftRow, newMove(firstShardID, 0, peerID)))
		f.addFilter(func(m message) bool {
			return m.isInGroup(firstShardID) && m.hasType(raftpb.MsgHeartbeatResp) && len(m.raft.Context) > 0
		})
		f.waitForMessages("a confirmation is in flight", 1, func(m message) bool {
			return m.isInGroup(firstShardID) && m.hasType(raftpb.MsgHeartbeatResp) && len(m.raft.Context) > 0
		})
		require.NoError(t, f.callRow(leftRow, newMove(firstShardID, peerID, 0)))
		require.Equal(t, "value", f.getCell(leftRow))
	})
}

func TestLaggingReplicaCatchesUpBySnapshotAfterTruncation(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
		lagging := f.StoreNodes[2]
		f.setCell(boundaryRow, "old")
		f.workload.verifyReplicas()
		f.transferLeader(leftRow, f.StoreNodes[0])
		resumeEntries := f.withholdEntries(firstShardID, lagging)
		f.setCell(boundaryRow, "new")
		f.splitShard(boundaryRow)
		// The left shard's snapshot then needs more than one chunk.
		for index := range 8 {
			f.setCell(fmt.Sprint("1", index), string(make([]byte, 256<<10)))
		}
		oversizedCount := f.countMessages(func(m message) bool { return len(m.chunk.GetData()) > multiraft.SnapshotChunkBytes*3/2 })
		f.resumeBySnapshot(resumeEntries, leftRow, lagging)

		f.transferLeader(leftRow, lagging)
		f.transferLeader(rightRow, lagging)
		require.Equal(t, "new", f.getCell(boundaryRow))
		f.workload.verifyReplicas()
		f.waitUntil("both snapshots are reported", func() bool { return f.countEvents("snapshots_installed") >= 2 })
		require.Zero(t, oversizedCount.Load(), "a snapshot chunk exceeds one batch and one cell")
	})
}

func TestSnapshotCarriesPendingStateAcrossMissedMerge(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
		lagging := f.StoreNodes[2]
		f.splitShard(boundaryRow)
		f.transferLeader(leftRow, f.StoreNodes[0])
		resumeEntries := f.withholdEntries(firstShardID, lagging)
		verifyPendingState := f.createPendingState()
		f.mergeShards(leftRow, rightRow)
		f.resumeBySnapshot(resumeEntries, "1", lagging)
		f.waitUntil("the snapshot is reported", func() bool { return f.countEvents("snapshots_installed") > 0 })
		f.transferLeader(rightRow, lagging)
		verifyPendingState()
	})
}

func TestNewStoresTakeTheirShareOfReplicasAndLeaders(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitIntoShards()
		stopLoad := f.workload.startLoad()
		f.AddStore()
		f.AddStore()
		f.enableBalancer()
		// Each store has six tenths of the load and leads two tenths, give or take one.
		f.waitUntil("replicas and leaders are spread evenly", func() bool {
			replicaLoads, leaderLoads, totalLoad := map[uint64]float64{}, map[uint64]float64{}, 0.0
			for _, status := range f.getStatus().Shards {
				leaderLoads[status.LeaderNodeId] += status.Report.Load
				totalLoad += status.Report.Load
				for _, member := range status.Report.Shard.Membership.Members {
					replicaLoads[member.NodeId] += status.Report.Load
				}
			}
			return !slices.ContainsFunc(f.StoreNodes, func(node *clustertest.Node) bool {
				nodeID := f.getStoreID(node)
				return max(math.Abs(replicaLoads[nodeID]-0.6*totalLoad), math.Abs(leaderLoads[nodeID]-0.2*totalLoad)) >= 0.1*totalLoad
			})
		})
		stopLoad()
		f.waitForVoters(f.StoreNodes...)
		f.workload.verifyReplicas()
	})
}

func TestDrainEmptiesStoreUnderLoad(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		drained := f.StoreNodes[0]
		f.splitIntoShards()
		f.enableBalancer()
		stopLoad := f.workload.startLoad()
		require.ErrorContains(t, f.client.Drain(f.ctx, drained.Name), "add a store first")
		require.ErrorContains(t, f.client.Drain(f.ctx, "unknown"), "no store is named")
		f.AddStore()
		f.retryUntilSuccess("drain", func() error { return f.client.Drain(f.ctx, drained.Name) })
		drained.Stop()
		stopLoad()
		f.waitForVoters(f.StoreNodes[1:]...)
		f.workload.verifyReplicas()
	})
}

func TestReplicasOfDeadStoreAreRebuilt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{DeadStoreTimeout: time.Second})
		dead := f.StoreNodes[0]
		f.splitShard(boundaryRow)
		f.workload.verifyReplicas()
		stopLoad := f.workload.startLoad()
		f.AddStore()
		dead.Stop()
		f.enableBalancer()
		f.waitForVoters(f.StoreNodes[1:]...)
		stopLoad()
		f.workload.verifyReplicas()

		// The store returns with replicas that have been replaced, and deletes them.
		f.addFilter(func(m message) bool { return m.request.GetMove() != nil })
		dead.Start()
		f.waitUntil("the stale replicas are destroyed", func() bool {
			return f.getLocalShard(dead, leftRow) == nil && f.getLocalShard(dead, rightRow) == nil
		})
		f.workload.verifyData()
	})
}

// A replica whose machine reboots while the last leader is down cannot know that its disk is
// current. It waits for that peer until the operator declares it lost.
func TestDeclareLostReleasesRestartedReplicaAndRebuilds(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		lost, restarted := f.StoreNodes[0], f.StoreNodes[1]
		f.workload.verifyReplicas()
		require.ErrorContains(t, f.client.DeclareLost(f.ctx, lost.Name), "is running")
		f.transferLeader(leftRow, lost)
		lost.Stop()
		restarted.Stop()
		f.markCrashed(restarted.Name)
		participationCount := f.countMessages(func(m message) bool { return m.from == restarted.Name && m.raft != nil && !m.isRecovery() })
		restartWithDisk(restarted, restarted.Disk)
		f.waitForMessages("the remaining replica has campaigned", 2, func(m message) bool { return m.to == restarted.Name && m.hasType(raftpb.MsgPreVote) })
		require.Zero(t, participationCount.Load())

		f.retryUntilSuccess("declare the store lost", func() error { return f.client.DeclareLost(f.ctx, lost.Name) })
		f.workload.verifyData()
		f.AddStore()
		f.enableBalancer()
		f.waitForVoters(f.StoreNodes[1:]...)
		f.workload.verifyReplicas()
	})
}
