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
	// ParameterCheckpoint has the argument of CheckIngestCheckpoint.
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

// IngestCheckResponse names the index that has the records.
type IngestCheckResponse struct {
	IndexID client.Timestamp `json:"index_id"`
}

// CheckIngestCheckpoint fails with CodeSnapshotTooOld if the index may lack the records of the
// response that had checkpoint.
func (c *Client) CheckIngestCheckpoint(ctx context.Context, checkpoint client.Token) (*IngestCheckResponse, error) {
	return call[IngestCheckResponse](ctx, c, http.MethodPost, "/v1/check-ingest", url.Values{ParameterCheckpoint: {checkpoint.String()}}, nil)
}

// BlockListVersion changes with each step of a block or an unblock.
type BlockListVersion struct {
	Version string `json:"version"`
}

// GetBlockListVersion returns the version at a new snapshot.
func (c *Client) GetBlockListVersion(ctx context.Context) (*BlockListVersion, error) {
	return call[BlockListVersion](ctx, c, http.MethodGet, "/v1/blocks/version", nil, nil)
}
