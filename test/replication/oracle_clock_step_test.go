package replication

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

// Failure: the oracle waits for a commit of its ceiling after each 10 ms of timestamps.
func TestOracleIsNotThrottledAfterBackwardClockStep(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const syncDelay, batchSize, batchCount = 100 * time.Millisecond, 60, 3000
		clock := new(manualClock)
		f := startFixture(t, clustertest.Options{StoreCount: 1, Clock: clock.getTime})
		f.advanceTime(2 * time.Second)
		f.allocateTimestamp()
		for _, fault := range f.attachDiskFaults(f.CoordinatorNodes) {
			fault.delayOperations(isLogSync, syncDelay)
			defer fault.removeInjector()
		}
		clock.stepTime(-time.Hour)
		delayedCount := 0
		for range batchCount {
			startTime := time.Now()
			_, err := f.router.AllocateTimestamps(f.ctx, batchSize)
			require.NoError(t, err)
			if time.Since(startTime) > syncDelay/2 {
				delayedCount++
			}
			// This rate keeps the narrowest range of counters.
			time.Sleep(2 * time.Millisecond)
		}
		require.Less(t, delayedCount, 20)
	})
}

// Failure: both histories start at the successor of the copy's timestamp limit.
func TestTwoRebuildsFromOneCopyStartDifferentHistories(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(manualClock)
		f := startFixture(t, clustertest.Options{StoreCount: 1, Clock: clock.getTime})
		f.setCell(leftRow, "value")
		store := f.StoreNodes[0]
		store.Stop()
		disks := []*vfs.MemFS{store.CopyDisk(), store.CopyDisk()}
		var historyStarts []uint64
		for _, disk := range disks {
			store.Stop()
			f.RebuildStoreCount = 1
			f.RebuildCoordinators()
			store.Disk, store.Memory = disk, vfs.NewMem()
			store.Start()
			f.connectClients()
			f.allocateTimestamp()
			historyStarts = append(historyStarts, f.router.GetHistoryStart())
		}
		require.NotEqual(t, historyStarts[0], historyStarts[1])
	})
}
