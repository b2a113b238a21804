package rollback

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// editResponses applies edit to the response of each successful unary call.
func editResponses(edit func(response any)) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if err == nil {
			edit(response)
		}
		return err
	})
}

// repeatRebuildsWithoutLimits returns the history starts of rebuilds whose timestamp limits reach no store. afterRebuild follows each.
// hidesHistory applies to the nodes' lookups, but not to those of the fixture's router.
func repeatRebuildsWithoutLimits(t *testing.T, hidesHistory bool, afterRebuild func(f *fixture.Fixture, start uint64)) (starts []uint64) {
	var dropsLimits atomic.Bool
	f := fixture.Start(t, clustertest.Options{}, editResponses(func(response any) {
		if heartbeat, isHeartbeat := response.(*pb.HeartbeatResponse); isHeartbeat && dropsLimits.Load() {
			heartbeat.TimestampLimit = 0
		}
		if located, isLookup := response.(*pb.LocateShardsResponse); isLookup && located.History != nil && hidesHistory && dropsLimits.Load() {
			located.History.StartTimestamp = 0
		}
	}))
	f.WaitForVoters(f.StoreNodes...)
	// Each rebuild puts the timestamps further ahead of the clock, which then determines no floor.
	for range 4 {
		f.RebuildCoordinators()
		f.SetCell(fixture.LeftRow, "confirmed")
		f.AdvanceTime(time.Second)
	}
	dropsLimits.Store(true)
	for range 8 {
		f.RebuildCoordinators()
		var start uint64
		f.WaitUntil("the rebuild ends", func() bool {
			response, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.LocateShards, &pb.LocateShardsRequest{Limit: 1})
			start = response.GetHistory().GetStartTimestamp()
			return err == nil && start != 0
		})
		starts = append(starts, start)
		afterRebuild(f, start)
	}
	dropsLimits.Store(false)
	f.SetCell(fixture.LeftRow, "confirmed")
	return starts
}

// Failure: the floors have the same base, and random offsets. A client may know the previous one, although no store does.
func TestRepeatedRebuildRaisesHistoryStart(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		require.IsIncreasing(t, repeatRebuildsWithoutLimits(t, true, func(*fixture.Fixture, uint64) {}))
	})
}

// announceHistoryStart has the first store learn start.
func announceHistoryStart(f *fixture.Fixture, start uint64) {
	// The request of a sender that knows the history has the store look it up. Its result is irrelevant.
	_, _ = f.CallStore(f.GetStoreID(f.StoreNodes[0]), fixture.NewRead(fixture.LeftRow, start))
	f.AdvanceTime(100 * time.Millisecond)
}

// Failure: no heartbeat reports the history start that a store announces, so it is not in the base of the next floor.
func TestRebuildAddsMarginToHistoryStartOfStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		starts := repeatRebuildsWithoutLimits(t, false, announceHistoryStart)
		const rebuildMargin = uint64(10*time.Second/time.Millisecond) << pb.TimestampCounterBits
		for index, start := range starts[1:] {
			require.Greater(t, start, starts[index]+rebuildMargin)
		}
	})
}

// Failure: the second floor derives from a history start that the stores have only in memory, and the third from their disks.
func TestRebuildRaisesHistoryStartAfterStoresRestart(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		rebuildCount := 0
		starts := repeatRebuildsWithoutLimits(t, false, func(f *fixture.Fixture, start uint64) {
			announceHistoryStart(f, start)
			if rebuildCount++; rebuildCount == 2 {
				fixture.StopNodes(f.CoordinatorNodes)
				fixture.StopNodes(f.StoreNodes)
				fixture.StartNodes(f.StoreNodes)
			}
		})
		knownbug.ExpectFailure(t, "third-rebuild-lowers-history-start", func(t require.TestingT) { require.IsIncreasing(t, starts) })
	})
}
