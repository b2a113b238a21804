package protocol_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: a copy of a request that the network delivers after its call has returned undoes a later call.
func TestLateFeedRequestChangesNothing(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var sent []*pb.FeedRequest
		feeds := admin.New(f.cluster.NewClient(grpc.WithChainUnaryInterceptor(func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if feedRequest, isFeedRequest := request.(*pb.FeedRequest); isFeedRequest {
				sent = append(sent, feedRequest.CloneVT())
			}
			return invoke(ctx, method, request, response, connection, options...)
		})))
		requireRepetitionChangesNothing := func(_ any, err error) {
			t.Helper()
			require.NoError(t, err)
			describeFeeds := func() (descriptions []admin.Feed) {
				listed, err := admin.New(f.client).ListFeeds(f.ctx)
				require.NoError(t, err)
				for _, feed := range listed {
					descriptions = append(descriptions, admin.Feed{Name: feed.Name, Checkpoint: feed.Checkpoint, MaxLagMilliseconds: feed.MaxLagMilliseconds})
				}
				return descriptions
			}
			expected := describeFeeds()
			for _, request := range sent {
				_, _ = routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.UpdateFeeds, request)
				require.Equal(t, expected, describeFeeds(), "after %v", request)
			}
		}
		early := f.openSnapshot(f.allocateTimestamp())
		requireRepetitionChangesNothing(feeds.CreateFeed(f.ctx, "feed", time.Hour))
		requireRepetitionChangesNothing(feeds.CreateFeed(f.ctx, "feed", 2*time.Hour))
		requireRepetitionChangesNothing(feeds.AcknowledgeFeed(f.ctx, "feed", f.openSnapshot(f.allocateTimestamp()).Token()))
		requireRepetitionChangesNothing(feeds.DeleteFeed(f.ctx, "feed"))
		requireRepetitionChangesNothing(feeds.CreateFeedAt(f.ctx, "feed", 0, early))
	})
}
