package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// NewCheckpoint is NewSnapshot with a timestamp that the coordinators commit, for a program that
// stores it. CheckTimestamp with the same tag refuses it in another cluster, and in this one after
// all data directories have been rolled back to a copy from before the call.
func (c *Client) NewCheckpoint(ctx context.Context, tag uint16) (*Snapshot, error) {
	response, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.CreateCheckpoint, &pb.CreateCheckpointRequest{Tag: uint32(tag)})
	if err != nil {
		return nil, err
	}
	return c.NewSnapshotAt(ctx, Timestamp(response.Timestamp))
}

// CheckTimestamp fails with ErrSnapshotTooOld if timestamp is evidently of another cluster, or of
// commits that a rollback has lost. tag is that of NewCheckpoint. For an ordinary timestamp the
// check is weaker, and a future one may pass.
func (c *Client) CheckTimestamp(ctx context.Context, timestamp Timestamp, tag uint16) error {
	if err := c.checkAllocated(ctx, timestamp); err != nil {
		if _, isTagged := timestamp.GetTag(); !errors.Is(err, ErrFutureTimestamp) {
			return err
		} else if !isTagged {
			return nil
		}
	}
	if c.router.GetOracleEpoch().MayAllocate(uint64(timestamp)) {
		return nil
	}
	response, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.CheckTimestamp, &pb.CheckTimestampRequest{Timestamp: uint64(timestamp), Tag: uint32(tag)})
	if err != nil || !response.IsForeign {
		return err
	}
	// The cause may be a history that only a new timestamp reveals.
	if _, err := c.AllocateTimestamp(ctx); err != nil {
		return err
	}
	return fmt.Errorf("%w: timestamp %s is of another cluster, or of commits that a rollback has lost", ErrSnapshotTooOld, timestamp)
}
