package rollback

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// zeroLogTail kills the store, and zeroes its log from the first occurrence of value on. It
// returns the path of that file.
func zeroLogTail(f *fixture.Fixture, store *clustertest.Node, value string) string {
	f.T.Helper()
	return zeroTail(f, store, fixture.LogDirectory, value)
}

func zeroTail(f *fixture.Fixture, store *clustertest.Node, directory, value string) string {
	f.T.Helper()
	store.Kill()
	paths := fixture.ListFiles(f.T, store.Disk, directory, ".log")
	path := paths[len(paths)-1]
	content := fixture.ReadFile(f.T, store.Disk, path)
	offset := bytes.Index(content, []byte(value))
	require.Positive(f.T, offset)
	fixture.OverwriteFile(f.T, store.Disk, path, offset, make([]byte, len(content)-offset))
	return path
}

// restoreStoppedStore copies the stopped store, commits "lost" in its next run, and restores the
// disk. chooseMemory gets the copy of the restart record, and returns the one for the next start.
func restoreStoppedStore(f *fixture.Fixture, store *clustertest.Node, chooseMemory func(copied *vfs.MemFS) *vfs.MemFS) {
	store.Stop()
	disk, memory := store.CopyDisk(), f.CopyMemory(store)
	store.Start()
	f.SetCell(fixture.LeftRow, "lost")
	store.Stop()
	store.Disk, store.Memory = disk, chooseMemory(memory)
}

// restoreRunningStore copies the store, commits "lost" in the same run, and restores the disk.
func restoreRunningStore(f *fixture.Fixture, store *clustertest.Node, memory *vfs.MemFS) {
	disk := store.CopyDisk()
	f.SetCell(fixture.LeftRow, "lost")
	store.Kill()
	store.Disk, store.Memory = disk, memory
}

// Failure: the only replica serves without its last commits, in the same history.
func TestSoleReplicaWithLostWritesServesOnlyInNewHistory(t *testing.T) {
	t.Parallel()
	// Each case commits "lost" and loses it, and returns a path that the error must name.
	for name, loseWrites := range map[string]func(*fixture.Fixture, *clustertest.Node) string{
		"zeroed tail": func(f *fixture.Fixture, store *clustertest.Node) string {
			f.SetCell(fixture.LeftRow, "lost")
			return zeroLogTail(f, store, "lost")
		},
		"copy of the running store after a reboot": func(f *fixture.Fixture, store *clustertest.Node) string {
			restoreRunningStore(f, store, vfs.NewMem())
			return fixture.LogDirectory
		},
		"copy of the running store with its restart record": func(f *fixture.Fixture, store *clustertest.Node) string {
			synctest.Wait()
			restoreRunningStore(f, store, f.CopyMemory(store))
			return fixture.LogDirectory
		},
		"copy of the stopped store": func(f *fixture.Fixture, store *clustertest.Node) string {
			restoreStoppedStore(f, store, func(*vfs.MemFS) *vfs.MemFS { return store.Memory })
			return fixture.LogDirectory
		},
		"copy of the stopped store after a reboot": func(f *fixture.Fixture, store *clustertest.Node) string {
			restoreStoppedStore(f, store, func(*vfs.MemFS) *vfs.MemFS { return vfs.NewMem() })
			return fixture.LogDirectory
		},
		"copy of the stopped store with its restart record": func(f *fixture.Fixture, store *clustertest.Node) string {
			restoreStoppedStore(f, store, func(copied *vfs.MemFS) *vfs.MemFS { return copied })
			return fixture.LogDirectory
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1})
				store, historyStart := f.StoreNodes[0], f.GetHistoryStart()
				f.SetCell(fixture.LeftRow, "kept")
				path := loseWrites(f, store)
				for _, memory := range []*vfs.MemFS{store.Memory, store.Memory, vfs.NewMem()} {
					store.Memory = memory
					store.Start()
					err := f.WaitForExit(store)
					require.ErrorContains(t, err, path)
					require.ErrorContains(t, err, pb.RecoveryAdvice)
				}
				require.NoError(t, store.Disk.Rename(fixture.LostWritesPath, fixture.LostWritesPath+".accepted"))
				store.Start()
				require.ErrorContains(t, f.WaitForExit(store), "no longer accepts a loss")
				f.Recover(store)
				require.Equal(t, "kept", f.GetCell(fixture.LeftRow))
				require.Greater(t, f.GetHistoryStart(), historyStart)

				historyStart = f.GetHistoryStart()
				fixture.RestartWithDisk(store, store.Disk)
				f.SetCell(fixture.LeftRow, "new")
				require.Equal(t, historyStart, f.GetHistoryStart())
			})
		})
	}
}

// Failure: a directory that ran on another machine and returns is taken for an old copy.
func TestSoleReplicaReturnsFromAnotherMachine(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		memory := store.Memory
		fixture.RestartWithDisk(store, store.Disk)
		f.SetCell(fixture.LeftRow, "value")
		store.Stop()
		store.Memory = memory
		store.Start()
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

func TestReplicaRecoversLostWritesFromItsPeers(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		store := f.StoreNodes[0]
		f.TransferLeader(fixture.LeftRow, store)
		f.SetCell(fixture.LeftRow, "committed")
		zeroLogTail(f, store, "committed")
		store.Start()
		f.TransferLeader(fixture.LeftRow, store)
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
		f.WaitUntil("the evidence is deleted", func() bool {
			_, err := store.Disk.Stat(fixture.LostWritesPath)
			return err != nil
		})
	})
}

// commitWithoutThirdStore returns the disk of the second store from before a commit that only it
// and the first hold. It stops the two, and declares the first lost.
func commitWithoutThirdStore(f *fixture.Fixture) *vfs.MemFS {
	lost, rolledBack := f.StoreNodes[0], f.StoreNodes[1]
	f.TransferLeader(fixture.LeftRow, lost)
	disk := f.CopyCurrentDisk(rolledBack)
	reconnect := f.IsolateReplica(fixture.FirstShardID, f.StoreNodes[2].Name)
	f.SetCell(fixture.LeftRow, "committed")
	lost.Kill()
	rolledBack.Kill()
	reconnect()
	f.DeclareLost(lost)
	return disk
}

// Failure: a store that knows its disk to be an old copy excuses a store that was declared
// lost, and elects a leader that lacks what only those two had.
func TestStoreWithLostWritesExcusesNoLostStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		rolledBack := f.StoreNodes[1]
		rolledBack.Disk = commitWithoutThirdStore(f)
		rolledBack.Start()
		require.ErrorContains(t, f.WaitForExit(rolledBack), "lacks writes")
		f.StoreNodes[0].Start()
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
	})
}

// Failure: after a reboot, the copy of a running store looks like its disk after a power loss.
func TestRebootedStoreOnCopyOfItsLastRunExcusesNoLostStore(t *testing.T) {
	t.Parallel()
	for expected, endOutage := range map[string]func(f *fixture.Fixture){
		"committed": func(f *fixture.Fixture) { f.StoreNodes[0].Start() },
		"kept":      func(f *fixture.Fixture) { f.LoseStores(f.StoreNodes[0]) },
	} {
		t.Run(expected, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				f.SetCell(fixture.LeftRow, "kept")
				fixture.RestartWithDisk(f.StoreNodes[1], commitWithoutThirdStore(f))
				f.RequireOutage()
				require.ErrorContains(t, f.WaitForExit(f.StoreNodes[1]), "lacks writes")
				endOutage(f)
				require.Equal(t, expected, f.GetCell(fixture.LeftRow))
			})
		})
	}
}

// The disk and the restart record are copied together from a running store, as by a snapshot of
// a virtual machine with its memory.
func TestStoreOnSnapshotWithMemoryElectsNoLeaderThatLacksCommits(t *testing.T) {
	t.Parallel()
	for name, isResumed := range map[string]bool{"restarted": false, "resumed": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				var dialOptions []grpc.DialOption
				if isResumed {
					dialOptions = append(dialOptions, fixture.SkipStoreRecovery())
				}
				f := fixture.Start(t, clustertest.Options{}, dialOptions...)
				leader, restored := f.StoreNodes[0], f.StoreNodes[1]
				f.TransferLeader(fixture.LeftRow, leader)
				f.Workload.VerifyReplicas()
				// The copy must have the longer log of the two, or its pre-votes fail and it never registers.
				reconnect := f.IsolateReplica(fixture.FirstShardID, f.StoreNodes[2].Name)
				f.SetCell(fixture.LeftRow, "copied")
				synctest.Wait()
				disk, memory := restored.CopyDisk(), f.CopyMemory(restored)
				f.SetCell(fixture.LeftRow, "committed")
				leader.Kill()
				restored.Kill()
				reconnect()
				restored.Disk, restored.Memory = disk, memory
				restored.Start()
				f.RequireOutage()
				if isResumed {
					require.ErrorContains(t, f.WaitForExit(restored), "log rollback detected")
				}
				leader.Start()
				require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
			})
		})
	}
}

// Failure: the only coordinator forgets its last commits, and allocates a shard ID again.
func TestSoleCoordinatorWithLostWritesExits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		coordinator := f.CoordinatorNodes[0]
		disk := coordinator.CopyDisk()
		f.AllocateShardID()
		coordinator.Stop()
		coordinator.Disk = disk
		coordinator.Start()
		require.ErrorContains(t, f.WaitForExit(coordinator), pb.RecoveryAdvice)
		f.Recover(f.StoreNodes...)
		f.SetCell(fixture.LeftRow, "value")
	})
}

// Failure: the reboot erases the restart record, and the damage then looks like a torn tail.
func TestSoleReplicaDetectsLostTailAfterReboot(t *testing.T) {
	t.Parallel()
	for name, damageLog := range map[string]func(*fixture.Fixture) (damaged *clustertest.Node, path string){
		"store": func(f *fixture.Fixture) (*clustertest.Node, string) {
			f.SetCell(fixture.LeftRow, "committed")
			return f.StoreNodes[0], zeroLogTail(f, f.StoreNodes[0], "committed")
		},
		"catalog": func(f *fixture.Fixture) (*clustertest.Node, string) {
			f.SplitShard("boundary")
			return f.StoreNodes[0], zeroTail(f, f.StoreNodes[0], "/data/data/catalog/", "boundary")
		},
		"coordinator": func(f *fixture.Fixture) (*clustertest.Node, string) {
			store := f.AddStore()
			f.GetStoreID(store)
			return f.CoordinatorNodes[0], zeroLogTail(f, f.CoordinatorNodes[0], store.Name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1})
				damaged, path := damageLog(f)
				for range 2 {
					damaged.Memory = vfs.NewMem()
					damaged.Start()
					require.ErrorContains(t, f.WaitForExit(damaged), path+" lacks writes")
				}
			})
		})
	}
}
