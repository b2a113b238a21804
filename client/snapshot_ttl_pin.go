package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// SnapshotLease keeps a snapshot from garbage collection for a TTL, even if this process exits.
// It yields to a filling disk, as Snapshot.Pin does.
type SnapshotLease struct {
	router    *routing.Router
	pinID     uint64
	timestamp Timestamp
}

// NewSnapshotLease returns a lease of the snapshot at timestamp, which Renew starts.
func (c *Client) NewSnapshotLease(timestamp Timestamp) SnapshotLease {
	return SnapshotLease{c.router, rand.Uint64(), timestamp}
}

// Renew makes the lease end after ttl, or after 10 s if that is longer. It fails with
// ErrSnapshotTooOld if garbage collection has passed the snapshot.
func (l SnapshotLease) Renew(ctx context.Context, ttl time.Duration) error {
	request := &pb.PinRequest{PinId: l.pinID, Holder: describePinHolder(ctx), Timestamp: uint64(l.timestamp), TtlNs: ttl.Nanoseconds()}
	_, err := routing.CallCoordinator(ctx, l.router, pb.CoordinatorClient.PinSnapshot, request)
	if status.Code(err) == codes.FailedPrecondition {
		return fmt.Errorf("%w: %s", ErrSnapshotTooOld, status.Convert(err).Message())
	}
	return err
}

// Release ends the lease.
func (l SnapshotLease) Release(ctx context.Context) error {
	l.timestamp = 0
	return l.Renew(ctx, 0)
}

// PinSnapshotWithTTL keeps the snapshot at timestamp from garbage collection for 10 s, even if this
// process exits. Another process can take the snapshot over with Snapshot.Pin in that time.
func (c *Client) PinSnapshotWithTTL(ctx context.Context, timestamp Timestamp) error {
	return c.NewSnapshotLease(timestamp).Renew(ctx, 0)
}
