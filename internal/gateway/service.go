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

// service holds what the handlers use once the index is open.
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
	loadBatcher      loadBatcher
	readMemory       *sharedSemaphore
	largePageMemory  *semaphore.Weighted
	reservationMutex sync.Mutex
	feedMemory       *changefeed.Memory

	cursorPins *cursorPins
	sampler    sampler
	// pendingEventCount counts the calls of recordEvent that wait for the coordinators.
	pendingEventCount atomic.Int64
}

// newService returns a service whose batches of pages run until ctx ends.
func newService(ctx, running context.Context, cluster *client.Client, index *linkindex.Index, floor client.Timestamp, limits ingestLimits, logger *slog.Logger) *service {
	s := &service{
		cluster:         cluster,
		index:           index,
		logger:          logger,
		cursorPins:      newCursorPins(ctx, cluster),
		running:         running,
		limits:          limits,
		ingest:          ingest.NewHandler(ctx, cluster, index, limits.Limits),
		readMemory:      newSharedSemaphore(limits.maxReservedBytes),
		largePageMemory: semaphore.NewWeighted(limits.getLargePageBytes()),
	}
	s.feedMemory = changefeed.NewMemory(limits.maxReservedBytes, s.reservePage)
	s.watermarks.Store(&watermarks{timeline: cluster.GetTimeline()})
	s.watermarks.Load().floor.Raise(floor)
	s.sampler.readStatus = s.readStatus
	return s
}
