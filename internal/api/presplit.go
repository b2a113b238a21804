package api

import (
	"bytes"
	"context"
	"net/http"
)

// MaxSampleBytes bounds the body of SendPresplitSample.
const MaxSampleBytes = 48 << 20

// PresplitStatus tells a large load what to do before its first page.
type PresplitStatus struct {
	// StoreCount is zero unless the cluster would split and place its shards for a sample.
	StoreCount int `json:"store_count"`
	// IsInProgress is set while it does so.
	IsInProgress bool `json:"in_progress"`
}

// GetPresplitStatus changes nothing.
func (c *Client) GetPresplitStatus(ctx context.Context) (*PresplitStatus, error) {
	return call[PresplitStatus](ctx, c, http.MethodGet, "/v1/presplit", nil, nil)
}

// SendPresplitSample has an empty cluster prepare its shards for pages like those of body. It stores none.
func (c *Client) SendPresplitSample(ctx context.Context, body []byte) (*PresplitStatus, error) {
	return call[PresplitStatus](ctx, c, http.MethodPost, "/v1/presplit/sample", nil, bytes.NewReader(body))
}
