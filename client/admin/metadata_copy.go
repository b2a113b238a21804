package admin

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxMetadataCopyBytes bounds what every new client receives with its first timestamp.
const maxMetadataCopyBytes = 1024

// StoreMetadataCopy gives the coordinators the result of read, which must depend only on committed cells
// that stay the same until a restore or a recovery. Those remove the copy. A cluster has one, which
// belongs to package linkindex.
func (c *Client) StoreMetadataCopy(ctx context.Context, read func() ([]byte, error)) error {
	timeline, err := c.router.ConfirmTimeline(ctx)
	if err != nil {
		return err
	}
	content, err := read()
	if err != nil || bytes.Equal(content, timeline.GetMetadataCopy()) {
		return err
	}
	if len(content) > maxMetadataCopyBytes {
		return fmt.Errorf("the metadata copy has %d bytes, expected at most %d", len(content), maxMetadataCopyBytes)
	}
	// The request has no effect if the timeline has ended since the call began.
	_, err = routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.RaiseCheckpoints, &pb.Timeline{Id: timeline.ID[:], MetadataCopy: content})
	return err
}

// GetMetadataCopy returns what StoreMetadataCopy had stored when the client learned of its timeline, or nil.
func (c *Client) GetMetadataCopy(ctx context.Context) ([]byte, error) {
	timeline, err := c.router.ConfirmTimeline(ctx)
	if err != nil {
		return nil, err
	}
	return timeline.GetMetadataCopy(), nil
}
