package rollback

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// startUnfinalizedCluster starts a cluster of version 7. The heartbeats of earlierStoreNames lack the barriers that release v0.4.0 drops.
func startUnfinalizedCluster(t *testing.T, earlierStoreNames ...string) *fixture.Fixture {
	editHeartbeats := grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if heartbeat, _ := request.(*pb.HeartbeatRequest); slices.Contains(earlierStoreNames, heartbeat.GetStore().GetName()) {
			heartbeat = heartbeat.CloneVT()
			heartbeat.Barriers.FinishedRebuild, heartbeat.Barriers.RebuildJoins, heartbeat.LogEnd, request = nil, nil, 0, heartbeat
		}
		return invoke(ctx, method, request, response, connection, options...)
	})
	return fixture.Start(t, clustertest.Options{CoordinatorCount: 3}, editHeartbeats, preventFinalization())
}

// preventFinalization keeps a new cluster at version 7.
func preventFinalization() grpc.DialOption {
	return editResponses(func(response any) {
		if identity, _ := response.(*pb.IdentifyResponse); identity.GetUsage().GetBuild() != nil {
			identity.Usage.Build.MaxClusterVersion = migration.FirstClusterVersion
		}
	})
}

// Failure: before cluster version 8, the stores record no finished rebuild. The replicas are isolated, since the damage depends on the elections.
func TestSecondRebuildBeforeFinalizeFencesOmittedStores(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startUnfinalizedCluster(t)
		disks, omitted := addLaterStores(f)
		fixture.StopNodes(omitted)
		rebuildFromCopies(f, disks)
		stopAndRebuild(f, len(f.StoreNodes))
		var reconnections []func()
		for _, store := range f.StoreNodes {
			reconnections = append(reconnections, f.IsolateReplica(fixture.FirstShardID, store.Name))
			store.Start()
		}
		f.AdvanceTime(10 * time.Second)
		require.True(t, omitted[0].HasExited(), "the store runs with a history that the first rebuild has discarded")
		for _, reconnect := range reconnections {
			reconnect()
		}
		requireCurrentHistory(f, f.StoreNodes[:len(disks)], omitted)
	})
}

// Failure: before cluster version 8, a rebuild records no cutoffs.
func TestOriginalDirectoryIsRefusedAfterRebuildBeforeFinalize(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startUnfinalizedCluster(t)
		original, _ := rebuildAndKeepOriginal(f)
		fixture.RestartWithDisk(f.StoreNodes[2], original)
		requireCurrentHistory(f, f.StoreNodes[:2], f.StoreNodes[2:])
	})
}

// Failure: a store of v0.4.0 records no finished rebuild, so it seems to exceed its cutoff or, if it has joined later, to be omitted.
func TestRebuildsAdmitCurrentStoresOfEarlierRelease(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startUnfinalizedCluster(t, "store-2", "store-4")
		rebuildFromCopies(f, commitAfterCopies(f, f.StoreNodes))
		later := f.AddStore()
		require.Equal(t, "store-4", later.Name)
		f.MoveReplica(fixture.LeftRow, f.StoreNodes[2], later)
		for range 2 {
			requireCurrentHistory(f, f.StoreNodes, nil)
			stopAndRebuild(f, len(f.StoreNodes))
			fixture.StartNodes(f.StoreNodes)
		}
		requireCurrentHistory(f, f.StoreNodes, nil)
	})
}

// Failure: a store of v0.4.0 reports no join, so an original with the timestamp limit of its copy is admitted.
func TestOriginalDirectoryOfEarlierReleaseIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startUnfinalizedCluster(t, "store-3")
		disks, store := copyAtStartOfLimitStep(f), f.StoreNodes[2]
		f.SetCell(fixture.LeftRow, "lost")
		original := f.CopyCurrentDisk(store)
		rebuildFromCopies(f, disks)
		f.IsolateReplica(fixture.FirstShardID, store.Name)
		fixture.RestartWithDisk(store, original)
		f.AdvanceTime(10 * time.Second)
		hasExited := store.HasExited()
		knownbug.ExpectFailure(t, "old-release-in-rebuild-admits-discarded-directory", func(t require.TestingT) {
			require.True(t, hasExited, "the store runs with a commit that the rebuild has discarded")
		})
	})
}

// Failure: release v0.4.0 has dropped the store's join, and the current release takes its absence for that of a discarded original.
func TestRebuildAdmitsStoreThatIsUpgradedAgain(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var missesEnd, hasLostJoins atomic.Bool
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3}, preventFinalization(), grpc.WithChainUnaryInterceptor(func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			heartbeat, _ := request.(*pb.HeartbeatRequest)
			if heartbeat.GetStore().GetName() != "store-3" {
				return invoke(ctx, method, request, response, connection, options...)
			}
			if hasLostJoins.Load() {
				heartbeat = heartbeat.CloneVT()
				heartbeat.Barriers.RebuildJoins = nil
			}
			err := invoke(ctx, method, heartbeat, response, connection, options...)
			if received, _ := response.(*pb.HeartbeatResponse); missesEnd.Load() && received.GetTimestampLimit() != 0 {
				return context.DeadlineExceeded
			}
			return err
		}))
		f.WaitForVoters(f.StoreNodes...)
		f.SetCell(fixture.LeftRow, "confirmed")
		store := f.StoreNodes[2]
		fixture.StopNodes(f.CoordinatorNodes)
		f.AdvanceTime(time.Second)
		// The store joins a rebuild, and its log grows, but no response tells it of the end.
		missesEnd.Store(true)
		f.RebuildCoordinators()
		f.SetCell(fixture.LeftRow, "confirmed")
		f.AdvanceTime(2 * time.Second)
		stopAndRebuild(f, len(f.StoreNodes))
		missesEnd.Store(false)
		// The heartbeats are now those that follow a run of v0.4.0, and another upgrade.
		hasLostJoins.Store(true)
		fixture.StartNodes(f.StoreNodes[:2])
		f.AdvanceTime(10 * time.Second)
		store.Start()
		f.AdvanceTime(10 * time.Second)
		hasExited := store.HasExited()
		if hasExited {
			require.ErrorContains(t, store.WaitForExit(), "has commits that a rebuild of the coordinators from an older copy has discarded")
		}
		requireCurrentHistory(f, f.StoreNodes[:2], nil)
		knownbug.ExpectFailure(t, "rebuild-refuses-store-upgraded-again", func(t require.TestingT) {
			require.False(t, hasExited, "the store has the current data, but has exited")
		})
	})
}
