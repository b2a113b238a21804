package client

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// GetTag returns the tag of a timestamp from NewTaggedSnapshot. An allocated one has none.
func (t Timestamp) GetTag() (tag uint16, isTagged bool) { return pb.GetTimestampTag(uint64(t)) }

// NewTaggedSnapshot is NewSnapshot with tag in its timestamp, by which a program can
// recognize a timestamp of another cluster. It takes a millisecond and two more calls
// to the coordinator.
func (c *Client) NewTaggedSnapshot(ctx context.Context, tag uint16) (*Snapshot, error) {
	now, err := c.router.AllocateTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	timestamp := pb.GetNextTaggedTimestamp(now, tag)
	// Without this delay, frequent calls would advance the oracle faster than its clock.
	if err := rpc.Sleep(ctx, time.Millisecond); err != nil {
		return nil, err
	}
	request := &pb.AdvanceOracleRequest{Timestamp: timestamp}
	if _, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.AdvanceOracle, request); err != nil {
		return nil, err
	}
	return c.NewSnapshotAt(ctx, Timestamp(timestamp))
}
