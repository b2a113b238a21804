package replication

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
	"github.com/cutwater/cutwater/internal/salvage"
	"github.com/cutwater/cutwater/observer"
)

// requireRefusal starts store on a copy of disk.
func (f *fixture) requireRefusal(store *clustertest.Node, disk *vfs.MemFS) {
	f.t.Helper()
	store.Disk = disk.CrashClone(vfs.CrashCloneCfg{})
	store.Start()
	require.ErrorContains(f.t, f.waitForExit(store), "lacks writes")
}

// Failure: the refused run registers an incarnation, which the current directory has missed.
func TestCurrentDirectoryServesAfterCopyWasRefused(t *testing.T) {
	t.Parallel()
	for _, isEarlierRun := range []bool{true, false} {
		t.Run(fmt.Sprintf("isEarlierRun=%t", isEarlierRun), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 1})
				store, historyStart := f.StoreNodes[0], f.getHistoryStart()
				f.setCell(leftRow, "old")
				oldDisk := store.CopyDisk()
				if isEarlierRun {
					store.Stop()
					store.Start()
				}
				f.setCell(leftRow, "new")
				store.Stop()
				currentDisk := store.Disk
				// The second copy has no LOST_WRITES either.
				f.requireRefusal(store, oldDisk)
				f.requireRefusal(store, oldDisk)
				store.Disk = currentDisk
				store.Start()
				require.Equal(t, "new", f.getCell(leftRow))
				require.Equal(t, historyStart, f.getHistoryStart())
			})
		})
	}
}

// Failure: the run starts a log segment of which neither the first record nor the coordinators know.
func TestStartThatReachesNoCoordinatorLeavesNoEvidence(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		f.setCell(leftRow, "value")
		memory := store.Memory
		store.Stop()
		reconnect := f.addFilter(func(m message) bool { return m.from == store.Name })
		restartWithDisk(store, store.Disk)
		f.advanceTime(time.Second)
		store.Stop()
		reconnect()
		store.Memory = memory
		store.Start()
		require.Equal(t, "value", f.getCell(leftRow))
	})
}

// Failure: the incarnations start again from zero, and stay below that of the copy.
func TestCopyThatFollowsRebuildIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		for range 12 {
			restartWithDisk(store, store.Disk)
			f.setCell(leftRow, "kept")
		}
		store.Stop()
		f.RebuildStoreCount = 1
		f.RebuildCoordinators()
		restartWithDisk(store, store.Disk)
		f.setCell(leftRow, "kept")
		f.restoreStoppedStore(store, func(*vfs.MemFS) *vfs.MemFS { return vfs.NewMem() })
		f.requireRefusal(store, store.Disk)
	})
}

// Failure: the shards stay unavailable, or the store deletes their last rows.
func TestAcceptedLossOfLayoutChangeIsRecovered(t *testing.T) {
	t.Parallel()
	for name, changeLayout := range map[string]func(f *fixture, store *clustertest.Node){
		"split": func(f *fixture, _ *clustertest.Node) { f.splitShard(rightRow) },
		"move and return": func(f *fixture, store *clustertest.Node) {
			other := f.AddStore()
			f.moveReplica(leftRow, store, other)
			f.moveReplica(leftRow, other, store)
		},
		"split and move of the left shard": func(f *fixture, store *clustertest.Node) {
			f.splitShard(rightRow)
			f.moveReplica(leftRow, store, f.AddStore())
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 1})
				store, historyStart := f.StoreNodes[0], f.getHistoryStart()
				f.setCell(leftRow, "kept")
				f.setCell(rightRow, "kept")
				store.Stop()
				oldDisk := store.CopyDisk()
				store.Start()
				f.setCell(rightRow, "lost")
				changeLayout(f, store)
				f.advanceTime(time.Second)
				store.Stop()
				f.requireRefusal(store, oldDisk)
				f.acceptLoss(store)
				f.recoverAfterAcceptedLoss()
				require.Equal(t, []string{"kept", "kept"}, []string{f.getCell(leftRow), f.getCell(rightRow)})
				require.Greater(t, f.getHistoryStart(), historyStart)
			})
		})
	}
}

// copyStoppedStores restarts all stores, and returns their disks from between the two runs.
func (f *fixture) copyStoppedStores() (disks []*vfs.MemFS) {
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
func (f *fixture) requireSomeStoreRefused() {
	f.t.Helper()
	f.advanceTime(10 * time.Second)
	index := slices.IndexFunc(f.StoreNodes, (*clustertest.Node).HasExited)
	require.GreaterOrEqual(f.t, index, 0)
	for _, store := range f.StoreNodes {
		if store.HasExited() {
			require.ErrorContains(f.t, store.WaitForExit(), "lacks writes")
		}
		store.Stop()
	}
}

func (f *fixture) acceptLoss(store *clustertest.Node) {
	f.t.Helper()
	store.Stop()
	require.NoError(f.t, store.Disk.Rename(lostWritesPath, lostWritesPath+".accepted"))
	store.Start()
}

// recoverAfterAcceptedLoss first gives the stores the time to destroy stale replicas.
func (f *fixture) recoverAfterAcceptedLoss() {
	f.t.Helper()
	f.advanceTime(5 * time.Second)
	f.connectClients()
	_, err := salvage.Run(f.ctx, f.router)
	require.NoError(f.t, err)
	historyStart := f.getHistoryStart()
	f.advanceTime(2 * time.Second)
	require.Equal(f.t, historyStart, f.getHistoryStart(), "a history that starts later fails the repair")
}

// Failure: each takes the replies of the two others for a recovery.
func TestStoresThatAllLostWritesServeOnlyInNewHistory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "kept")
		f.workload.verifyReplicas()
		disks, historyStart := f.copyStoppedStores(), f.getHistoryStart()
		f.setCell(leftRow, "lost")
		f.workload.verifyReplicas()
		for _, store := range f.StoreNodes {
			store.Kill()
		}
		for index, store := range f.StoreNodes {
			restartWithDisk(store, disks[index])
		}
		f.requireSomeStoreRefused()
		for _, store := range f.StoreNodes {
			f.acceptLoss(store)
		}
		require.Equal(t, "kept", f.getCell(leftRow))
		require.Greater(t, f.getHistoryStart(), historyStart)
	})
}

// Failure: the first store needs no recovery of its own, and destroys the replica that had moved.
func TestAcceptedLossKeepsReplicaThatMovedToAnotherCopy(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		f.getStoreID(f.AddStore())
		f.splitShard(rightRow)
		f.setCell(rightRow, "kept")
		f.advanceTime(time.Second)
		disks := f.copyStoppedStores()
		f.moveReplica(rightRow, f.StoreNodes[0], f.StoreNodes[1])
		f.advanceTime(time.Second)
		for index, store := range f.StoreNodes {
			store.Stop()
			f.requireRefusal(store, disks[index])
		}
		for _, store := range f.StoreNodes {
			f.acceptLoss(store)
			f.advanceTime(5 * time.Second)
		}
		f.recoverAfterAcceptedLoss()
		require.Equal(t, "kept", f.getCell(rightRow))
	})
}

func TestAcceptedLossKeepsObserverThatAnotherStoreKnows(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		f.splitShard(rightRow)
		f.moveReplica(leftRow, store, f.AddStore())
		f.advanceTime(time.Second)
		oldDisk := f.copyStoppedStores()[0]
		late := observer.Observer{Name: "late", Table: "z", Column: "c"}
		require.NoError(t, observer.Register(f.ctx, f.client, late))
		store.Stop()
		f.requireRefusal(store, oldDisk)
		f.acceptLoss(store)
		f.recoverAfterAcceptedLoss()
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: late.Table, Row: "row", Column: late.Column}, nil)
			return nil
		})
		require.NoError(t, err)
		progress, err := observer.GetProgress(f.ctx, f.client, late)
		require.NoError(t, err)
		require.Equal(t, 1, progress.Backlog)
	})
}

// The first store is no voter any more, so it is not refused, and accepts nothing.
func TestCopyOfDrainedStoreKeepsReplicaThatMovedToAnotherCopy(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		drained, other := f.StoreNodes[0], f.AddStore()
		f.getStoreID(other)
		f.setCell(leftRow, "kept")
		disks := f.copyStoppedStores()
		f.moveReplica(leftRow, drained, other)
		f.advanceTime(time.Second)
		other.Stop()
		f.requireRefusal(other, disks[1])
		restartWithDisk(drained, disks[0])
		f.advanceTime(5 * time.Second)
		require.NotNil(t, f.getLocalShard(drained, leftRow))
		f.acceptLoss(other)
		f.recoverAfterAcceptedLoss()
		require.Equal(t, "kept", f.getCell(leftRow))
	})
}

// Failure: the snapshot of the left shard replaces the replica from before the split.
func TestCopyKeepsSplitOffRowsThatMovedToAnotherCopy(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		source, leftStore, rightStore := f.StoreNodes[0], f.AddStore(), f.AddStore()
		f.getStoreID(leftStore)
		f.getStoreID(rightStore)
		f.setCell(rightRow, "kept")
		disks := f.copyStoppedStores()
		f.splitShard(rightRow)
		f.moveReplica(rightRow, source, rightStore)
		f.moveReplica(leftRow, source, leftStore)
		f.advanceTime(time.Second)
		rightStore.Stop()
		f.requireRefusal(rightStore, disks[2])
		restartWithDisk(source, disks[0])
		// Whether the move ends does not matter. It makes the leader send a snapshot.
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		_, _ = f.router.CallRow(ctx, encodeRow(leftRow), newMove(firstShardID, 0, f.getStoreID(source)))
		f.advanceTime(5 * time.Second)
		f.acceptLoss(rightStore)
		f.recoverAfterAcceptedLoss()
		require.Equal(t, "kept", f.getCell(rightRow))
	})
}

// Failure: the wait names recover-shards, which fails for the same store.
func TestAcceptedLossReportsWaitForStoppedStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		store, stopped := f.StoreNodes[0], f.AddStore()
		f.getStoreID(stopped)
		f.setCell(leftRow, "kept")
		stopped.Stop()
		f.restoreStoppedStore(store, func(*vfs.MemFS) *vfs.MemFS { return vfs.NewMem() })
		f.requireRefusal(store, store.Disk)
		f.acceptLoss(store)
		f.advanceTime(10 * time.Second)
		waits := f.router.IdentifyCoordinators(f.ctx)[0].RecoveryWaits
		require.Len(t, waits, 1)
		require.Contains(t, waits[0].Describe(), "cutwater declare-lost")
		f.declareLost(stopped)
		require.Equal(t, "kept", f.getCell(leftRow))
	})
}

// Failure: the copy of the newest voter has no replica, and its reply does not say that it has lost writes.
func TestCopyWithoutReplicaIsNoIntactPeer(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.getStoreID(f.AddStore())
		f.workload.verifyReplicas()
		f.advanceTime(time.Second)
		disks := f.copyStoppedStores()
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.moveReplica(leftRow, f.StoreNodes[2], f.StoreNodes[3])
		f.setCell(leftRow, "lost")
		f.advanceTime(time.Second)
		for _, store := range f.StoreNodes {
			store.Kill()
		}
		for index, store := range f.StoreNodes {
			restartWithDisk(store, disks[index])
		}
		f.requireSomeStoreRefused()
	})
}

// Failure: two stores keep their stale replicas until the right shard commits, which needs the
// snapshots that those replicas overlap.
func TestTwoCopiesReplaceStaleReplicasFromIntactPeer(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(rightRow, "kept")
		f.workload.verifyReplicas()
		disks, rolledBack := f.copyStoppedStores(), slices.Clone(f.StoreNodes[:2])
		f.splitShard(rightRow)
		for _, store := range rolledBack {
			f.moveReplica(leftRow, store, f.AddStore())
		}
		f.transferLeader(rightRow, f.StoreNodes[2])
		f.advanceTime(time.Second)
		stopNodes(rolledBack)
		for index, store := range rolledBack {
			restartWithDisk(store, disks[index])
		}
		require.NoError(t, f.readWithTimeout(rightRow, time.Minute))
		require.Equal(t, "kept", f.getCell(rightRow))
	})
}
