package sharding

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func isSplitCommand(command *pb.Command) bool { return command.GetSplit() != nil }

func TestSplitCarriesPendingState(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		verifyPendingState := f.CreatePendingState()
		require.Equal(t, fixture.EncodeRow(fixture.BoundaryRow), f.SplitShard(fixture.BoundaryRow).Start)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.TransferLeader(fixture.RightRow, f.StoreNodes[1])
		verifyPendingState()
	})
}

func TestShardsSplitAndMergeUnderLoad(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const splitBytes = 32 << 10
		f := fixture.Start(t, clustertest.Options{SplitBytes: splitBytes, MergeDelay: time.Millisecond})
		f.Workload.ValueBytes = 1 << 10
		stopLoad, stopSplits := f.Workload.StartLoad(), f.StartSizeSplits(splitBytes)
		f.WaitUntil("there are eight shards", func() bool { return len(f.GetStatus().Shards) >= 8 })
		stopSplits()
		f.EnableBalancer()
		f.WaitUntil("the loaded shards have merged", func() bool { return len(f.GetStatus().Shards) <= 5 })
		stopLoad()
		f.Workload.VerifyReplicas()
	})
}

func TestShardSplitsByLoadWithinTheHotRows(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{SplitLoad: 100_000})
		keys := make([]client.Key, 2000)
		for index := range keys {
			keys[index] = client.Key{Table: fixture.TableName, Row: fmt.Sprintf("5%04d", index), Column: fixture.PlainColumn}
		}
		verifyPendingState := f.CreatePendingState()
		f.EnableBalancer()
		f.WaitUntil("the shard has split", func() bool {
			_, _ = f.Client.View(f.Ctx, 0, func(reader client.Reader) error {
				_, err := reader.BatchGet(f.Ctx, keys)
				return err
			})
			return len(f.GetStatus().Shards) > 1
		})
		boundary := string(f.GetShard(fixture.LeftRow).End)
		require.Greater(t, boundary, string(fixture.EncodeRow(keys[0].Row)))
		require.Less(t, boundary, string(fixture.EncodeRow(keys[len(keys)-1].Row)))
		verifyPendingState()
	})
}

// Failure: the right shard of a split takes a write while the parent's leader has
// yet to apply the split, and that leader then serves the row's old value.
func TestSlowParentLeaderServesNoRowOfItsChild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		slow := f.StoreNodes[0]
		disk, slowID := f.AttachDiskFault(slow), f.GetStoreID(slow)
		f.TransferLeader(fixture.RightRow, slow)
		f.SetCell(fixture.RightRow, "old")

		// The followers commit the split. The leader applies it only after its own fsync.
		_, unblock := disk.BlockOperations(fixture.IsLogSync)
		f.HideFromClient(slow)
		f.AddFilter(func(m fixture.Message) bool {
			return m.Raft.GetGroupId() > fixture.FirstShardID && m.InvolvesNode(slow.Name)
		})
		split := fixture.StartCall(func() error {
			_, err := f.Router.CallStore(f.Ctx, slowID, fixture.NewSplit(fixture.BoundaryRow))
			return err
		})
		f.WaitUntil("a follower has applied the split", func() bool { return f.GetLocalShard(f.StoreNodes[1], fixture.RightRow).GetId() > fixture.FirstShardID })
		f.SetCell(fixture.RightRow, "new")

		read := fixture.NewRead(fixture.RightRow, f.AllocateTimestamp())
		result := fixture.StartCall(func() error {
			_, err := f.CallStore(slowID, read)
			return err
		})
		f.WaitForHeartbeats(fixture.FirstShardID, slow)
		unblock()
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, <-result)
		require.NoError(t, <-split)
	})
}

// Failure: a lock that is proposed before a split applies after it, in the left
// shard. The owner believes that it holds a row that the right shard gives to others.
func TestWriteProposedBeforeSplitIsRefusedAfterIt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		leader := f.StoreNodes[0]
		leaderID := f.GetStoreID(leader)
		f.TransferLeader(fixture.RightRow, leader)
		prewrite := fixture.NewPrewrite(fixture.RightRow, fixture.RightRow, f.AllocateTimestamp())

		splitCount := f.CountMessages(func(m fixture.Message) bool { return m.HasCommand(isSplitCommand) })
		lockCount := f.CountMessages(func(m fixture.Message) bool {
			return m.HasCommand(func(command *pb.Command) bool { return len(command.GetLocking().GetLocks()) > 0 })
		})
		resumeCommits := f.AddFilter(func(m fixture.Message) bool { return m.HasType(raftpb.MsgAppResp) })
		split := fixture.StartCall(func() error { return f.CallRow(fixture.BoundaryRow, fixture.NewSplit(fixture.BoundaryRow)) })
		f.WaitUntil("the split is in the log", func() bool { return splitCount.Load() > 0 })
		result := fixture.StartCall(func() error {
			_, err := f.CallStore(leaderID, prewrite)
			return err
		})
		f.WaitUntil("the lock is in the log", func() bool { return lockCount.Load() > 0 })
		resumeCommits()

		require.NoError(t, <-split)
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, <-result)
		f.Workload.VerifyReplicas()
	})
}

// Failure: a snapshot of the right shard is installed beside a parent that has yet
// to apply the split, and the parent's older entries then overwrite its rows.
func TestChildSnapshotIsRefusedUntilParentAppliesSplit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		lagging := f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		reconnect := f.IsolateReplica(fixture.FirstShardID, lagging.Name)
		offerCount := f.CountMessages(func(m fixture.Message) bool { return m.Chunk.GetHeader() != nil })
		transferCount := f.CountMessages(func(m fixture.Message) bool { return m.Chunk.GetIsLast() })
		f.Workload.CommitTransactions(5)
		f.SplitShard(fixture.BoundaryRow)
		f.Workload.CommitTransactions(5)

		f.WaitUntil("the snapshot has been offered twice", func() bool { return offerCount.Load() >= 2 || transferCount.Load() > 0 })
		require.Zero(t, transferCount.Load())
		require.True(t, f.GetLocalShard(lagging, fixture.LeftRow).ContainsRow(fixture.EncodeRow(fixture.RightRow)))
		reconnect()
		f.Workload.VerifyReplicas()
	})
}

// splitWithLaggingFollowers splits on the first store. The second skips the split by a snapshot
// of the left shard. The third stores the split, and never learns from Raft that it is
// committed. The right shard makes no progress until resumeRight.
func splitWithLaggingFollowers(f *fixture.Fixture) (showCommits, resumeRight func()) {
	leader, first, second := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
	f.TransferLeader(fixture.LeftRow, leader)
	f.SetCell(fixture.RightRow, "before the split")
	resumeFirst := f.WithholdEntries(fixture.FirstShardID, first)

	resumeRight = f.AddFilter(func(m fixture.Message) bool {
		return m.Raft.GetGroupId() > fixture.FirstShardID || m.Chunk.GetHeader().GetGroupId() > fixture.FirstShardID
	})
	var splitIndex atomic.Uint64
	showCommits = f.AddFilter(func(m fixture.Message) bool {
		if m.IsInGroup(fixture.FirstShardID) && m.To == second.Name {
			if m.HasCommand(isSplitCommand) {
				splitIndex.CompareAndSwap(0, m.Raft.Entries[len(m.Raft.Entries)-1].Index)
			}
			if index := splitIndex.Load(); index != 0 {
				m.Raft.Commit = min(m.Raft.Commit, index-1)
			}
		}
		return false
	})
	_, err := f.CallStore(f.GetStoreID(leader), fixture.NewSplit(fixture.BoundaryRow))
	require.NoError(f.T, err)
	f.ResumeBySnapshot(resumeFirst, fixture.LeftRow, first)
	f.WaitUntil("the first follower has a snapshot", func() bool { return hasSplit(f, first) })
	require.Nil(f.T, f.GetLocalShard(first, fixture.RightRow))
	return showCommits, resumeRight
}

func hasSplit(f *fixture.Fixture, node *clustertest.Node) bool {
	return bytes.Equal(f.GetLocalShard(node, fixture.LeftRow).GetEnd(), fixture.EncodeRow(fixture.BoundaryRow))
}

// Failure: two replicas skip a split by installing later snapshots of the left shard. The
// right shard then exists on one store: it elects no leader, and is lost with that disk.
func TestRightShardRecoversWhenMajoritySkipsSplit(t *testing.T) {
	t.Parallel()
	for _, losesLeaderDisk := range []bool{false, true} {
		t.Run(fmt.Sprint("losesLeaderDisk=", losesLeaderDisk), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
				leader, second := f.StoreNodes[0], f.StoreNodes[2]
				showCommits, resumeRight := splitWithLaggingFollowers(f)
				f.ResumeBySnapshot(f.WithholdEntries(fixture.FirstShardID, second), fixture.LeftRow, second)
				f.WaitUntil("the second follower has a snapshot", func() bool { return hasSplit(f, second) })
				if losesLeaderDisk {
					fixture.RestartWithDisk(leader, vfs.NewCrashableMem())
					f.EnableBalancer()
				}
				showCommits()
				resumeRight()

				require.Equal(t, "before the split", f.GetCell(fixture.RightRow))
				if losesLeaderDisk {
					f.WaitForVoters(f.StoreNodes...)
				}
				f.Workload.VerifyReplicas()
			})
		})
	}
}

// Failure: the left shard removes the follower that has not applied the split, or replaces the
// record of that split. The follower then drops one of the right shard's two copies.
func TestLeftShardIsUnchangedUntilRightShardHasQuorum(t *testing.T) {
	t.Parallel()
	for name, newRequest := range map[string]func(*fixture.Fixture) *pb.Request{
		"removal": func(f *fixture.Fixture) *pb.Request {
			return fixture.NewMove(fixture.FirstShardID, f.GetStoreID(f.StoreNodes[2]), 0)
		},
		"split": func(*fixture.Fixture) *pb.Request { return fixture.NewSplit(fixture.LeftRow) },
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
				showCommits, resumeRight := splitWithLaggingFollowers(f)
				expected, request := f.GetShard(fixture.LeftRow), fixture.NewRowRequest(fixture.LeftRow, newRequest(f))
				ctx, cancel := context.WithTimeout(f.Ctx, 20*time.Second)
				defer cancel()
				_, err := f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), request)
				require.Error(t, err)
				require.True(t, expected.EqualVT(f.GetShard(fixture.LeftRow)))

				showCommits()
				resumeRight()
				f.RetryUntilSuccess(name, func() error { return f.CallRow(fixture.LeftRow, newRequest(f)) })
				require.Equal(t, "before the split", f.GetCell(fixture.RightRow))
			})
		})
	}
}
