package gateway

import (
	"time"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/proto/pb"
)

// rateEvents is in the order of the fields of api.Rates.
var rateEvents = [...]string{
	pb.FormatObserverEvent(pb.EventNotifiedChanges, linkindex.ObserverName), pb.FormatObserverEvent(pb.EventProcessedChanges, linkindex.ObserverName),
	pb.EventCommits, pb.EventConflicts,
}

// deferredCounts is the part of a store's last heartbeat interval that the next sample reports. Samples
// and heartbeats have different intervals, so without it the area under a rate would differ from the count.
type deferredCounts struct {
	seconds float64
	counts  [len(rateEvents)]float64
}

// computeRates returns the rates in the elapsed time since previous, and the deferred counts by store ID.
// Both are nil if no store has sent a heartbeat in between, or if one that has lacks earlier counts.
func computeRates(previous *clusterSample, current []admin.StoreStatus, elapsed time.Duration) (*api.Rates, map[string]deferredCounts) {
	previousByID := make(map[string]admin.StoreStatus, len(current))
	var totals [len(rateEvents)]float64
	for _, store := range previous.overview.Stores {
		previousByID[store.ID] = store.StoreStatus
		for index, count := range previous.deferred[store.ID].counts {
			totals[index] += count
		}
	}
	deferred := map[string]deferredCounts{}
	for _, store := range current {
		earlier, isKnown := previousByID[store.ID]
		switch {
		case store.Events == nil || store.UptimeMilliseconds == earlier.UptimeMilliseconds:
			continue
		case isKnown && earlier.Events == nil:
			// The coordinator's leader was new, and had not heard from the store.
			return nil, nil
		case hasRestarted(earlier, store):
			earlier = admin.StoreStatus{}
		}
		seconds := float64(max(store.UptimeMilliseconds-earlier.UptimeMilliseconds, 1)) / 1000
		remainder := deferredCounts{seconds: min(max(previous.deferred[store.ID].seconds+seconds-elapsed.Seconds(), 0), seconds, elapsed.Seconds())}
		reportedSeconds := seconds - remainder.seconds
		if previous.deferred == nil {
			// The first rate is extrapolated backward, so that a later sample with few heartbeats is no dip.
			remainder.seconds, reportedSeconds = min(timing.StoreHeartbeatInterval.Seconds(), seconds), elapsed.Seconds()
		}
		for index, event := range rateEvents {
			rate := float64(store.Events[event]-earlier.Events[event]) / seconds
			totals[index] += rate * reportedSeconds
			remainder.counts[index] = rate * remainder.seconds
		}
		deferred[store.ID] = remainder
	}
	if len(deferred) == 0 {
		return nil, nil
	}
	getRate := func(index int) float64 { return totals[index] / elapsed.Seconds() }
	return &api.Rates{Ingested: getRate(0), Indexed: getRate(1), Commits: getRate(2), Conflicts: getRate(3)}, deferred
}

func hasRestarted(earlier, later admin.StoreStatus) bool {
	for event, count := range earlier.Events {
		if later.Events[event] < count {
			return true
		}
	}
	return later.UptimeMilliseconds < earlier.UptimeMilliseconds
}
