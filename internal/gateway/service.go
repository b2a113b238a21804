package gateway

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/changefeed"
	"github.com/cutwater/cutwater/internal/gateway/ingest"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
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

	limits              ingestLimits
	liveBatcher         *ingest.Batcher
	bulkBatcher         *ingest.Batcher
	loadBatcher         loadBatcher
	bulkBodyBytes       *semaphore.Weighted
	ingestSlots         *semaphore.Weighted
	parserSlots         chan struct{}
	largeRecordSlots    *semaphore.Weighted
	batchExpansionSlots *semaphore.Weighted
	readMemory          *sharedSemaphore
	largePageMemory     *semaphore.Weighted
	reservationMutex    sync.Mutex
	feedMemory          *changefeed.Memory
	counters            ingestCounters
	// blockRefreshFailureTime belongs to refreshBlockList.
	blockRefreshFailureTime atomic.Pointer[time.Time]

	cursorPins *cursorPins
	sampler    sampler
	// pendingEventCount counts the calls of recordEvent that wait for the coordinators.
	pendingEventCount atomic.Int64
}

// newService returns a service whose batches of pages run until ctx ends.
func newService(ctx, running context.Context, cluster *client.Client, index *linkindex.Index, floor client.Timestamp, limits ingestLimits, logger *slog.Logger) *service {
	s := &service{
		cluster:          cluster,
		index:            index,
		logger:           logger,
		cursorPins:       newCursorPins(ctx, cluster),
		running:          running,
		limits:           limits,
		bulkBodyBytes:    semaphore.NewWeighted(limits.MaxQueuedBytes),
		readMemory:       newSharedSemaphore(limits.maxReservedBytes),
		largePageMemory:  semaphore.NewWeighted(limits.getLargePageBytes()),
		ingestSlots:      semaphore.NewWeighted(limits.maxParsingRequests),
		largeRecordSlots: semaphore.NewWeighted(limits.maxLargeRecordRequests),
	}
	getProcessed := func(ctx context.Context) (client.Timestamp, error) {
		progress, err := observer.GetProgress(ctx, cluster, index.Observer())
		return progress.ProcessedExceptQuarantined, err
	}
	getRowProgress := func(ctx context.Context, row string) (client.Progress, error) {
		return observer.GetRowProgress(ctx, cluster, index.Observer(), row)
	}
	routes, pageTable := workerclient.New(cluster), index.Observer().Table
	newConfig := func() ingest.Config {
		expansion := ingest.NewExpansionWindow(ctx, getProcessed, getRowProgress)
		expansion.CountStores = cluster.CountStores
		return ingest.Config{
			Limits: limits.Limits, SubmitPages: index.SubmitPagesWithOptions, Expansion: expansion,
			GetSchedule: routes.GetSchedule, GetTimeoutExtension: cluster.GetTimeoutExtension,
			GetRankingLag: index.GetRankingQueueLag,
			FindShardID:   func(row string) uint64 { return routes.FindCachedShardID(pageTable, row) },
		}
	}
	s.parserSlots, s.batchExpansionSlots = newParserSlots(), semaphore.NewWeighted(limits.maxLargeRecordRequests)
	s.liveBatcher, s.bulkBatcher = ingest.NewBatcher(ctx, newConfig()), newBulkBatcher(ctx, newConfig())
	s.feedMemory = changefeed.NewMemory(limits.maxReservedBytes, s.reservePage)
	s.watermarks.Store(&watermarks{timeline: cluster.GetTimeline()})
	s.watermarks.Load().floor.Raise(floor)
	s.sampler.readStatus = s.readStatus
	return s
}
