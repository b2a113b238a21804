package memtable

import (
	"bytes"
	"iter"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// Cursor is a position in a memory run.
type Cursor struct {
	kv.Entry
	table *Table
	run   *sortedRun
	// The cursor omits the entries of other chunks, without the cache miss of reading them.
	// No entry has its base in another chunk.
	chunks chunkSpan
	// locations is the prefix of the run's that the last seek can reach.
	locations []location
	index     int
	// prefetchIndex is where Advance next prefetches. prefetchedBits keeps those loads in the program.
	prefetchIndex  int
	prefetchedBits byte
	// countsSeeks is set in one cursor of a table.
	countsSeeks bool
	// missingFilterBits is scratch space of AppendInputs.
	missingFilterBits uint64
}

// AppendCursors appends a cursor for each run. If skipsChunks is set, it omits most keys with a
// timestamp outside interval, and the runs that have no other.
func (m *Table) AppendCursors(cursors []Cursor, interval kv.TimestampRange, skipsChunks bool) []Cursor {
	var chunks chunkSpan
	if skipsChunks {
		chunks = m.findChunks(interval)
	}
	for _, run := range m.runs {
		if !skipsChunks || interval.Overlaps(run.timestamps) {
			cursors = append(cursors, Cursor{table: m, run: run, chunks: chunks, countsSeeks: run == m.runs[0]})
		}
	}
	if m.decodeDeferred != nil {
		for _, decoded := range m.decodeDeferred() {
			cursors = decoded.AppendCursors(cursors, interval, skipsChunks)
		}
	}
	return cursors
}

// SampleKeys yields a key near each stride-th entry that the cursor has yet to read, without moving it.
func (c *Cursor) SampleKeys(stride int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for index := c.index + stride/2; index < len(c.locations); index += stride {
			if c.hasChunk(c.locations[index]) && !yield(c.table.getRestartKey(c.locations[findRestart(c.locations, index)])) {
				return
			}
		}
	}
}

// AppendInputs seeks target with all cursors, and appends those that have an entry.
func AppendInputs(inputs []kv.MergeInput, cursors []Cursor, target *kv.SeekTarget) []kv.MergeInput {
	// This loop is short enough for the cache misses of several runs to overlap.
	for index := range cursors {
		c := &cursors[index]
		if c.missingFilterBits = 0; c.run.timestamps.GetMax() < target.MinTimestamp {
			c.missingFilterBits = 1
		} else if target.Group != nil {
			c.missingFilterBits = c.run.groups.findMissingBits(uint32(target.GroupHash))
		}
	}
	for index := range cursors {
		c := &cursors[index]
		if c.countsSeeks {
			c.table.seekCount.Add(1)
		}
		if c.missingFilterBits == 0 && c.Seek(target) {
			inputs = append(inputs, kv.MergeInput{Entry: &c.Entry, Cursor: c})
		}
	}
	return inputs
}

// Seek implements kv.Cursor.
func (c *Cursor) Seek(target *kv.SeekTarget) bool {
	low, high := 0, len(c.run.locations)
	if target.Group != nil {
		if low, high = c.run.groups.restrictRange(c.run.locations, uint32(target.GroupHash)); low == high {
			return false
		}
	}
	c.locations = c.run.locations[:high]
	// No entry before start is selected, and no restart point in (start, low] is below the target.
	start := findRestart(c.locations, low)
	// Most seeks in a group select its first entry, so the search then doubles its steps from there.
	maxStep := high
	if high-low < len(c.run.locations) {
		c.prefetchEntries(start, min(low+2, high, start+prefetchCount))
		maxStep = prefetchCount
	}
	for ; high-low > 1; maxStep = min(2*maxStep, high) {
		middle := low + min((high-low)/2, maxStep)
		switch restart := findRestart(c.locations, middle); {
		case restart <= low:
			low = middle
		case bytes.Compare(c.table.getRestartKey(c.locations[restart]), target.Key) < 0:
			start, low = restart, middle
		default:
			high = restart
		}
	}
	c.index, c.prefetchIndex = start, start+minPrefetchStepCount
	c.decodeEntry()
	for matchedLength := 0; ; {
		var isBelow bool
		if matchedLength, isBelow = c.CompareWithTarget(target.Key, matchedLength); !isBelow {
			return true
		}
		if c.skipSharedEntries(matchedLength); !c.Advance() {
			return false
		}
	}
}

// skipSharedEntries passes the next entries that are known to share more than length bytes with the
// current one. It decodes none, so Advance must follow.
func (c *Cursor) skipSharedEntries(length int) {
	index := c.index
	for index+1 < len(c.locations) && c.locations[index+1].getSharedLength() > length {
		index++
	}
	c.index = index
}

func (c *Cursor) hasChunk(l location) bool {
	return l.getChunk() >= c.chunks.first && l.getChunk() < len(c.table.chunks)-c.chunks.excludedCount
}

func (c *Cursor) decodeEntry() {
	l := c.locations[c.index]
	c.Decode(c.table.chunks[l.getChunk()][l.getOffset():])
}

// A cursor that has made minPrefetchStepCount steps loads prefetchCount entries at a time.
const minPrefetchStepCount, prefetchCount = 3, 16

// prefetchEntries lets the cache misses of the entries [start, end) overlap. Those of a merged run are scattered.
func (c *Cursor) prefetchEntries(start, end int) {
	var loaded byte
	for _, l := range c.locations[start:end] {
		// A later byte may belong to an entry that is being written.
		loaded |= c.table.chunks[l.getChunk()][l.getOffset()]
	}
	c.prefetchedBits = loaded
}

// Advance implements kv.Cursor.
func (c *Cursor) Advance() bool {
	for c.index++; c.index < len(c.locations); c.index++ {
		if c.hasChunk(c.locations[c.index]) {
			if c.index >= c.prefetchIndex {
				c.prefetchIndex = min(c.index+prefetchCount, len(c.locations))
				c.prefetchEntries(c.index, c.prefetchIndex)
			}
			c.decodeEntry()
			return true
		}
	}
	return false
}

// chunkSpan is the chunks of a memtable from first on, except the last excludedCount.
// The zero value is all of them.
type chunkSpan struct{ first, excludedCount int }

// findChunks returns a span that has every key of interval. Entries arrive nearly in
// the order of their timestamps, so it has few others.
func (m *Table) findChunks(interval kv.TimestampRange) (span chunkSpan) {
	span.first = slices.IndexFunc(m.fullChunkTimestamps, interval.Overlaps)
	if span.first < 0 {
		span.first = len(m.fullChunkTimestamps)
	}
	if !interval.Overlaps(m.lastChunkTimestamps) {
		span.excludedCount++
		for end := len(m.fullChunkTimestamps); end > span.first && !interval.Overlaps(m.fullChunkTimestamps[end-1]); end-- {
			span.excludedCount++
		}
	}
	return span
}
