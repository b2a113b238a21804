package api

import (
	"context"
	"net/http"
	"net/url"

	"github.com/cutwater/cutwater/client"
)

const (
	// ParameterCreateCheckpoint makes an ingest request return IngestResponse.Checkpoint.
	ParameterCreateCheckpoint = "create_checkpoint"
	// ParameterCheckpoint makes an ingest request fail with CodeSnapshotTooOld if the index may lack
	// the records of the response that had this checkpoint.
	ParameterCheckpoint = "checkpoint"
)

type checkpointCreationKey struct{}

// WithCheckpointCreation adds ParameterCreateCheckpoint to IngestWithPriority in the returned context.
func WithCheckpointCreation(ctx context.Context) context.Context {
	return context.WithValue(ctx, checkpointCreationKey{}, true)
}

func buildIngestQuery(ctx context.Context, priority Priority) url.Values {
	query := url.Values{"priority": {string(priority)}}
	if ctx.Value(checkpointCreationKey{}) != nil {
		query.Set(ParameterCreateCheckpoint, "true")
	}
	return query
}

// CheckIngestCheckpoint sends an ingest request with ParameterCheckpoint and no record.
func (c *Client) CheckIngestCheckpoint(ctx context.Context, checkpoint client.Timestamp) (*IngestResponse, error) {
	return call[IngestResponse](ctx, c, http.MethodPost, "/v1/ingest", url.Values{ParameterCheckpoint: {checkpoint.String()}}, http.NoBody)
}
