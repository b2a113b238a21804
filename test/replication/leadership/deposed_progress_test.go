package leadership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: GetWatermark gets the watermark from before the backfill.
func TestDeposedLeaderDoesNotDenyBackfill(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		counter := fixture.RunCounter
		require.NoError(t, observer.Register(f.Ctx, f.Client, counter))
		deposed, reconnect := f.DeposeLeader(fixture.FirstShardID, f.StoreNodes)
		f.HideFromClient(deposed)
		counter.Backfill = true
		f.RetryUntilSuccess("turn the backfill on", func() error { return observer.Register(f.Ctx, f.Client, counter) })

		deposedID := f.GetStoreID(deposed)
		result := fixture.StartCall(func() error {
			progress := &pb.ProgressRequest{Observer: counter.Name, ExpectsBackfill: true}
			_, err := f.CallStore(deposedID, fixture.NewRowRequest(fixture.LeftRow, &pb.Request{Body: &pb.Request_Progress{Progress: progress}}))
			return err
		})
		f.WaitForHeartbeats(fixture.FirstShardID, deposed)
		reconnect()
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}
