package gateway

import (
	"context"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/ingest"
	"github.com/cutwater/cutwater/linkindex"
)

// commitBody is a method of ingest.Handler.
type commitBody func(context.Context, ingest.Request) (*api.IngestResponse, client.Timestamp, error)

func (s *service) getIngestStatus() api.IngestStatus {
	if !s.isOpen() {
		return api.IngestStatus{}
	}
	return s.ingest.GetStatus()
}

// newIngestRequest describes the body of r.
func (r *request) newIngestRequest() (request ingest.Request, err error) {
	body := newBodyReader(r)
	request = ingest.Request{Body: body, ContentLength: r.ContentLength, EndInput: func() {
		if r.ContentLength < 0 && !body.isAtEOF() {
			// Otherwise net/http reads up to 256 KiB more before it sends the response.
			r.writer.Header().Set("Connection", "close")
		}
	}}
	if request.Overrides.AssumesGET, err = r.getBool("assume_get"); err == nil {
		request.Overrides.IgnoresDigests, err = r.getBool("ignore_digests")
	}
	return request, err
}

func (s *service) handleIngest(ctx context.Context, incoming *request) (any, error) {
	if err := incoming.checkContentEncoding("gzip", "x-gzip", "zstd"); err != nil {
		return nil, err
	}
	if strings.HasPrefix(incoming.Header.Get("Content-Type"), "multipart/") {
		return nil, newInvalidRequestError("body is a multipart form, expected the file itself, as curl --data-binary @FILE sends it")
	}
	commit := s.ingest.CommitBody
	switch priority := api.Priority(incoming.parameters.Get("priority")); {
	case priority == api.PriorityBulk:
		commit = s.ingest.CommitBulkBody
	case priority != api.PriorityLive && incoming.parameters.Has("priority"):
		return nil, newInvalidRequestError("parameter priority is %.100q, expected live or bulk", priority)
	}
	ingestBody := func(ctx context.Context, incoming *request) (*api.IngestResponse, error) {
		return s.ingestInOneTimeline(ctx, incoming, commit)
	}
	response, err := s.ingestWithCheckpoint(ctx, incoming, true, ingestBody)
	if err != nil && classifyError(ctx, err).Code == api.CodeOverloaded {
		s.ingest.RecordRefusal()
	}
	return response, err
}

func (s *service) ingestInOneTimeline(
	ctx context.Context, incoming *request, commit commitBody,
) (*api.IngestResponse, error) {
	request, err := incoming.newIngestRequest()
	if err != nil {
		return nil, err
	}
	timeline := s.cluster.GetTimeline()
	response, maxTimestamp, err := commit(ctx, request)
	if err == nil && response.Committed > 0 {
		response.IndexID = s.index.GetCreationTimestamp()
		err = s.checkTimelineUnchanged(ctx, timeline)
	}
	if err != nil {
		return nil, err
	}
	response.CommitTimestamp = timeline.NewToken(maxTimestamp)
	return response, nil
}

// readPageBatches parses a body as /v1/ingest does, and passes its versions to handleBatch.
func (s *service) readPageBatches(
	ctx context.Context, incoming *request, handleBatch func(context.Context, []linkindex.Version) error,
) (*api.IngestResponse, error) {
	request, err := incoming.newIngestRequest()
	if err != nil {
		return nil, err
	}
	return s.ingest.ReadPageBatches(ctx, request, handleBatch)
}
