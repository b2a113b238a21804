package sharding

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

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// splitIntoShards pins a boundary at each digit, which makes ten shards.
func splitIntoShards(f *fixture.Fixture) {
	for _, digit := range "123456789" {
		f.RetryUntilSuccess("split", func() error { return f.Client.Split(f.Ctx, fixture.TableName, string(digit)) })
	}
}

func TestMoveOfEveryReplicaCarriesPendingState(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SplitShard(fixture.BoundaryRow)
		verifyPendingState := f.CreatePendingState()
		for _, from := range slices.Clone(f.StoreNodes) {
			to := f.AddStore()
			for _, row := range []string{fixture.LeftRow, fixture.RightRow} {
				f.TransferLeader(row, from)
				f.MoveReplica(row, from, to)
				f.WaitUntil("the replica is destroyed", func() bool { return f.GetLocalShard(from, row) == nil })
			}
		}
		f.WaitForVoters(f.StoreNodes[3:]...)
		verifyPendingState()
	})
}

// Failure: during a move, the new store answers or leads before it has the data, or
// the old store answers after it has deleted it.
func TestMovingReplicaServesOnlyDataThatItHolds(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		source, target := f.StoreNodes[0], f.AddStore()
		sourceID, targetID := f.GetStoreID(source), f.GetStoreID(target)
		f.TransferLeader(fixture.LeftRow, source)
		f.SetCell(fixture.LeftRow, "value")
		read := fixture.NewRead(fixture.LeftRow, f.AllocateTimestamp())

		finishSnapshot := f.AddFilter(func(m fixture.Message) bool { return m.Chunk.GetIsLast() })
		attemptCount := f.CountMessages(func(m fixture.Message) bool { return m.Chunk.GetIsLast() })
		move := fixture.StartCall(func() error {
			return f.CallRow(fixture.LeftRow, fixture.NewMove(fixture.FirstShardID, sourceID, targetID))
		})
		f.WaitUntil("two snapshots have been cut short", func() bool { return attemptCount.Load() >= 2 })
		membership := f.GetShard(fixture.LeftRow).Membership
		require.True(t, membership.FindNode(targetID).IsLearner)
		require.NotNil(t, membership.FindNode(sourceID))
		_, err := f.CallStore(targetID, read)
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, err)
		fixture.RequireFailure(t, pb.Failure_INVALID, f.CallRow(fixture.LeftRow, &pb.Request{Body: &pb.Request_TransferLeader{TransferLeader: &pb.TransferLeaderRequest{ToNodeId: targetID}}}))

		finishSnapshot()
		require.NoError(t, <-move)
		f.WaitUntil("the replica is destroyed", func() bool { return f.GetLocalShard(source, fixture.LeftRow) == nil })
		_, err = f.CallStore(sourceID, read)
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, err)
		f.TransferLeader(fixture.LeftRow, target)
		response, err := f.CallStore(targetID, read)
		require.NoError(t, err)
		require.Equal(t, "value", string(response.Read.Cells[0].Value))
	})
}

// Failure: the sender takes the error of a snapshot's stream for one of its disk, and stops.
func TestInterruptedSnapshotDoesNotStopItsSender(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		source, target := f.StoreNodes[0], f.AddStore()
		f.TransferLeader(fixture.LeftRow, source)
		// More than the stream's flow-control window, so that a send sees the failure.
		for index := range 24 {
			f.SetCell(fixture.LeftRow+strings.Repeat("x", index), fixture.NewIncompressibleValue(multiraft.SnapshotChunkBytes))
		}
		isFullChunk := func(m fixture.Message) bool {
			return m.To == target.Name && max(len(m.Chunk.GetData()), len(m.FileChunk.GetData())) >= multiraft.SnapshotChunkBytes
		}
		finishSnapshot, attemptCount := f.AddFilter(isFullChunk), f.CountMessages(isFullChunk)
		move := fixture.StartCall(func() error {
			return f.CallRow(fixture.LeftRow, fixture.NewMove(fixture.FirstShardID, f.GetStoreID(f.StoreNodes[1]), f.GetStoreID(target)))
		})
		f.WaitUntil("two snapshots have been cut short", func() bool { return attemptCount.Load() >= 2 })
		finishSnapshot()
		require.NoError(t, <-move)
		f.TransferLeader(fixture.LeftRow, source)
	})
}

// Failure: a delayed snapshot recreates a replica that has since been removed, under
// an ID whose votes and acknowledgements the store has forgotten.
func TestDelayedSnapshotDoesNotRecreateRemovedReplica(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		visited := f.AddStore()
		var header atomic.Pointer[pb.SnapshotHeader]
		f.AddFilter(func(m fixture.Message) bool {
			if m.To == visited.Name && m.Chunk.GetHeader() != nil {
				header.Store(m.Chunk.Header.CloneVT())
			}
			return false
		})
		f.MoveReplica(fixture.LeftRow, f.StoreNodes[0], visited)
		f.MoveReplica(fixture.LeftRow, visited, f.StoreNodes[0])
		f.WaitUntil("the replica is destroyed", func() bool { return f.GetLocalShard(visited, fixture.LeftRow) == nil })
		fixture.RestartWithDisk(visited, visited.Disk)

		raft := pb.NewRaftClient(f.DialNode(visited))
		f.WaitUntil("the snapshot is refused because of the tombstone", func() bool {
			stream, err := raft.TransferSnapshot(f.Ctx)
			if err == nil {
				_ = stream.Send(&pb.SnapshotChunk{Header: header.Load()})
				_, err = stream.Recv()
			}
			require.Error(t, err)
			return strings.Contains(err.Error(), "has been removed")
		})
		f.Workload.VerifyReplicas()
	})
}

func TestReplicaThatMissedItsRemovalIsDestroyed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		removed := f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.IsolateReplica(fixture.FirstShardID, removed.Name)
		f.MoveReplica(fixture.LeftRow, removed, f.AddStore())
		f.WaitUntil("the replica is destroyed", func() bool { return f.GetLocalShard(removed, fixture.LeftRow) == nil })
		f.Workload.VerifyReplicas()
	})
}

// Failure: a leadership confirmation waits for a voter that is then removed. The
// sole remaining voter gets no heartbeat response again, and never serves a read.
func TestSoleVoterConfirmsReadsAfterItsPeerIsRemoved(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		f.SetCell(fixture.LeftRow, "value")
		peerID := f.GetStoreID(f.AddStore())
		require.NoError(t, f.CallRow(fixture.LeftRow, fixture.NewMove(fixture.FirstShardID, 0, peerID)))
		f.AddFilter(func(m fixture.Message) bool {
			return m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgHeartbeatResp) && len(m.Raft.Context) > 0
		})
		f.WaitForMessages("a confirmation is in flight", 1, func(m fixture.Message) bool {
			return m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgHeartbeatResp) && len(m.Raft.Context) > 0
		})
		require.NoError(t, f.CallRow(fixture.LeftRow, fixture.NewMove(fixture.FirstShardID, peerID, 0)))
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

func TestLaggingReplicaCatchesUpBySnapshotAfterTruncation(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		lagging := f.StoreNodes[2]
		f.SetCell(fixture.BoundaryRow, "old")
		f.Workload.VerifyReplicas()
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		resumeEntries := f.WithholdEntries(fixture.FirstShardID, lagging)
		f.SetCell(fixture.BoundaryRow, "new")
		f.SplitShard(fixture.BoundaryRow)
		// The left shard's snapshot then needs more than one chunk.
		for index := range 8 {
			f.SetCell(fmt.Sprint("1", index), string(make([]byte, 256<<10)))
		}
		oversizedCount := f.CountMessages(func(m fixture.Message) bool { return len(m.Chunk.GetData()) > multiraft.SnapshotChunkBytes*3/2 })
		f.ResumeBySnapshot(resumeEntries, fixture.LeftRow, lagging)

		f.TransferLeader(fixture.LeftRow, lagging)
		f.TransferLeader(fixture.RightRow, lagging)
		require.Equal(t, "new", f.GetCell(fixture.BoundaryRow))
		f.Workload.VerifyReplicas()
		f.WaitUntil("both snapshots are reported", func() bool { return f.CountEvents("snapshots_installed") >= 2 })
		require.Zero(t, oversizedCount.Load(), "a snapshot chunk exceeds one batch and one cell")
	})
}

func TestSnapshotCarriesPendingStateAcrossMissedMerge(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		lagging := f.StoreNodes[2]
		right := f.SplitShard(fixture.BoundaryRow)
		// A merge waits for all replicas of the right shard.
		f.WaitUntil("the follower has applied the split", func() bool { return f.GetLocalShard(lagging, fixture.RightRow).GetId() == right.Id })
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		resumeEntries := f.WithholdEntries(fixture.FirstShardID, lagging)
		verifyPendingState := f.CreatePendingState()
		f.MergeShards(fixture.LeftRow, fixture.RightRow)
		f.ResumeBySnapshot(resumeEntries, "1", lagging)
		f.WaitUntil("the snapshot is reported", func() bool { return f.CountEvents("snapshots_installed") > 0 })
		f.TransferLeader(fixture.RightRow, lagging)
		verifyPendingState()
	})
}

func TestNewStoresTakeTheirShareOfReplicasAndLeaders(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		splitIntoShards(f)
		stopLoad := f.Workload.StartLoad()
		f.AddStore()
		f.AddStore()
		f.EnableBalancer()
		// Each store has six tenths of the load and leads two tenths, give or take one.
		f.WaitUntil("replicas and leaders are spread evenly", func() bool {
			replicaLoads, leaderLoads, totalLoad := map[uint64]float64{}, map[uint64]float64{}, 0.0
			for _, status := range f.GetStatus().Shards {
				leaderLoads[status.LeaderNodeId] += status.Report.Load
				totalLoad += status.Report.Load
				for _, member := range status.Report.Shard.Membership.Members {
					replicaLoads[member.NodeId] += status.Report.Load
				}
			}
			return !slices.ContainsFunc(f.StoreNodes, func(node *clustertest.Node) bool {
				nodeID := f.GetStoreID(node)
				return max(math.Abs(replicaLoads[nodeID]-0.6*totalLoad), math.Abs(leaderLoads[nodeID]-0.2*totalLoad)) >= 0.1*totalLoad
			})
		})
		stopLoad()
		f.WaitForVoters(f.StoreNodes...)
		f.Workload.VerifyReplicas()
	})
}

func TestDrainEmptiesStoreUnderLoad(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		drained := f.StoreNodes[0]
		splitIntoShards(f)
		f.EnableBalancer()
		stopLoad := f.Workload.StartLoad()
		require.ErrorContains(t, admin.New(f.Client).Drain(f.Ctx, drained.Name), "add a store first")
		require.ErrorContains(t, admin.New(f.Client).Drain(f.Ctx, "unknown"), "no store is named")
		f.AddStore()
		f.RetryUntilSuccess("drain", func() error { return admin.New(f.Client).Drain(f.Ctx, drained.Name) })
		drained.Stop()
		stopLoad()
		f.WaitForVoters(f.StoreNodes[1:]...)
		f.Workload.VerifyReplicas()
	})
}

func TestReplicasOfDeadStoreAreRebuilt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{DeadStoreTimeout: time.Second})
		dead := f.StoreNodes[0]
		f.SplitShard(fixture.BoundaryRow)
		f.Workload.VerifyReplicas()
		stopLoad := f.Workload.StartLoad()
		f.AddStore()
		dead.Stop()
		f.EnableBalancer()
		f.WaitForVoters(f.StoreNodes[1:]...)
		stopLoad()
		f.Workload.VerifyReplicas()

		// The store returns with replicas that have been replaced, and deletes them.
		f.AddFilter(func(m fixture.Message) bool { return m.Request.GetMove() != nil })
		dead.Start()
		f.WaitUntil("the stale replicas are destroyed", func() bool {
			return f.GetLocalShard(dead, fixture.LeftRow) == nil && f.GetLocalShard(dead, fixture.RightRow) == nil
		})
		f.Workload.VerifyData()
	})
}

// After an upgrade, a replica that restarts while the last leader is down cannot know that its disk is
// current. It waits for that peer until the operator declares it lost.
func TestDeclareLostReleasesRestartedReplicaAndRebuilds(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{}, fixture.ReportIncompleteRecords())
		lost, restarted := f.StoreNodes[0], f.StoreNodes[1]
		f.Workload.VerifyReplicas()
		require.ErrorContains(t, admin.New(f.Client).DeclareLost(f.Ctx, lost.Name), "is running")
		f.TransferLeader(fixture.LeftRow, lost)
		lost.Stop()
		restarted.Stop()
		f.MarkCrashed(restarted.Name)
		participationCount := f.CountMessages(func(m fixture.Message) bool { return m.From == restarted.Name && m.Raft != nil && !m.IsRecovery() })
		fixture.RestartWithDisk(restarted, restarted.Disk)
		f.WaitForMessages("the remaining replica has campaigned", 2, func(m fixture.Message) bool { return m.To == restarted.Name && m.HasType(raftpb.MsgPreVote) })
		require.Zero(t, participationCount.Load())

		f.RetryUntilSuccess("declare the store lost", func() error { return admin.New(f.Client).DeclareLost(f.Ctx, lost.Name) })
		f.Workload.VerifyData()
		f.AddStore()
		f.EnableBalancer()
		f.WaitForVoters(f.StoreNodes[1:]...)
		f.Workload.VerifyReplicas()
	})
}
