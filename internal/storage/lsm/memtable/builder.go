package memtable

import (
	"math"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// Builder adds entries to a memtable.
type Builder struct {
	Table
	Schema *kv.Schema
	// ExpectsReads tells whether the tables will be searched often.
	ExpectsReads bool
	// usedBytes is the length of the filled part of the last chunk, and restartOffset that
	// of the part before its last restart point.
	usedBytes, restartOffset int
	// sequence has the last entries, which ascend. shortSequences has earlier ones that
	// are in no run yet.
	sequence       []location
	shortSequences []*sortedRun
	// lastKey is that of sequence, or empty after AddNext.
	lastKey []byte
	// groupLength and groupHash are those of the last key.
	groupLength int
	groupHash   uint32
	// checkedKey is the last key, if invariants are enabled.
	checkedKey []byte
	// timestamps covers sequence.
	timestamps kv.TimestampRange
	// hasKnownTotals is set during AddWithTotals.
	hasKnownTotals bool
	deferred       deferredSegments
	hasNewBatches  bool
}

// Unordered is the sharedLength of a key that may not be above the last one.
const Unordered = -1

// Add copies an entry. It is fastest for keys in ascending order.
func (b *Builder) Add(key, value []byte) {
	sharedLength := crbytes.CommonPrefix(b.lastKey, key)
	if len(b.lastKey) == 0 || !kv.IsAscending(b.lastKey, key, sharedLength) {
		b.endSequence()
	}
	b.lastKey = append(b.lastKey[:sharedLength], key[sharedLength:]...)
	b.extendSequence(key, sharedLength, value)
}

// AddNext is a faster Add for a key that is known to be above the last one, and to share at
// least its first sharedLength bytes with that.
func (b *Builder) AddNext(key []byte, sharedLength int, value []byte) {
	if sharedLength == Unordered {
		b.Add(key, value)
		return
	}
	if invariants.Enabled {
		checkNextKey(b.checkedKey, key, sharedLength)
	}
	b.lastKey = b.lastKey[:0]
	b.extendSequence(key, sharedLength, value)
}

// AddWithTotals calls addEntries, which must add entries that have these totals. It does not hash them.
func (b *Builder) AddWithTotals(totals Totals, addEntries func()) {
	totals.addTotals(b.Totals)
	b.hasKnownTotals = !invariants.Enabled
	addEntries()
	if invariants.Enabled {
		invariants.Check(b.Totals == totals, "a memtable has the totals %v, but its batches declare %v", b.Totals, totals)
	}
	b.Totals, b.hasKnownTotals = totals, false
}

// HasNewEntries reports whether entries were added since the last Build.
func (b *Builder) HasNewEntries() bool { return len(b.sequence) > 0 || b.hasNewBatches }

func (b *Builder) extendSequence(key []byte, sharedLength int, value []byte) {
	if invariants.Enabled {
		b.checkedKey = append(b.checkedKey[:0], key...)
	}
	if maxLength := kv.MaxEntryHeaderBytes + len(key) + len(value); len(b.chunks) == 0 || b.usedBytes+maxLength > len(b.chunks[len(b.chunks)-1]) {
		b.addChunk(maxLength)
	}
	if len(b.sequence) == 0 {
		sharedLength = 0
	}
	if sharedLength < max(b.groupLength, 1) {
		b.groupLength = b.Schema.GetGroupLength(key)
		b.groupHash = uint32(kv.HashGroup(key[:b.groupLength]))
	}
	chunk := len(b.chunks) - 1
	added := location{uint32(chunk<<8 | min(sharedLength, math.MaxUint8)), uint32(b.usedBytes << 1), b.groupHash}
	if sharedLength == 0 || b.usedBytes == 0 || b.usedBytes-b.restartOffset >= restartSpacing*len(key) {
		sharedLength, b.restartOffset = 0, b.usedBytes
		added.offsetAndRestart |= 1
	}
	b.sequence = append(b.sequence, added)
	b.usedBytes = len(kv.AppendEntry(b.chunks[chunk][:b.usedBytes], sharedLength, key[sharedLength:], value))
	b.HeapBytes += locationBytes

	timestamp, isDeletion := b.Schema.Describe(key)
	b.timestamps.Extend(kv.NewTimestampRange(timestamp, timestamp))
	b.lastChunkTimestamps.Extend(kv.NewTimestampRange(timestamp, timestamp))
	if !b.hasKnownTotals {
		b.recordEntry(key, value, isDeletion)
	}
}

func (b *Builder) addChunk(minLength int) {
	if len(b.chunks) > 0 {
		b.fullChunkTimestamps, b.lastChunkTimestamps = append(b.fullChunkTimestamps, b.lastChunkTimestamps), kv.TimestampRange{}
	}
	chunk := make([]byte, max(minLength, min(minChunkBytes+int(b.HeapBytes)/8, maxChunkBytes)))
	b.chunks, b.usedBytes, b.HeapBytes = append(b.chunks, chunk), 0, b.HeapBytes+int64(len(chunk))
}

func (b *Builder) endSequence() {
	if len(b.sequence) == 0 {
		return
	}
	run := &sortedRun{locations: slices.Clone(b.sequence), timestamps: b.timestamps}
	if len(b.sequence) < MinSequenceLength {
		b.shortSequences = append(b.shortSequences, run)
	} else {
		b.addRun(run)
	}
	b.sequence, b.timestamps = b.sequence[:0], kv.TimestampRange{}
}

// Build returns a memtable with all entries so far.
func (b *Builder) Build() *Table {
	if b.endSequence(); len(b.shortSequences) > 0 {
		b.addRun(b.mergeRuns(b.shortSequences))
		b.shortSequences = slices.Delete(b.shortSequences, 0, len(b.shortSequences))
	}
	b.hasNewBatches = false
	result := b.Table
	return &result
}
