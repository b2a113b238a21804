package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/security"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

// queryTimeout bounds a query or status request that names no timeout.
const queryTimeout = 30 * time.Second

// service holds what the handlers use once the index is open.
type service struct {
	cluster *client.Client
	index   *linkindex.Index
	logger  *slog.Logger
	// isStopping is set at the start of the shutdown delay. running ends after it, before
	// the contexts of the requests.
	isStopping atomic.Bool
	running    context.Context

	// floor is the lowest timestamp that a default query may read at.
	floor monotonicTimestamp
	// processed is a watermark whose visible timestamp is at or below floor.
	processed monotonicTimestamp

	batcher          *batcher
	bulk             *bulkWindow
	ingestSlots      *semaphore.Weighted
	largeRecordSlots *semaphore.Weighted
	readMemory       *semaphore.Weighted
	counters         ingestCounters

	cursorPins *cursorPins
	sampler    sampler
}

// newService returns a service whose ingest transactions run until ctx ends.
func newService(ctx, running context.Context, cluster *client.Client, index *linkindex.Index, floor client.Timestamp, limits ingestLimits, logger *slog.Logger) *service {
	s := &service{
		cluster:          cluster,
		index:            index,
		logger:           logger,
		cursorPins:       newCursorPins(ctx, cluster),
		running:          running,
		batcher:          newBatcher(ctx, index, cluster.CountStores, limits),
		readMemory:       semaphore.NewWeighted(limits.maxReservedBytes),
		ingestSlots:      semaphore.NewWeighted(limits.maxParsingRequests),
		largeRecordSlots: semaphore.NewWeighted(limits.maxLargeRecordRequests),
	}
	s.bulk = newBulkWindow(ctx, func(ctx context.Context) (client.Timestamp, error) {
		progress, err := observer.GetProgress(ctx, cluster, index.Observer())
		return progress.ProcessedExceptQuarantined, err
	})
	s.floor.raise(floor)
	s.sampler.readStatus, s.sampler.observer = s.readStatus, index.Observer().Name
	return s
}

const declareLostPath = "/v1/declare-lost"

// request is an HTTP request with its parsed query string.
type request struct {
	*http.Request
	writer     http.ResponseWriter
	parameters url.Values
}

// concurrencyLimit refuses requests of one kind past a fixed number.
type concurrencyLimit struct {
	kind  string
	limit int64
	slots *semaphore.Weighted
	// memoryBytes is what each request reserves.
	memoryBytes int64
	// waiting, if not nil, applies instead to requests that have indexed_through, so
	// that a stalled index does not let them take every slot.
	waiting *concurrencyLimit
}

func newConcurrencyLimit(kind string, limit int64) *concurrencyLimit {
	return &concurrencyLimit{kind: kind, limit: limit, slots: semaphore.NewWeighted(limit)}
}

// newScanLimit is newConcurrencyLimit for requests that each buffer about memoryBytes.
func newScanLimit(kind string, limit, memoryBytes int64) *concurrencyLimit {
	scans := newConcurrencyLimit(kind, limit)
	scans.memoryBytes = memoryBytes
	return scans
}

type route struct {
	method, path string
	// scope is what the token of a request must grant. A route without one is not served.
	scope security.Scope
	// handle returns the value of a JSON response, or nil if it has responded itself.
	handle func(*service, context.Context, *request) (any, error)
	// parameters lists the accepted query parameters besides "timeout".
	parameters []string
	// timeout applies unless the request names one. Zero means none.
	timeout time.Duration
	// concurrency is nil if the handler does its own admission.
	concurrency *concurrencyLimit
}

func listRoutes() []route {
	const get, post = http.MethodGet, http.MethodPost
	const public, read, write, admin = security.ScopePublic, security.ScopeRead, security.ScopeWrite, security.ScopeAdmin
	queries := newConcurrencyLimit("queries", 1024)
	queries.waiting = newConcurrencyLimit("queries with indexed_through", 1024)
	lookups := newConcurrencyLimit("lookups", 128)
	lookups.waiting = newConcurrencyLimit("lookups with indexed_through", 128)
	waits := newConcurrencyLimit("waits and operator commands", 1024)
	samples := newConcurrencyLimit("overview and shard list requests", 256)
	backups := newScanLimit("backup and restore requests", api.MaxBackupRequests, 8<<20)
	reading := func(names ...string) []string {
		return append(names, "fresh", "min_snapshot", "snapshot", "indexed_through")
	}
	return []route{
		{get, "/v1/ready", public, (*service).handleReady, nil, 0, nil},
		{post, "/v1/ingest", write, (*service).handleIngest, []string{"priority"}, 0, nil},
		{post, "/v1/wait", read, (*service).handleWait, []string{"through"}, 0, waits},
		{get, "/v1/count", read, (*service).handleCount, reading("url"), queryTimeout, queries},
		{get, "/v1/inlinks", read, (*service).handleInlinks, reading("url", "limit", "cursor"), queryTimeout, queries},
		{get, "/v1/duplicates", read, (*service).handleDuplicates, reading("url", "limit", "cursor"), queryTimeout, queries},
		{get, "/v1/domain", read, (*service).handleDomain, reading("name"), queryTimeout, queries},
		{get, "/v1/page", read, (*service).handlePage, reading("url"), queryTimeout, queries},
		{post, "/v1/lookup", read, (*service).handleLookup, reading(), queryTimeout, lookups},
		{get, "/v1/export/{file}", read, (*service).handleExport, reading(), 0, newScanLimit("export streams", 40, 24<<20)},
		{get, "/v1/changes", read, (*service).handleChanges, []string{"since", "until", "views", "domain", "url_prefix", "totals", "interval"}, 0, newScanLimit("change feeds", 64, 16<<20)},
		{post, "/v1/verify", admin, (*service).handleVerify, []string{"replicas"}, 0, newScanLimit("verifications", 4, 64<<20)},
		{post, "/v1/repair", admin, (*service).handleRepair, []string{"replicas"}, 0, newScanLimit("repairs", 2, 64<<20)},
		{post, "/v1/backup/begin", admin, (*service).handleBeginBackup, nil, backupTimeout, backups},
		{get, "/v1/backup/chunk", admin, (*service).handleBackupChunk, []string{"cursor", "since", "snapshot"}, backupTimeout, backups},
		{post, "/v1/restore/begin", admin, (*service).handleBeginRestore, []string{"backup", "snapshot", "schema_version"}, 0, backups},
		{post, "/v1/restore/chunk", admin, (*service).handleRestoreChunk, []string{"backup", "split"}, backupTimeout, backups},
		{post, "/v1/restore/finish", admin, (*service).handleFinishRestore, []string{"backup"}, 0, backups},
		{get, "/v1/status", read, (*service).handleStatus, nil, queryTimeout, newConcurrencyLimit("status requests", 64)},
		{get, "/v1/overview", read, (*service).handleOverview, []string{"since_ms"}, queryTimeout, samples},
		{get, "/v1/shards", read, (*service).handleShards, []string{"filter", "state", "order", "offset", "limit"}, queryTimeout, samples},
		{get, "/v1/scan", admin, (*service).handleScan, reading("table", "kind", "start", "end", "prefix", "column", "limit", "cursor"), queryTimeout, newConcurrencyLimit("scans", 16)},
		{get, "/v1/observers", read, (*service).handleObservers, nil, queryTimeout, newConcurrencyLimit("observer lists", 16)},
		{post, "/v1/remove-observer", admin, (*service).handleRemoveObserver, []string{"name"}, 0, waits},
		{post, "/v1/drain", admin, (*service).handleDrain, []string{"store"}, 0, waits},
		{post, declareLostPath, admin, (*service).handleDeclareLost, []string{"store"}, queryTimeout, waits},
	}
}

// newHandler returns the handler of the whole API. It answers 503 while current
// is nil, except to declare-lost, which the index may be waiting for. It refuses
// the requests that a page of another origin makes a browser send.
func newHandler(current *atomic.Pointer[service], cluster *client.Client, policy accessPolicy, metrics requestMetrics, logger *slog.Logger) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(writer http.ResponseWriter, incoming *http.Request) {
		writeError(writer, newError(api.CodeNotFound, "no endpoint has the path %.200q; /openapi.yaml lists them", incoming.URL.Path))
	})
	for _, route := range listRoutes() {
		if route.scope == 0 {
			panic("route " + route.path + " declares no scope")
		}
		recordRequest := metrics.newRecorder(route.path)
		mux.HandleFunc(route.path, func(writer http.ResponseWriter, incoming *http.Request) {
			startTime := time.Now()
			s := current.Load()
			if s == nil && route.path == declareLostPath {
				s = &service{cluster: cluster}
			}
			response, failure := route.serveRequest(s, policy, &request{Request: incoming, writer: writer})
			recordRequest(startTime, failure)
			switch {
			case failure != nil:
				if failure.Code == api.CodeInternal {
					logger.Error("request failed", "path", incoming.URL.Path, "error", failure.Message)
				}
				writeError(writer, failure)
			case response != nil:
				writeJSON(writer, http.StatusOK, response)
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
		} else if err := security.CheckOrigin(incoming); err != nil {
			writeError(writer, newError(api.CodeForbidden, "%v", err))
		} else {
			mux.ServeHTTP(writer, incoming)
		}
	})
}

func (r *route) serveRequest(s *service, policy accessPolicy, incoming *request) (any, *api.Error) {
	if failure := policy.checkScope(incoming, r.scope); failure != nil {
		return nil, failure
	}
	if incoming.Method != r.method {
		incoming.writer.Header().Set("Allow", r.method)
		return nil, newError(api.CodeMethodNotAllowed, "%s takes method %s, not %s", r.path, r.method, incoming.Method)
	}
	timeout, err := incoming.parseQueryString(r.parameters, r.timeout)
	if err != nil {
		return nil, classifyError(incoming.Context(), err)
	}
	if s == nil {
		discardBody(incoming)
		return nil, newError(api.CodeUnavailable, "gateway is starting: the index is not open yet")
	}
	if limit := r.concurrency; limit != nil {
		if limit.waiting != nil && incoming.parameters.Has("indexed_through") {
			limit = limit.waiting
		}
		if !limit.slots.TryAcquire(1) {
			return nil, newError(api.CodeOverloaded, "gateway is at its limit of %d concurrent %s", limit.limit, limit.kind)
		}
		defer limit.slots.Release(1)
		if err := s.reserveMemory(incoming, limit.memoryBytes); err != nil {
			return nil, classifyError(incoming.Context(), err)
		}
	}
	ctx := incoming.Context()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, timeoutError(timeout))
		defer cancel()
	}
	response, err := r.handle(s, ctx, incoming)
	if err != nil {
		return nil, classifyError(ctx, err)
	}
	return response, nil
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		writeError(writer, newError(api.CodeInternal, "encode response: %v", err))
		return
	}
	body = append(body, '\n')
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
	// Both calls fail only if the connection is closed, and then nobody can be told.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(idleTimeout))
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body)
}
