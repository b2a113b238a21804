package api

import (
	"context"
	"net/http"
	"net/url"

	"github.com/cutwater/cutwater/client"
)

// ObserverStatus describes one registered observer.
type ObserverStatus struct {
	Name   string `json:"name"`
	Table  string `json:"table"`
	Column string `json:"column"`
	// Processed is zero during a backfill.
	Processed        client.Timestamp `json:"processed"`
	IsBackfilling    bool             `json:"backfilling"`
	Backlog          int              `json:"backlog"`
	BlockedCount     int              `json:"blocked_count"`
	QuarantinedCount int              `json:"quarantined_count"`
	// BlockedCause is the error of a blocked row, and of a quarantined one if the shards list any.
	BlockedCause string `json:"blocked_cause,omitempty"`
	// WorkerCount includes the workers that stand by. Only status and the overview set it.
	WorkerCount *int `json:"worker_count,omitempty"`
	// Error says why the progress could not be read.
	Error string `json:"error,omitempty"`
}

// ObserversResponse lists the observers by name.
type ObserversResponse struct {
	Observers []ObserverStatus `json:"observers"`
}

// ListObservers returns every registered observer with its progress.
func (c *Client) ListObservers(ctx context.Context) (*ObserversResponse, error) {
	return call[ObserversResponse](ctx, c, http.MethodGet, "/v1/observers", nil, nil)
}

// RemoveObserver unregisters an observer, and drops its notifications.
func (c *Client) RemoveObserver(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/remove-observer", url.Values{"name": {name}}, nil)
	return err
}
