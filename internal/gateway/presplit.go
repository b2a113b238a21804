package gateway

import (
	"context"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// presplitMemoryBytes covers the views of one batch of pages, and the sampled rows.
const presplitMemoryBytes = 48 << 20

func sendForecast(ctx context.Context, forecast *admin.Forecast) (any, error) {
	status, err := forecast.Send(ctx)
	return api.PresplitStatus(status), err
}

func (s *jobService) handlePlanPresplit(ctx context.Context, _ *request) (any, error) {
	return sendForecast(ctx, admin.New(s.cluster).NewForecast())
}

func (s *jobService) handlePresplitSample(ctx context.Context, incoming *request) (any, error) {
	if incoming.ContentLength < 0 || incoming.ContentLength > api.MaxSampleBytes {
		return nil, newInvalidRequestError("a sample needs a Content-Length of at most %d bytes", api.MaxSampleBytes)
	}
	forecast := admin.New(s.cluster).NewForecast()
	_, err := s.readPageBatches(ctx, incoming, func(ctx context.Context, versions []linkindex.Version) error {
		return s.index.ForecastPages(ctx, forecast, versions)
	})
	if err != nil {
		return nil, err
	}
	return sendForecast(ctx, forecast)
}
