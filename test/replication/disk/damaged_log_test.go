package disk

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// damageLogEntry changes a byte of markerValue in the log of a stopped store.
func damageLogEntry(t *testing.T, store *clustertest.Node) {
	for _, path := range fixture.ListFiles(t, store.Disk, fixture.LogDirectory, ".log") {
		if offset := bytes.Index(fixture.ReadFile(t, store.Disk, path), []byte(markerValue)); offset > 0 {
			fixture.OverwriteFile(t, store.Disk, path, offset, []byte("M"))
			return
		}
	}
	require.Fail(t, "no segment has the entry")
}

// stopWithDamagedLogs damages a committed entry in the log of each of stores.
func stopWithDamagedLogs(f *fixture.Fixture, stores ...*clustertest.Node) {
	f.SetCell(fixture.LeftRow, markerValue)
	f.Workload.VerifyReplicas()
	f.CutPower(rand.New(rand.NewPCG(1, 0)), stores...)
	for _, store := range stores {
		damageLogEntry(f.T, store)
	}
}

func requireRecoveredStore(f *fixture.Fixture, store *clustertest.Node) {
	f.T.Helper()
	time.Sleep(30 * time.Second)
	require.False(f.T, store.HasExited())
	f.TransferLeader(fixture.LeftRow, store)
	require.Equal(f.T, markerValue, f.GetCell(fixture.LeftRow))
	f.Workload.VerifyData()
	f.Workload.VerifyReplicas()
}

func requireExitWithUnchangedLog(f *fixture.Fixture, stores ...*clustertest.Node) {
	f.T.Helper()
	readSegments := func() (segments [][]byte) {
		for _, store := range stores {
			for _, path := range slices.Sorted(slices.Values(fixture.ListFiles(f.T, store.Disk, fixture.LogDirectory, ".log"))) {
				segments = append(segments, fixture.ReadFile(f.T, store.Disk, path))
			}
		}
		return segments
	}
	segments := readSegments()
	fixture.StartNodes(stores)
	time.Sleep(30 * time.Second)
	for _, store := range stores {
		require.ErrorIs(f.T, f.WaitForExit(store), raftlog.ErrCorrupted)
	}
	require.True(f.T, slices.EqualFunc(segments, readSegments(), bytes.Equal))
}

func TestStoreStartsWithDamagedLogEntryThatItsPeersHave(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		store := f.StoreNodes[2]
		f.SplitShard(fixture.BoundaryRow)
		f.TransferLeader(fixture.LeftRow, store)
		f.Workload.CommitTransactions(5)
		stopWithDamagedLogs(f, store)
		store.Start()
		requireRecoveredStore(f, store)
	})
}

func TestCorruptLogStopsStoreAtStartWhilePeerIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		peer, store := f.StoreNodes[1], f.StoreNodes[2]
		stopWithDamagedLogs(f, store)
		peer.Stop()
		requireExitWithUnchangedLog(f, store)
		peer.Start()
		require.Equal(t, markerValue, f.GetCell(fixture.LeftRow))
		f.Workload.VerifyData()
		store.Start()
		requireRecoveredStore(f, store)
	})
}

func TestCorruptLogIsKeptWhileSecondShardLacksQuorum(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		peer, store := f.StoreNodes[1], f.StoreNodes[2]
		f.SplitShard(fixture.BoundaryRow)
		rightShardID := f.GetShard(fixture.RightRow).Id
		stopWithDamagedLogs(f, store)
		f.IsolateReplica(rightShardID, peer.Name)
		f.SetCell(fixture.LeftRow, markerValue)
		requireExitWithUnchangedLog(f, store)
	})
}

// The registry cannot show this loss, since the store is no holder of the last commit.
func TestDeletionOfLogIsRecordedAsLostWrites(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		store := f.StoreNodes[2]
		stopWithDamagedLogs(f, store)
		f.SetCell(fixture.RightRow, "later")
		reconnect := f.IsolateReplica(fixture.FirstShardID, store.Name)
		store.Start()
		time.Sleep(30 * time.Second)
		_, err := store.Disk.Stat(fixture.LostWritesPath)
		require.NoError(t, err)
		reconnect()
		requireRecoveredStore(f, store)
	})
}

func TestCorruptLogsOfMajorityAreKept(t *testing.T) {
	for name, storeCount := range map[string]int{"one_of_one": 1, "two_of_three": 3} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: storeCount})
				majority := f.StoreNodes[storeCount/2:]
				stopWithDamagedLogs(f, majority...)
				requireExitWithUnchangedLog(f, majority...)
			})
		})
	}
}

// The store has acknowledged a commit that its peer lacks, since that returns on an old disk.
func TestStoreWithReplacedLogElectsNoOutdatedPeer(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		leader, peer, store := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		f.WaitForVoters(f.StoreNodes...)
		f.TransferLeader(fixture.LeftRow, leader)
		oldDisk := f.CopyCurrentDisk(peer)
		stopWithDamagedLogs(f, store)
		reconnect := f.IsolateReplica(fixture.FirstShardID, store.Name)
		store.Start()
		time.Sleep(30 * time.Second)
		require.False(t, store.HasExited())

		leader.Kill()
		fixture.RestartWithDisk(peer, oldDisk)
		appendCount := f.CountMessages(func(m fixture.Message) bool { return m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgApp) })
		reconnect()
		require.Error(t, f.ReadWithTimeout(fixture.LeftRow, 30*time.Second))
		require.Zero(t, appendCount.Load())
		leader.Start()
		requireRecoveredStore(f, store)
	})
}

// A start reads only the last few segments, so the store finds the damage when it sends the entry to a follower.
func TestLogWithDamageInOldSegmentIsReplacedAtNextStart(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		current, lagging, store := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		f.WaitForVoters(f.StoreNodes...)
		f.Workload.VerifyReplicas()
		lagging.Stop()
		f.SetCell(fixture.LeftRow, markerValue)
		for range 16 {
			f.SetCell(fixture.RightRow, fixture.NewIncompressibleValue(1<<20))
		}
		current.Kill()
		store.Kill()
		damageLogEntry(t, store)
		lagging.Start()
		// Without a quorum of other stores, the second start keeps the log too.
		for range 2 {
			store.Start()
			time.Sleep(30 * time.Second)
			err := f.WaitForExit(store)
			require.ErrorIs(t, err, raftlog.ErrCorrupted)
			require.NotContains(t, err.Error(), "open the Raft log")
		}
		fixture.StartNodes([]*clustertest.Node{current, store})
		requireRecoveredStore(f, store)
		for _, path := range fixture.ListFiles(t, store.Disk, fixture.LogDirectory, ".log") {
			require.False(t, bytes.Contains(fixture.ReadFile(t, store.Disk, path), []byte("M"+markerValue[1:])), path)
		}
		for _, path := range []string{"/data/VERIFY_LOG", fixture.LostWritesPath} {
			_, err := store.Disk.Stat(path)
			require.ErrorIs(t, err, fs.ErrNotExist, path)
		}
	})
}

// Failure: the damaged log stops the recovery, or its store's checkpoint replaces the later commits.
func TestRecoveryContinuesWithDamagedLog(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		store := f.StoreNodes[2]
		stopWithDamagedLogs(f, store)
		plan := f.Recover(f.StoreNodes...)
		require.Contains(t, fmt.Sprint(plan.Stores), "raft log is corrupted")
		require.True(t, plan.Shards[0].HasQuorum)
		f.TransferLeader(fixture.LeftRow, store)
		require.Equal(t, markerValue, f.GetCell(fixture.LeftRow))
	})
}

func TestStoreStartsWithDamagedCatalog(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		store := f.StoreNodes[2]
		f.Workload.VerifyReplicas()
		store.Stop()
		fixture.OverwriteFile(t, store.Disk, "/data/data/catalog/CONTROL", 10, []byte("damage"))
		store.Start()
		time.Sleep(30 * time.Second)
		var err error
		if store.HasExited() {
			err = f.WaitForExit(store)
			require.ErrorIs(t, err, raftlog.ErrCorrupted)
		}
		knownbug.ExpectFailure(t, "damaged-catalog-stops-store", func(t require.TestingT) { require.NoError(t, err) })
	})
}
