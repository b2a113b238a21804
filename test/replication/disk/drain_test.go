package disk

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func restartWithFullDisk(store *clustertest.Node) {
	store.Stop()
	store.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: fixture.OneCopyAvailableBytes, TotalBytes: 1 << 40})
	store.Start()
}

// Failure: the drain is accepted, which cannot be undone, and no replica moves.
func TestDrainNeedsStoreWithSpaceForEachReplica(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "value")
		drained := f.StoreNodes[0]
		requestDrain := func() error { return drainAfterHeartbeats(f, drained) }
		f.GetStoreID(f.AddStore())
		restartWithFullDisk(f.StoreNodes[3])
		require.ErrorContains(t, requestDrain(), "no other live store has disk space")

		// A full store that has the shard already needs no space.
		restartWithFullDisk(f.StoreNodes[1])
		f.GetStoreID(f.AddStore())
		require.NoError(t, requestDrain())
		f.EnableBalancer()
		drainedID := f.GetStoreID(drained)
		f.WaitUntil("the replica has moved", func() bool { return f.GetShard(fixture.LeftRow).Membership.FindNode(drainedID) == nil })
	})
}

// Failure: both other zones have space, so the shard gets two replicas in one of them.
func TestDrainKeepsZoneThatHasAnotherStore(t *testing.T) {
	for _, isFullFirst := range []bool{true, false} {
		t.Run(fmt.Sprintf("isFullFirst=%t", isFullFirst), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{FailureDomains: map[string]string{"store-1": "a", "store-2": "b", "store-3": "c", "store-4": "a", "store-5": "b"}})
				f.SetCell(fixture.LeftRow, "value")
				f.GetStoreID(f.AddStore())
				otherZoneID := f.GetStoreID(f.AddStore())
				if isFullFirst {
					restartWithFullDisk(f.StoreNodes[3])
				}
				f.AdvanceTime(10 * time.Second)
				_, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.RetireStore, &pb.RetireStoreRequest{Name: "store-1"})
				if isFullFirst {
					require.ErrorContains(t, err, "no other live store has disk space")
					return
				}
				require.NoError(t, err)
				restartWithFullDisk(f.StoreNodes[3])
				f.AdvanceTime(10 * time.Second)
				f.EnableBalancer()
				f.AdvanceTime(30 * time.Second)
				membership := f.GetShard(fixture.LeftRow).Membership
				hasTwoInZone := membership.FindNode(otherZoneID) != nil && membership.FindNode(f.GetStoreID(f.StoreNodes[1])) != nil
				knownbug.ExpectFailure(t, "accepted-drain-loses-zone", func(t require.TestingT) { require.False(t, hasTwoInZone, "zone b has two replicas") })
			})
		})
	}
}

// Failure: both drains count on the only store with space, which can hold one replica of the shard.
func TestDrainNeedsSpaceBesideRunningDrain(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "value")
		f.GetStoreID(f.AddStore())
		f.GetStoreID(f.AddStore())
		restartWithFullDisk(f.StoreNodes[4])
		require.NoError(t, drainAfterHeartbeats(f, f.StoreNodes[0]))
		require.ErrorContains(t, drainAfterHeartbeats(f, f.StoreNodes[1]), "no other live store has disk space")

		f.GetStoreID(f.AddStore())
		require.NoError(t, drainAfterHeartbeats(f, f.StoreNodes[1]))
	})
}

func drainAfterHeartbeats(f *fixture.Fixture, store *clustertest.Node) error {
	f.AdvanceTime(10 * time.Second)
	_, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.RetireStore, &pb.RetireStoreRequest{Name: store.Name})
	return err
}

func TestDrainIsRefusedWhileOtherStoreOfZoneIsSilent(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{FailureDomains: map[string]string{"store-1": "a", "store-2": "b", "store-3": "c", "store-4": "a", "store-5": "b"}})
		f.SetCell(fixture.LeftRow, "value")
		f.GetStoreID(f.AddStore())
		f.GetStoreID(f.AddStore())
		requestDrain := func() error {
			f.AdvanceTime(10 * time.Second)
			_, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.RetireStore, &pb.RetireStoreRequest{Name: "store-1"})
			return err
		}
		f.StoreNodes[3].Stop()
		require.ErrorContains(t, requestDrain(), "failure domain")
		f.StoreNodes[3].Start()
		f.StoreNodes[4].Stop()
		require.NoError(t, requestDrain())
	})
}
