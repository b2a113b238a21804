package gateway

import (
	"context"
	"fmt"

	"github.com/cutwater/cutwater/internal/gateway/api"
)

func (s *service) handleIngestCheck(ctx context.Context, incoming *request) (any, error) {
	checkpoint, err := incoming.getTimestamp(api.ParameterCheckpoint)
	if err != nil {
		return nil, err
	} else if _, isTagged := checkpoint.GetTag(); !isTagged {
		return nil, newInvalidRequestError("parameter checkpoint is %s, expected the checkpoint of an ingest response", checkpoint)
	}
	if err := s.checkSnapshotOrigin(ctx, "the checkpoint of the earlier records", checkpoint, "delete the checkpoint file, and ingest them again"); err != nil {
		return nil, err
	}
	return api.IngestCheckResponse{IndexID: s.index.GetCreationTimestamp()}, nil
}

// ingestWithCheckpoint calls ingestBody, and then creates a checkpoint if the request asks for one.
// A consistent copy of the cluster that has the checkpoint also has the commits, which precede it.
func (s *service) ingestWithCheckpoint(ctx context.Context, incoming *request, ingestBody func(context.Context, *request) (*api.IngestResponse, error)) (*api.IngestResponse, error) {
	createsCheckpoint, err := incoming.getBool(api.ParameterCreateCheckpoint)
	if err != nil {
		return nil, err
	}
	initialTagMask := s.cluster.GetCheckpointTagMask()
	response, err := ingestBody(ctx, incoming)
	if err != nil || !createsCheckpoint || response.Committed == 0 {
		return response, err
	}
	indexTag := computeIndexTag(response.IndexID)
	snapshot, err := s.cluster.NewCheckpoint(ctx, indexTag)
	if err != nil {
		return nil, fmt.Errorf("create a checkpoint for the committed records: %w", err)
	}
	// A new term may run on a copy without the commits, and their timestamps do not always show that.
	if tag, _ := snapshot.Timestamp().GetTag(); tag != indexTag^initialTagMask {
		// The new timestamp gives the repeated request the mask of the new term.
		if _, err := s.cluster.AllocateTimestamp(ctx); err != nil {
			return nil, err
		}
		return nil, newError(api.CodeUnavailable, "the coordinators elected a leader during the request, so a checkpoint might cover lost commits; send the request again")
	}
	response.Checkpoint = snapshot.Timestamp()
	return response, nil
}
