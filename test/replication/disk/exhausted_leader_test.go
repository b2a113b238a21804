package disk

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: each store hands its leaders over because it is exhausted, and accepts them because a quorum is.
func TestEquallyExhaustedStoresKeepTheirLeaders(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "before")
		setAvailableMebibytes(f, 40, 40, 40)
		leader := f.FindLeader(fixture.FirstShardID, f.StoreNodes)
		for range 60 {
			time.Sleep(time.Second)
			require.Equal(t, leader.Name, f.FindLeader(fixture.FirstShardID, f.StoreNodes).Name)
		}

		leader.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 40})
		f.WaitUntil("the store that refuses deletions hands over", func() bool { return f.FindLeader(fixture.FirstShardID, f.StoreNodes) != leader })
	})
}
