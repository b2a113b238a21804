package api

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/cutwater/cutwater/scheduler"
)

// JobsResponse has the running jobs, by name.
type JobsResponse struct {
	Jobs []scheduler.Progress `json:"jobs"`
}

// ListJobs returns the progress of the sweeps, the ranking fill and the commands that call ReportJob.
func (c *Client) ListJobs(ctx context.Context) (*JobsResponse, error) {
	return call[JobsResponse](ctx, c, http.MethodGet, "/v1/jobs", nil, nil)
}

// ReportJob is scheduler.Scheduler.ReportProgress.
func (c *Client) ReportJob(ctx context.Context, reportID string, progress scheduler.Progress) error {
	body, err := json.Marshal(progress)
	if err == nil {
		query := url.Values{"id": {reportID}}
		_, err = call[struct{}](ctx, c, http.MethodPost, "/v1/jobs/report", query, bytes.NewReader(body))
	}
	return err
}
