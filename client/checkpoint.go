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
	return c.createCheckpoint(ctx, &pb.CreateCheckpointRequest{Tag: uint32(tag)})
}

// NewCheckpointAt is NewSnapshotAt for a timestamp that the program may have computed.
// CheckTimestamp with the same tag then accepts the snapshot's timestamp in this cluster. That is up
// to 1 ms later if timestamp is in the downtime of a reboot of all coordinators, since the same
// value may be a checkpoint that a rollback has lost.
func (c *Client) NewCheckpointAt(ctx context.Context, timestamp Timestamp, tag uint16) (*Snapshot, error) {
	snapshot, err := c.NewSnapshotAt(ctx, timestamp)
	if err != nil || (c.isAcceptedWithoutCall(timestamp) && uint64(timestamp) >= c.router.GetOracleEpoch().GetStartTimestamp()) {
		return snapshot, err
	}
	return c.createCheckpoint(ctx, &pb.CreateCheckpointRequest{Tag: uint32(tag), Timestamp: uint64(timestamp)})
}

func (c *Client) createCheckpoint(ctx context.Context, request *pb.CreateCheckpointRequest) (*Snapshot, error) {
	response, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.CreateCheckpoint, request)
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
	epoch := c.router.GetOracleEpoch()
	if c.isAcceptedWithoutCall(timestamp) || c.acceptedTimestamps.containsTimestamp(timestamp, epoch) {
		return nil
	}
	response, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.CheckTimestamp, &pb.CheckTimestampRequest{Timestamp: uint64(timestamp), Tag: uint32(tag)})
	if err != nil {
		return err
	}
	if !response.IsForeign {
		c.acceptedTimestamps.addTimestamp(timestamp, epoch)
		return nil
	}
	// The cause may be a history that only a new timestamp reveals.
	if _, err := c.AllocateTimestamp(ctx); err != nil {
		return err
	}
	return fmt.Errorf("%w: timestamp %s is of another cluster, or of commits that a rollback has lost", ErrSnapshotTooOld, timestamp)
}

// isAcceptedWithoutCall reports whether the epoch of the client's last timestamp shows that the
// coordinators would accept timestamp.
func (c *Client) isAcceptedWithoutCall(timestamp Timestamp) bool {
	_, isTagged := timestamp.GetTag()
	return pb.IsMillisecondBoundary(uint64(timestamp)) || (!isTagged && pb.IsNearAllocation(uint64(timestamp), c.router.GetOracleEpoch().MayAllocate))
}

// GetCheckpointTagMask returns the value that NewCheckpoint XORs with its tag in the oracle's term
// of the client's last timestamp. It is random for each term.
func (c *Client) GetCheckpointTagMask() uint16 { return uint16(c.router.GetOracleEpoch().GetTagMask()) }
