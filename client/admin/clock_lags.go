package admin

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// FindTimestampAt returns the timestamp of a past time, by the clocks of most nodes. If timestamps
// were behind those clocks by over half a second then, the result is early enough to precede every later commit.
func (c *Client) FindTimestampAt(ctx context.Context, position time.Time) (client.Timestamp, error) {
	response, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.UpdateFeeds, &pb.FeedRequest{})
	if err != nil {
		return 0, err
	}
	positionMs := position.UnixMilli()
	timestampMs := positionMs
	for _, period := range response.ClockLags {
		if positionMs <= period.EndMs {
			timestampMs = min(timestampMs, max(period.StartMs, positionMs-period.MaxLagMs))
		}
	}
	return client.Timestamp(max(timestampMs, 0)) << pb.TimestampCounterBits, nil
}
