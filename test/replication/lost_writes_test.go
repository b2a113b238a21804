package replication

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

const lostWritesPath = "/data/LOST_WRITES"

// zeroLogTail kills the store, and zeroes its log from the first occurrence of value on. It
// returns the path of that file.
func (f *fixture) zeroLogTail(store *clustertest.Node, value string) string {
	f.t.Helper()
	return f.zeroTail(store, logDirectory, value)
}

func (f *fixture) zeroTail(store *clustertest.Node, directory, value string) string {
	f.t.Helper()
	store.Kill()
	paths := listFiles(f.t, store.Disk, directory, ".log")
	path := paths[len(paths)-1]
	content := readFile(f.t, store.Disk, path)
	offset := bytes.Index(content, []byte(value))
	require.Positive(f.t, offset)
	overwriteFile(f.t, store.Disk, path, offset, make([]byte, len(content)-offset))
	return path
}

func (f *fixture) copyMemory(node *clustertest.Node) *vfs.MemFS {
	memory := vfs.NewMem()
	_, err := vfs.Clone(node.Memory, memory, "/", "/")
	require.NoError(f.t, err)
	return memory
}

// restoreStoppedStore copies the stopped store, commits "lost" in its next run, and restores the
// disk. chooseMemory gets the copy of the restart record, and returns the one for the next start.
func (f *fixture) restoreStoppedStore(store *clustertest.Node, chooseMemory func(copied *vfs.MemFS) *vfs.MemFS) {
	store.Stop()
	disk, memory := store.CopyDisk(), f.copyMemory(store)
	store.Start()
	f.setCell(leftRow, "lost")
	store.Stop()
	store.Disk, store.Memory = disk, chooseMemory(memory)
}

// restoreRunningStore copies the store, commits "lost" in the same run, and restores the disk.
func (f *fixture) restoreRunningStore(store *clustertest.Node, memory *vfs.MemFS) {
	disk := store.CopyDisk()
	f.setCell(leftRow, "lost")
	store.Kill()
	store.Disk, store.Memory = disk, memory
}

func (f *fixture) getHistoryStart() uint64 {
	f.t.Helper()
	response, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.LocateShards, &pb.LocateShardsRequest{Limit: 1})
	require.NoError(f.t, err)
	return response.History.GetStartTimestamp()
}

// Failure: the only replica serves without its last commits, in the same history.
func TestSoleReplicaWithLostWritesServesOnlyInNewHistory(t *testing.T) {
	t.Parallel()
	// Each case commits "lost" and loses it, and returns a path that the error must name.
	for name, loseWrites := range map[string]func(*fixture, *clustertest.Node) string{
		"zeroed tail": func(f *fixture, store *clustertest.Node) string {
			f.setCell(leftRow, "lost")
			return f.zeroLogTail(store, "lost")
		},
		"copy of the running store after a reboot": func(f *fixture, store *clustertest.Node) string {
			f.restoreRunningStore(store, vfs.NewMem())
			return logDirectory
		},
		"copy of the running store with its restart record": func(f *fixture, store *clustertest.Node) string {
			synctest.Wait()
			f.restoreRunningStore(store, f.copyMemory(store))
			return logDirectory
		},
		"copy of the stopped store": func(f *fixture, store *clustertest.Node) string {
			f.restoreStoppedStore(store, func(*vfs.MemFS) *vfs.MemFS { return store.Memory })
			return logDirectory
		},
		"copy of the stopped store after a reboot": func(f *fixture, store *clustertest.Node) string {
			f.restoreStoppedStore(store, func(*vfs.MemFS) *vfs.MemFS { return vfs.NewMem() })
			return logDirectory
		},
		"copy of the stopped store with its restart record": func(f *fixture, store *clustertest.Node) string {
			f.restoreStoppedStore(store, func(copied *vfs.MemFS) *vfs.MemFS { return copied })
			return logDirectory
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 1})
				store, historyStart := f.StoreNodes[0], f.getHistoryStart()
				f.setCell(leftRow, "kept")
				path := loseWrites(f, store)
				for _, memory := range []*vfs.MemFS{store.Memory, store.Memory, vfs.NewMem()} {
					store.Memory = memory
					store.Start()
					err := f.waitForExit(store)
					require.ErrorContains(t, err, path)
					require.ErrorContains(t, err, "rename "+lostWritesPath)
				}
				require.NoError(t, store.Disk.Rename(lostWritesPath, lostWritesPath+".accepted"))
				store.Start()
				require.Equal(t, "kept", f.getCell(leftRow))
				require.Greater(t, f.getHistoryStart(), historyStart)

				historyStart = f.getHistoryStart()
				restartWithDisk(store, store.Disk)
				f.setCell(leftRow, "new")
				require.Equal(t, historyStart, f.getHistoryStart())
			})
		})
	}
}

// Failure: a directory that ran on another machine and returns is taken for an old copy.
func TestSoleReplicaReturnsFromAnotherMachine(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		memory := store.Memory
		restartWithDisk(store, store.Disk)
		f.setCell(leftRow, "value")
		store.Stop()
		store.Memory = memory
		store.Start()
		require.Equal(t, "value", f.getCell(leftRow))
	})
}

func TestReplicaRecoversLostWritesFromItsPeers(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		store := f.StoreNodes[0]
		f.transferLeader(leftRow, store)
		f.setCell(leftRow, "committed")
		f.zeroLogTail(store, "committed")
		store.Start()
		f.transferLeader(leftRow, store)
		require.Equal(t, "committed", f.getCell(leftRow))
		f.waitUntil("the evidence is deleted", func() bool {
			_, err := store.Disk.Stat(lostWritesPath)
			return err != nil
		})
	})
}

// commitWithoutThirdStore returns the disk of the second store from before a commit that only it
// and the first hold. It stops the two, and declares the first lost.
func (f *fixture) commitWithoutThirdStore() *vfs.MemFS {
	lost, rolledBack := f.StoreNodes[0], f.StoreNodes[1]
	f.transferLeader(leftRow, lost)
	disk := f.copyCurrentDisk(rolledBack)
	reconnect := f.isolateReplica(firstShardID, f.StoreNodes[2].Name)
	f.setCell(leftRow, "committed")
	lost.Kill()
	rolledBack.Kill()
	reconnect()
	f.declareLost(lost)
	return disk
}

// Failure: a store that knows its disk to be an old copy excuses a store that was declared
// lost, and elects a leader that lacks what only those two had.
func TestStoreWithLostWritesExcusesNoLostStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		rolledBack := f.StoreNodes[1]
		rolledBack.Disk = f.commitWithoutThirdStore()
		rolledBack.Start()
		require.ErrorContains(t, f.waitForExit(rolledBack), "lacks writes")
		f.StoreNodes[0].Start()
		require.Equal(t, "committed", f.getCell(leftRow))
	})
}

// requireOutage fails if leftRow is served.
func (f *fixture) requireOutage() {
	f.t.Helper()
	f.advanceTime(electionDuration)
	require.Error(f.t, f.readWithTimeout(leftRow, electionDuration))
}

// Failure: after a reboot, the copy of a running store looks like its disk after a power loss.
func TestRebootedStoreOnCopyOfItsLastRunExcusesNoLostStore(t *testing.T) {
	t.Parallel()
	for expected, endOutage := range map[string]func(f *fixture){
		"committed": func(f *fixture) { f.StoreNodes[0].Start() },
		"kept":      func(f *fixture) { f.acceptLoss(f.StoreNodes[1]) },
	} {
		t.Run(expected, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.setCell(leftRow, "kept")
				restartWithDisk(f.StoreNodes[1], f.commitWithoutThirdStore())
				f.requireOutage()
				require.ErrorContains(t, f.waitForExit(f.StoreNodes[1]), "lacks writes")
				endOutage(f)
				require.Equal(t, expected, f.getCell(leftRow))
			})
		})
	}
}

// The disk and the restart record are copied together from a running store, as by a snapshot of
// a virtual machine with its memory.
func TestStoreOnSnapshotWithMemoryElectsNoLeaderThatLacksCommits(t *testing.T) {
	t.Parallel()
	// A resumed process does not ask the coordinators what it has acknowledged.
	for name, isResumed := range map[string]bool{"restarted": false, "resumed": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{}, grpc.WithChainUnaryInterceptor(func(
					ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
				) error {
					if commits, _ := request.(*pb.RegisterCommitsRequest); isResumed && commits.GetHolderNodeId() != 0 {
						return nil
					}
					return invoke(ctx, method, request, response, connection, options...)
				}))
				leader, restored := f.StoreNodes[0], f.StoreNodes[1]
				f.transferLeader(leftRow, leader)
				f.workload.verifyReplicas()
				// The copy must have the longer log of the two, or its pre-votes fail and it never registers.
				reconnect := f.isolateReplica(firstShardID, f.StoreNodes[2].Name)
				f.setCell(leftRow, "copied")
				synctest.Wait()
				disk, memory := restored.CopyDisk(), f.copyMemory(restored)
				f.setCell(leftRow, "committed")
				leader.Kill()
				restored.Kill()
				reconnect()
				restored.Disk, restored.Memory = disk, memory
				restored.Start()
				f.requireOutage()
				if isResumed {
					require.ErrorContains(t, f.waitForExit(restored), "has forgotten the commit")
				}
				leader.Start()
				require.Equal(t, "committed", f.getCell(leftRow))
			})
		})
	}
}

// Failure: the only coordinator forgets its last commits, and allocates a shard ID again.
func TestSoleCoordinatorWithLostWritesExits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		coordinator := f.CoordinatorNodes[0]
		disk := coordinator.CopyDisk()
		f.allocateShardID()
		coordinator.Stop()
		coordinator.Disk = disk
		coordinator.Start()
		require.ErrorContains(t, f.waitForExit(coordinator), "--rebuild-from")
		f.RebuildCoordinators()
		f.setCell(leftRow, "value")
	})
}

// Failure: the reboot erases the restart record, and the damage then looks like a torn tail.
func TestSoleReplicaDetectsLostTailAfterReboot(t *testing.T) {
	t.Parallel()
	for name, damageLog := range map[string]func(*fixture) (damaged *clustertest.Node, path string){
		"store": func(f *fixture) (*clustertest.Node, string) {
			f.setCell(leftRow, "committed")
			return f.StoreNodes[0], f.zeroLogTail(f.StoreNodes[0], "committed")
		},
		"catalog": func(f *fixture) (*clustertest.Node, string) {
			f.splitShard("boundary")
			return f.StoreNodes[0], f.zeroTail(f.StoreNodes[0], "/data/data/catalog/", "boundary")
		},
		"coordinator": func(f *fixture) (*clustertest.Node, string) {
			store := f.AddStore()
			f.getStoreID(store)
			return f.CoordinatorNodes[0], f.zeroLogTail(f.CoordinatorNodes[0], store.Name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 1})
				damaged, path := damageLog(f)
				for range 2 {
					damaged.Memory = vfs.NewMem()
					damaged.Start()
					require.ErrorContains(t, f.waitForExit(damaged), path+" lacks writes")
				}
			})
		})
	}
}

// Rebuilt coordinators have no registry, and the restored store is the first to reach them.
func TestRebuiltCoordinatorsRefuseRolledBackSoleVoter(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		rolledBack := f.StoreNodes[0]
		disk := f.copyCurrentDisk(rolledBack)
		f.addVoter(f.AddStore())
		f.addVoter(f.AddStore())
		f.setCell(leftRow, "committed")
		for _, store := range f.StoreNodes {
			store.Stop()
		}
		f.RebuildStoreCount = omittedStoreCount
		f.RebuildCoordinators()
		restartWithDisk(rolledBack, disk)
		f.requireRebuildWait("--rebuild-store-count")
	})
}
