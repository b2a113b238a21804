package replication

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
	"github.com/cutwater/cutwater/test/faults/operator"
)

func isSplitCommand(command *pb.Command) bool { return command.GetSplit() != nil }

func (f *fixture) startSizeSplits(maxBytes int64) (stop func()) {
	return f.startTask(func(ctx context.Context) { (&operator.Operator{Router: f.router}).SplitLargeShards(ctx, maxBytes) })
}

func TestSplitCarriesPendingState(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		verifyPendingState := f.createPendingState()
		require.Equal(t, encodeRow(boundaryRow), f.splitShard(boundaryRow).Start)
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.transferLeader(rightRow, f.StoreNodes[1])
		verifyPendingState()
	})
}

func TestShardsSplitAndMergeUnderLoad(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const splitBytes = 32 << 10
		f := startFixture(t, clustertest.Options{SplitBytes: splitBytes, MergeDelay: time.Millisecond})
		f.workload.valueBytes = 1 << 10
		stopLoad, stopSplits := f.workload.startLoad(), f.startSizeSplits(splitBytes)
		f.waitUntil("there are eight shards", func() bool { return len(f.getStatus().Shards) >= 8 })
		stopSplits()
		f.enableBalancer()
		f.waitUntil("the loaded shards have merged", func() bool { return len(f.getStatus().Shards) <= 5 })
		stopLoad()
		f.workload.verifyReplicas()
	})
}

func TestShardSplitsByLoadWithinTheHotRows(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{SplitLoad: 100_000})
		keys := make([]client.Key, 2000)
		for index := range keys {
			keys[index] = client.Key{Table: tableName, Row: fmt.Sprintf("5%04d", index), Column: plainColumn}
		}
		verifyPendingState := f.createPendingState()
		f.enableBalancer()
		f.waitUntil("the shard has split", func() bool {
			_, _ = f.client.View(f.ctx, 0, func(reader client.Reader) error {
				_, err := reader.BatchGet(f.ctx, keys)
				return err
			})
			return len(f.getStatus().Shards) > 1
		})
		boundary := string(f.getShard(leftRow).End)
		require.Greater(t, boundary, string(encodeRow(keys[0].Row)))
		require.Less(t, boundary, string(encodeRow(keys[len(keys)-1].Row)))
		verifyPendingState()
	})
}

// Failure: the right shard of a split takes a write while the parent's leader has
// yet to apply the split, and that leader then serves the row's old value.
func TestSlowParentLeaderServesNoRowOfItsChild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		slow := f.StoreNodes[0]
		disk, slowID := f.attachDiskFault(slow), f.getStoreID(slow)
		f.transferLeader(rightRow, slow)
		f.setCell(rightRow, "old")

		// The followers commit the split. The leader applies it only after its own fsync.
		_, unblock := disk.blockOperations(isLogSync)
		f.hideFromClient(slow)
		f.addFilter(func(m message) bool { return m.raft.GetGroupId() > firstShardID && m.involvesNode(slow.Name) })
		split := startCall(func() error {
			_, err := f.router.CallStore(f.ctx, slowID, newSplit(boundaryRow))
			return err
		})
		f.waitUntil("a follower has applied the split", func() bool { return f.getLocalShard(f.StoreNodes[1], rightRow).GetId() > firstShardID })
		f.setCell(rightRow, "new")

		read := newRead(rightRow, f.allocateTimestamp())
		result := startCall(func() error {
			_, err := f.callStore(slowID, read)
			return err
		})
		f.waitForHeartbeats(firstShardID, slow)
		unblock()
		requireFailure(t, pb.Failure_WRONG_STORE, <-result)
		require.NoError(t, <-split)
	})
}

// Failure: a lock that is proposed before a split applies after it, in the left
// shard. The owner believes that it holds a row that the right shard gives to others.
func TestWriteProposedBeforeSplitIsRefusedAfterIt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		leader := f.StoreNodes[0]
		leaderID := f.getStoreID(leader)
		f.transferLeader(rightRow, leader)
		prewrite := newPrewrite(rightRow, rightRow, f.allocateTimestamp())

		splitCount := f.countMessages(func(m message) bool { return m.hasCommand(isSplitCommand) })
		lockCount := f.countMessages(func(m message) bool {
			return m.hasCommand(func(command *pb.Command) bool { return len(command.GetLocking().GetLocks()) > 0 })
		})
		resumeCommits := f.addFilter(func(m message) bool { return m.hasType(raftpb.MsgAppResp) })
		split := startCall(func() error { return f.callRow(boundaryRow, newSplit(boundaryRow)) })
		f.waitUntil("the split is in the log", func() bool { return splitCount.Load() > 0 })
		result := startCall(func() error {
			_, err := f.callStore(leaderID, prewrite)
			return err
		})
		f.waitUntil("the lock is in the log", func() bool { return lockCount.Load() > 0 })
		resumeCommits()

		require.NoError(t, <-split)
		requireFailure(t, pb.Failure_WRONG_STORE, <-result)
		f.workload.verifyReplicas()
	})
}

// Failure: a snapshot of the right shard is installed beside a parent that has yet
// to apply the split, and the parent's older entries then overwrite its rows.
func TestChildSnapshotIsRefusedUntilParentAppliesSplit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		lagging := f.StoreNodes[2]
		f.transferLeader(leftRow, f.StoreNodes[0])
		reconnect := f.isolateReplica(firstShardID, lagging.Name)
		offerCount := f.countMessages(func(m message) bool { return m.chunk.GetHeader() != nil })
		transferCount := f.countMessages(func(m message) bool { return m.chunk.GetIsLast() })
		f.workload.commitTransactions(5)
		f.splitShard(boundaryRow)
		f.workload.commitTransactions(5)

		f.waitUntil("the snapshot has been offered twice", func() bool { return offerCount.Load() >= 2 || transferCount.Load() > 0 })
		require.Zero(t, transferCount.Load())
		require.True(t, f.getLocalShard(lagging, leftRow).ContainsRow(encodeRow(rightRow)))
		reconnect()
		f.workload.verifyReplicas()
	})
}

// splitWithLaggingFollowers splits on the first store. The second skips the split by a snapshot
// of the left shard. The third stores the split, and never learns from Raft that it is
// committed. The right shard makes no progress until resumeRight.
func (f *fixture) splitWithLaggingFollowers() (showCommits, resumeRight func()) {
	leader, first, second := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
	f.transferLeader(leftRow, leader)
	f.setCell(rightRow, "before the split")
	resumeFirst := f.withholdEntries(firstShardID, first)

	resumeRight = f.addFilter(func(m message) bool {
		return m.raft.GetGroupId() > firstShardID || m.chunk.GetHeader().GetGroupId() > firstShardID
	})
	var splitIndex atomic.Uint64
	showCommits = f.addFilter(func(m message) bool {
		if m.isInGroup(firstShardID) && m.to == second.Name {
			if m.hasCommand(isSplitCommand) {
				splitIndex.CompareAndSwap(0, m.raft.Entries[len(m.raft.Entries)-1].Index)
			}
			if index := splitIndex.Load(); index != 0 {
				m.raft.Commit = min(m.raft.Commit, index-1)
			}
		}
		return false
	})
	_, err := f.callStore(f.getStoreID(leader), newSplit(boundaryRow))
	require.NoError(f.t, err)
	f.resumeBySnapshot(resumeFirst, leftRow, first)
	f.waitUntil("the first follower has a snapshot", func() bool { return f.hasSplit(first) })
	require.Nil(f.t, f.getLocalShard(first, rightRow))
	return showCommits, resumeRight
}

func (f *fixture) hasSplit(node *clustertest.Node) bool {
	return bytes.Equal(f.getLocalShard(node, leftRow).GetEnd(), encodeRow(boundaryRow))
}

// Failure: two replicas skip a split by installing later snapshots of the left shard. The
// right shard then exists on one store: it elects no leader, and is lost with that disk.
func TestRightShardRecoversWhenMajoritySkipsSplit(t *testing.T) {
	t.Parallel()
	for _, losesLeaderDisk := range []bool{false, true} {
		t.Run(fmt.Sprint("losesLeaderDisk=", losesLeaderDisk), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
				leader, second := f.StoreNodes[0], f.StoreNodes[2]
				showCommits, resumeRight := f.splitWithLaggingFollowers()
				f.resumeBySnapshot(f.withholdEntries(firstShardID, second), leftRow, second)
				f.waitUntil("the second follower has a snapshot", func() bool { return f.hasSplit(second) })
				if losesLeaderDisk {
					restartWithDisk(leader, vfs.NewCrashableMem())
					f.enableBalancer()
				}
				showCommits()
				resumeRight()

				require.Equal(t, "before the split", f.getCell(rightRow))
				if losesLeaderDisk {
					f.waitForVoters(f.StoreNodes...)
				}
				f.workload.verifyReplicas()
			})
		})
	}
}

// Failure: the left shard removes the follower that has not applied the split, or replaces the
// record of that split. The follower then drops one of the right shard's two copies.
func TestLeftShardIsUnchangedUntilRightShardHasQuorum(t *testing.T) {
	t.Parallel()
	for name, newRequest := range map[string]func(*fixture) *pb.Request{
		"removal": func(f *fixture) *pb.Request { return newMove(firstShardID, f.getStoreID(f.StoreNodes[2]), 0) },
		"split":   func(*fixture) *pb.Request { return newSplit(leftRow) },
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
				showCommits, resumeRight := f.splitWithLaggingFollowers()
				expected, request := f.getShard(leftRow), newRowRequest(leftRow, newRequest(f))
				ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
				defer cancel()
				_, err := f.router.CallRow(ctx, encodeRow(leftRow), request)
				require.Error(t, err)
				require.True(t, expected.EqualVT(f.getShard(leftRow)))

				showCommits()
				resumeRight()
				f.retryUntilSuccess(name, func() error { return f.callRow(leftRow, newRequest(f)) })
				require.Equal(t, "before the split", f.getCell(rightRow))
			})
		})
	}
}
