package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/api/transfer"
	"github.com/cutwater/cutwater/internal/network/security"
)

// request is an HTTP request with its parsed query string.
type request struct {
	*http.Request
	writer     http.ResponseWriter
	parameters url.Values
	requestTokens
	// tokenName is that of the bearer token, or empty without TLS.
	tokenName    string
	grantedScope security.Scope
	// restoreBody is the body of a request to /v1/restore/.
	restoreBody []byte
	memory      requestMemory
	// heldLimit is the limit of which the request has a slot, or nil.
	heldLimit *concurrencyLimit
}

// newHandler returns the handler of the whole API. It answers 503 until the index
// is open, except as canServePath says. It refuses the
// requests that a page of another origin makes a browser send.
func newHandler(current *currentService, policy accessPolicy, metrics requestMetrics, logger *slog.Logger) http.Handler {
	mux := http.NewServeMux()
	// A read token must not reserve the capacity that ingests and restores need.
	readUploads, writeUploads := transfer.NewUploads(2*maxLookupBodyBytes), transfer.NewUploads(api.MaxChunkBytes)
	mux.HandleFunc("/", func(writer http.ResponseWriter, incoming *http.Request) {
		writeError(writer, newError(api.CodeNotFound, "no endpoint has the path %.200q; /openapi.yaml lists them", incoming.URL.Path))
	})
	for _, route := range listRoutes() {
		if route.scope == 0 {
			panic("route " + route.path + " declares no scope")
		}
		recordRequest, uploads := metrics.newRecorder(route.path), writeUploads
		if route.scope < security.ScopeWrite {
			uploads = readUploads
		}
		mux.HandleFunc(route.path, func(writer http.ResponseWriter, incoming *http.Request) {
			startTime, parsed := time.Now(), &request{Request: incoming, writer: writer}
			response, failure := route.serveRequest(current.Load(), policy, uploads, parsed)
			recordRequest(startTime, failure)
			switch {
			case failure != nil:
				if route.path == statusPath {
					current.Load().explainStatusFailure(incoming.Context(), failure)
				}
				if failure.Code == api.CodeInternal {
					logger.Error("request failed", "path", incoming.URL.Path, "error", failure.Message)
				}
				parsed.writeRefusal(failure)
			case response != nil:
				transfer.CoalesceWrites(writer, incoming, func() { writeJSON(writer, http.StatusOK, response) })
			}
		})
	}
	assets := newAssetHandlers()
	return http.HandlerFunc(func(writer http.ResponseWriter, incoming *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		// A request can be lost on an idle connection that the server closes.
		if s := current.Load(); s != nil && s.isStopping.Load() {
			writer.Header().Set("Connection", "close")
		}
		if err := policy.checkHost(incoming); err != nil {
			writeError(writer, newError(api.CodeForbidden, "%v", err))
		} else if asset := assets[incoming.URL.Path]; asset != nil {
			// Assets hold no data, and a link on another site must be able to open them.
			asset.ServeHTTP(writer, incoming)
		} else if err := security.CheckOrigin(incoming); err != nil && !isSameOriginRead(incoming) {
			writeError(writer, newError(api.CodeForbidden, "%v", err))
		} else {
			transfer.ServeResponse(writer, incoming, mux)
		}
	})
}

// isSameOriginRead reports whether request is a POST that only reads, and that a page of another
// origin cannot send: its header needs a preflight, which is never granted. Over plain HTTP a
// browser sends no Sec-Fetch-Site, and behind a proxy its Origin differs from Host. Writes are
// still refused there, since only a loopback Host rules out DNS rebinding.
func isSameOriginRead(request *http.Request) bool {
	isLookup := request.URL.Path == "/v1/lookup" && request.Header.Get("Content-Type") == "application/json"
	return request.Method == http.MethodPost && request.Header.Get("Sec-Fetch-Site") == "" &&
		(isLookup || request.Header.Get(api.HeaderQueryMethod) == http.MethodGet)
}

func (r *route) serveRequest(s *service, policy accessPolicy, uploads *transfer.Uploads, incoming *request) (_ any, failure *api.Error) {
	if failure := policy.checkScope(incoming, r.scope); failure != nil {
		return nil, failure
	}
	if failure := incoming.readQueryFromBody(); failure != nil {
		return nil, failure
	}
	if incoming.Method != r.method {
		incoming.writer.Header().Set("Allow", r.method)
		return nil, newError(api.CodeMethodNotAllowed, "%s takes method %s, not %s", r.path, r.method, incoming.Method)
	}
	if err := transfer.CheckStreaming(incoming.Request); err != nil && slices.Contains(streamPaths, r.path) {
		return nil, newError(api.CodeInvalidRequest, "%v", err)
	}
	timeout, err := incoming.parseQueryString(r.parameters, r.timeout)
	if err != nil {
		return nil, classifyError(incoming.Context(), err)
	}
	if !s.canServePath(r.path) {
		return nil, newError(api.CodeUnavailable, "%v", errIndexNotOpen)
	}
	if !r.takesBody() {
		if failure := incoming.skipUnusedBody(len(r.parameters) > 0); failure != nil {
			return nil, failure
		}
	} else if isComplete, failure := incoming.assembleBody(uploads); !isComplete {
		return nil, failure
	}
	if limit := r.concurrency; limit != nil {
		if limit.waiting != nil && incoming.parameters.Has("indexed_through") {
			limit = limit.waiting
		}
		share := limit.slots.getShare(incoming)
		if !share.TryAcquire(1) {
			return nil, newError(api.CodeOverloaded, "gateway is at its limit of %d concurrent %s%s", limit.limit, limit.kind, share.describeLimit())
		}
		incoming.heldLimit, incoming.memory.needsHeadroom = limit, limit.needsHeadroom
		defer func() { incoming.heldLimit.slots.getShare(incoming).Release(1) }()
		if err := s.reserveMemory(incoming, limit.memoryBytes); err != nil {
			return nil, classifyError(incoming.Context(), err)
		}
	}
	// The timeout starts after the upload of a chunk, which may take any time while it progresses.
	if r.path == revertPagesPath || (r.takesBody() && strings.HasPrefix(r.path, "/v1/restore/")) {
		if incoming.restoreBody, err = readBackupBody(incoming); err != nil {
			return nil, classifyError(incoming.Context(), err)
		}
	}
	ctx := incoming.Context()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, timeoutError(timeout))
		defer cancel()
	}
	// Queries are frequent, and pin only through cursorPins.
	if r.timeout != queryTimeout {
		ctx = client.WithPinPurpose(ctx, fmt.Sprintf("request %s from %s", incoming.URL.EscapedPath(), incoming.RemoteAddr))
	} else {
		ctx = s.meterReads(ctx, incoming)
	}
	if kind := r.getEventKind(incoming); kind != "" {
		finishEvent := s.beginRequestEvent(kind, incoming)
		defer func() { finishEvent(failure) }()
	}
	response, err := r.callHandler(ctx, s, incoming)
	if err != nil {
		return nil, classifyError(ctx, err)
	}
	return response, nil
}
