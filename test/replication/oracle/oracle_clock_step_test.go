package oracle

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the oracle waits for a commit of its ceiling after each 10 ms of timestamps.
func TestOracleIsNotThrottledAfterBackwardClockStep(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const syncDelay, batchSize, batchCount = 100 * time.Millisecond, 60, 3000
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: clock.GetTime})
		f.AdvanceTime(2 * time.Second)
		f.AllocateTimestamp()
		for _, fault := range f.AttachDiskFaults(f.CoordinatorNodes) {
			fault.DelayOperations(fixture.IsLogSync, syncDelay)
			defer fault.RemoveInjector()
		}
		clock.StepTime(-time.Hour)
		delayedCount := 0
		for range batchCount {
			startTime := time.Now()
			_, err := f.Router.AllocateTimestamps(f.Ctx, batchSize)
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
func TestTwoRecoveriesFromOneCopyStartDifferentHistories(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: clock.GetTime})
		f.SetCell(fixture.LeftRow, "value")
		store := f.StoreNodes[0]
		store.Stop()
		disks := []*vfs.MemFS{store.CopyDisk(), store.CopyDisk()}
		var historyStarts []uint64
		for _, disk := range disks {
			store.Stop()
			store.Disk = disk
			f.Recover(store)
			f.AllocateTimestamp()
			historyStarts = append(historyStarts, f.Router.GetHistoryStart())
		}
		require.NotEqual(t, historyStarts[0], historyStarts[1])
	})
}
