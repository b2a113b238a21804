package client

import (
	"context"
	"math/rand/v2"

	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// PinSnapshotWithTTL keeps the snapshot at timestamp from garbage collection for 10 s, even if this
// process exits. Another process can take the snapshot over with Snapshot.Pin in that time.
func (c *Client) PinSnapshotWithTTL(ctx context.Context, timestamp Timestamp) error {
	request := &pb.PinRequest{PinId: rand.Uint64(), Holder: describePinHolder(ctx), Timestamp: uint64(timestamp)}
	_, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.PinSnapshot, request)
	return err
}
