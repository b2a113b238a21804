package ingest

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// MaxPageBatchBytes bounds the versions that a request holds, whatever the size of its body.
const MaxPageBatchBytes = 4 << 20

// pageBatcher is a pageSink for pages that take no part in the rounds of live ingest.
type pageBatcher struct {
	handleBatch    func(context.Context, []linkindex.Version) error
	expansionSlots *semaphore.Weighted
	versions       []linkindex.Version
	byteCount      int
	handledCount   int64
}

// ReadPageBatches parses a body as /v1/ingest does, and passes its versions to handleBatch.
func (h *Handler) ReadPageBatches(
	ctx context.Context, request Request, handleBatch func(context.Context, []linkindex.Version) error,
) (*api.IngestResponse, error) {
	if err := h.ingestSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	batcher := &pageBatcher{handleBatch: handleBatch, expansionSlots: h.batchExpansionSlots}
	response, err := h.submitRecords(ctx, request, batcher)
	if err == nil {
		err = batcher.flushVersions(ctx)
	}
	if err != nil {
		return nil, err
	}
	response.Committed, response.IndexID = batcher.handledCount, h.index.GetCreationTimestamp()
	return response, nil
}

func (b *pageBatcher) SubmitPage(ctx context.Context, version linkindex.Version) error {
	b.versions, b.byteCount = append(b.versions, version), b.byteCount+version.CountBytes()
	if b.byteCount < MaxPageBatchBytes {
		return nil
	}
	return b.flushVersions(ctx)
}

func (b *pageBatcher) RunWithExpansionSlot(ctx context.Context, submit func() error) error {
	if err := b.expansionSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.expansionSlots.Release(1)
	return submit()
}

// GetError has nothing to report, since SubmitPage returns each error.
func (b *pageBatcher) GetError() error { return nil }

func (b *pageBatcher) flushVersions(ctx context.Context) error {
	versions := b.versions
	b.versions, b.byteCount, b.handledCount = nil, 0, b.handledCount+int64(len(versions))
	return b.handleBatch(ctx, versions)
}
