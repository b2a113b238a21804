// Package memtable holds the unflushed entries of a tree as sorted runs in memory.
package memtable

import (
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

const (
	minChunkBytes = 1 << 10
	maxChunkBytes = 1 << 20
	locationBytes = 12
	// A key is stored whole after restartSpacing times its length in entries. That bounds
	// the repeated bytes at an eighth, and a seek at about a dozen steps.
	restartSpacing = 8
	// MinSequenceLength is the shortest ascending sequence that is a run by itself. Shorter
	// ones are merged into one.
	MinSequenceLength = 32
)

// location has the address of an entry, and enough of its key for merges, seeks and indexes to pass
// most entries without the cache miss of reading them.
type location struct {
	// chunkAndShared has the chunk's index, and in the lowest byte a lower bound of the length that the
	// key shares with the previous one of its run.
	chunkAndShared uint32
	// offsetAndRestart has the offset in the chunk, and in the lowest bit whether the entry is a
	// restart point: one that has its whole key.
	offsetAndRestart uint32
	groupHash        uint32
}

func (l location) getChunk() int { return int(l.chunkAndShared >> 8) }

func (l location) getSharedLength() int { return int(byte(l.chunkAndShared)) }

func (l location) getOffset() int { return int(l.offsetAndRestart >> 1) }

func (l location) isRestart() bool { return l.offsetAndRestart&1 != 0 }

// findRestart returns the index of the last restart point at or before index. The first
// entry of a run is one.
func findRestart(locations []location, index int) int {
	for !locations[index].isRestart() {
		index--
	}
	return index
}

type sortedRun struct {
	locations  []location
	timestamps kv.TimestampRange
	groups     groupIndex
	// initialSeekCount is the seekCount of the table when it got the run.
	initialSeekCount int64
}

// Table holds entries in arrival order, and sorted runs of their locations.
// A transaction's writes arrive sorted, so they become a run without being
// searched for or moved. A copy stays valid while the original grows: chunks are
// only appended to, and runs are never modified.
//
// The chunks have the encoding of a data block, and each chunk and each ascending sequence
// begins with a restart point. A merge of runs rewrites only locations: whatever it puts
// between an entry and its predecessor is as good a base for its key (see kv.Entry).
type Table struct {
	chunks [][]byte
	// fullChunkTimestamps has an element for each chunk but the last.
	fullChunkTimestamps []kv.TimestampRange
	lastChunkTimestamps kv.TimestampRange
	// runs are in descending order of length.
	runs []*sortedRun
	// seekCount is shared by all copies of the table. It is nil without a run.
	seekCount *atomic.Int64
	// decodeDeferred, unless it is nil, returns tables with the entries of the deferred batches.
	decodeDeferred func() []*Table
	Totals
	// HeapBytes is the memory that the memtable holds.
	HeapBytes int64
}

// Totals describes a set of entries.
type Totals struct {
	Summary kv.Summary
	// Digest counts an entry as often as it was added.
	Digest kv.Digest
}

func (t *Totals) addTotals(other Totals) {
	t.Summary, t.Digest = t.Summary.Add(other.Summary), t.Digest+other.Digest
}

func (t *Totals) recordEntry(key, value []byte, isDeletion bool) {
	t.Digest.AddEntry(key, value)
	t.Summary.Total.Record(key, value)
	t.Summary.RecordUncollected(key, value, isDeletion)
}

// getRestartKey returns the key of a restart point.
func (m *Table) getRestartKey(l location) []byte {
	var e kv.Entry
	e.Decode(m.chunks[l.getChunk()][l.getOffset():])
	return e.Suffix
}
