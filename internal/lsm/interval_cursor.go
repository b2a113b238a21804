package lsm

import (
	"cmp"
	"math"
	"slices"
)

// maxSkippedKeys bounds the omitted keys that a cursor steps over at once. A run may
// have none but those, and a scan must not read it beyond the key at which the scan stops.
const maxSkippedKeys = 64

// timestampRange has the least and the greatest timestamp of some keys. The least is
// inverted, so that the zero value describes no key.
type timestampRange struct{ invertedMin, max uint64 }

func (r *timestampRange) extend(other timestampRange) {
	r.invertedMin, r.max = max(r.invertedMin, other.invertedMin), max(r.max, other.max)
}

func (r timestampRange) overlaps(other timestampRange) bool {
	return ^r.invertedMin <= other.max && ^other.invertedMin <= r.max
}

func newTimestampRange(minTimestamp, maxTimestamp uint64) timestampRange {
	return timestampRange{^minTimestamp, maxTimestamp}
}

func (o *IteratorOptions) hasInterval() bool { return o.AfterTimestamp != 0 || o.MaxTimestamp != 0 }

// getInterval returns the timestamps that are not omitted.
func (o *IteratorOptions) getInterval() timestampRange {
	return newTimestampRange(o.AfterTimestamp+min(o.AfterTimestamp, 1), cmp.Or(o.MaxTimestamp, math.MaxUint64))
}

// chunkSpan is the chunks of a memtable from first on, except the last excludedCount.
// The zero value is all of them.
type chunkSpan struct{ first, excludedCount int }

// findChunks returns a span that has every key of interval. Entries arrive nearly in
// the order of their timestamps, so it has few others.
func (m *memtable) findChunks(interval timestampRange) (span chunkSpan) {
	span.first = slices.IndexFunc(m.fullChunkTimestamps, interval.overlaps)
	if span.first < 0 {
		span.first = len(m.fullChunkTimestamps)
	}
	if !interval.overlaps(m.lastChunkTimestamps) {
		span.excludedCount++
		for end := len(m.fullChunkTimestamps); end > span.first && !interval.overlaps(m.fullChunkTimestamps[end-1]); end-- {
			span.excludedCount++
		}
	}
	return span
}

// intervalCursor steps over most keys of a run with a timestamp outside an interval. A run
// that has one key inside may have many outside, which cost far less here than in the merger.
type intervalCursor struct {
	cursor
	entry    *entry
	schema   *Schema
	interval timestampRange
	// isOmitted is set if the cursor has stopped at a key outside the interval.
	isOmitted bool
	key       []byte
}

func (c *intervalCursor) advance() bool { return c.cursor.advance() && c.skipOmittedKeys() }

// skipOmittedKeys leaves an entry that has the same base as the first that it has skipped.
func (c *intervalCursor) skipOmittedKeys() bool {
	e := c.entry
	for skippedCount, sharedLength := 0, e.sharedLength; ; skippedCount++ {
		c.key, sharedLength = append(c.key[:e.sharedLength], e.suffix...), min(sharedLength, e.sharedLength)
		timestamp, _ := c.schema.Describe(c.key)
		if c.isOmitted = !c.interval.overlaps(newTimestampRange(timestamp, timestamp)); !c.isOmitted || skippedCount == maxSkippedKeys {
			e.sharedLength, e.suffix = sharedLength, c.key[sharedLength:]
			return true
		}
		if !c.cursor.advance() {
			return false
		}
	}
}

// filterByTimestamp applies AfterTimestamp and MaxTimestamp to the inputs of a seek.
func (it *Iterator) filterByTimestamp(inputs []mergeInput) []mergeInput {
	if !it.options.hasInterval() {
		return inputs
	}
	kept := inputs[:0]
	for _, input := range inputs {
		filtered := &intervalCursor{cursor: input.cursor, entry: input.entry, schema: it.schema, interval: it.options.getInterval(), key: slices.Clone(it.target.key)}
		input.cursor = filtered
		if filtered.skipOmittedKeys() {
			kept = append(kept, input)
		}
	}
	return kept
}

// skipOmittedEntries moves past the omitted keys at which cursors have stopped.
func (it *Iterator) skipOmittedEntries() bool {
	for it.options.hasInterval() && it.IsValid() && it.merger.getWinningCursor().(*intervalCursor).isOmitted {
		it.merger.advance()
	}
	return it.IsValid()
}
