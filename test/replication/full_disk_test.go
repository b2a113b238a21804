package replication

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// commitMutations commits what mutate writes, in one attempt.
func (f *fixture) commitMutations(ctx context.Context, mutate func(client.ReadWriter)) error {
	transaction, err := f.client.Begin(ctx)
	require.NoError(f.t, err)
	mutate(transaction)
	_, err = transaction.Commit(ctx)
	return err
}

func newPlainKey(row string) client.Key {
	return client.Key{Table: tableName, Row: row, Column: plainColumn}
}

// Failure: each attempt stores a rollback record, so the retries of a client fill the disk.
func TestTransactionRefusedAtAdmissionStoresNothing(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "before")
		for _, node := range f.StoreNodes {
			node.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 40})
		}
		time.Sleep(5 * time.Second)
		lockCommandCount := f.countMessages(func(m message) bool {
			return m.hasCommand(func(command *pb.Command) bool { return command.GetLocking() != nil })
		})
		for _, rows := range [][]string{{leftRow}, {leftRow, rightRow}} {
			require.ErrorIs(t, f.commitMutations(client.WithDiskReserve(f.ctx), func(transaction client.ReadWriter) {
				for _, row := range rows {
					transaction.Delete(newPlainKey(row))
				}
			}), client.ErrDiskFull)
			time.Sleep(2 * pb.LockTTL)
			require.Zero(t, lockCommandCount.Load(), "log entries for the rows %q", rows)
		}
	})
}

// The refusal of a repeated prewrite does not show that the first one took no lock.
func TestPrimaryRefusedAfterUnansweredPrewriteIsRolledBack(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "before")
		for _, node := range f.StoreNodes {
			node.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 40})
		}
		time.Sleep(5 * time.Second)
		var prewriteCount atomic.Int64
		f.addFilter(func(m message) bool { return m.request.GetPrewrite() != nil && prewriteCount.Add(1) == 1 })
		rollbackCount := f.countMessages(func(m message) bool {
			return m.from == "client" && m.request.GetDecide().GetAction() == pb.DecideRequest_ROLL_BACK
		})
		err := f.commitMutations(f.ctx, func(transaction client.ReadWriter) { transaction.Set(newPlainKey(leftRow), []byte("after")) })
		require.ErrorIs(t, err, client.ErrDiskFull)
		time.Sleep(pb.LockTTL)
		require.Positive(t, rollbackCount.Load())
	})
}

// Failure: the entry is neither committed nor withdrawn, so no later one commits, however small.
func TestEntryIsWithdrawnIfOneFollowerIsFullAndTheOtherIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.enableBalancer()
		f.setCell(leftRow, "before")
		stopped := f.StoreNodes[2]
		hasLargeEntry := func(m message) bool {
			return m.hasCommand(func(command *pb.Command) bool { return command.SizeVT() > 4<<10 })
		}
		// The follower stops before it has the entry.
		f.addFilter(func(m message) bool { return m.to == stopped.Name && hasLargeEntry(m) })
		entryCount := f.countMessages(hasLargeEntry)
		waitForStop := startCall(func() error {
			for entryCount.Load() == 0 && f.ctx.Err() == nil {
				time.Sleep(pollInterval)
			}
			stopped.Stop()
			return nil
		})
		require.Error(t, f.commitWhileFollowersFill(string(make([]byte, 512<<10)), 7<<20))
		require.NoError(t, <-waitForStop)

		commitSafePoint := func() error {
			ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
			defer cancel()
			_, err := f.router.CallRow(ctx, encodeRow(leftRow), &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: f.allocateTimestamp()}}})
			return err
		}
		require.NoError(t, commitSafePoint())
		f.StoreNodes[1].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
		f.retryUntilSuccess("commit a safe point once the follower has space", commitSafePoint)
		require.Equal(t, "before", f.getCell(leftRow))
		stopped.Start()
		f.setCell(leftRow, "after")
		f.workload.verifyReplicas()
	})
}

// Failure: the files of a transfer that never resumes stay on the target for good.
func TestRestartedStoreDeletesFilesOfAbandonedTransfer(t *testing.T) {
	for name, test := range map[string]struct {
		availableBytes uint64
		lifetime       time.Duration
	}{"ample disk": {1 << 39, 15 * time.Minute}, "low disk": {160 << 20, time.Minute}} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startTransferFixture(t)
				isCheckpoint := func(m message) bool { return m.decodeShardChunk().GetCheckpoint() != nil }
				attemptCount := f.countMessages(isCheckpoint)
				f.addFilter(isCheckpoint)
				request := newMove(firstShardID, f.getStoreID(f.StoreNodes[1]), f.getStoreID(f.target))
				stopMove := f.startTask(func(ctx context.Context) { _, _ = f.router.CallRow(ctx, encodeRow(leftRow), request) })
				f.waitUntil("the transfer has sent its files twice", func() bool { return attemptCount.Load() >= 2 })
				stopMove()
				f.addFilter(func(m message) bool { return m.offersSnapshot(firstShardID) })
				f.cutPower(rand.New(rand.NewPCG(1, 1)), f.StoreNodes...)
				f.target.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: test.availableBytes, TotalBytes: 1 << 40})
				f.target.Start()

				listStagedFiles := func() (paths []string) {
					for _, directory := range []string{"/data/data/runs", "/data/data/runs-received"} {
						names, err := f.target.Disk.List(directory)
						require.NoError(t, err)
						for _, name := range names {
							paths = append(paths, f.target.Disk.PathJoin(directory, name))
						}
					}
					return paths
				}
				time.Sleep(test.lifetime / 2)
				require.NotEmpty(t, listStagedFiles())
				time.Sleep(test.lifetime/2 + 30*time.Second)
				require.Empty(t, listStagedFiles())
			})
		})
	}
}
