package gateway

import (
	"context"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/memory"
)

const (
	// minReservationBytes exempts ordinary queries from reserving memory. Their number
	// is limited, and large requests then cannot crowd them out.
	minReservationBytes = 256 << 10
	// listItemBytes estimates an item of a list as read, converted and encoded.
	listItemBytes = 1 << 10
)

// estimatePageMemory assumes the longest links, as they are received in both versions of
// the page, decoded, and encoded in a buffer that is then copied.
func estimatePageMemory(linkCount int) int64 {
	const copyCount = 5
	return copyCount * int64(min(linkCount*(crawl.MaxURLBytes+crawl.MaxAnchorBytes), crawl.MaxLinkBytesPerPage))
}

// scaleTo returns the limits, which suit memory.DefaultBudget, for another budget.
func (l ingestLimits) scaleTo(budget memory.Budget) ingestLimits {
	for _, limit := range []*int64{&l.maxParsingRequests, &l.maxLargeRecordRequests, &l.AdmissionBytes, &l.MaxQueuedBytes, &l.MaxBlockedBytes, &l.maxReservedBytes} {
		*limit = budget.Scale(*limit)
	}
	return l
}

// reserveMemory takes byteCount of the memory for large reads until the request has
// been answered. It fails with api.CodeOverloaded if that much is not free.
func (s *service) reserveMemory(incoming *request, byteCount int64) error {
	if byteCount < minReservationBytes {
		return nil
	}
	if !s.readMemory.TryAcquire(byteCount) {
		return newError(api.CodeOverloaded, "gateway cannot reserve %d bytes for the request: others hold its %d bytes for large reads, a share of --memory",
			byteCount, s.limits.maxReservedBytes)
	}
	context.AfterFunc(incoming.Context(), func() { s.readMemory.Release(byteCount) })
	return nil
}
