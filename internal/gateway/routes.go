package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/cutwater/cutwater/internal/network/security"
)

// queryTimeout bounds a query or status request that names no timeout.
const queryTimeout = 30 * time.Second

const (
	declareLostPath = "/v1/declare-lost"
	statusPath      = "/v1/status"
)

// handleFunc is a handler, as a method expression of its service.
type handleFunc[Service any] func(*Service, context.Context, *request) (any, error)

// newDispatcher returns a function that adapts the handlers of the service that getPart selects.
func newDispatcher[Part any](getPart func(*service) *Part) func(handleFunc[Part]) handleFunc[service] {
	return func(handle handleFunc[Part]) handleFunc[service] {
		return func(s *service, ctx context.Context, incoming *request) (any, error) {
			return handle(getPart(s), ctx, incoming)
		}
	}
}

var (
	toQuery  = newDispatcher(func(s *service) *queryService { return &s.queries })
	toStream = newDispatcher(func(s *service) *streamService { return &s.streams })
	toJob    = newDispatcher(func(s *service) *jobService { return &s.jobs })
	toAdmin  = newDispatcher(func(s *service) *adminService { return &s.admin })
)

type route struct {
	method, path string
	// scope is what the token of a request must grant. A route without one is not served.
	scope security.Scope
	// handle returns the value of a JSON response, or nil if it has responded itself.
	handle handleFunc[service]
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
	waits := newConcurrencyLimit("waits", 1024)
	// These can be the remedy for what the waits are waiting for.
	operatorCommands := newConcurrencyLimit("operator commands", 1024)
	statuses := newConcurrencyLimit("status requests", 64)
	jobs := newConcurrencyLimit("requests about jobs", 256)
	samples := newConcurrencyLimit("overview and shard list requests", 256)
	backups := newBufferingLimit("backup and restore requests", 64, 8<<20)
	exportStreams := newBufferingLimit("export streams", 40, 24<<20)
	exportStreams.needsHeadroom = true
	verifications := newBufferingLimit("verifications", 4, 64<<20)
	// Concurrent sweeps of one shard would fill its backlog.
	blockChanges := newConcurrencyLimit("block and unblock requests", 4)
	expirySteps := newBufferingLimit("expiry steps", 2, expiryStepPages*listItemBytes)
	blockChanges.waiting = newConcurrencyLimit("takedowns that wait for the views", 1024)
	expirySteps.waiting = blockChanges.waiting
	feedRequests := newConcurrencyLimit("requests for named feeds", 64)
	reverts := newBufferingLimit("revert steps", 4, 64<<20)
	revertParameters := []string{"backup", "domain", "url_prefix", "dry_run", "cursor", "restart", "snapshot", "committed_through"}
	reading := func(names ...string) []string {
		return append(names, "fresh", "min_snapshot", "snapshot", "indexed_through", "index_id")
	}
	planParameters := reading("format", "files", "domain", "url_prefix", "partition", "split_parquet")
	claimParameters := []string{"file", "index", "domain", "url_prefix", "partition", "snapshot", "index_id"}
	exportClaims := newConcurrencyLimit("claims of export segments", 40)
	return []route{
		{get, "/v1/ready", public, (*service).handleReady, nil, 0, nil},
		{post, "/v1/ingest", write, (*service).handleIngest, []string{"priority", "create_checkpoint", "assume_get", "ignore_digests"}, 0, nil},
		{post, "/v1/check-ingest", write, (*service).handleIngestCheck, []string{"checkpoint"}, 0, nil},
		{get, "/v1/blocks/version", write, (*service).handleBlockListVersion, nil, queryTimeout, queries},
		{post, "/v1/wait", read, (*service).handleWait, []string{"through", "index_id", "skip_ranking_views"}, 0, waits},
		{get, "/v1/count", read, toQuery((*queryService).handleCount),
			reading("url", followRedirectsParameter), queryTimeout, queries},
		{get, "/v1/inlinks", read, toQuery((*queryService).handleInlinks),
			reading("url", "limit", "cursor", followRedirectsParameter, "external", "source_domain", "per_domain"),
			queryTimeout, queries},
		{get, "/v1/redirects", read, toQuery((*queryService).handleRedirects), reading("url"), queryTimeout, queries},
		{get, "/v1/duplicates", read, toQuery((*queryService).handleDuplicates),
			reading("url", "limit", "cursor"), queryTimeout, queries},
		{get, "/v1/domain", read, toQuery((*queryService).handleDomain), reading("name"), queryTimeout, queries},
		{get, "/v1/page", read, toQuery((*queryService).handlePage), reading("url"), queryTimeout, queries},
		{get, "/v1/page/blocks", read, toJob((*jobService).handlePageBlocks),
			reading("url"), queryTimeout, newConcurrencyLimit("requests for the blocks of a page", 16)},
		{get, "/v1/features", read, toQuery((*queryService).handleFeatures),
			reading("url", "consolidate"), queryTimeout, queries},
		{get, "/v1/referrers", read, toQuery((*queryService).handleReferrers),
			reading("domain", "limit", "cursor"), queryTimeout, queries},
		{get, "/v1/top/urls", read, toQuery((*queryService).handleTopURLs),
			reading("limit", "domain", "state"), queryTimeout, queries},
		{get, "/v1/top/domains", read, toQuery((*queryService).handleTopDomains),
			reading("limit"), queryTimeout, queries},
		{get, "/v1/top/clusters", read, toQuery((*queryService).handleTopClusters),
			reading("limit"), queryTimeout, queries},
		{post, "/v1/lookup", read, toQuery((*queryService).handleLookup),
			reading(followRedirectsParameter), queryTimeout, lookups},
		{get, "/v1/export", read, toStream((*streamService).handlePlanExport),
			planParameters, 0, newConcurrencyLimit("export plans", 16)},
		{post, "/v1/export-claim", read, toStream((*streamService).handleClaimSegment),
			claimParameters, queryTimeout, exportClaims},
		{get, "/v1/export/{file}", read, toStream((*streamService).handleExport),
			reading("row_count", "domain", "url_prefix", "range"), 0, exportStreams},
		{get, "/v1/changes", read, toStream((*streamService).handleChanges),
			[]string{"feed", "since", "until", "since_time", "until_time", "views", "domain", "url_prefix",
				"partition", "totals", "interval", "index_id"}, 0, newConcurrencyLimit("change feeds", 64)},
		{get, "/v1/feeds", read, toStream((*streamService).handleListFeeds), nil, queryTimeout, feedRequests},
		{post, "/v1/feeds/create", write, toStream((*streamService).handleCreateFeed),
			[]string{"name", "max_lag", "checkpoint"}, queryTimeout, feedRequests},
		{post, "/v1/feeds/ack", write, toStream((*streamService).handleAcknowledgeFeed),
			[]string{"name", "checkpoint"}, queryTimeout, feedRequests},
		{post, "/v1/feeds/delete", write, toStream((*streamService).handleDeleteFeed),
			[]string{"name"}, queryTimeout, feedRequests},
		{post, "/v1/convert-checkpoint", read, (*service).handleConvertCheckpoint, []string{"checkpoint", "index_id"}, queryTimeout, newConcurrencyLimit("checkpoint conversions", 64)},
		{post, "/v1/verify", admin, toJob((*jobService).handleVerify), []string{"replicas"}, 0, verifications},
		{post, "/v1/verify/step", admin, toJob((*jobService).handleVerifyStep), []string{"replicas"}, 0, verifications},
		{post, "/v1/repair", admin, toJob((*jobService).handleRepair),
			[]string{"replicas"}, 0, newBufferingLimit("repairs", 2, 64<<20)},
		{post, "/v1/backup/begin", admin, toJob((*jobService).handleBeginBackup),
			[]string{"index_id"}, backupTimeout, backups},
		{post, "/v1/backup/plan", admin, toJob((*jobService).handlePlanBackup),
			[]string{"base", "chain_id", "range", "since", "snapshot", "min_snapshot", "partition", "index_id"},
			backupTimeout, backups},
		{get, "/v1/backup/chunk", admin, toJob((*jobService).handleBackupChunk),
			[]string{"cursor", "base", "since", "snapshot", "index_id"}, backupTimeout, backups},
		{post, "/v1/restore/begin", admin, toJob((*jobService).handleBeginRestore),
			[]string{"backup", "snapshot", "schema_version"}, 0, backups},
		{post, "/v1/restore/chunk", admin, toJob((*jobService).handleRestoreChunk),
			[]string{"backup", "split"}, backupTimeout, backups},
		{post, "/v1/restore/receipt", admin, toJob((*jobService).handleAddReceipt),
			[]string{"backup", "name"}, backupTimeout, backups},
		{get, "/v1/restore/progress", admin, toJob((*jobService).handleListReceipts),
			[]string{"backup"}, backupTimeout, backups},
		{post, "/v1/restore/finish", admin, toJob((*jobService).handleFinishRestore), []string{"backup"}, 0, backups},
		{post, "/v1/initial-load/advance", admin, toJob((*jobService).handleAdvanceLoad),
			[]string{"partition", "input_id"}, 0, newConcurrencyLimit("steps of an initial load", 1024)},
		{post, "/v1/initial-load/pages", admin, toJob((*jobService).handleLoadPages),
			[]string{"partition", "create_checkpoint"},
			0, newConcurrencyLimit("requests with pages of an initial load", 1024)},
		{post, "/v1/initial-load/derive", admin, toJob((*jobService).handleDeriveViews),
			[]string{"partition"}, 0, newConcurrencyLimit("derivation steps of an initial load", 1024)},
		{get, "/v1/presplit", write, toJob((*jobService).handlePlanPresplit), nil, queryTimeout, queries},
		{post, "/v1/presplit/sample", write, toJob((*jobService).handlePresplitSample),
			nil, 0, newBufferingLimit("samples of an input", 1, presplitMemoryBytes)},
		{get, statusPath, read, toAdmin((*adminService).handleStatus), nil, queryTimeout, statuses},
		{get, "/v1/jobs", read, toJob((*jobService).handleJobs), nil, queryTimeout, jobs},
		{post, "/v1/jobs/report", read, toJob((*jobService).handleJobReport), []string{"id"}, queryTimeout, jobs},
		{get, "/v1/overview", read, toAdmin((*adminService).handleOverview),
			[]string{"since_ms"}, queryTimeout, samples},
		{get, "/v1/shards", read, toAdmin((*adminService).handleShards),
			[]string{"filter", "state", "order", "offset", "limit"}, queryTimeout, samples},
		{get, "/v1/scan", admin, toQuery((*queryService).handleScan),
			reading("table", "kind", "start", "end", "prefix", "column", "limit", "cursor"),
			queryTimeout, newBufferingLimit("scans", 16, 3*maxScanPageBytes)},
		{post, "/v1/block", admin, toJob((*jobService).handleBlock), blockParameters, 0, blockChanges},
		{post, "/v1/unblock", admin, toJob((*jobService).handleUnblock), blockParameters, 0, blockChanges},
		{get, "/v1/blocks", admin, toJob((*jobService).handleBlocks),
			nil, queryTimeout, newConcurrencyLimit("block lists", 16)},
		{post, "/v1/expire", admin, toJob((*jobService).handleExpire),
			[]string{"not_seen_since", "after", "dry_run", "run_id", "committed_through"}, 0, expirySteps},
		{post, "/v1/revert", admin, toJob((*jobService).handleRevert),
			append(revertParameters, "to", "partition", "backup_index_id", "division"), 0, reverts},
		{post, revertPagesPath, admin, toJob((*jobService).handleRevertPages), revertParameters, 0, reverts},
		{get, "/v1/observers", read, toAdmin((*adminService).handleObservers),
			nil, queryTimeout, newConcurrencyLimit("observer lists", 16)},
		{post, "/v1/remove-observer", admin, toAdmin((*adminService).handleRemoveObserver),
			[]string{"name"}, 0, operatorCommands},
		{get, "/v1/events", read, toAdmin((*adminService).handleEvents),
			[]string{"since_time", "kind", "limit"}, queryTimeout, newConcurrencyLimit("event lists", 16)},
		{get, "/v1/upgrade/status", read, toAdmin((*adminService).handleUpgradeStatus), nil, queryTimeout, statuses},
		{post, "/v1/upgrade/finalize", admin, toAdmin((*adminService).handleFinalizeUpgrade),
			nil, queryTimeout, operatorCommands},
		{get, "/v1/maintenance/windows", read, toAdmin((*adminService).handleMaintenanceWindows),
			nil, queryTimeout, statuses},
		{post, "/v1/maintenance", admin, toAdmin((*adminService).handleSetMaintenance),
			[]string{"failure_domain", "duration"}, queryTimeout, operatorCommands},
		{post, "/v1/drain", admin, toAdmin((*adminService).handleDrain),
			[]string{"store", "dry_run"}, 0, operatorCommands},
		{post, declareLostPath, admin, toAdmin((*adminService).handleDeclareLost),
			[]string{"store"}, queryTimeout, operatorCommands},
	}
}
