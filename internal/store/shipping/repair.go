package shipping

import (
	"context"
	"errors"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// repairTimeout bounds the search for a copy, during which reads of the damaged blocks are retried.
const repairTimeout = 15 * time.Second

// RepairFile repairs a local file from the stores that provide parts of its content. It repeats the
// search while one of them does not answer.
func (c *Client) RepairFile(ctx context.Context, directory *lsm.Directory, file table.FileDescriptor, nodeIDs []uint64) error {
	var peers []*repairSource
	var sources []transfer.Source
	for _, nodeID := range nodeIDs {
		if connection, err := c.acquireConnection(nodeID); err == nil {
			defer c.releaseConnection(connection)
			peer := &repairSource{nodeID: nodeID, peerSource: peerSource{pb.NewFilesClient(connection), extraSourceStallTimeout}}
			peers, sources = append(peers, peer), append(sources, peer)
		}
	}
	for backoff, deadline := (rpc.Backoff{Initial: 100 * time.Millisecond, Max: time.Second}), time.Now().Add(repairTimeout); ; {
		err := transfer.RepairFile(ctx, directory, file, sources...)
		if !errors.Is(err, table.ErrIncompleteTransfer) {
			return err
		}
		failure := &storage.MissingCopyError{Cause: err}
		for _, peer := range peers {
			if peer.err != nil {
				failure.FailedNodeIDs = append(failure.FailedNodeIDs, peer.nodeID)
			}
		}
		if time.Now().After(deadline) || len(failure.FailedNodeIDs) == 0 {
			return failure
		}
		if backoff.Wait(ctx) != nil {
			return context.Canceled
		}
		for _, peer := range peers {
			peer.err = nil
		}
	}
}

// repairSource remembers a failure, so that a store that is down costs one timeout for all sections.
type repairSource struct {
	peerSource
	nodeID uint64
	err    error
}

// ReadFile implements transfer.Source.
func (s *repairSource) ReadFile(ctx context.Context, request transfer.Request, sink transfer.Sink) error {
	if s.err != nil {
		return s.err
	}
	err := s.peerSource.ReadFile(ctx, request, sink)
	if !errors.Is(err, transfer.ErrFileNotFound) {
		s.err = err
	}
	return err
}
