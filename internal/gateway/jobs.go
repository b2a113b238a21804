package gateway

import (
	"context"
	"encoding/json"
	"io"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/scheduler"
)

// maxJobReportBytes bounds what the holder of a read token can make the cluster store for one job.
const maxJobReportBytes = 512

func (s *jobService) handleJobs(ctx context.Context, _ *request) (any, error) {
	jobs, err := linkindex.NewScheduler(s.cluster).ListProgress(ctx)
	return api.JobsResponse{Jobs: append([]scheduler.Progress{}, jobs...)}, err
}

func (s *jobService) handleJobReport(ctx context.Context, incoming *request) (any, error) {
	reportID, err := incoming.getRequired("id")
	if err != nil {
		return nil, err
	}
	var progress scheduler.Progress
	if err := json.NewDecoder(io.LimitReader(incoming.Body, maxJobReportBytes)).Decode(&progress); err != nil {
		return nil, newInvalidRequestError("expected a job as JSON in at most %d bytes: %v", maxJobReportBytes, err)
	}
	return struct{}{}, linkindex.NewScheduler(s.cluster).ReportProgress(ctx, reportID, progress)
}
