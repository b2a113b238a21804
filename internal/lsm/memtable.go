package lsm

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

const (
	minChunkBytes = 1 << 10
	maxChunkBytes = 1 << 20
	// entryHeaderBytes is the size of an entry's key length and value length.
	entryHeaderBytes = 8
	locationBytes    = 8
	// Entries that arrive in shorter ascending sequences are sorted together.
	minSequenceLength = 32
	// These are how many memory runs of similar length are merged at once. A read
	// visits each run, so merging early pays only in a tree that is read.
	readFanIn   = 8
	unreadFanIn = 128
)

// location is the index of an entry's chunk and its offset there.
type location struct{ chunk, offset uint32 }

type memoryRun struct {
	locations  []location
	timestamps timestampRange
	groups     groupIndex
}

// memtable holds entries in arrival order, and sorted runs of their locations.
// A transaction's writes arrive sorted, so they become a run without being
// searched for or moved. A copy stays valid while the original grows: chunks are
// only appended to, and runs are never modified.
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

func (m *memtable) getEntry(l location) (key, value []byte) {
	data := m.chunks[l.chunk][l.offset:]
	keyEnd := entryHeaderBytes + int(binary.LittleEndian.Uint32(data))
	valueEnd := keyEnd + int(binary.LittleEndian.Uint32(data[4:]))
	return data[entryHeaderBytes:keyEnd:keyEnd], data[keyEnd:valueEnd:valueEnd]
}

func (m *memtable) getKey(l location) []byte {
	key, _ := m.getEntry(l)
	return key
}

// memtableBuilder adds entries to a memtable.
type memtableBuilder struct {
	memtable
	fanIn int64
	// usedBytes is the length of the filled part of the last chunk.
	usedBytes int
	// sequence has the last entries, which ascend. unsorted has earlier ones that
	// are in no run yet.
	sequence, unsorted []location
	lastKey            []byte
	// timestamps covers the entries since the last build.
	timestamps timestampRange
}

func (b *memtableBuilder) add(schema *Schema, key, value []byte) {
	if bytes.Compare(key, b.lastKey) <= 0 {
		b.endSequence()
	}
	length := entryHeaderBytes + len(key) + len(value)
	if len(b.chunks) == 0 || b.usedBytes+length > len(b.chunks[len(b.chunks)-1]) {
		if len(b.chunks) > 0 {
			b.fullChunkTimestamps, b.lastChunkTimestamps = append(b.fullChunkTimestamps, b.lastChunkTimestamps), timestampRange{}
		}
		chunk := make([]byte, max(length, min(minChunkBytes+int(b.heapBytes)/4, maxChunkBytes)))
		b.chunks, b.usedBytes, b.heapBytes = append(b.chunks, chunk), 0, b.heapBytes+int64(len(chunk))
	}
	data := b.chunks[len(b.chunks)-1][b.usedBytes:]
	binary.LittleEndian.PutUint32(data, uint32(len(key)))
	binary.LittleEndian.PutUint32(data[4:], uint32(len(value)))
	b.lastKey = data[entryHeaderBytes:][:copy(data[entryHeaderBytes:], key)]
	copy(data[entryHeaderBytes+len(key):], value)
	b.sequence = append(b.sequence, location{uint32(len(b.chunks) - 1), uint32(b.usedBytes)})
	b.usedBytes += length
	b.heapBytes += locationBytes

	timestamp, isDeletion := schema.Describe(key)
	b.timestamps.extend(newTimestampRange(timestamp, timestamp))
	b.lastChunkTimestamps.extend(newTimestampRange(timestamp, timestamp))
	b.summary.Total.record(key, value)
	b.summary.recordUncollected(key, value, isDeletion)
}

func (b *memtableBuilder) endSequence() {
	if len(b.sequence) < minSequenceLength {
		b.unsorted = append(b.unsorted, b.sequence...)
	} else {
		b.addRun(&memoryRun{locations: slices.Clone(b.sequence), timestamps: b.timestamps})
	}
	b.sequence, b.lastKey = b.sequence[:0], nil
}

// build returns a memtable with all entries so far.
func (b *memtableBuilder) build() *memtable {
	if b.endSequence(); len(b.unsorted) > 0 {
		slices.SortFunc(b.unsorted, func(first, second location) int { return bytes.Compare(b.getKey(first), b.getKey(second)) })
		distinct := slices.CompactFunc(b.unsorted, func(first, second location) bool { return bytes.Equal(b.getKey(first), b.getKey(second)) })
		b.addRun(&memoryRun{locations: slices.Clone(distinct), timestamps: b.timestamps})
		b.unsorted = b.unsorted[:0]
	}
	b.timestamps = timestampRange{}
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

func (m *memtable) mergeRuns(inputs []*memoryRun) *memoryRun {
	merged := &memoryRun{}
	cursors, length := make([]memoryCursor, len(inputs)), 0
	heap := mergingHeap{items: make([]heapItem, 0, len(inputs))}
	for index, input := range inputs {
		cursors[index] = memoryCursor{table: m, run: input}
		cursors[index].seek(&seekTarget{})
		heap.items = append(heap.items, heapItem{&cursors[index].entry, &cursors[index]})
		length += len(input.locations)
		merged.timestamps.extend(input.timestamps)
	}
	merged.locations = make([]location, 0, length)
	for heap.build(); len(heap.items) > 0; heap.advance() {
		first := heap.items[0].cursor.(*memoryCursor)
		merged.locations = append(merged.locations, first.locations[first.index])
	}
	return merged
}

// memoryCursor is a position in a memory run.
type memoryCursor struct {
	entry
	schema *Schema
	table  *memtable
	run    *memoryRun
	// The cursor omits the entries of other chunks, without the cache miss of reading them.
	chunks chunkSpan
	// locations are those of the run that the last seek can reach.
	locations []location
	index     int
	upper     []byte
}

func (c *memoryCursor) seek(target *seekTarget) bool {
	c.locations = c.run.locations
	if target.group != nil {
		c.locations = c.run.groups.narrow(c, target)
	}
	c.index = sort.Search(len(c.locations), func(index int) bool { return bytes.Compare(c.table.getKey(c.locations[index]), target.key) >= 0 }) - 1
	c.upper = target.upper
	return c.advance()
}

func (c *memoryCursor) hasChunk(l location) bool {
	return int(l.chunk) >= c.chunks.first && int(l.chunk) < len(c.table.chunks)-c.chunks.excludedCount
}

func (c *memoryCursor) advance() bool {
	for c.index++; c.index < len(c.locations) && !c.hasChunk(c.locations[c.index]); {
		c.index++
	}
	if c.index >= len(c.locations) {
		return false
	}
	c.key, c.value = c.table.getEntry(c.locations[c.index])
	return c.upper == nil || bytes.Compare(c.key, c.upper) < 0
}
