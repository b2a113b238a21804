package disk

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
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

const markerValue = "marker-0123456789-abcdefghijklmnopqrstuvwxyz"

var logFaults = map[string]struct {
	matches func(errorfs.Op) bool
	err     error
}{
	"failed fsync":      {fixture.IsLogSync, syscall.EIO},
	"failed write":      {isLogWrite, syscall.EIO},
	"no space at fsync": {fixture.IsLogSync, syscall.ENOSPC},
}

func isLogWrite(operation errorfs.Op) bool {
	return fixture.IsWrite(operation) && fixture.IsLogFile(operation.Path)
}

// preparePrewriteWithoutThirdStore returns a request that leader can commit only on the first two stores.
func preparePrewriteWithoutThirdStore(f *fixture.Fixture, leader *clustertest.Node) (prewrite *pb.Request, reconnect func()) {
	f.Workload.VerifyReplicas()
	f.TransferLeader(fixture.LeftRow, leader)
	f.GetCell(fixture.LeftRow)
	return fixture.NewPrewrite(fixture.LeftRow, fixture.LeftRow, f.AllocateTimestamp()), f.IsolateReplica(fixture.FirstShardID, f.StoreNodes[2].Name)
}

// The failing store is needed for the quorum, so any success would rest on a write
// that is not durable.
func TestLogFailureStopsStoreAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for name, fault := range logFaults {
		for role, leaderIndex := range map[string]int{"leader": 0, "follower": 1} {
			t.Run(name+"/"+role, func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := fixture.Start(t, clustertest.Options{})
					failing, leader := f.StoreNodes[0], f.StoreNodes[leaderIndex]
					disk, leaderID := f.AttachDiskFault(failing), f.GetStoreID(leader)
					prewrite, reconnect := preparePrewriteWithoutThirdStore(f, leader)
					disk.FailOperations(fault.matches, fault.err)

					_, err := f.Router.CallStore(f.Ctx, leaderID, prewrite)
					require.Error(t, err)
					require.ErrorIs(t, f.WaitForExit(failing), fault.err)
					disk.RemoveInjector()
					fixture.RestartWithDisk(failing, failing.CopyDisk())
					reconnect()
					f.Workload.VerifyReplicas()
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
				f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: new(fixture.ManualClock).GetTime})
				node := f.CoordinatorNodes[0]
				disk := f.AttachDiskFault(node)
				shardID, timestamp := f.AllocateShardID(), f.AllocateTimestamp()
				disk.FailOperations(fault.matches, fault.err)
				_, err := pb.NewCoordinatorClient(f.DialNode(node)).AllocateShardID(f.Ctx, &pb.Empty{})
				require.Error(t, err)
				require.ErrorIs(t, f.WaitForExit(node), fault.err)
				disk.RemoveInjector()
				fixture.RestartWithDisk(node, node.CopyDisk())
				require.Greater(t, f.AllocateShardID(), shardID)
				require.Greater(t, f.AllocateTimestamp(), timestamp)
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
				f := fixture.Start(t, clustertest.Options{})
				full, leader := f.StoreNodes[0], f.StoreNodes[leaderIndex]
				disk, leaderID := f.AttachDiskFault(full), f.GetStoreID(leader)
				prewrite, reconnect := preparePrewriteWithoutThirdStore(f, leader)
				disk.FailOperations(isLogWrite, syscall.ENOSPC)

				ctx, cancel := context.WithTimeout(f.Ctx, fullDiskDuration)
				defer cancel()
				_, err := f.Router.CallStore(ctx, leaderID, prewrite)
				require.Error(t, err)
				disk.RemoveInjector()
				f.SetCell(fixture.RightRow, markerValue)
				require.False(t, full.HasExited())
				reconnect()
				f.Workload.VerifyReplicas()
			})
		})
	}
}

func TestFullDiskAcknowledgesNothingUntilCoordinatorHasSpace(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		node := f.CoordinatorNodes[0]
		disk := f.AttachDiskFault(node)
		shardID := f.AllocateShardID()
		disk.FailOperations(isLogWrite, syscall.ENOSPC)
		ctx, cancel := context.WithTimeout(f.Ctx, fullDiskDuration)
		defer cancel()
		_, err := pb.NewCoordinatorClient(f.DialNode(node)).AllocateShardID(ctx, &pb.Empty{})
		require.Error(t, err)
		disk.RemoveInjector()
		require.Greater(t, f.AllocateShardID(), shardID)
		require.False(t, node.HasExited())
	})
}

// The store is the only replica, so its log must still hold what the engine failed to flush.
func TestFlushFailureStopsStoreAndLosesNothing(t *testing.T) {
	t.Parallel()
	for name, matches := range map[string]func(errorfs.Op) bool{
		"failed fsync": fixture.IsRunSync,
		"failed write": func(operation errorfs.Op) bool {
			return fixture.IsWrite(operation) && fixture.IsRunFile(operation.Path)
		},
		"failed catalog fsync": fixture.IsCatalogSync,
		"failed catalog write": func(operation errorfs.Op) bool {
			return fixture.IsWrite(operation) && fixture.IsCatalogFile(operation.Path)
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1, LogRetentionBytes: fixture.SmallLogRetentionBytes})
				store := f.StoreNodes[0]
				disk := f.AttachDiskFault(store)
				f.Workload.CommitTransactions(20)
				injected := errors.New("injected engine error")
				disk.FailOperations(matches, injected)
				stopLoad := f.Workload.StartLoad()
				require.ErrorIs(t, f.WaitForExit(store), injected)
				stopLoad()
				disk.RemoveInjector()
				fixture.RestartWithDisk(store, store.CopyDisk())
				f.Workload.VerifyData()
			})
		})
	}
}

// The store is the only replica, so its log must still hold what waits for a flush.
func TestFlushWithoutSpaceLosesNothing(t *testing.T) {
	t.Parallel()
	for name, isTarget := range map[string]func(path string) bool{"run": fixture.IsRunFile, "catalog": fixture.IsCatalogFile} {
		for _, losesPower := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,losesPower=%t", name, losesPower), func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := fixture.Start(t, clustertest.Options{StoreCount: 1, LogRetentionBytes: fixture.SmallLogRetentionBytes})
					store := f.StoreNodes[0]
					disk := f.AttachDiskFault(store)
					f.Workload.CommitTransactions(20)
					var hasFailed, hasSpace, isRepeated atomic.Bool
					disk.SetInjector(func(operation errorfs.Op) error {
						if !fixture.IsWrite(operation) || !isTarget(operation.Path) {
							return nil
						}
						if hasSpace.Load() {
							isRepeated.Store(true)
							return nil
						}
						hasFailed.Store(true)
						return syscall.ENOSPC
					})
					stopLoad := f.Workload.StartLoad()
					f.WaitUntil("a write has failed", hasFailed.Load)
					require.Never(t, store.HasExited, fullDiskDuration, time.Second)
					stopLoad()
					if losesPower {
						// What the store commits after the copy must reach no one.
						f.MarkCrashed(store.Name)
					}
					diskAtPowerLoss := store.CopyDisk()
					hasSpace.Store(true)
					f.WaitUntil("the write is repeated", isRepeated.Load)
					if losesPower {
						fixture.RestartWithDisk(store, diskAtPowerLoss)
					}
					f.Workload.CommitTransactions(20)
					f.Workload.VerifyData()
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
				f := fixture.Start(t, clustertest.Options{})
				f.Workload.CommitTransactions(20)
				target := f.AddStore()
				targetID := f.GetStoreID(target)
				disk := f.AttachDiskFault(target)
				disk.FailOperations(func(operation errorfs.Op) bool {
					return fixture.IsWrite(operation) && fixture.IsRunFile(operation.Path)
				}, injected)
				request := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(f.StoreNodes[0]), targetID)
				move := fixture.StartCall(func() error { return f.CallRow(fixture.LeftRow, request) })
				if injected == syscall.EIO {
					require.ErrorIs(t, f.WaitForExit(target), injected)
				} else {
					require.Never(t, target.HasExited, fullDiskDuration, time.Second)
				}
				f.Workload.VerifyData()
				require.True(t, f.GetShard(fixture.LeftRow).Membership.FindNode(targetID).IsLearner)

				disk.RemoveInjector()
				if injected == syscall.EIO {
					target.Start()
				}
				require.NoError(t, <-move)
				f.Workload.VerifyReplicas()
			})
		})
	}
}

// The power fails during the fsync of a large record, of which the start is on disk.
func TestTornLogTailIsDroppedAndAcknowledgedWritesRemain(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		disk := f.AttachDiskFault(store)
		f.Workload.VerifyData()
		paths := fixture.ListFiles(t, store.Disk, fixture.LogDirectory, ".log")
		path := paths[len(paths)-1]

		disk.SetInjector(func(operation errorfs.Op) error {
			if fixture.IsLogSync(operation) && bytes.Contains(fixture.ReadFile(t, store.Disk, path), []byte(markerValue)) {
				return syscall.EIO
			}
			return nil
		})
		stopWriter := f.StartTask(func(ctx context.Context) {
			_, _ = f.Client.Update(ctx, func(transaction client.ReadWriter) error {
				transaction.Set(client.Key{Table: fixture.TableName, Row: fixture.LeftRow, Column: fixture.PlainColumn}, bytes.Repeat([]byte(markerValue), 1000))
				return nil
			})
		})
		require.ErrorIs(t, f.WaitForExit(store), syscall.EIO)
		stopWriter()
		disk.RemoveInjector()
		written, torn := fixture.ReadFile(t, store.Disk, path), store.CopyDisk()
		fixture.OverwriteFile(t, torn, path, 0, written[:bytes.Index(written, []byte(markerValue))+8192])

		fixture.RestartWithDisk(store, torn)
		require.Empty(t, f.GetCell(fixture.LeftRow))
		f.Workload.VerifyData()
	})
}

// corruptRuns changes one byte of value, which must be incompressible, in every
// run file of a stopped store.
func corruptRuns(t *testing.T, store *clustertest.Node, value []byte) {
	corruptedCount := 0
	for _, path := range fixture.ListFiles(t, store.Disk, fixture.RunDirectory, ".run") {
		if offset := bytes.Index(fixture.ReadFile(t, store.Disk, path), value[200:216]); offset >= 0 {
			fixture.OverwriteFile(t, store.Disk, path, offset, []byte{^value[200]})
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
				f := fixture.Start(t, clustertest.Options{StoreCount: 1})
				store := f.StoreNodes[0]
				storeID := f.GetStoreID(store)
				value := make([]byte, valueLength)
				_, _ = rand.NewChaCha8([32]byte{}).Read(value)
				f.SetCell(fixture.RightRow, string(value))
				// A merge flushes the engine.
				f.SplitShard(fixture.BoundaryRow)
				f.MergeShards(fixture.LeftRow, fixture.RightRow)
				read := fixture.NewRead(fixture.RightRow, f.AllocateTimestamp())
				target := f.AddStore()
				move := fixture.NewRowRequest(fixture.LeftRow, fixture.NewMove(fixture.FirstShardID, 0, f.GetStoreID(target)))
				store.Stop()
				corruptRuns(t, store, value)
				store.Start()

				f.WaitUntil("the store exits", func() bool {
					_, err := f.Router.CallStore(f.Ctx, storeID, map[bool]*pb.Request{false: read, true: move}[isSnapshot])
					require.Error(t, err)
					return store.HasExited()
				})
				require.ErrorContains(t, store.WaitForExit(), "checksum mismatch")
				require.Nil(t, f.GetLocalShard(target, fixture.RightRow))
			})
		})
	}
}

func TestCorruptStateFileStopsCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		node := f.CoordinatorNodes[0]
		node.Stop()
		const path = "/data/STATE"
		fixture.OverwriteFile(t, node.Disk, path, 1, []byte{^fixture.ReadFile(t, node.Disk, path)[1]})
		node.Start()
		require.ErrorContains(t, f.WaitForExit(node), "is corrupt")
		f.Workload.VerifyData()
	})
}
