package store

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/proto/pb"
)

// event is something that a store counts and reports in its heartbeats.
type event int

const (
	eventCommit event = iota
	eventConflict
	eventOverload
	eventLockWait
	eventRollForward
	eventRollBack
	eventClaimedRow
	eventProcessedRow
	eventRollup
	eventCollection
	eventCollectedKey
	eventSplit
	eventMerge
	eventMove
	eventSnapshot
	eventCount
)

var eventNames = [eventCount]string{
	eventCommit:       pb.EventCommits,
	eventConflict:     pb.EventConflicts,
	eventOverload:     "overload_refusals",
	eventLockWait:     "read_lock_waits",
	eventRollForward:  "resolver_roll_forwards",
	eventRollBack:     "resolver_rollbacks",
	eventClaimedRow:   "claimed_rows",
	eventProcessedRow: "processed_rows",
	eventRollup:       "rollups",
	eventCollection:   "collections",
	eventCollectedKey: "collected_keys",
	eventSplit:        "splits",
	eventMerge:        "merges",
	eventMove:         "moves",
	eventSnapshot:     "snapshots_installed",
}

// observerEvent is counted separately for each observer.
type observerEvent struct{ name, observer string }

type eventCounts struct {
	counts [eventCount]atomic.Uint64

	mutex          sync.Mutex
	observerCounts map[observerEvent]*uint64
}

func (c *eventCounts) record(kind event, count int) { c.counts[kind].Add(uint64(count)) }

// recordForObserver counts pb.EventNotifiedChanges or pb.EventProcessedChanges.
func (c *eventCounts) recordForObserver(name, observer string, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	total := c.observerCounts[observerEvent{name, observer}]
	if total == nil {
		if c.observerCounts == nil {
			c.observerCounts = map[observerEvent]*uint64{}
		}
		// observer may share the buffer of a whole request.
		total = new(uint64)
		c.observerCounts[observerEvent{name, strings.Clone(observer)}] = total
	}
	*total += uint64(count)
}

func (c *eventCounts) getTotals() map[string]uint64 {
	totals := make(map[string]uint64, eventCount)
	for kind, name := range eventNames {
		totals[name] = c.counts[kind].Load()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, count := range c.observerCounts {
		totals[pb.FormatObserverEvent(key.name, key.observer)] = *count
	}
	return totals
}
