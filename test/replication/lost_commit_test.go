package replication

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// The engine names a lock record that only the log held, and the log has lost its end.
func TestReplicaWhoseLogLostLockRecordIsRebuilt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		store := f.StoreNodes[2]
		f.splitShard("2")
		f.splitShard("3")
		f.transferLeader("1", f.StoreNodes[0])
		startTimestamp := f.allocateTimestamp()
		letLockExpire := f.addFilter(func(m message) bool {
			if decide := m.request.GetDecide(); decide.GetStartTimestamp() == startTimestamp {
				decide.Action = pb.DecideRequest_KEEP_ALIVE
			}
			return false
		})
		require.NoError(t, f.callRow("1", newPrewrite("1", "1", startTimestamp)))
		// A new leader drains its write buffer, and a merge flushes the engine.
		f.transferLeader("1", store)
		f.mergeShards("2", "3")
		disk := store.CopyDisk()
		paths := listFiles(t, disk, logDirectory, ".log")
		path := paths[len(paths)-1]
		content := readFile(t, disk, path)
		offset := bytes.Index(content, []byte("prewritten"))
		require.Positive(t, offset)
		overwriteFile(t, disk, path, offset, make([]byte, len(content)-offset))
		restartWithDisk(store, disk)
		f.waitUntil("the replica is rebuilt", func() bool {
			require.False(t, store.HasExited())
			return f.getLocalShard(store, "1") != nil
		})
		letLockExpire()
		f.workload.verifyReplicas()
	})
}

// Of two voters, the one being removed wins an election, commits its own removal and
// destroys itself. The other never receives that commit index.
func TestSoleVoterLearnsThatItsPeerCommittedItsOwnRemoval(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		f.setCell(leftRow, "value")
		remaining, removed := f.StoreNodes[0], f.AddStore()
		f.addVoter(removed)
		f.transferLeader(leftRow, remaining)
		f.setCell(leftRow, "value")
		var removalIndex, removalTerm atomic.Uint64
		reconnect := f.addFilter(func(m message) bool {
			if !m.isInGroup(firstShardID) {
				return false
			}
			for _, entry := range m.raft.Entries {
				if entry.Type != 0 && removalIndex.CompareAndSwap(0, entry.Index) {
					removalTerm.Store(m.raft.Term)
				}
			}
			if removalIndex.Load() == 0 {
				return false
			}
			if m.from == remaining.Name {
				return m.hasType(raftpb.MsgPreVote)
			}
			return m.raft.Term == removalTerm.Load() || m.raft.Commit >= removalIndex.Load()
		})
		remainingID, request := f.getStoreID(remaining), newMove(firstShardID, f.getStoreID(removed), 0)
		f.startTask(func(context.Context) { _, _ = f.callStore(remainingID, request) })
		f.waitUntil("the replica is destroyed", func() bool { return f.getLocalShard(removed, leftRow) == nil })
		reconnect()
		f.enableBalancer()
		require.Equal(t, "value", f.getCell(leftRow))
	})
}

// Of four voters, only the leader and the one that it removes learn that the removal is
// committed. That one destroys itself, and the leader is lost. The other two are a quorum
// only of the new membership.
func TestSurvivorsLearnOfRemovalThatLostLeaderCommitted(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		leader, removed := f.StoreNodes[0], f.StoreNodes[1]
		f.addVoter(f.AddStore())
		f.transferLeader(leftRow, leader)
		f.setCell(leftRow, "value")
		var removalIndex atomic.Uint64
		f.addFilter(func(m message) bool {
			if m.from != leader.Name || !m.isInGroup(firstShardID) {
				return false
			}
			for _, entry := range m.raft.Entries {
				if entry.Type != 0 {
					removalIndex.CompareAndSwap(0, entry.Index)
				}
			}
			return removalIndex.Load() != 0 && m.to != removed.Name && m.raft.Commit >= removalIndex.Load()
		})
		leaderID, request := f.getStoreID(leader), newMove(firstShardID, f.getStoreID(removed), 0)
		f.startTask(func(context.Context) { _, _ = f.callStore(leaderID, request) })
		f.waitUntil("the replica is destroyed", func() bool { return f.getLocalShard(removed, leftRow) == nil })
		leader.Stop()
		require.Equal(t, "value", f.getCell(leftRow))
	})
}
