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
	eventFlushedByte
	eventCollection
	eventCollectedKey
	eventDeferredCompaction
	eventSplit
	eventMerge
	eventMove
	eventSnapshot
	eventCount
)

// eventDescriptions has the key of each event in heartbeats, which also names its metric.
var eventDescriptions = [eventCount]struct{ name, help string }{
	eventCommit:             {pb.EventCommits, "Transactions committed at their primary row."},
	eventConflict:           {pb.EventConflicts, "Prewrites refused for a write conflict."},
	eventOverload:           {"overload_refusals", "Prewrites refused for a full backlog, full disks or lagging compactions."},
	eventLockWait:           {"read_lock_waits", "Times that a read waited for a lock."},
	eventRollForward:        {"resolver_roll_forwards", "Locks that a resolver committed in place of their owner."},
	eventRollBack:           {"resolver_rollbacks", "Transactions that a resolver rolled back in place of their owner."},
	eventClaimedRow:         {"claimed_rows", "Notified rows leased to workers."},
	eventProcessedRow:       {"processed_rows", "Notified rows that workers have processed."},
	eventRollup:             {"rollups", "Rollups written for counters."},
	eventFlushedByte:        {"flushed_bytes", "Size of the run files written from memtables."},
	eventCollection:         {"collections", "Garbage collections of the shards that the store leads."},
	eventCollectedKey:       {"collected_keys", "Keys that those collections dropped."},
	eventDeferredCompaction: {"deferred_compactions", "Merges of runs and collections that were put off for lack of disk space."},
	eventSplit:              {"splits", "Shard splits."},
	eventMerge:              {"merges", "Shard merges."},
	eventMove:               {"moves", "Completed moves of a replica."},
	eventSnapshot:           {"snapshots_installed", "Raft snapshots installed."},
}

var observerEventHelp = map[string]string{
	pb.EventNotifiedChanges:  "Committed changes of the observed column.",
	pb.EventProcessedChanges: "Changes whose notification a worker has cleared.",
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
	for kind, description := range eventDescriptions {
		totals[description.name] = c.counts[kind].Load()
	}
	for key, count := range c.getObserverTotals() {
		totals[pb.FormatObserverEvent(key.name, key.observer)] = count
	}
	return totals
}

func (c *eventCounts) getObserverTotals() map[observerEvent]uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	totals := make(map[observerEvent]uint64, len(c.observerCounts))
	for key, count := range c.observerCounts {
		totals[key] = *count
	}
	return totals
}
