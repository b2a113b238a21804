package disk

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// setAvailableMebibytes sets the free space of each store, and waits for the heartbeats. Under
// 384 MiB, a disk is full at 128 MiB, and takes only deletions below 64 MiB.
func setAvailableMebibytes(f *fixture.Fixture, mebibyteCounts ...uint64) {
	for index, node := range f.StoreNodes {
		node.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: mebibyteCounts[index] << 20, TotalBytes: 1 << 40})
	}
	time.Sleep(10 * time.Second)
}

func commitMebibytes(f *fixture.Fixture, ctx context.Context, mebibyteCount int) error {
	value := make([]byte, 1<<20)
	return commitMutations(f, ctx, func(transaction client.ReadWriter) {
		for index := range mebibyteCount {
			transaction.Set(newPlainKey(fmt.Sprint("a", index)), value)
		}
	})
}

func commitRowsWithLongKeys(f *fixture.Fixture, rowCount int) error {
	prefix := strings.Repeat("a", 2000)
	return commitMutations(f, f.Ctx, func(transaction client.ReadWriter) {
		for index := range rowCount {
			transaction.Set(newPlainKey(fmt.Sprint(prefix, index)), []byte("value"))
		}
	})
}

// Failure: all prewrites pass at the disk level that precedes them. Their copies then take the
// whole reserve, and the flush that would free some of those waits for space.
func TestTransactionThatWouldExhaustAQuorumOfDisksIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "before")
		setAvailableMebibytes(f, 135, 135, 300)
		require.ErrorIs(t, commitMebibytes(f, f.Ctx, 25), client.ErrDiskFull)
		require.NoError(t, commitMebibytes(f, f.Ctx, 2))

		// One disk without the space refuses no write.
		setAvailableMebibytes(f, 135, 300, 300)
		require.NoError(t, commitMebibytes(f, f.Ctx, 25))
	})
}

// Failure: the size of a transaction is taken after prefix compression, although a checkpoint
// stores the whole row key of each notification.
func TestDiskAdmissionCountsUncompressedRowKeys(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "before")
		setAvailableMebibytes(f, 135, 135, 135)
		require.ErrorIs(t, commitRowsWithLongKeys(f, 13_000), client.ErrDiskFull)
	})
}

// Two checkpoints with four notifications of each row take 107 MiB, and 92 MiB are spare.
func TestDiskAdmissionCountsNotificationsOfEachObserver(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		registerFourObservers(f)
		setAvailableMebibytes(f, 135, 135, 135)
		err := commitRowsWithLongKeys(f, 7000)
		require.ErrorIs(t, err, client.ErrDiskFull)
		require.NoError(t, commitRowsWithLongKeys(f, 1000))
	})
}

func TestLargeTransactionThatUsesTheReserveIsRefusedIfItDoesNotFit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "before")
		setAvailableMebibytes(f, 45, 45, 45)
		err := commitMebibytes(f, client.WithDiskReserve(f.Ctx), 12)
		require.ErrorIs(t, err, client.ErrDiskFull)
		require.NoError(t, commitMebibytes(f, client.WithDiskReserve(f.Ctx), 3))
	})
}

// newExpandingObserver returns a weak observer that sets mebibyteCount MiB for each row.
func newExpandingObserver(mebibyteCount int) observer.Observer {
	return newWeakObserver(func(transaction client.ReadWriter, key client.Key) {
		transaction.Set(key, make([]byte, mebibyteCount<<20))
	})
}

// newWeakObserver returns an observer of PlainColumn that calls write with another cell of each row.
func newWeakObserver(write func(client.ReadWriter, client.Key)) observer.Observer {
	observe := func(_ context.Context, transaction client.ReadWriter, rows []string) error {
		for _, row := range rows {
			write(transaction, client.Key{Table: fixture.TableName, Row: row, Column: "derived"})
		}
		return nil
	}
	return observer.Observer{Name: "weak", Table: fixture.TableName, Column: fixture.PlainColumn, Weak: true, Observe: observe}
}

// processBacklog commits rowCount rows, leaves availableMebibytes on each disk, and starts a worker
// of o. It returns a function that waits up to 30 s for those rows.
func processBacklog(f *fixture.Fixture, o observer.Observer, rowCount int, availableMebibytes uint64) (waitForRows func() error) {
	require.NoError(f.T, observer.Register(f.Ctx, f.Client, o))
	require.NoError(f.T, commitRowsWithLongKeys(f, rowCount))
	through := client.Timestamp(f.AllocateTimestamp())
	setAvailableMebibytes(f, availableMebibytes, availableMebibytes, availableMebibytes)
	f.StartTask(func(ctx context.Context) { _ = observer.Run(ctx, f.Client, observer.Options{}, o) })
	return func() error {
		ctx, cancel := context.WithTimeout(f.Ctx, 30*time.Second)
		defer cancel()
		_, err := observer.Wait(ctx, f.Client, o, through)
		return err
	}
}

// With 85 MiB free, a run may write about 5 MiB.
func TestObserverBatchThatIsTooLargeForTheDisksIsBisected(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		require.NoError(t, processBacklog(f, newExpandingObserver(2), 4, 85)())
	})
}

func TestObserverRowThatIsTooLargeForTheDisksWaitsForSpace(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		waitForRows := processBacklog(f, newExpandingObserver(6), 1, 85)
		require.ErrorContains(t, waitForRows(), "admits at most")
		setAvailableMebibytes(f, 300, 300, 300)
		require.NoError(t, waitForRows())
	})
}

// Failure: a run without a call of Set counts as a deletion, although its Copy stores a value.
func TestExhaustedDiskRefusesObserverThatCopiesValues(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		copying := newWeakObserver(func(transaction client.ReadWriter, key client.Key) {
			transaction.Copy(client.Cell{Key: newPlainKey(key.Row), Value: []byte("value"), Exists: true}, key.Column)
		})
		require.ErrorContains(t, processBacklog(f, copying, 2, 40)(), client.ErrDiskFull.Error())
	})
}

// The run deletes 6 MiB of keys, whose four copies exceed the 16 MiB that are left for deletions.
func TestLargeObserverRunThatOnlyDeletesIsRefusedIfItDoesNotFit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		deleting := newWeakObserver(func(transaction client.ReadWriter, key client.Key) {
			for index := range 3200 {
				transaction.Delete(client.Key{Table: key.Table, Row: fmt.Sprint(index, key.Row), Column: key.Column})
			}
		})
		err := processBacklog(f, deleting, 1, 40)()
		require.ErrorContains(t, err, client.ErrDiskFull.Error())
	})
}

// Failure: every replica holds all notifications of the commit in memory until the leader spills them.
func TestTransactionWhoseNotificationsExceedTheirMemoryIsRejected(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		registerFourObservers(f)
		// Each row takes 40 KiB of the 512 MiB.
		require.ErrorIs(t, commitRowsWithLongKeys(f, 14_000), client.ErrTooLarge)
		require.NoError(t, commitRowsWithLongKeys(f, 1000))
	})
}

func TestDiskAdmissionCountsOnlyObservedColumnsAmongMany(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		registerFourObservers(f)
		setAvailableMebibytes(f, 45, 45, 45)
		commitColumn := func(column string) error {
			return commitMutations(f, f.Ctx, func(transaction client.ReadWriter) {
				for index := range 100 {
					transaction.Delete(client.Key{Table: fixture.TableName, Row: "a", Column: fmt.Sprint("other", index)})
				}
				for index := range 1000 {
					transaction.Delete(client.Key{Table: fixture.TableName, Row: fmt.Sprint(strings.Repeat("b", 2000), index), Column: column})
				}
			})
		}
		require.ErrorIs(t, commitColumn(fixture.PlainColumn), client.ErrTooLargeForDisk)
		require.NoError(t, commitColumn("unobserved"))
	})
}

func registerFourObservers(f *fixture.Fixture) {
	for index := range 4 {
		require.NoError(f.T, observer.Register(f.Ctx, f.Client, observer.Observer{Name: fmt.Sprint("observer", index), Table: fixture.TableName, Column: fixture.PlainColumn}))
	}
}
