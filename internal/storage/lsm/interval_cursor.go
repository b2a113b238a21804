package lsm

import (
	"cmp"
	"math"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// maxSkippedKeys bounds the omitted keys that a cursor skips in one call. A run may
// have none but those, and a scan must not read it beyond the key at which the scan stops.
const maxSkippedKeys = 64

func (o *IteratorOptions) hasInterval() bool { return o.AfterTimestamp != 0 || o.MaxTimestamp != 0 }

// getInterval returns the timestamps that are not omitted.
func (o *IteratorOptions) getInterval() kv.TimestampRange {
	return kv.NewTimestampRange(o.AfterTimestamp+min(o.AfterTimestamp, 1), cmp.Or(o.MaxTimestamp, math.MaxUint64))
}

// intervalCursor steps over most keys of a run with a timestamp outside an interval. A run
// that has one key inside may have many outside, which cost far less here than in the merger.
type intervalCursor struct {
	kv.Cursor
	entry    *kv.Entry
	schema   *kv.Schema
	interval kv.TimestampRange
	// isOmitted is set if the cursor has stopped at a key outside the interval.
	isOmitted bool
	key       []byte
}

func (c *intervalCursor) Advance() bool { return c.Cursor.Advance() && c.skipOmittedKeys() }

// skipOmittedKeys leaves an entry that has the same base as the first that it has skipped.
func (c *intervalCursor) skipOmittedKeys() bool {
	e := c.entry
	for skippedCount, sharedLength := 0, e.SharedLength; ; skippedCount++ {
		c.key, sharedLength = append(c.key[:e.SharedLength], e.Suffix...), min(sharedLength, e.SharedLength)
		timestamp, _ := c.schema.Describe(c.key)
		if c.isOmitted = !c.interval.Overlaps(kv.NewTimestampRange(timestamp, timestamp)); !c.isOmitted || skippedCount == maxSkippedKeys {
			e.SharedLength, e.Suffix = sharedLength, c.key[sharedLength:]
			return true
		}
		if !c.Cursor.Advance() {
			return false
		}
	}
}

// filterByTimestamp applies AfterTimestamp and MaxTimestamp to the inputs of a seek.
func (it *Iterator) filterByTimestamp(inputs []kv.MergeInput) []kv.MergeInput {
	if !it.options.hasInterval() {
		return inputs
	}
	kept := inputs[:0]
	for _, input := range inputs {
		filtered := &intervalCursor{Cursor: input.Cursor, entry: input.Entry, schema: it.schema, interval: it.options.getInterval(), key: slices.Clone(it.target.Key)}
		input.Cursor = filtered
		if filtered.skipOmittedKeys() {
			kept = append(kept, input)
		}
	}
	return kept
}

// skipOmittedEntries moves past the omitted keys at which cursors have stopped.
func (it *Iterator) skipOmittedEntries() bool {
	for it.options.hasInterval() && it.IsValid() && it.merger.GetWinningCursor().(*intervalCursor).isOmitted {
		it.merger.Advance()
	}
	return it.IsValid()
}
