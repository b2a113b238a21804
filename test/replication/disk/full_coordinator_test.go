package disk

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the registrations of many shards exceed the size of a control entry, so the coordinators'
// followers take them only after the quorum has stalled for a second.
func TestCommitsDoNotWaitForNearlyFullCoordinatorDisks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		rows := make([]string, 80)
		for index := range rows {
			rows[index] = fmt.Sprintf("row-%02d", index)
			f.SplitShard(rows[index])
		}
		// The delay makes the concurrent registrations share a call.
		for node, fault := range f.AttachDiskFaults(f.CoordinatorNodes) {
			fault.DelayOperations(fixture.IsLogSync, 2*time.Millisecond)
			defer fault.RemoveInjector()
			node.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 40})
		}
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		var results []<-chan error
		for _, row := range rows {
			results = append(results, fixture.StartCall(func() error {
				_, err := f.Client.Update(f.Ctx, func(transaction client.ReadWriter) error {
					transaction.Set(newPlainKey(row), []byte("value"))
					return nil
				})
				return err
			}))
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.Less(t, time.Since(startTime), time.Second)
	})
}
