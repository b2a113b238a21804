package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/ingest"
)

// bulkWaitTimeout bounds a bulk request's wait for the gateway, and a page's for its store.
const bulkWaitTimeout = 10 * time.Second

// newBulkBatcher returns the batcher of bulk requests, given the configuration of the live
// one. The stores decide how fast its pages are admitted. It has a queue of its own, so
// that pages which wait for that never crowd out live ones.
func newBulkBatcher(ctx context.Context, config ingest.Config) *ingest.Batcher {
	config.MaxBlockedBytes, config.RetryTimeout, config.IsBulk = 0, bulkWaitTimeout, true
	return ingest.NewBatcher(ctx, config)
}

// ingestBulkBody bounds the bodies of the bulk requests in progress. Until a request is
// admitted, its body stays unread and it holds no other resource.
func (s *service) ingestBulkBody(ctx context.Context, incoming *request) (*api.IngestResponse, error) {
	if incoming.ContentLength < 0 || incoming.ContentLength > api.MaxBulkBodyBytes {
		return nil, newInvalidRequestError("priority bulk needs a Content-Length of at most %d bytes; send requests of about 1 MiB", api.MaxBulkBodyBytes)
	}
	// The least charge leaves half of the parsing slots to live requests.
	maxBytes := s.limits.MaxQueuedBytes
	charge := min(max(incoming.ContentLength, 2*maxBytes/s.limits.maxParsingRequests), maxBytes)
	waitContext, cancel := context.WithTimeout(ctx, bulkWaitTimeout)
	defer cancel()
	if s.bulkBodyBytes.Acquire(waitContext, charge) != nil {
		return nil, cmp.Or[error](ctx.Err(), newError(api.CodeOverloaded, "bulk request was not admitted within %s: earlier ones are not committed yet", bulkWaitTimeout))
	}
	defer s.bulkBodyBytes.Release(charge)
	return s.ingestBody(ctx, incoming, s.bulkBatcher)
}
