package client

import (
	"context"
	"math"

	"github.com/cutwater/cutwater/proto/pb"
)

// GetStableTimestampOfRange returns the least stable timestamp of the shards of rows. No client's
// later View of only those shards is below it.
func (c *Client) GetStableTimestampOfRange(ctx context.Context, rows Range) (Timestamp, error) {
	start, end, err := rows.getSpan()
	if err != nil {
		return 0, err
	}
	stable := Timestamp(math.MaxUint64)
	err = c.visitProgress(ctx, start, end, &pb.ProgressRequest{RaisesViewFloor: true}, func(shard *pb.ProgressResponse) { stable = min(stable, Timestamp(shard.StableTimestamp)) })
	if err != nil {
		return 0, err
	}
	return stable, nil
}
