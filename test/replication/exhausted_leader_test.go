package replication

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

// Failure: each store hands its leaders over because it is exhausted, and accepts them because a quorum is.
func TestEquallyExhaustedStoresKeepTheirLeaders(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "before")
		f.setAvailableMebibytes(40, 40, 40)
		leader := f.findLeader(firstShardID, f.StoreNodes)
		for range 60 {
			time.Sleep(time.Second)
			require.Equal(t, leader.Name, f.findLeader(firstShardID, f.StoreNodes).Name)
		}

		leader.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 40})
		f.waitUntil("the store that refuses deletions hands over", func() bool { return f.findLeader(firstShardID, f.StoreNodes) != leader })
	})
}
