// Package events counts what a store does, for its heartbeats and metrics.
package events

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/proto/pb"
)

// Kind is something that a store counts and reports in its heartbeats.
type Kind int

// The kinds of events. Their metrics describe them.
const (
	Commit Kind = iota
	Conflict
	Overload
	LockWait
	RollForward
	RollBack
	ClaimedRow
	PrefetchedRow
	ProcessedRow
	Rollup
	FlushedByte
	BuiltFlushByte
	Collection
	CollectedKey
	DeferredCompaction
	Split
	Merge
	Move
	Snapshot
	CatchUpByte
	ShippedByte
	RejectedFile
	RepairedFile
	ImportedByte
	kindCount
)

// descriptions has the key of each event in heartbeats, which also names its metric.
var descriptions = [kindCount]struct{ name, help string }{
	Commit:             {pb.EventCommits, "Committed transactions."},
	Conflict:           {pb.EventConflicts, "Prewrites rejected for a write conflict."},
	Overload:           {"overload_refusals", "Prewrites rejected for a full backlog, full disks or lagging compactions."},
	LockWait:           {"read_lock_waits", "Times that a read waited for a lock."},
	RollForward:        {"resolver_roll_forwards", "Locks that a resolver committed for their owner."},
	RollBack:           {"resolver_rollbacks", "Transactions that a resolver rolled back for their owner."},
	ClaimedRow:         {"claimed_rows", "Notified rows leased to workers."},
	PrefetchedRow:      {"prefetched_rows", "Leased rows that needed no read."},
	ProcessedRow:       {"processed_rows", "Notified rows that workers have processed."},
	Rollup:             {"rollups", "Rollups written for counters."},
	FlushedByte:        {pb.EventFlushedBytes, "Size of the run files that have replaced memtables."},
	BuiltFlushByte:     {"built_flush_bytes", "Flushed bytes that the store built itself."},
	Collection:         {"collections", "GC compactions of the shards that the store leads."},
	CollectedKey:       {"collected_keys", "Keys that GC compactions dropped."},
	DeferredCompaction: {"deferred_compactions", "Compactions deferred for lack of disk space."},
	Split:              {"splits", "Shard splits."},
	Merge:              {"merges", "Shard merges."},
	Move:               {"moves", "Completed moves of a replica."},
	Snapshot:           {"snapshots_installed", "Raft snapshots installed."},
	CatchUpByte:        {"catch_up_bytes", "Size of the files and entries received for snapshots."},
	ShippedByte:        {"shipped_bytes", "Size of the flushes and compactions received from leaders."},
	ImportedByte:       {"imported_bytes", "Size of the files installed by restores and initial loads."},
	RejectedFile:       {"rejected_files", "Files from leaders that differed from the local replica."},
	RepairedFile:       {"repaired_files", "Damaged run files that were repaired from another store."},
}

var observerEventHelp = map[string]string{
	pb.EventNotifiedChanges:  "Committed changes of the observed column.",
	pb.EventProcessedChanges: "Changes whose notification a worker has cleared.",
}

// observerEvent is counted separately for each observer.
type observerEvent struct{ name, observer string }

// Counters has the totals of one store. It is safe for concurrent use.
type Counters struct {
	counts [kindCount]atomic.Uint64

	mutex          sync.Mutex
	observerCounts map[observerEvent]*uint64
}

// Record adds count events of a kind.
func (c *Counters) Record(kind Kind, count int) { c.counts[kind].Add(uint64(count)) }

// RecordForObserver counts pb.EventNotifiedChanges or pb.EventProcessedChanges.
func (c *Counters) RecordForObserver(name, observer string, count int) {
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

// GetTotals returns the value of pb.HeartbeatRequest.Events.
func (c *Counters) GetTotals() map[string]uint64 {
	totals := make(map[string]uint64, kindCount)
	for kind, description := range descriptions {
		totals[description.name] = c.counts[kind].Load()
	}
	for key, count := range c.getObserverTotals() {
		totals[pb.FormatObserverEvent(key.name, key.observer)] = count
	}
	return totals
}

func (c *Counters) getObserverTotals() map[observerEvent]uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	totals := make(map[observerEvent]uint64, len(c.observerCounts))
	for key, count := range c.observerCounts {
		totals[key] = *count
	}
	return totals
}

// ReadMetrics adds all totals to scrape.
func (c *Counters) ReadMetrics(scrape monitor.Scrape) {
	for kind, description := range descriptions {
		scrape.AddCounter("store_"+description.name+"_total", description.help, float64(c.counts[kind].Load()))
	}
	for key, count := range c.getObserverTotals() {
		scrape.AddCounter("observer_"+key.name+"_total", observerEventHelp[key.name], float64(count), "observer", key.observer)
	}
}
