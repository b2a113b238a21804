package disk

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the rows are admitted by their small size in memory, and their flush takes the reserve.
func TestRowsWithLongSharedPrefixAreRejectedBeforeTheirFlushTakesTheReserve(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const batchRowCount, spareBytes = 1000, 12 << 20
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		disks, prefix := attachMinimumDisks(f), fixture.NewIncompressibleValue(16000)
		// The reserve is twice the headroom, which is preallocated.
		setFreeBytes(disks, 64<<20+spareBytes)
		time.Sleep(5 * time.Second)
		var err error
		for start := 0; start < 15_000 && !errors.Is(err, client.ErrDiskFull); start += batchRowCount {
			require.NoError(t, err)
			// The quota follows the heartbeats.
			time.Sleep(time.Second)
			err = commitMutations(f, f.Ctx, func(transaction client.ReadWriter) {
				for index := range batchRowCount {
					transaction.Set(newPlainKey(fmt.Sprintf("%s/%07d", prefix, start+index)), []byte("1"))
				}
			})
		}
		require.ErrorIs(t, err, client.ErrDiskFull)
	})
}

// The tombstones of these rows are as large as the rows, so they fit only after the first have been collected.
func TestDeletionsOfRowsWithLongSharedPrefixResumeAfterCollection(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const batchRowCount, rowCount = 50, 8000
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Retention: 5 * time.Second})
		disks, prefix := attachMinimumDisks(f), fixture.NewIncompressibleValue(16000)
		getRow := func(index int) string { return fmt.Sprintf("%s/%07d", prefix, index) }
		for start := 0; start < rowCount; start += batchRowCount {
			require.NoError(t, commitMutations(f, f.Ctx, func(transaction client.ReadWriter) {
				for index := range batchRowCount {
					transaction.Set(newPlainKey(getRow(start+index)), []byte("1"))
				}
			}))
		}
		deleteRows := func(start, end int) (err error) {
			for rows := make([]string, batchRowCount); start < end && err == nil; start += batchRowCount {
				for index := range rows {
					rows[index] = getRow(start + index)
				}
				time.Sleep(time.Second)
				err = deleteWithRetries(f, rows...)
			}
			return err
		}
		require.NoError(t, deleteRows(0, rowCount/2))
		// These tombstones have taken all space for deletions, including what the log can release.
		for range 3 {
			disk := f.GetStatus().Stores[0].Disk
			require.NoError(t, disks[0].SetAvailableBytes(disk.AvailableBytes-disk.DeletionSpareBytes-1<<20))
			time.Sleep(10 * time.Second)
		}
		// Nothing advances the safe point until the balancer is enabled.
		require.ErrorIs(t, deleteRows(rowCount/2, rowCount), client.ErrDiskFull)
		f.EnableBalancer()
		require.NoError(t, deleteRows(rowCount/2, rowCount))
	})
}

// Failure: the memtable counts as written, and nothing flushes it while all writes are rejected.
func TestIdleStoreAdmitsWritesIfOnlyItsMemtableMadeItFull(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		disks := attachMinimumDisks(f)
		for index := range 8 {
			f.SetCell(newNumberedKey(index).Row, string(make([]byte, 1<<20)))
		}
		require.NoError(t, disks[0].SetAvailableBytes(138<<20))
		time.Sleep(10 * time.Second)
		require.NoError(t, commitMutations(f, f.Ctx, func(transaction client.ReadWriter) { transaction.Set(newNumberedKey(0), nil) }))
	})
}
