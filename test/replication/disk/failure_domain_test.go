package disk

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the replica of the full store moves to the zone that has a second store, and a replica already.
func TestShardKeepsZoneOfFullStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{FailureDomains: map[string]string{"store-1": "a", "store-2": "b", "store-3": "c", "store-4": "a"}})
		f.SetCell(fixture.LeftRow, "value")
		full := f.StoreNodes[2]
		fullNodeID := f.GetStoreID(full)
		f.GetStoreID(f.AddStore())
		full.Stop()
		full.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: fixture.OneCopyAvailableBytes, TotalBytes: 1 << 40})
		full.Start()
		f.EnableBalancer()
		f.AdvanceTime(time.Minute)
		require.NotNil(t, f.GetShard(fixture.LeftRow).Membership.FindNode(fullNodeID))
	})
}
