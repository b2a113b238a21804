package api

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/cutwater/cutwater/client"
)

// The values of LoadStatus.Stage.
const (
	LoadStageInput    = "input"
	LoadStageViews    = "views"
	LoadStageWaiting  = "waiting"
	LoadStageComplete = "complete"
)

// LoadCursor is the rest of one range of an initial load. A client sends it back unchanged.
type LoadCursor struct {
	RangeIndex uint32       `json:"range_index"`
	RangeCount uint32       `json:"range_count"`
	BatchCount uint32       `json:"batch_count"`
	Start      []byte       `json:"start,omitempty"`
	End        []byte       `json:"end,omitempty"`
	Checkpoint client.Token `json:"checkpoint,omitzero"`
}

// LoadStatus tells one partition of an initial load what to do next.
type LoadStatus struct {
	Stage string `json:"stage"`
	// InputID is that with which the partition has ended its input.
	InputID           string             `json:"input_id,omitempty"`
	AwaitedPartitions []client.Partition `json:"awaited_partitions,omitempty"`
	// Cursors has the starts of the ranges that remain of the partition's RangeCount.
	Cursors    []LoadCursor `json:"cursors,omitempty"`
	RangeCount int          `json:"range_count,omitempty"`
	// Attempt is for the later requests of the partition. It is zero before the load begins, and after it.
	Attempt ImportAttempt `json:"attempt,omitzero"`
	// CommitTimestamp covers all pages of a complete load.
	CommitTimestamp client.Token `json:"commit_timestamp,omitzero"`
}

// DerivationResponse is the result of one batch of an initial load's views.
type DerivationResponse struct {
	PageCount int `json:"page_count"`
	// NextCursor is absent at the end of the range.
	NextCursor *LoadCursor `json:"next_cursor,omitempty"`
}

// AdvanceInitialLoad begins or continues an initial load. inputID is empty until all pages of the
// partition have been imported. It fails with CodeRestoreRefused if the cluster has data.
func (c *Client) AdvanceInitialLoad(ctx context.Context, partition client.Partition, inputID string) (*LoadStatus, error) {
	query := url.Values{"partition": {partition.String()}}
	if inputID != "" {
		query.Set("input_id", inputID)
	}
	return call[LoadStatus](ctx, c, http.MethodPost, "/v1/initial-load/advance", query, nil)
}

// ImportPages is Ingest in LoadStageInput. Its response has a checkpoint, and no commit timestamp.
func (c *Client) ImportPages(ctx context.Context, partition client.Partition, body []byte) (*IngestResponse, error) {
	query := url.Values{"partition": {partition.String()}, ParameterCreateCheckpoint: {"true"}}
	return call[IngestResponse](ctx, c, http.MethodPost, "/v1/initial-load/pages", query, bytes.NewReader(body))
}

// DeriveViews advances a cursor of LoadStageViews by one batch.
func (c *Client) DeriveViews(ctx context.Context, partition client.Partition, cursor *LoadCursor) (*DerivationResponse, error) {
	body, err := json.Marshal(cursor)
	if err != nil {
		return nil, err
	}
	return call[DerivationResponse](ctx, c, http.MethodPost, "/v1/initial-load/derive", url.Values{"partition": {partition.String()}}, bytes.NewReader(body))
}
