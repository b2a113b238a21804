package rollback

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// requireRefusal starts store on a copy of disk.
func requireRefusal(f *fixture.Fixture, store *clustertest.Node, disk *vfs.MemFS) {
	f.T.Helper()
	store.Disk = disk.CrashClone(vfs.CrashCloneCfg{})
	store.Start()
	require.ErrorContains(f.T, f.WaitForExit(store), "lacks writes")
}

// Failure: the refused run registers an incarnation, which the current directory has missed.
func TestCurrentDirectoryServesAfterCopyWasRefused(t *testing.T) {
	t.Parallel()
	for _, isEarlierRun := range []bool{true, false} {
		t.Run(fmt.Sprintf("isEarlierRun=%t", isEarlierRun), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1})
				store, historyStart := f.StoreNodes[0], f.GetHistoryStart()
				f.SetCell(fixture.LeftRow, "old")
				oldDisk := store.CopyDisk()
				if isEarlierRun {
					store.Stop()
					store.Start()
				}
				f.SetCell(fixture.LeftRow, "new")
				store.Stop()
				currentDisk := store.Disk
				// The second copy has no LOST_WRITES either.
				requireRefusal(f, store, oldDisk)
				requireRefusal(f, store, oldDisk)
				store.Disk = currentDisk
				store.Start()
				require.Equal(t, "new", f.GetCell(fixture.LeftRow))
				require.Equal(t, historyStart, f.GetHistoryStart())
			})
		})
	}
}

// Failure: the run starts a log segment of which neither the first record nor the coordinators know.
func TestStartThatReachesNoCoordinatorLeavesNoEvidence(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		f.SetCell(fixture.LeftRow, "value")
		memory := store.Memory
		store.Stop()
		reconnect := f.AddFilter(func(m fixture.Message) bool { return m.From == store.Name })
		fixture.RestartWithDisk(store, store.Disk)
		f.AdvanceTime(time.Second)
		store.Stop()
		reconnect()
		store.Memory = memory
		store.Start()
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

// Failure: the incarnations start again from zero, and stay below that of the copy.
func TestCopyThatFollowsRecoveryIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		for range 12 {
			fixture.RestartWithDisk(store, store.Disk)
			f.SetCell(fixture.LeftRow, "kept")
		}
		f.Recover(store)
		fixture.RestartWithDisk(store, store.Disk)
		f.SetCell(fixture.LeftRow, "kept")
		restoreStoppedStore(f, store, func(*vfs.MemFS) *vfs.MemFS { return vfs.NewMem() })
		requireRefusal(f, store, store.Disk)
	})
}

// Failure: the shards stay unavailable, or the store deletes their last rows.
func TestLossOfLayoutChangeIsRecovered(t *testing.T) {
	t.Parallel()
	for name, changeLayout := range map[string]func(f *fixture.Fixture, store *clustertest.Node){
		"split": func(f *fixture.Fixture, _ *clustertest.Node) { f.SplitShard(fixture.RightRow) },
		"move and return": func(f *fixture.Fixture, store *clustertest.Node) {
			other := f.AddStore()
			f.MoveReplica(fixture.LeftRow, store, other)
			f.MoveReplica(fixture.LeftRow, other, store)
		},
		"split and move of the left shard": func(f *fixture.Fixture, store *clustertest.Node) {
			f.SplitShard(fixture.RightRow)
			f.MoveReplica(fixture.LeftRow, store, f.AddStore())
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1})
				store, historyStart := f.StoreNodes[0], f.GetHistoryStart()
				f.SetCell(fixture.LeftRow, "kept")
				f.SetCell(fixture.RightRow, "kept")
				store.Stop()
				oldDisk := store.CopyDisk()
				store.Start()
				f.SetCell(fixture.RightRow, "lost")
				changeLayout(f, store)
				f.AdvanceTime(time.Second)
				store.Stop()
				requireRefusal(f, store, oldDisk)
				f.Recover(f.StoreNodes...)
				require.Equal(t, []string{"kept", "kept"}, []string{f.GetCell(fixture.LeftRow), f.GetCell(fixture.RightRow)})
				require.Greater(t, f.GetHistoryStart(), historyStart)
			})
		})
	}
}

// copyStoppedStores restarts all stores, and returns their disks from between the two runs.
func copyStoppedStores(f *fixture.Fixture) (disks []*vfs.MemFS) {
	for _, store := range f.StoreNodes {
		store.Kill()
		disks = append(disks, store.CopyDisk())
	}
	for _, store := range f.StoreNodes {
		store.Start()
	}
	return disks
}

// requireSomeStoreRefused stops the others, which may wait for the reply of one that has exited.
func requireSomeStoreRefused(f *fixture.Fixture) {
	f.T.Helper()
	f.AdvanceTime(10 * time.Second)
	index := slices.IndexFunc(f.StoreNodes, (*clustertest.Node).HasExited)
	require.GreaterOrEqual(f.T, index, 0)
	for _, store := range f.StoreNodes {
		if store.HasExited() {
			require.ErrorContains(f.T, store.WaitForExit(), "lacks writes")
		}
		store.Stop()
	}
}

// Failure: each takes the replies of the two others for a recovery.
func TestStoresThatAllLostWritesServeOnlyInNewHistory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "kept")
		f.Workload.VerifyReplicas()
		disks, historyStart := copyStoppedStores(f), f.GetHistoryStart()
		f.SetCell(fixture.LeftRow, "lost")
		f.Workload.VerifyReplicas()
		for _, store := range f.StoreNodes {
			store.Kill()
		}
		for index, store := range f.StoreNodes {
			fixture.RestartWithDisk(store, disks[index])
		}
		requireSomeStoreRefused(f)
		f.Recover(f.StoreNodes...)
		require.Equal(t, "kept", f.GetCell(fixture.LeftRow))
		require.Greater(t, f.GetHistoryStart(), historyStart)
	})
}

// Failure: the first store needs no recovery of its own, and destroys the replica that had moved.
func TestRecoveryKeepsReplicaThatMovedToAnotherCopy(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		f.GetStoreID(f.AddStore())
		f.SplitShard(fixture.RightRow)
		f.SetCell(fixture.RightRow, "kept")
		f.AdvanceTime(time.Second)
		disks := copyStoppedStores(f)
		f.MoveReplica(fixture.RightRow, f.StoreNodes[0], f.StoreNodes[1])
		f.AdvanceTime(time.Second)
		for index, store := range f.StoreNodes {
			store.Stop()
			requireRefusal(f, store, disks[index])
		}
		f.Recover(f.StoreNodes...)
		require.Equal(t, "kept", f.GetCell(fixture.RightRow))
	})
}

func TestRecoveryKeepsObserverThatAnotherStoreKnows(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		f.SplitShard(fixture.RightRow)
		f.MoveReplica(fixture.LeftRow, store, f.AddStore())
		f.AdvanceTime(time.Second)
		oldDisk := copyStoppedStores(f)[0]
		late := observer.Observer{Name: "late", Table: "z", Column: "c"}
		require.NoError(t, observer.Register(f.Ctx, f.Client, late))
		store.Stop()
		requireRefusal(f, store, oldDisk)
		f.Recover(f.StoreNodes...)
		_, err := f.Client.Update(f.Ctx, func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: late.Table, Row: "row", Column: late.Column}, nil)
			return nil
		})
		require.NoError(t, err)
		progress, err := observer.GetProgress(f.Ctx, f.Client, late)
		require.NoError(t, err)
		require.Equal(t, 1, progress.Backlog)
	})
}

// The first store is no voter any more, so it is not refused, and accepts nothing.
func TestCopyOfDrainedStoreKeepsReplicaThatMovedToAnotherCopy(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		drained, other := f.StoreNodes[0], f.AddStore()
		f.GetStoreID(other)
		f.SetCell(fixture.LeftRow, "kept")
		disks := copyStoppedStores(f)
		f.MoveReplica(fixture.LeftRow, drained, other)
		f.AdvanceTime(time.Second)
		other.Stop()
		requireRefusal(f, other, disks[1])
		fixture.RestartWithDisk(drained, disks[0])
		f.AdvanceTime(5 * time.Second)
		require.NotNil(t, f.GetLocalShard(drained, fixture.LeftRow))
		f.Recover(f.StoreNodes...)
		require.Equal(t, "kept", f.GetCell(fixture.LeftRow))
	})
}

// Failure: the snapshot of the left shard replaces the replica from before the split.
func TestCopyKeepsSplitOffRowsThatMovedToAnotherCopy(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		source, leftStore, rightStore := f.StoreNodes[0], f.AddStore(), f.AddStore()
		f.GetStoreID(leftStore)
		f.GetStoreID(rightStore)
		f.SetCell(fixture.RightRow, "kept")
		disks := copyStoppedStores(f)
		f.SplitShard(fixture.RightRow)
		f.MoveReplica(fixture.RightRow, source, rightStore)
		f.MoveReplica(fixture.LeftRow, source, leftStore)
		f.AdvanceTime(time.Second)
		rightStore.Stop()
		requireRefusal(f, rightStore, disks[2])
		fixture.RestartWithDisk(source, disks[0])
		// Whether the move ends does not matter. It makes the leader send a snapshot.
		ctx, cancel := context.WithTimeout(f.Ctx, 10*time.Second)
		defer cancel()
		_, _ = f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), fixture.NewMove(fixture.FirstShardID, 0, f.GetStoreID(source)))
		f.AdvanceTime(5 * time.Second)
		f.Recover(f.StoreNodes...)
		require.Equal(t, "kept", f.GetCell(fixture.RightRow))
	})
}

// Failure: the copy of the newest voter has no replica, and its reply does not say that it has lost writes.
func TestCopyWithoutReplicaIsNoIntactPeer(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.GetStoreID(f.AddStore())
		f.Workload.VerifyReplicas()
		f.AdvanceTime(time.Second)
		disks := copyStoppedStores(f)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.MoveReplica(fixture.LeftRow, f.StoreNodes[2], f.StoreNodes[3])
		f.SetCell(fixture.LeftRow, "lost")
		f.AdvanceTime(time.Second)
		for _, store := range f.StoreNodes {
			store.Kill()
		}
		for index, store := range f.StoreNodes {
			fixture.RestartWithDisk(store, disks[index])
		}
		requireSomeStoreRefused(f)
	})
}

// Failure: two stores keep their stale replicas until the right shard commits, which needs the
// snapshots that those replicas overlap.
func TestTwoCopiesReplaceStaleReplicasFromIntactPeer(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.RightRow, "kept")
		f.Workload.VerifyReplicas()
		disks, rolledBack := copyStoppedStores(f), slices.Clone(f.StoreNodes[:2])
		f.SplitShard(fixture.RightRow)
		for _, store := range rolledBack {
			f.MoveReplica(fixture.LeftRow, store, f.AddStore())
		}
		f.TransferLeader(fixture.RightRow, f.StoreNodes[2])
		f.AdvanceTime(time.Second)
		fixture.StopNodes(rolledBack)
		for index, store := range rolledBack {
			fixture.RestartWithDisk(store, disks[index])
		}
		require.NoError(t, f.ReadWithTimeout(fixture.RightRow, time.Minute))
		require.Equal(t, "kept", f.GetCell(fixture.RightRow))
	})
}
