package gateway

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/ingest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	// minReservationBytes exempts ordinary queries from reserving memory. Their number
	// is limited, and large requests then cannot crowd them out.
	minReservationBytes = 256 << 10
	// listItemBytes estimates an item of a list as read, converted and encoded.
	listItemBytes = 1 << 10
	// readCopyCount covers a cell as received, decoded, and encoded in a buffer that grows.
	readCopyCount = 5
	// minMeteredBytes exempts the queries whose estimate is below minReservationBytes, unless it is far off.
	minMeteredBytes = 2 * minReservationBytes
	// maxHeadroomBytes covers a batch of a change feed and several large queries.
	maxHeadroomBytes = 24 << 20
)

// ingestLimits divides the memory of a gateway.
type ingestLimits struct {
	ingest.Limits
	// maxReservedBytes is what ingest leaves to the requests that call reserveMemory.
	maxReservedBytes int64
}

var defaultIngestLimits = ingestLimits{Limits: ingest.DefaultLimits, maxReservedBytes: 1 << 30}

// estimatePageMemory assumes the longest links, as they are received in both versions of
// the page, decoded, and encoded in a buffer that is then copied.
func estimatePageMemory(linkCount int) int64 {
	const copyCount = 5
	return copyCount * int64(min(linkCount*(crawl.MaxURLBytes+crawl.MaxAnchorBytes), crawl.MaxLinkBytesPerPage))
}

// getLargePageBytes returns the memory for the large pages of exports and feeds. It is no part of
// maxReservedBytes, all of which the streams that wait for it may hold.
func (l *ingestLimits) getLargePageBytes() int64 { return l.maxReservedBytes / 2 }

// reservePage is the linkindex.PageReserver of exports and feeds. It waits, since a refusal would cut their responses.
// A reservation has at most half of the pool, so that one slow client cannot block all others.
func (s *streamService) reservePage(ctx context.Context, pageBytes int64) (release func(), _ error) {
	byteCount := min(readCopyCount*pageBytes, s.limits.getLargePageBytes()/2)
	if s.largePageMemory.Acquire(ctx, byteCount) != nil {
		return nil, context.Cause(ctx)
	}
	return func() { s.largePageMemory.Release(byteCount) }, nil
}

// newExportPageReserver returns reservePage for the concurrent scans of one export. They hold one
// reservation at a time, since each lasts until the client has received its page.
func (s *streamService) newExportPageReserver() linkindex.PageReserver {
	exportSlot := semaphore.NewWeighted(1)
	return func(ctx context.Context, pageBytes int64) (func(), error) {
		if exportSlot.Acquire(ctx, 1) != nil {
			return nil, context.Cause(ctx)
		}
		release, err := s.reservePage(ctx, pageBytes)
		if err != nil {
			exportSlot.Release(1)
			return nil, err
		}
		return func() {
			release()
			exportSlot.Release(1)
		}, nil
	}
}

// scaleTo returns the limits, which suit memory.DefaultBudget, for another budget.
func (l ingestLimits) scaleTo(budget memory.Budget) ingestLimits {
	for _, limit := range []*int64{
		&l.MaxParsingRequests, &l.MaxLargeRecordRequests,
		&l.AdmissionBytes, &l.MaxQueuedBytes, &l.MaxBlockedBytes, &l.maxReservedBytes,
	} {
		*limit = budget.Scale(*limit)
	}
	return l
}

// requestMemory is what one request holds of the memory for large reads: the greater of its
// estimate and of what its reads have shown that it needs.
type requestMemory struct {
	// readBytes is the size of the stores' responses.
	readBytes atomic.Int64
	// needsHeadroom is that of the request's concurrencyLimit.
	needsHeadroom bool
	// service.reservationMutex guards the rest. err is set once the request has been refused.
	estimatedBytes, heldBytes int64
	err                       error
}

// reserveMemory adds byteCount to the estimate of a request, which holds that much of the memory for
// large reads until it has been answered. It fails with api.CodeOverloaded if that much is not free.
func (s *service) reserveMemory(incoming *request, byteCount int64) error {
	if byteCount < minReservationBytes {
		return nil
	}
	s.reservationMutex.Lock()
	defer s.reservationMutex.Unlock()
	incoming.memory.estimatedBytes += byteCount
	return s.growReservation(incoming, incoming.memory.estimatedBytes)
}

// meterReads returns a context whose reads extend the reservation of a query beyond its estimate.
// No query needs more than half of the memory for that, so the largest succeeds beside change feeds.
func (s *service) meterReads(ctx context.Context, incoming *request) context.Context {
	return routing.WithReadMeter(ctx, func(byteCount int64) error {
		neededBytes := readCopyCount * incoming.memory.readBytes.Add(byteCount)
		if neededBytes < minMeteredBytes {
			return nil
		}
		s.reservationMutex.Lock()
		defer s.reservationMutex.Unlock()
		return s.growReservation(incoming, min(neededBytes, s.limits.maxReservedBytes/2))
	})
}

// growReservation makes a request hold at least totalBytes. A refused request releases all that it
// holds before any other is refused, so one of them always ends. The caller holds s.reservationMutex.
func (s *service) growReservation(incoming *request, totalBytes int64) error {
	reservation, share := &incoming.memory, s.readMemory.getShare(incoming)
	if reservation.err != nil || totalBytes <= reservation.heldBytes {
		return reservation.err
	}
	release := func(cause error) {
		share.Release(reservation.heldBytes)
		reservation.heldBytes, reservation.err = 0, cause
	}
	var headroomBytes int64
	if reservation.needsHeadroom {
		headroomBytes = min(maxHeadroomBytes, s.limits.maxReservedBytes/10)
	}
	if !share.tryGrow(reservation.heldBytes, totalBytes+headroomBytes) {
		release(newError(api.CodeOverloaded, "gateway cannot reserve %d bytes for the request: others hold its %d bytes for large reads, a share of --memory%s",
			totalBytes, s.limits.maxReservedBytes, share.describeLimit()))
		return reservation.err
	}
	share.Release(headroomBytes)
	if reservation.heldBytes == 0 {
		context.AfterFunc(incoming.Context(), func() {
			s.reservationMutex.Lock()
			defer s.reservationMutex.Unlock()
			release(incoming.Context().Err())
		})
	}
	reservation.heldBytes = totalBytes
	return nil
}
