package replication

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
	"github.com/cutwater/cutwater/test/knownbug"
)

// setAvailableMebibytes sets the free space of each store, and waits for the heartbeats. Under
// 384 MiB, a disk is full at 128 MiB and exhausted at 43 MiB.
func (f *fixture) setAvailableMebibytes(mebibyteCounts ...uint64) {
	for index, node := range f.StoreNodes {
		node.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: mebibyteCounts[index] << 20, TotalBytes: 1 << 40})
	}
	time.Sleep(10 * time.Second)
}

func (f *fixture) commitMebibytes(ctx context.Context, mebibyteCount int) error {
	value := make([]byte, 1<<20)
	return f.commitMutations(ctx, func(transaction client.ReadWriter) {
		for index := range mebibyteCount {
			transaction.Set(newPlainKey(fmt.Sprint("a", index)), value)
		}
	})
}

func (f *fixture) commitRowsWithLongKeys(rowCount int) error {
	prefix := strings.Repeat("a", 2000)
	return f.commitMutations(f.ctx, func(transaction client.ReadWriter) {
		for index := range rowCount {
			transaction.Set(newPlainKey(fmt.Sprint(prefix, index)), []byte("value"))
		}
	})
}

// Failure: all prewrites pass at the disk level that precedes them. Their copies then take the
// whole reserve, and the flush that would free some of those waits for space.
func TestTransactionThatWouldExhaustAQuorumOfDisksIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "before")
		f.setAvailableMebibytes(135, 135, 300)
		require.ErrorIs(t, f.commitMebibytes(f.ctx, 25), client.ErrDiskFull)
		require.NoError(t, f.commitMebibytes(f.ctx, 2))

		// One disk without the space refuses no write.
		f.setAvailableMebibytes(135, 300, 300)
		require.NoError(t, f.commitMebibytes(f.ctx, 25))
	})
}

// Failure: the size of a transaction is taken after prefix compression, although a checkpoint
// stores the whole row key of each notification.
func TestDiskAdmissionCountsUncompressedRowKeys(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "before")
		f.setAvailableMebibytes(135, 135, 135)
		require.ErrorIs(t, f.commitRowsWithLongKeys(13_000), client.ErrDiskFull)
	})
}

// Two checkpoints with four notifications of each row take 107 MiB, and 92 MiB are spare.
func TestDiskAdmissionCountsNotificationsOfEachObserver(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.registerFourObservers()
		f.setAvailableMebibytes(135, 135, 135)
		err := f.commitRowsWithLongKeys(7000)
		require.ErrorIs(t, err, client.ErrDiskFull)
		require.NoError(t, f.commitRowsWithLongKeys(1000))
	})
}

func TestLargeTransactionThatUsesTheReserveIsRefusedIfItDoesNotFit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "before")
		f.setAvailableMebibytes(45, 45, 45)
		err := f.commitMebibytes(client.WithDiskReserve(f.ctx), 12)
		require.ErrorIs(t, err, client.ErrDiskFull)
		require.NoError(t, f.commitMebibytes(client.WithDiskReserve(f.ctx), 3))
	})
}

// newExpandingObserver returns a weak observer that sets mebibyteCount MiB for each row.
func newExpandingObserver(mebibyteCount int) observer.Observer {
	return newWeakObserver(func(transaction client.ReadWriter, key client.Key) {
		transaction.Set(key, make([]byte, mebibyteCount<<20))
	})
}

// newWeakObserver returns an observer of plainColumn that calls write with another cell of each row.
func newWeakObserver(write func(client.ReadWriter, client.Key)) observer.Observer {
	observe := func(_ context.Context, transaction client.ReadWriter, rows []string) error {
		for _, row := range rows {
			write(transaction, client.Key{Table: tableName, Row: row, Column: "derived"})
		}
		return nil
	}
	return observer.Observer{Name: "weak", Table: tableName, Column: plainColumn, Weak: true, Observe: observe}
}

// processBacklog commits rowCount rows, leaves availableMebibytes on each disk, and starts a worker
// of o. It returns a function that waits up to 30 s for those rows.
func (f *fixture) processBacklog(o observer.Observer, rowCount int, availableMebibytes uint64) (waitForRows func() error) {
	require.NoError(f.t, observer.Register(f.ctx, f.client, o))
	require.NoError(f.t, f.commitRowsWithLongKeys(rowCount))
	through := client.Timestamp(f.allocateTimestamp())
	f.setAvailableMebibytes(availableMebibytes, availableMebibytes, availableMebibytes)
	f.startTask(func(ctx context.Context) { _ = observer.Run(ctx, f.client, observer.Options{}, o) })
	return func() error {
		ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
		defer cancel()
		_, err := observer.Wait(ctx, f.client, o, through)
		return err
	}
}

// With 45 MiB free, a run may write about 5 MiB.
func TestObserverBatchThatIsTooLargeForTheDisksIsBisected(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		require.NoError(t, f.processBacklog(newExpandingObserver(2), 4, 45)())
	})
}

func TestObserverRowThatIsTooLargeForTheDisksWaitsForSpace(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		waitForRows := f.processBacklog(newExpandingObserver(6), 1, 45)
		require.ErrorContains(t, waitForRows(), "admits at most")
		f.setAvailableMebibytes(300, 300, 300)
		require.NoError(t, waitForRows())
	})
}

// Failure: a run without a call of Set counts as a deletion, although its Copy stores a value.
func TestExhaustedDiskRefusesObserverThatCopiesValues(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		copying := newWeakObserver(func(transaction client.ReadWriter, key client.Key) {
			transaction.Copy(client.Cell{Key: newPlainKey(key.Row), Value: []byte("value"), Exists: true}, key.Column)
		})
		require.ErrorContains(t, f.processBacklog(copying, 2, 40)(), client.ErrDiskFull.Error())
	})
}

// The run deletes 6 MiB of keys, whose four copies exceed the 16 MiB that are left for deletions.
func TestLargeObserverRunThatOnlyDeletesIsRefusedIfItDoesNotFit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		deleting := newWeakObserver(func(transaction client.ReadWriter, key client.Key) {
			for index := range 3200 {
				transaction.Delete(client.Key{Table: key.Table, Row: fmt.Sprint(index, key.Row), Column: key.Column})
			}
		})
		err := f.processBacklog(deleting, 1, 40)()
		knownbug.ExpectFailure(t, "uncounted-large-write-exhausts-disk-reserve", func(t require.TestingT) {
			require.ErrorContains(t, err, client.ErrDiskFull.Error())
		})
	})
}

// Admission reserves no space for the runs of accepted rows. The 40 MiB stand for what the runs of
// earlier rows have left.
func TestAcceptedBacklogIsProcessedWithoutAddedDiskSpace(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		waitForRows := f.processBacklog(newExpandingObserver(0), 2, 40)
		errorWhileExhausted := waitForRows()
		f.setAvailableMebibytes(300, 300, 300)
		require.NoError(t, waitForRows())
		knownbug.ExpectFailure(t, "backlog-beyond-disk-reserve-stalls-wait", func(t require.TestingT) {
			require.NoError(t, errorWhileExhausted)
		})
	})
}

// The observed column sorts after more columns than a prewrite lists.
func TestDiskAdmissionCountsNotificationsOfUnlistedColumn(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.registerFourObservers()
		f.setAvailableMebibytes(45, 45, 45)
		commitColumn := func(column string, otherColumnCount int) error {
			return f.commitMutations(f.ctx, func(transaction client.ReadWriter) {
				for index := range otherColumnCount {
					transaction.Delete(client.Key{Table: tableName, Row: "a", Column: fmt.Sprint("other", index)})
				}
				for index := range 1000 {
					transaction.Delete(client.Key{Table: tableName, Row: fmt.Sprint(strings.Repeat("b", 2000), index), Column: column})
				}
			})
		}
		require.ErrorIs(t, commitColumn(plainColumn, 100), client.ErrTooLargeForDisk)
		require.NoError(t, commitColumn("unobserved", 1))
	})
}

func (f *fixture) registerFourObservers() {
	for index := range 4 {
		require.NoError(f.t, observer.Register(f.ctx, f.client, observer.Observer{Name: fmt.Sprint("observer", index), Table: tableName, Column: plainColumn}))
	}
}
