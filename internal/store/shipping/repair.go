package shipping

import (
	"context"
	"errors"
	"time"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/table"
	"github.com/cutwater/cutwater/internal/lsm/transfer"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// repairTimeout bounds the search for a copy, during which reads of the damaged blocks are retried.
const repairTimeout = 15 * time.Second

// RepairFile repairs a local file from the first of the stores that provides its content. It asks
// again those that do not answer.
func (c *Client) RepairFile(ctx context.Context, directory *lsm.Directory, file table.FileDescriptor, nodeIDs []uint64) error {
	backoff, deadline := rpc.Backoff{Initial: 100 * time.Millisecond, Max: time.Second}, time.Now().Add(repairTimeout)
	for len(nodeIDs) > 0 && time.Now().Before(deadline) {
		var failedIDs []uint64
		for _, nodeID := range nodeIDs {
			err := c.callPeer(nodeID, func(peer pb.FilesClient) error {
				return transfer.RepairFile(ctx, directory, file, peerSource{peer, extraSourceStallTimeout})
			})
			if !errors.Is(err, table.ErrIncompleteTransfer) {
				return err
			}
			if !errors.Is(err, transfer.ErrFileNotFound) {
				failedIDs = append(failedIDs, nodeID)
			}
		}
		if nodeIDs = failedIDs; backoff.Wait(ctx) != nil {
			return context.Canceled
		}
	}
	return errors.New("no other store has provided a copy of the file")
}
