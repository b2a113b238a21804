package protocol_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/tokentest"
)

func TestTokenAboveTheOracleIsRejectedWithoutEffect(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		feeds := admin.New(f.client)
		created, err := feeds.CreateFeed(f.ctx, "feed", 0)
		require.NoError(t, err)
		future := f.client.GetTimeline().NewToken(client.Timestamp(f.allocateTimestamp() + uint64(time.Hour.Milliseconds())<<pb.TimestampCounterBits))

		require.ErrorIs(t, f.client.CheckToken(f.ctx, future), client.ErrFutureTimestamp)
		_, err = f.client.OpenSnapshot(f.ctx, future)
		require.ErrorIs(t, err, client.ErrFutureTimestamp)
		_, err = f.client.ViewFrom(f.ctx, future, func(client.Reader) error { return nil })
		require.ErrorIs(t, err, client.ErrFutureTimestamp)
		_, err = feeds.AcknowledgeFeed(f.ctx, "feed", future)
		require.ErrorIs(t, err, client.ErrFutureTimestamp)
		stored, err := feeds.GetFeed(f.ctx, "feed")
		require.NoError(t, err)
		require.Equal(t, created.Checkpoint, stored.Checkpoint)
	})
}

func TestViewWithoutReadsReturnsRecentSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.waitForAllStable()
		commitTimestamp := f.setCells("x", "t:a")
		time.Sleep(settleDuration)
		token, err := f.client.ViewFrom(f.ctx, client.Token{}, func(client.Reader) error { return nil })
		require.NoError(t, err)
		require.GreaterOrEqual(t, token.Timestamp(), commitTimestamp)
	})
}

// Failure: a reboot of all coordinators between the two steps leaves a feed whose token no checkpoint covers.
func TestFeedIsStoredOnlyAfterItsCheckpoint(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var earlyFeedCount, checkpointReadCount atomic.Int64
		creator := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetRead().GetSinceTimestamp() != 0 {
				feeds, _ := admin.New(f.client).ListFeeds(f.ctx)
				earlyFeedCount.Add(int64(len(feeds)))
				checkpointReadCount.Add(1)
			}
			return nil
		}))
		_, err := admin.New(creator).CreateFeed(f.ctx, "feed", 0)
		require.NoError(t, err)
		require.Positive(t, checkpointReadCount.Load())
		require.Zero(t, earlyFeedCount.Load())
	})
}

// An earlier release could leave such a feed.
func TestCreateFeedReportsStoredFeedThatCannotBeRead(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		timestamp := f.allocateTimestamp()
		_, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.UpdateFeeds, &pb.FeedRequest{
			Operation: pb.FeedRequest_CREATE, Name: "feed", Timestamp: timestamp, Token: tokentest.NewToken(1, client.Timestamp(timestamp)).String(),
		})
		require.NoError(t, err)
		_, err = admin.New(f.client).CreateFeed(f.ctx, "feed", 0)
		require.ErrorIs(t, err, admin.ErrFeedExpired)
	})
}
