package disk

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
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// commitMutations commits what mutate writes, in one attempt.
func commitMutations(f *fixture.Fixture, ctx context.Context, mutate func(client.ReadWriter)) error {
	transaction, err := f.Client.Begin(ctx)
	require.NoError(f.T, err)
	mutate(transaction)
	_, err = transaction.Commit(ctx)
	return err
}

func newPlainKey(row string) client.Key {
	return client.Key{Table: fixture.TableName, Row: row, Column: fixture.PlainColumn}
}

// Failure: each attempt stores a rollback record, so the retries of a client fill the disk.
func TestTransactionRefusedAtAdmissionStoresNothing(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "before")
		for _, node := range f.StoreNodes {
			node.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 40})
		}
		time.Sleep(5 * time.Second)
		lockCommandCount := f.CountMessages(func(m fixture.Message) bool {
			return m.HasCommand(func(command *pb.Command) bool { return command.GetLocking() != nil })
		})
		for _, rows := range [][]string{{fixture.LeftRow}, {fixture.LeftRow, fixture.RightRow}} {
			require.ErrorIs(t, commitMutations(f, client.WithDiskReserve(f.Ctx), func(transaction client.ReadWriter) {
				for _, row := range rows {
					transaction.Delete(newPlainKey(row))
				}
			}), client.ErrDiskFull)
			time.Sleep(2 * timing.LockTTL)
			require.Zero(t, lockCommandCount.Load(), "log entries for the rows %q", rows)
		}
	})
}

// The refusal of a repeated prewrite does not show that the first one took no lock.
func TestPrimaryRefusedAfterUnansweredPrewriteIsRolledBack(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "before")
		for _, node := range f.StoreNodes {
			node.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 40})
		}
		time.Sleep(5 * time.Second)
		var prewriteCount atomic.Int64
		f.AddFilter(func(m fixture.Message) bool { return m.Request.GetPrewrite() != nil && prewriteCount.Add(1) == 1 })
		rollbackCount := f.CountMessages(func(m fixture.Message) bool {
			return m.From == "client" && m.Request.GetDecide().GetAction() == pb.DecideRequest_ROLL_BACK
		})
		err := commitMutations(f, f.Ctx, func(transaction client.ReadWriter) { transaction.Set(newPlainKey(fixture.LeftRow), []byte("after")) })
		require.ErrorIs(t, err, client.ErrDiskFull)
		time.Sleep(timing.LockTTL)
		require.Positive(t, rollbackCount.Load())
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
				f := fixture.StartTransferFixture(t)
				isCheckpoint := func(m fixture.Message) bool { return m.DecodeShardChunk().GetCheckpoint() != nil }
				attemptCount := f.CountMessages(isCheckpoint)
				f.AddFilter(isCheckpoint)
				request := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(f.StoreNodes[1]), f.GetStoreID(f.Target))
				stopMove := f.StartTask(func(ctx context.Context) { _, _ = f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), request) })
				f.WaitUntil("the transfer has sent its files twice", func() bool { return attemptCount.Load() >= 2 })
				stopMove()
				f.AddFilter(func(m fixture.Message) bool { return m.OffersSnapshot(fixture.FirstShardID) })
				f.CutPower(rand.New(rand.NewPCG(1, 1)), f.StoreNodes...)
				f.Target.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: test.availableBytes, TotalBytes: 1 << 40})
				f.Target.Start()

				listStagedFiles := func() (paths []string) {
					for _, directory := range []string{"/data/data/runs", "/data/data/runs-received"} {
						names, err := f.Target.Disk.List(directory)
						require.NoError(t, err)
						for _, name := range names {
							paths = append(paths, f.Target.Disk.PathJoin(directory, name))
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
