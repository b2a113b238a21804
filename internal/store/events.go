package store

import "sync/atomic"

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
	eventCommit:       "commits",
	eventConflict:     "conflicts",
	eventOverload:     "overload_refusals",
	eventLockWait:     "read_lock_waits",
	eventRollForward:  "resolver_roll_forwards",
	eventRollBack:     "resolver_rollbacks",
	eventClaimedRow:   "claimed_rows",
	eventRollup:       "rollups",
	eventCollection:   "collections",
	eventCollectedKey: "collected_keys",
	eventSplit:        "splits",
	eventMerge:        "merges",
	eventMove:         "moves",
	eventSnapshot:     "snapshots_installed",
}

type eventCounts [eventCount]atomic.Uint64

func (c *eventCounts) record(kind event, count int) { c[kind].Add(uint64(count)) }

func (c *eventCounts) getTotals() map[string]uint64 {
	totals := make(map[string]uint64, len(c))
	for kind, name := range eventNames {
		totals[name] = c[kind].Load()
	}
	return totals
}
