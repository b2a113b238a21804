package sharding

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// A takedown returns once the shards of the views are stable at its timestamp.
func TestViewIsNotBelowStableTimestampFromBeforeMerge(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SplitShard(fixture.RightRow)
		lockTimestamp := f.AllocateTimestamp()
		require.NoError(t, f.CallRow(fixture.LeftRow, fixture.NewPrewrite(fixture.LeftRow, fixture.LeftRow, lockTimestamp)))
		f.StartTask(func(ctx context.Context) {
			rpc.Repeat(ctx, timing.RenewalInterval, func() {
				_, _ = f.Router.Decide(ctx, fixture.EncodeRow(fixture.LeftRow), &pb.DecideRequest{Action: pb.DecideRequest_KEEP_ALIVE, StartTimestamp: lockTimestamp})
			})
		})
		getViewTimestamp := func() uint64 {
			read := fixture.NewRead(fixture.RightRow, 0)
			read.GetRead().MinTimestamp = 1
			response, err := f.FetchResponse(fixture.RightRow, read)
			require.NoError(t, err)
			return response.GetRead().Timestamp
		}
		time.Sleep(time.Second)
		takedown := f.AllocateTimestamp()
		f.WaitUntil("the right shard is stable", func() bool { return getViewTimestamp() >= takedown })

		f.MergeShards(fixture.LeftRow, fixture.RightRow)
		require.GreaterOrEqual(t, getViewTimestamp(), takedown)
	})
}
