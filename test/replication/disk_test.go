package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

const markerValue = "marker-0123456789-abcdefghijklmnopqrstuvwxyz"

var logFaults = map[string]struct {
	matches func(errorfs.Op) bool
	err     error
}{
	"failed fsync":      {isLogSync, syscall.EIO},
	"failed write":      {isLogWrite, syscall.EIO},
	"no space at fsync": {isLogSync, syscall.ENOSPC},
}

func isLogWrite(operation errorfs.Op) bool { return isWrite(operation) && isLogFile(operation.Path) }

func (d *diskFault) failOperations(matches func(errorfs.Op) bool, err error) {
	d.setInjector(func(operation errorfs.Op) error {
		if matches(operation) {
			return err
		}
		return nil
	})
}

// preparePrewriteWithoutThirdStore returns a request that leader can commit only on the first two stores.
func (f *fixture) preparePrewriteWithoutThirdStore(leader *clustertest.Node) (prewrite *pb.Request, reconnect func()) {
	f.workload.verifyReplicas()
	f.transferLeader(leftRow, leader)
	f.getCell(leftRow)
	return newPrewrite(leftRow, leftRow, f.allocateTimestamp()), f.isolateReplica(firstShardID, f.StoreNodes[2].Name)
}

// The failing store is needed for the quorum, so any success would rest on a write
// that is not durable.
func TestLogFailureStopsStoreAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for name, fault := range logFaults {
		for role, leaderIndex := range map[string]int{"leader": 0, "follower": 1} {
			t.Run(name+"/"+role, func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := startFixture(t, clustertest.Options{})
					failing, leader := f.StoreNodes[0], f.StoreNodes[leaderIndex]
					disk, leaderID := f.attachDiskFault(failing), f.getStoreID(leader)
					prewrite, reconnect := f.preparePrewriteWithoutThirdStore(leader)
					disk.failOperations(fault.matches, fault.err)

					_, err := f.router.CallStore(f.ctx, leaderID, prewrite)
					require.Error(t, err)
					require.ErrorIs(t, f.waitForExit(failing), fault.err)
					disk.removeInjector()
					restartWithDisk(failing, failing.CopyDisk())
					reconnect()
					f.workload.verifyReplicas()
				})
			})
		}
	}
}

func TestLogFailureStopsCoordinatorAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for name, fault := range logFaults {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 1, Clock: new(manualClock).getTime})
				node := f.CoordinatorNodes[0]
				disk := f.attachDiskFault(node)
				shardID, timestamp := f.allocateShardID(), f.allocateTimestamp()
				disk.failOperations(fault.matches, fault.err)
				_, err := pb.NewCoordinatorClient(f.dialNode(node)).AllocateShardID(f.ctx, &pb.Empty{})
				require.Error(t, err)
				require.ErrorIs(t, f.waitForExit(node), fault.err)
				disk.removeInjector()
				restartWithDisk(node, node.CopyDisk())
				require.Greater(t, f.allocateShardID(), shardID)
				require.Greater(t, f.allocateTimestamp(), timestamp)
			})
		})
	}
}

// fullDiskDuration outlasts an election and several attempts to repeat a write.
const fullDiskDuration = 10 * time.Second

// The full store is needed for the quorum.
func TestFullDiskAcknowledgesNothingUntilStoreHasSpace(t *testing.T) {
	t.Parallel()
	for role, leaderIndex := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(role, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				full, leader := f.StoreNodes[0], f.StoreNodes[leaderIndex]
				disk, leaderID := f.attachDiskFault(full), f.getStoreID(leader)
				prewrite, reconnect := f.preparePrewriteWithoutThirdStore(leader)
				disk.failOperations(isLogWrite, syscall.ENOSPC)

				ctx, cancel := context.WithTimeout(f.ctx, fullDiskDuration)
				defer cancel()
				_, err := f.router.CallStore(ctx, leaderID, prewrite)
				require.Error(t, err)
				disk.removeInjector()
				f.setCell(rightRow, markerValue)
				require.False(t, full.HasExited())
				reconnect()
				f.workload.verifyReplicas()
			})
		})
	}
}

func TestFullDiskAcknowledgesNothingUntilCoordinatorHasSpace(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		node := f.CoordinatorNodes[0]
		disk := f.attachDiskFault(node)
		shardID := f.allocateShardID()
		disk.failOperations(isLogWrite, syscall.ENOSPC)
		ctx, cancel := context.WithTimeout(f.ctx, fullDiskDuration)
		defer cancel()
		_, err := pb.NewCoordinatorClient(f.dialNode(node)).AllocateShardID(ctx, &pb.Empty{})
		require.Error(t, err)
		disk.removeInjector()
		require.Greater(t, f.allocateShardID(), shardID)
		require.False(t, node.HasExited())
	})
}

// The store is the only replica, so its log must still hold what the engine failed to flush.
func TestFlushFailureStopsStoreAndLosesNothing(t *testing.T) {
	t.Parallel()
	for name, matches := range map[string]func(errorfs.Op) bool{
		"failed fsync":         isRunSync,
		"failed write":         func(operation errorfs.Op) bool { return isWrite(operation) && isRunFile(operation.Path) },
		"failed catalog fsync": isCatalogSync,
		"failed catalog write": func(operation errorfs.Op) bool { return isWrite(operation) && isCatalogFile(operation.Path) },
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 1, LogRetentionBytes: smallLogRetentionBytes})
				store := f.StoreNodes[0]
				disk := f.attachDiskFault(store)
				f.workload.commitTransactions(20)
				injected := errors.New("injected engine error")
				disk.failOperations(matches, injected)
				stopLoad := f.workload.startLoad()
				require.ErrorIs(t, f.waitForExit(store), injected)
				stopLoad()
				disk.removeInjector()
				restartWithDisk(store, store.CopyDisk())
				f.workload.verifyData()
			})
		})
	}
}

// The store is the only replica, so its log must still hold what waits for a flush.
func TestFlushWithoutSpaceLosesNothing(t *testing.T) {
	t.Parallel()
	for name, isTarget := range map[string]func(path string) bool{"run": isRunFile, "catalog": isCatalogFile} {
		for _, losesPower := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,losesPower=%t", name, losesPower), func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := startFixture(t, clustertest.Options{StoreCount: 1, LogRetentionBytes: smallLogRetentionBytes})
					store := f.StoreNodes[0]
					disk := f.attachDiskFault(store)
					f.workload.commitTransactions(20)
					var hasFailed, hasSpace, isRepeated atomic.Bool
					disk.setInjector(func(operation errorfs.Op) error {
						if !isWrite(operation) || !isTarget(operation.Path) {
							return nil
						}
						if hasSpace.Load() {
							isRepeated.Store(true)
							return nil
						}
						hasFailed.Store(true)
						return syscall.ENOSPC
					})
					stopLoad := f.workload.startLoad()
					f.waitUntil("a write has failed", hasFailed.Load)
					require.Never(t, store.HasExited, fullDiskDuration, time.Second)
					stopLoad()
					if losesPower {
						// What the store commits after the copy must reach no one.
						f.markCrashed(store.Name)
					}
					diskAtPowerLoss := store.CopyDisk()
					hasSpace.Store(true)
					f.waitUntil("the write is repeated", isRepeated.Load)
					if losesPower {
						restartWithDisk(store, diskAtPowerLoss)
					}
					f.workload.commitTransactions(20)
					f.workload.verifyData()
				})
			})
		}
	}
}

func TestWriteFailureDuringSnapshotAffectsOnlyTheReceiver(t *testing.T) {
	t.Parallel()
	for _, injected := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
		t.Run(injected.Error(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.workload.commitTransactions(20)
				target := f.AddStore()
				targetID := f.getStoreID(target)
				disk := f.attachDiskFault(target)
				disk.failOperations(func(operation errorfs.Op) bool {
					return isWrite(operation) && isRunFile(operation.Path)
				}, injected)
				request := newMove(firstShardID, f.getStoreID(f.StoreNodes[0]), targetID)
				move := startCall(func() error { return f.callRow(leftRow, request) })
				if injected == syscall.EIO {
					require.ErrorIs(t, f.waitForExit(target), injected)
				} else {
					require.Never(t, target.HasExited, fullDiskDuration, time.Second)
				}
				f.workload.verifyData()
				require.True(t, f.getShard(leftRow).Membership.FindNode(targetID).IsLearner)

				disk.removeInjector()
				if injected == syscall.EIO {
					target.Start()
				}
				require.NoError(t, <-move)
				f.workload.verifyReplicas()
			})
		})
	}
}

// The power fails during the fsync of a large record, of which the start is on disk.
func TestTornLogTailIsDroppedAndAcknowledgedWritesRemain(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		disk := f.attachDiskFault(store)
		f.workload.verifyData()
		paths := listFiles(t, store.Disk, logDirectory, ".log")
		path := paths[len(paths)-1]

		disk.setInjector(func(operation errorfs.Op) error {
			if isLogSync(operation) && bytes.Contains(readFile(t, store.Disk, path), []byte(markerValue)) {
				return syscall.EIO
			}
			return nil
		})
		stopWriter := f.startTask(func(ctx context.Context) {
			_, _ = f.client.Update(ctx, func(transaction client.ReadWriter) error {
				transaction.Set(client.Key{Table: tableName, Row: leftRow, Column: plainColumn}, bytes.Repeat([]byte(markerValue), 1000))
				return nil
			})
		})
		require.ErrorIs(t, f.waitForExit(store), syscall.EIO)
		stopWriter()
		disk.removeInjector()
		written, torn := readFile(t, store.Disk, path), store.CopyDisk()
		overwriteFile(t, torn, path, 0, written[:bytes.Index(written, []byte(markerValue))+8192])

		restartWithDisk(store, torn)
		require.Empty(t, f.getCell(leftRow))
		f.workload.verifyData()
	})
}

func TestCorruptLogStopsStoreAtStart(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		store := f.StoreNodes[2]
		f.setCell(leftRow, markerValue)
		f.workload.verifyReplicas()
		store.CutPower(rand.New(rand.NewPCG(1, 0)))
		path := listFiles(t, store.Disk, logDirectory, ".log")[0]
		offset := bytes.Index(readFile(t, store.Disk, path), []byte(markerValue))
		require.Positive(t, offset)
		overwriteFile(t, store.Disk, path, offset, []byte("M"))

		store.Start()
		require.ErrorIs(t, f.waitForExit(store), raftlog.ErrCorrupted)
		require.Equal(t, markerValue, f.getCell(leftRow))
		f.workload.verifyData()
	})
}

// corruptRuns changes one byte of value, which must be incompressible, in every
// run file of a stopped store.
func corruptRuns(t *testing.T, store *clustertest.Node, value []byte) {
	corruptedCount := 0
	for _, path := range listFiles(t, store.Disk, runDirectory, ".run") {
		if offset := bytes.Index(readFile(t, store.Disk, path), value[200:216]); offset >= 0 {
			overwriteFile(t, store.Disk, path, offset, []byte{^value[200]})
			corruptedCount++
		}
	}
	require.Positive(t, corruptedCount)
}

func TestCorruptRunStopsStoreAndIsNeverServed(t *testing.T) {
	t.Parallel()
	for index := range 4 {
		// A small value shares its block, and a large one does not.
		isSnapshot, valueLength := index%2 == 1, []int{400, 64 << 10}[index/2]
		t.Run(fmt.Sprintf("valueLength=%d,isSnapshot=%t", valueLength, isSnapshot), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 1})
				store := f.StoreNodes[0]
				storeID := f.getStoreID(store)
				value := make([]byte, valueLength)
				_, _ = rand.NewChaCha8([32]byte{}).Read(value)
				f.setCell(rightRow, string(value))
				// A merge flushes the engine.
				f.splitShard(boundaryRow)
				f.mergeShards(leftRow, rightRow)
				read := newRead(rightRow, f.allocateTimestamp())
				target := f.AddStore()
				move := newRowRequest(leftRow, newMove(firstShardID, 0, f.getStoreID(target)))
				store.Stop()
				corruptRuns(t, store, value)
				store.Start()

				f.waitUntil("the store exits", func() bool {
					_, err := f.router.CallStore(f.ctx, storeID, map[bool]*pb.Request{false: read, true: move}[isSnapshot])
					require.Error(t, err)
					return store.HasExited()
				})
				require.ErrorContains(t, store.WaitForExit(), "checksum mismatch")
				require.Nil(t, f.getLocalShard(target, rightRow))
			})
		})
	}
}

func TestCorruptStateFileStopsCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.waitForCoordinatorRecovery()
		node := f.CoordinatorNodes[0]
		node.Stop()
		const path = "/data/STATE"
		overwriteFile(t, node.Disk, path, 1, []byte{^readFile(t, node.Disk, path)[1]})
		node.Start()
		require.ErrorContains(t, f.waitForExit(node), "is corrupt")
		f.workload.verifyData()
	})
}
