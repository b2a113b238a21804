package disk

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/limiteddisk"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// attachMinimumDisks restarts each store on a disk of the least supported size.
func attachMinimumDisks(f *fixture.Fixture) (disks []*limiteddisk.Disk) {
	for _, node := range f.StoreNodes {
		disk := limiteddisk.New(f.T, diskspace.MinStoreCapacityBytes)
		// The store must stop before the directory of the ballast is deleted.
		f.T.Cleanup(node.Stop)
		node.Stop()
		node.WrapDisk, disks = disk.WrapFS, append(disks, disk)
		node.Start()
	}
	f.SetCell(fixture.LeftRow, "before")
	return disks
}

func setFreeBytes(disks []*limiteddisk.Disk, byteCount int64) {
	for _, disk := range disks {
		disk.SetFreeBytes(byteCount)
	}
}

func newNumberedKey(index int) client.Key { return newPlainKey(fmt.Sprintf("row%05d", index)) }

// deleteRows commits the deletions of rows, with paddingBytes of other deletions.
func deleteRows(f *fixture.Fixture, firstIndex, rowCount, paddingBytes int) {
	const paddingKeyBytes = 2000
	padding := fixture.NewIncompressibleValue(paddingBytes)
	f.RetryUntilSuccess("delete rows", func() error {
		return commitMutations(f, f.Ctx, func(transaction client.ReadWriter) {
			for index := range rowCount {
				transaction.Delete(newNumberedKey(firstIndex + index))
			}
			for offset := 0; offset+paddingKeyBytes <= paddingBytes; offset += paddingKeyBytes {
				transaction.Delete(newPlainKey(fmt.Sprint("absent", firstIndex, padding[offset:][:paddingKeyBytes])))
			}
		})
	})
}

// The entries of the deletions exceed the space for them, and the files exceed the free space. So
// the log must be truncated, although a store is down, and the files rewritten in the headroom.
func TestDisksFilledByAnotherProgramFreeSpaceWhileStoreIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const batchCount, batchRowCount, valueBytes = 48, 16, 16 << 10
		f := fixture.Start(t, clustertest.Options{Retention: 5 * time.Second})
		disks, value := attachMinimumDisks(f), fixture.NewIncompressibleValue(batchRowCount*valueBytes)
		f.EnableBalancer()
		for batchIndex := range batchCount {
			require.NoError(t, commitMutations(f, f.Ctx, func(transaction client.ReadWriter) {
				for index := range batchRowCount {
					transaction.Set(newNumberedKey(batchIndex*batchRowCount+index), []byte(value[index*valueBytes:][:valueBytes]))
				}
			}))
		}
		time.Sleep(5 * time.Second)
		f.StoreNodes[2].Stop()
		setFreeBytes(disks, 0)
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, commitMebibytes(f, f.Ctx, 1), client.ErrDiskFull)
		require.Equal(t, "before", f.GetCell(fixture.LeftRow))

		for batchIndex := range batchCount {
			deleteRows(f, batchIndex*batchRowCount, 1, 1<<20)
		}
		f.StoreNodes[2].Start()
		for _, node := range f.StoreNodes {
			f.WaitUntil(node.Name+" has freed half of the deleted values", func() bool {
				time.Sleep(time.Second)
				var byteCount int64
				names, _ := node.Disk.List(fixture.RunDirectory)
				for _, name := range names {
					if info, err := node.Disk.Stat(node.Disk.PathJoin(fixture.RunDirectory, name)); err == nil {
						byteCount += info.Size()
					}
				}
				return byteCount < batchCount*batchRowCount*valueBytes-batchCount*valueBytes/2
			})
		}
		// The returned store is now in the only quorum.
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[2])
		f.StoreNodes[0].Stop()
		deleteRows(f, 1, 1, 0)
		require.Equal(t, value[2*valueBytes:][:valueBytes], f.GetCell(newNumberedKey(2).Row))

		f.StoreNodes[0].Start()
		setFreeBytes(disks, diskspace.MinStoreCapacityBytes)
		f.RetryUntilSuccess("write", func() error { return commitMebibytes(f, f.Ctx, 1) })
		f.Workload.VerifyReplicas()
	})
}

// Failure: the stores cannot write their timestamp limits, for which the first timestamp waits.
func TestCoordinatorsRebootWhileAnotherProgramKeepsAllStoreDisksFull(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		disks := attachMinimumDisks(f)
		f.StartTask(func(ctx context.Context) { rpc.Repeat(ctx, 50*time.Millisecond, func() { setFreeBytes(disks, 0) }) })
		for _, nodes := range [][]*clustertest.Node{f.CoordinatorNodes, f.StoreNodes} {
			time.Sleep(30 * time.Second)
			for _, node := range nodes {
				node.Kill()
				node.Memory = vfs.NewMem()
			}
			time.Sleep(30 * time.Second)
			fixture.StartNodes(nodes)
			require.NoError(t, f.ReadWithTimeout(fixture.LeftRow, 20*time.Second))
			// A backup begins with this command.
			require.NoError(t, f.CallRow(fixture.LeftRow, &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: f.AllocateTimestamp()}}}))
		}
	})
}

// Failure: the rows are admitted until the disk is full, and their runs need more than its reserve.
func TestAcceptedBacklogIsProcessedWithoutAddedDiskSpace(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const valueBytes, expansionFactor = 64 << 10, 3
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		setFreeBytes(attachMinimumDisks(f), 130<<20)
		derived := []byte(fixture.NewIncompressibleValue(expansionFactor * valueBytes))
		o := newWeakObserver(func(transaction client.ReadWriter, key client.Key) { transaction.Set(key, derived) })
		o.ThrottlesWrites, o.MaxBatchRows = true, 8
		require.NoError(t, observer.Register(f.Ctx, f.Client, o))
		time.Sleep(5 * time.Second)
		var err error
		for index := 0; err == nil; index++ {
			err = commitMutations(f, f.Ctx, func(transaction client.ReadWriter) { transaction.Set(newNumberedKey(index), derived[:valueBytes]) })
			time.Sleep(20 * time.Millisecond)
		}
		require.ErrorIs(t, err, client.ErrOverloaded)

		f.StartTask(func(ctx context.Context) { _ = observer.Run(ctx, f.Client, observer.Options{}, o) })
		_, err = observer.Wait(f.NewDeadline(time.Minute), f.Client, o, client.Timestamp(f.AllocateTimestamp()))
		require.NoError(t, err)
	})
}

func TestOnlyNewStoreRequiresMinimumDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		f.SetCell(fixture.LeftRow, "before")
		node, usage := f.StoreNodes[0], vfs.DiskUsage{AvailBytes: 10 << 20, TotalBytes: 1 << 40}
		node.Disk.TestingSetDiskUsage(usage)
		fixture.RestartWithDisk(node, node.Disk)
		require.Equal(t, "before", f.GetCell(fixture.LeftRow))

		empty := vfs.NewCrashableMem()
		empty.TestingSetDiskUsage(usage)
		fixture.RestartWithDisk(node, empty)
		require.ErrorContains(t, f.WaitForExit(node), "has 10 MiB of disk space available, and a new store needs 384 MiB")
	})
}
