package disk

import (
	"fmt"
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

// Failure: the replica that cannot append stays for its zone, so the shard stops with one more store.
func TestShardLeavesZoneOfStoreThatCannotAppend(t *testing.T) {
	for _, test := range []struct {
		availableBytes uint64
		dropsEntries   bool
	}{{1 << 20, false}, {fixture.OneCopyAvailableBytes, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{FailureDomains: map[string]string{"store-1": "a", "store-2": "b", "store-3": "c", "store-4": "a"}})
				f.SetCell(fixture.LeftRow, "value")
				f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
				full, spare := f.StoreNodes[2], f.AddStore()
				fullNodeID := f.GetStoreID(full)
				f.GetStoreID(spare)
				full.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: test.availableBytes, TotalBytes: 1 << 40})
				f.AdvanceTime(5 * time.Second)
				resumeEntries := func() {}
				if test.dropsEntries {
					// The filter stands for entries that exceed the space of the log.
					resumeEntries = f.WithholdEntries(fixture.FirstShardID, full)
					f.SetCell(fixture.LeftRow, "dropped")
				}
				f.EnableBalancer()
				f.AdvanceTime(time.Minute)
				require.Nil(t, f.GetShard(fixture.LeftRow).Membership.FindNode(fullNodeID))

				f.StoreNodes[1].Kill()
				f.SetCell(fixture.LeftRow, "after the kill")
				f.StoreNodes[1].Start()
				resumeEntries()
				fixture.AddDiskSpace(full)
				f.WaitUntil("the shard has a replica in zone c again", func() bool { return f.GetShard(fixture.LeftRow).Membership.FindNode(fullNodeID) != nil })
			})
		})
	}
}
