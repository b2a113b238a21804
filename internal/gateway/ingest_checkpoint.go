package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func (s *service) handleIngestCheck(ctx context.Context, incoming *request) (any, error) {
	// This request reads nothing, so only a timestamp can reveal a new timeline.
	if _, err := s.cluster.AllocateTimestamp(ctx); err != nil {
		return nil, err
	}
	if _, err := incoming.getRequiredToken(api.ParameterCheckpoint, "ingest the records again, with a new checkpoint file if you use one"); err != nil {
		return nil, err
	}
	return api.IngestCheckResponse{IndexID: s.index.GetCreationTimestamp()}, nil
}

func (s *service) handleBlockListVersion(ctx context.Context, _ *request) (any, error) {
	snapshot, err := s.cluster.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	version, err := linkindex.GetBlockListVersion(ctx, snapshot)
	return api.BlockListVersion{Version: version.String()}, err
}

// ingestWithCheckpoint calls ingestBody, and then creates a checkpoint if the request asks for one.
// A consistent copy of the cluster that has the checkpoint also has the commits, which precede it.
// mayHaveBlocks is false for an initial load, which a block prevents, and which cannot read the list.
func (s *service) ingestWithCheckpoint(ctx context.Context, incoming *request, mayHaveBlocks bool, ingestBody func(context.Context, *request) (*api.IngestResponse, error)) (*api.IngestResponse, error) {
	createsCheckpoint, err := incoming.getBool(api.ParameterCreateCheckpoint)
	if err != nil {
		return nil, err
	}
	// The client sends no record again unless the response shows that a block may apply to it.
	isBlockListOutdated := createsCheckpoint && mayHaveBlocks && !s.ingest.RefreshBlockList(ctx)
	timeline := s.cluster.GetTimeline()
	response, err := ingestBody(ctx, incoming)
	if err != nil || !createsCheckpoint || response.Committed == 0 {
		return response, err
	}
	response.BlocksUnchecked = response.BlocksUnchecked || isBlockListOutdated
	response.Checkpoint, err = s.cluster.CheckpointCommits(ctx, timeline)
	if errors.Is(err, client.ErrTimelineMismatch) {
		return nil, newTimelineChangeError()
	} else if err != nil {
		return nil, fmt.Errorf("create a checkpoint for the committed records: %w", err)
	}
	return response, nil
}
