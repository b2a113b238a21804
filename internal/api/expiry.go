package api

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/cutwater/cutwater/client"
)

// ExpireResponse is the outcome of one step of an expiry.
type ExpireResponse struct {
	// Scanned counts the pages of the step, tombstones included.
	Scanned int `json:"scanned"`
	// Expired has the URLs that were deleted, or in a dry run would have been.
	Expired []string `json:"expired"`
	// NextAfter is the argument of the next step, and empty after the last.
	NextAfter string `json:"next_after,omitempty"`
	// Timestamp is the snapshot of the scan.
	Timestamp client.Timestamp `json:"timestamp"`
}

// ExpirePages runs the step that starts after afterURL or, if that is empty, the first. Unless
// runID is empty, a repeated step returns the result of the attempt that committed it.
func (c *Client) ExpirePages(ctx context.Context, notSeenSince time.Time, committedThrough client.Timestamp, afterURL string, isDryRun bool, runID string) (*ExpireResponse, error) {
	query := url.Values{"not_seen_since": {notSeenSince.Format(time.RFC3339Nano)}, "dry_run": {strconv.FormatBool(isDryRun)}}
	setTimestamp(query, "committed_through", committedThrough)
	if afterURL != "" {
		query.Set("after", afterURL)
	}
	if runID != "" {
		query.Set("run_id", runID)
	}
	return call[ExpireResponse](ctx, c, http.MethodPost, "/v1/expire", query, nil)
}
