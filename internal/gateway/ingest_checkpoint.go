package gateway

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cutwater/cutwater/internal/gateway/api"
)

// ingestWithCheckpoint calls ingestBody between the check of an earlier checkpoint and the creation
// of a new one, if the parameters ask for those. A consistent copy of the cluster that has the new
// checkpoint also has the commits, which precede it.
func (s *service) ingestWithCheckpoint(ctx context.Context, incoming *request, ingestBody func(context.Context, *request) (*api.IngestResponse, error)) (*api.IngestResponse, error) {
	earlier, earlierErr := incoming.getTimestamp(api.ParameterCheckpoint)
	createsCheckpoint, err := incoming.getBool(api.ParameterCreateCheckpoint)
	if err := cmp.Or(earlierErr, err); err != nil {
		return nil, err
	}
	if err := s.checkSnapshotOrigin(ctx, "the checkpoint of the earlier records", earlier, "delete the checkpoint file, and ingest them again"); err != nil {
		return nil, err
	}
	response, err := ingestBody(ctx, incoming)
	if err != nil || !createsCheckpoint || response.Committed == 0 {
		return response, err
	}
	snapshot, err := s.cluster.NewCheckpoint(ctx, computeIndexTag(response.IndexID))
	if err != nil {
		return nil, fmt.Errorf("create a checkpoint for the committed records: %w", err)
	}
	response.Checkpoint = snapshot.Timestamp()
	return response, nil
}
