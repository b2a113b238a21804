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
		for index := range 4 {
			require.NoError(t, observer.Register(f.ctx, f.client, observer.Observer{Name: fmt.Sprint("observer", index), Table: tableName, Column: plainColumn}))
		}
		f.setAvailableMebibytes(135, 135, 135)
		err := f.commitRowsWithLongKeys(7000)
		knownbug.ExpectFailure(t, "several-observers-exhaust-disk-reserve", func(t require.TestingT) {
			require.ErrorIs(t, err, client.ErrDiskFull)
		})
	})
}

func TestLargeTransactionThatUsesTheReserveIsRefusedIfItDoesNotFit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "before")
		f.setAvailableMebibytes(45, 45, 45)
		err := f.commitMebibytes(client.WithDiskReserve(f.ctx), 12)
		knownbug.ExpectFailure(t, "uncounted-large-write-exhausts-disk-reserve", func(t require.TestingT) {
			require.ErrorIs(t, err, client.ErrDiskFull)
		})
	})
}
