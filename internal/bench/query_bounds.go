package bench

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

// requestRecord describes the acknowledged request with the changes from StartIndex to EndIndex.
type requestRecord struct {
	StartIndex, EndIndex int64
	// No snapshot up to PriorTimestamp, which was acknowledged before the request was sent,
	// shows any of them. All are committed at CommitTimestamp.
	PriorTimestamp, CommitTimestamp client.Timestamp
}

// watermark says that every snapshot after VisibleTime shows the changes committed up to Processed.
type watermark struct {
	Processed   client.Timestamp
	VisibleTime time.Time
}

func newWatermark(status *api.IndexStatus) watermark {
	// The lag is rounded down.
	return watermark{status.Processed, status.Processed.Time().Add(time.Duration(status.LagMilliseconds+1) * time.Millisecond)}
}

// prefixBounds says that a snapshot shows every change before Indexed, or a later one to
// its page, and none from Sent on.
type prefixBounds struct{ Indexed, Sent int64 }

// newBoundsFinder takes all requests of a load that started at firstIndex, and watermarks
// in the order in which they were read.
func newBoundsFinder(firstIndex int64, requests []requestRecord, watermarks []watermark) func(snapshot client.Timestamp) prefixBounds {
	// Widening the timestamps makes both ascend with the index.
	requests = slices.SortedFunc(slices.Values(requests), func(first, second requestRecord) int { return cmp.Compare(first.StartIndex, second.StartIndex) })
	for index := 1; index < len(requests); index++ {
		requests[index].CommitTimestamp = max(requests[index].CommitTimestamp, requests[index-1].CommitTimestamp)
	}
	for index := len(requests) - 2; index >= 0; index-- {
		requests[index].PriorTimestamp = min(requests[index].PriorTimestamp, requests[index+1].PriorTimestamp)
	}
	findPrefixEnd := func(isBeyond func(requestRecord) bool) int64 {
		if count := sort.Search(len(requests), func(index int) bool { return isBeyond(requests[index]) }); count > 0 {
			return requests[count-1].EndIndex
		}
		return firstIndex
	}
	return func(snapshot client.Timestamp) prefixBounds {
		var processed client.Timestamp
		if count := sort.Search(len(watermarks), func(index int) bool { return !snapshot.Time().After(watermarks[index].VisibleTime) }); count > 0 {
			processed = watermarks[count-1].Processed
		}
		return prefixBounds{
			Indexed: findPrefixEnd(func(request requestRecord) bool { return request.CommitTimestamp > processed }),
			Sent:    findPrefixEnd(func(request requestRecord) bool { return request.PriorTimestamp >= snapshot }),
		}
	}
}

// pageVersion is change number index, which change number nextIndex replaces.
type pageVersion struct{ index, nextIndex int64 }

func (b prefixBounds) mustShow(version pageVersion) bool {
	return version.index < b.Indexed && version.nextIndex >= b.Sent
}

func (b prefixBounds) mayShow(version pageVersion) bool {
	return version.index < b.Sent && version.nextIndex >= b.Indexed
}
