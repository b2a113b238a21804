package gateway

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/changefeed"
	"github.com/cutwater/cutwater/internal/gateway/ingest"
	"github.com/cutwater/cutwater/linkindex"
)

// service holds what all handlers share once the index is open: snapshots, tokens and memory. Each group of routes
// has a service of its own, which embeds this one.
type service struct {
	cluster *client.Client
	index   *linkindex.Index
	logger  *slog.Logger
	// isStopping is set at the start of the shutdown delay. running ends after it, before
	// the contexts of the requests.
	isStopping atomic.Bool
	running    context.Context

	watermarks atomic.Pointer[watermarks]

	limits           ingestLimits
	ingest           *ingest.Handler
	readMemory       *sharedSemaphore
	reservationMutex sync.Mutex

	cursorPins *cursorPins
	// pendingEventCount counts the calls of recordEvent that wait for the coordinators.
	pendingEventCount atomic.Int64

	queries queryService
	streams streamService
	jobs    jobService
	admin   adminService
}

// queryService answers the queries of the views, and scans.
type queryService struct{ *service }

// streamService serves exports and change feeds.
type streamService struct {
	*service
	largePageMemory *semaphore.Weighted
	feedMemory      *changefeed.Memory
}

// jobService runs the steps of whole-index work, such as backups, initial loads, blocks and verification.
type jobService struct {
	*service
	loadBatcher loadBatcher
}

// adminService reports on the cluster, and passes operators' commands to it.
type adminService struct {
	*service
	sampler sampler
}

// newUnopenedService returns a service without an index, for the routes that canServePath allows.
func newUnopenedService(cluster *client.Client, logger *slog.Logger) *service {
	s := &service{cluster: cluster, logger: logger}
	s.admin.service = s
	return s
}

// newService returns a service whose batches of pages run until ctx ends.
func newService(ctx, running context.Context, cluster *client.Client, index *linkindex.Index, floor client.Timestamp, limits ingestLimits, logger *slog.Logger) *service {
	s := &service{
		cluster:    cluster,
		index:      index,
		logger:     logger,
		cursorPins: newCursorPins(ctx, cluster),
		running:    running,
		limits:     limits,
		ingest:     ingest.NewHandler(ctx, cluster, index, limits.Limits),
		readMemory: newSharedSemaphore(limits.maxReservedBytes),
	}
	s.queries.service, s.streams.service, s.jobs.service, s.admin.service = s, s, s, s
	s.streams.largePageMemory = semaphore.NewWeighted(limits.getLargePageBytes())
	s.streams.feedMemory = changefeed.NewMemory(limits.maxReservedBytes, s.streams.reservePage)
	s.watermarks.Store(&watermarks{timeline: cluster.GetTimeline()})
	s.watermarks.Load().floor.Raise(floor)
	s.admin.sampler.readStatus = s.admin.readStatus
	return s
}
