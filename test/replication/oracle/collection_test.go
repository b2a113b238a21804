package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestSafePointAdvancesAlthoughEachTermIsShorterThanRetention(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const retention, termDuration = 30 * time.Second, 20 * time.Second
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Retention: retention})
		f.EnableBalancer()
		first := f.AllocateTimestamp()
		for range 3 {
			time.Sleep(termDuration)
			f.CoordinatorNodes[0].Stop()
			f.CoordinatorNodes[0].Start()
		}
		time.Sleep(termDuration)
		safePoint := f.GetStatus().SafePoint
		require.Greater(t, safePoint, first)
		require.GreaterOrEqual(t, time.Since(client.Timestamp(safePoint).Time()), retention)
	})
}

func TestNewLeaderRefusesPinOfCollectedSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Retention: 2 * time.Second})
		f.EnableBalancer()
		snapshot, err := f.Client.NewSnapshot(f.Ctx)
		require.NoError(t, err)
		f.WaitUntil("the snapshot is collected", func() bool { return f.GetStatus().SafePoint > uint64(snapshot.Timestamp()) })
		// No heartbeat tells the new leader of the safe point.
		f.StoreNodes[0].Stop()
		f.CoordinatorNodes[0].Stop()
		f.CoordinatorNodes[0].Start()
		_, err = snapshot.Pin(f.Ctx)
		require.ErrorIs(t, err, client.ErrSnapshotTooOld)
	})
}

// The coordinators of an earlier release stored no fence.
func TestPinBelowSafePointOfShardIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		snapshot, err := f.Client.NewSnapshot(f.Ctx)
		require.NoError(t, err)
		safePoint := f.AllocateTimestamp()
		require.NoError(t, f.CallRow(fixture.LeftRow, &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: safePoint, SafePoint: safePoint}}}))
		time.Sleep(5 * time.Second)
		_, err = snapshot.Pin(f.Ctx)
		require.ErrorIs(t, err, client.ErrSnapshotTooOld)
	})
}
