package rollback

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// The engine names a lock record that only the log held, and the log has lost its end.
func TestReplicaWhoseLogLostLockRecordIsRebuilt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		store := f.StoreNodes[2]
		f.SplitShard("2")
		f.SplitShard("3")
		f.TransferLeader("1", f.StoreNodes[0])
		startTimestamp := f.AllocateTimestamp()
		letLockExpire := f.AddFilter(func(m fixture.Message) bool {
			if decide := m.Request.GetDecide(); decide.GetStartTimestamp() == startTimestamp {
				decide.Action = pb.DecideRequest_KEEP_ALIVE
			}
			return false
		})
		require.NoError(t, f.CallRow("1", fixture.NewPrewrite("1", "1", startTimestamp)))
		// A new leader drains its write buffer, and a merge flushes the engine.
		f.TransferLeader("1", store)
		f.MergeShards("2", "3")
		disk := store.CopyDisk()
		paths := fixture.ListFiles(t, disk, fixture.LogDirectory, ".log")
		path := paths[len(paths)-1]
		content := fixture.ReadFile(t, disk, path)
		offset := bytes.Index(content, []byte("prewritten"))
		require.Positive(t, offset)
		fixture.OverwriteFile(t, disk, path, offset, make([]byte, len(content)-offset))
		fixture.RestartWithDisk(store, disk)
		f.WaitUntil("the replica is rebuilt", func() bool {
			require.False(t, store.HasExited())
			return f.GetLocalShard(store, "1") != nil
		})
		letLockExpire()
		f.Workload.VerifyReplicas()
	})
}

// Of two voters, the one being removed wins an election, commits its own removal and
// destroys itself. The other never receives that commit index.
func TestSoleVoterLearnsThatItsPeerCommittedItsOwnRemoval(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		f.SetCell(fixture.LeftRow, "value")
		remaining, removed := f.StoreNodes[0], f.AddStore()
		f.AddVoter(removed)
		f.TransferLeader(fixture.LeftRow, remaining)
		f.SetCell(fixture.LeftRow, "value")
		var removalIndex, removalTerm atomic.Uint64
		reconnect := f.AddFilter(func(m fixture.Message) bool {
			if !m.IsInGroup(fixture.FirstShardID) {
				return false
			}
			for _, entry := range m.Raft.Entries {
				if entry.Type != 0 && removalIndex.CompareAndSwap(0, entry.Index) {
					removalTerm.Store(m.Raft.Term)
				}
			}
			if removalIndex.Load() == 0 {
				return false
			}
			if m.From == remaining.Name {
				return m.HasType(raftpb.MsgPreVote)
			}
			return m.Raft.Term == removalTerm.Load() || m.Raft.Commit >= removalIndex.Load()
		})
		remainingID, request := f.GetStoreID(remaining), fixture.NewMove(fixture.FirstShardID, f.GetStoreID(removed), 0)
		f.StartTask(func(context.Context) { _, _ = f.CallStore(remainingID, request) })
		f.WaitUntil("the replica is destroyed", func() bool { return f.GetLocalShard(removed, fixture.LeftRow) == nil })
		reconnect()
		f.EnableBalancer()
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

// Of four voters, only the leader and the one that it removes learn that the removal is
// committed. That one destroys itself, and the leader is lost. The other two are a quorum
// only of the new membership.
func TestSurvivorsLearnOfRemovalThatLostLeaderCommitted(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		leader, removed := f.StoreNodes[0], f.StoreNodes[1]
		f.AddVoter(f.AddStore())
		f.TransferLeader(fixture.LeftRow, leader)
		f.SetCell(fixture.LeftRow, "value")
		var removalIndex atomic.Uint64
		f.AddFilter(func(m fixture.Message) bool {
			if m.From != leader.Name || !m.IsInGroup(fixture.FirstShardID) {
				return false
			}
			for _, entry := range m.Raft.Entries {
				if entry.Type != 0 {
					removalIndex.CompareAndSwap(0, entry.Index)
				}
			}
			return removalIndex.Load() != 0 && m.To != removed.Name && m.Raft.Commit >= removalIndex.Load()
		})
		leaderID, request := f.GetStoreID(leader), fixture.NewMove(fixture.FirstShardID, f.GetStoreID(removed), 0)
		f.StartTask(func(context.Context) { _, _ = f.CallStore(leaderID, request) })
		f.WaitUntil("the replica is destroyed", func() bool { return f.GetLocalShard(removed, fixture.LeftRow) == nil })
		leader.Stop()
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}
