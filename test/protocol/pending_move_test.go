package protocol_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// An overloaded target delays its copy for minutes, during which the leader answers PENDING at once.
func TestBalancerPollsLongMoveAboutOnceASecond(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const copyDuration, countedDuration = 50 * time.Second, 15 * time.Second
		var requestCount atomic.Int64
		endTime := time.Now().Add(copyDuration)
		f := startFixture(t, clustertest.Options{StoreCount: 4}, interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetMove() == nil || time.Now().After(endTime) {
				return nil
			}
			if time.Until(endTime) < countedDuration {
				requestCount.Add(1)
			}
			return dropRequest(request)
		}))
		f.setCells("x", "t:a")
		status, err := admin.New(f.client).GetStatus(f.ctx)
		require.NoError(t, err)
		// All steps of the move follow endTime.
		ctx, cancel := context.WithDeadline(t.Context(), endTime.Add(15*time.Second))
		defer cancel()
		drainedName := status.Shards[0].Leader
		require.NoError(t, admin.New(f.client).Drain(ctx, drainedName))
		for slices.Contains(status.Shards[0].Replicas, drainedName) {
			time.Sleep(100 * time.Millisecond)
			status, err = admin.New(f.client).GetStatus(ctx)
			require.NoError(t, err)
		}
		require.Positive(t, requestCount.Load())
		require.LessOrEqual(t, float64(requestCount.Load()), 2*countedDuration.Seconds()+1)
	})
}
