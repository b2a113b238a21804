package ingest

import (
	"cmp"
	"context"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

// BulkWaitTimeout bounds a bulk request's wait for the gateway, and a page's for its store.
const BulkWaitTimeout = 10 * time.Second

// newBulkBatcher returns the batcher of bulk requests, given the configuration of the live
// one. The stores decide how fast its pages are admitted. It has a queue of its own, so
// that pages which wait for that never crowd out live ones.
func newBulkBatcher(ctx context.Context, config Config) *Batcher {
	config.MaxBlockedBytes, config.RetryTimeout, config.IsBulk = 0, BulkWaitTimeout, true
	return NewBatcher(ctx, config)
}

// CommitBulkBody is CommitBody with bulk priority. It bounds the bodies in progress. Until a request is
// admitted, its body stays unread and it holds no other resource.
func (h *Handler) CommitBulkBody(ctx context.Context, request Request) (*api.IngestResponse, client.Timestamp, error) {
	if request.ContentLength < 0 || request.ContentLength > api.MaxBulkBodyBytes {
		return nil, 0, newInvalidRequestError(
			"priority bulk needs a Content-Length of at most %d bytes; send requests of about 1 MiB",
			api.MaxBulkBodyBytes)
	}
	// The least charge leaves half of the parsing slots to live requests.
	maxBytes := h.limits.MaxQueuedBytes
	charge := min(max(request.ContentLength, 2*maxBytes/h.limits.MaxParsingRequests), maxBytes)
	waitContext, cancel := context.WithTimeout(ctx, BulkWaitTimeout)
	defer cancel()
	if h.bulkBodyBytes.Acquire(waitContext, charge) != nil {
		return nil, 0, cmp.Or[error](ctx.Err(), newOverloadError(
			"bulk request was not admitted within %s: earlier ones are not committed yet", BulkWaitTimeout))
	}
	defer h.bulkBodyBytes.Release(charge)
	return h.commitBody(ctx, request, h.bulkBatcher)
}
