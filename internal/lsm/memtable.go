package lsm

import (
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/crlib/crbytes"
)

const (
	minChunkBytes = 1 << 10
	maxChunkBytes = 1 << 20
	locationBytes = 8
	// A key is stored whole after restartSpacing times its length in entries. That bounds
	// the repeated bytes at an eighth, and a seek at about a dozen steps.
	restartSpacing = 8
	// Entries that arrive in shorter ascending sequences are merged into one run.
	minSequenceLength = 32
	// These are how many memory runs of similar length are merged at once. A read
	// visits each run, so merging early pays only in a tree that is read.
	readFanIn   = 8
	unreadFanIn = 128
)

// location has the index of an entry's chunk, its offset there, and in the lowest bit
// whether it is a restart point: an entry that has its whole key.
type location uint64

func newLocation(chunk, offset int, isRestart bool) location {
	l := location(chunk)<<32 | location(offset)<<1
	if isRestart {
		l |= 1
	}
	return l
}

func (l location) getChunk() int   { return int(l >> 32) }
func (l location) getOffset() int  { return int(uint32(l) >> 1) }
func (l location) isRestart() bool { return l&1 != 0 }

// findRestart returns the index of the last restart point at or before index. The first
// entry of a run is one.
func findRestart(locations []location, index int) int {
	for !locations[index].isRestart() {
		index--
	}
	return index
}

type memoryRun struct {
	locations  []location
	timestamps timestampRange
	groups     groupIndex
}

// memtable holds entries in arrival order, and sorted runs of their locations.
// A transaction's writes arrive sorted, so they become a run without being
// searched for or moved. A copy stays valid while the original grows: chunks are
// only appended to, and runs are never modified.
//
// The chunks have the encoding of a data block, and each chunk and each ascending sequence
// begins with a restart point. A merge of runs rewrites only locations: whatever it puts
// between an entry and its predecessor is as good a base for its key (see entry).
type memtable struct {
	chunks [][]byte
	// fullChunkTimestamps has an element for each chunk but the last.
	fullChunkTimestamps []timestampRange
	lastChunkTimestamps timestampRange
	// runs are in descending order of length.
	runs    []*memoryRun
	summary Summary
	// heapBytes is the memory that the memtable holds.
	heapBytes int64
}

// getRestartKey returns the key of a restart point.
func (m *memtable) getRestartKey(l location) []byte {
	var e entry
	e.decode(m.chunks[l.getChunk()][l.getOffset():])
	return e.suffix
}

// memtableBuilder adds entries to a memtable.
type memtableBuilder struct {
	memtable
	fanIn int64
	// usedBytes is the length of the filled part of the last chunk, and restartOffset that
	// of the part before its last restart point.
	usedBytes, restartOffset int
	// sequence has the last entries, which ascend. shortSequences has earlier ones that
	// are in no run yet.
	sequence       []location
	shortSequences []*memoryRun
	// lastKey is that of sequence, or empty after Tree.AddNext.
	lastKey []byte
	// timestamps covers sequence.
	timestamps timestampRange
}

// AddNext is a faster Add for a key that is known to be above the last one, and to share at
// least its first sharedLength bytes with that.
func (t *Tree) AddNext(key []byte, sharedLength int, value []byte) {
	t.builder.lastKey = t.builder.lastKey[:0]
	t.builder.extendSequence(&t.directory.options.Schema, key, sharedLength, value)
}

func (b *memtableBuilder) add(schema *Schema, key, value []byte) {
	sharedLength := crbytes.CommonPrefix(b.lastKey, key)
	if len(b.lastKey) == 0 || !isAscending(b.lastKey, key, sharedLength) {
		b.endSequence()
	}
	b.lastKey = append(b.lastKey[:sharedLength], key[sharedLength:]...)
	b.extendSequence(schema, key, sharedLength, value)
}

func (b *memtableBuilder) extendSequence(schema *Schema, key []byte, sharedLength int, value []byte) {
	if maxLength := maxEntryHeaderBytes + len(key) + len(value); len(b.chunks) == 0 || b.usedBytes+maxLength > len(b.chunks[len(b.chunks)-1]) {
		b.addChunk(maxLength)
	}
	if len(b.sequence) == 0 || b.usedBytes == 0 || b.usedBytes-b.restartOffset >= restartSpacing*len(key) {
		sharedLength, b.restartOffset = 0, b.usedBytes
	}
	chunk := len(b.chunks) - 1
	b.sequence = append(b.sequence, newLocation(chunk, b.usedBytes, sharedLength == 0))
	b.usedBytes = len(appendEntry(b.chunks[chunk][:b.usedBytes], sharedLength, key[sharedLength:], value))
	b.heapBytes += locationBytes

	timestamp, isDeletion := schema.Describe(key)
	b.timestamps.extend(newTimestampRange(timestamp, timestamp))
	b.lastChunkTimestamps.extend(newTimestampRange(timestamp, timestamp))
	b.summary.Total.record(key, value)
	b.summary.recordUncollected(key, value, isDeletion)
}

func (b *memtableBuilder) addChunk(minLength int) {
	if len(b.chunks) > 0 {
		b.fullChunkTimestamps, b.lastChunkTimestamps = append(b.fullChunkTimestamps, b.lastChunkTimestamps), timestampRange{}
	}
	chunk := make([]byte, max(minLength, min(minChunkBytes+int(b.heapBytes)/4, maxChunkBytes)))
	b.chunks, b.usedBytes, b.heapBytes = append(b.chunks, chunk), 0, b.heapBytes+int64(len(chunk))
}

func (b *memtableBuilder) endSequence() {
	if len(b.sequence) == 0 {
		return
	}
	run := &memoryRun{locations: slices.Clone(b.sequence), timestamps: b.timestamps}
	if len(b.sequence) < minSequenceLength {
		b.shortSequences = append(b.shortSequences, run)
	} else {
		b.addRun(run)
	}
	b.sequence, b.timestamps = b.sequence[:0], timestampRange{}
}

// build returns a memtable with all entries so far.
func (b *memtableBuilder) build() *memtable {
	if b.endSequence(); len(b.shortSequences) > 0 {
		b.addRun(b.mergeRuns(b.shortSequences))
		b.shortSequences = slices.Delete(b.shortSequences, 0, len(b.shortSequences))
	}
	result := b.memtable
	return &result
}

// addRun keeps the number of runs logarithmic in the number of entries.
func (b *memtableBuilder) addRun(run *memoryRun) {
	index := sort.Search(len(b.runs), func(index int) bool { return len(b.runs[index].locations) < len(run.locations) })
	b.runs = slices.Concat(b.runs[:index], []*memoryRun{run}, b.runs[index:])
	if count := countMergeable(len(b.runs), b.fanIn, func(index int) int64 { return int64(len(b.runs[index].locations)) }); count > 0 {
		inputs := b.runs[len(b.runs)-count:]
		b.runs = b.runs[:len(b.runs)-count]
		b.addRun(b.mergeRuns(inputs))
	}
}

// countMergeable returns how many of the last runs, in descending order of size,
// are together at least growth times as large as each of them. Merging only such
// runs rewrites an entry a logarithmic number of times.
func countMergeable(runCount int, growth int64, getSize func(index int) int64) (count int) {
	var total int64
	for index := runCount - 1; index >= 0; index-- {
		size := getSize(index)
		if total += size; total >= growth*size && index < runCount-1 {
			count = runCount - index
		}
	}
	return count
}

// mergeBuffers is the memory of a merge, which small transactions make frequent.
type mergeBuffers struct {
	merger
	cursors []memoryCursor
}

// A merged run keeps each copy of a key, since a scan may omit the chunks of the others and
// still need it as a base.
var mergeBuffersPool = sync.Pool{New: func() any { return &mergeBuffers{merger: merger{keepsDuplicates: true}} }}

func (m *memtable) mergeRuns(runs []*memoryRun) *memoryRun {
	if len(runs) == 1 {
		return runs[0]
	}
	b, merged, length := mergeBuffersPool.Get().(*mergeBuffers), &memoryRun{}, 0
	defer mergeBuffersPool.Put(b)
	b.cursors, b.inputs = slices.Grow(b.cursors[:0], len(runs))[:len(runs)], b.inputs[:0]
	defer clear(b.cursors)
	for index, run := range runs {
		c := &b.cursors[index]
		c.table, c.run = m, run
		c.seek(&seekTarget{})
		b.inputs = append(b.inputs, mergeInput{&c.entry, c})
		length += len(run.locations)
		merged.timestamps.extend(run.timestamps)
	}
	merged.locations = make([]location, 0, length)
	for b.start(b.inputs, &seekTarget{}); b.hasEntry; b.advance() {
		winner := &b.cursors[b.nodes[0].getInputIndex()]
		merged.locations = append(merged.locations, winner.locations[winner.index])
	}
	return merged
}
