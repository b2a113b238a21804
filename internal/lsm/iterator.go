package lsm

import (
	"bytes"
	"slices"
	"sync"
)

// View is the content of a tree at one moment. It must be closed.
type View struct {
	schema    *Schema
	memtables []*memtable
	version   *version
	// visited, if not nil, counts the entries that Visit passes.
	visited *Usage
	// Partitions is the part that is on disk.
	Partitions Partitions
}

// Close releases the view, after its iterators have been closed.
func (v *View) Close() { v.version.release() }

// IteratorOptions selects the keys [Lower, Upper). A nil Upper is no bound.
type IteratorOptions struct {
	Lower, Upper []byte
	// If AfterTimestamp is not zero, the iterator omits every key with a timestamp at
	// or below it. It then reads only what has been written or rewritten since.
	AfterTimestamp uint64
	// If MaxTimestamp is not zero, the iterator omits every key with a greater timestamp.
	MaxTimestamp uint64
}

// Iterator reads a view in ascending key order. After a failed read it has no
// entry, and Close returns the error.
type Iterator struct {
	options IteratorOptions
	schema  *Schema
	err     error

	memoryCursors []memoryCursor
	partitions    Partitions
	// fileCursors has the runs of the partition at partitionIndex, which is -1 until a seek.
	fileCursors    []fileCursor
	partitionIndex int
	merger         merger
	// upper is that of the last seek. If endsAtPartition is set, target ends before it.
	upper                 []byte
	target                seekTarget
	endsAtPartition       bool
	prefixEnd, versionKey []byte
	// deferredTimestamp is the greatest of the runs that SeekVersion has yet to search.
	hasDeferredRuns   bool
	deferredTimestamp uint64
}

var iteratorPool = sync.Pool{New: func() any { return new(Iterator) }}

// NewIterator returns an iterator that has no entry until its first seek.
func (v *View) NewIterator(options IteratorOptions) *Iterator {
	it := iteratorPool.Get().(*Iterator)
	it.options, it.schema, it.partitions, it.partitionIndex = options, v.schema, v.Partitions, -1
	interval := options.getInterval()
	for _, table := range v.memtables {
		var chunks chunkSpan
		if options.hasInterval() {
			chunks = table.findChunks(interval)
		}
		for _, run := range table.runs {
			if interval.overlaps(run.timestamps) {
				it.memoryCursors = append(it.memoryCursors, memoryCursor{schema: v.schema, table: table, run: run, chunks: chunks})
			}
		}
	}
	return it
}

// Close releases the iterator and returns the first error of its reads.
func (it *Iterator) Close() error {
	err := it.err
	it.closeFileCursors()
	clear(it.memoryCursors)
	buffers := merger{inputs: it.merger.inputs[:0], nodes: it.merger.nodes, key: it.merger.key}
	*it = Iterator{memoryCursors: it.memoryCursors[:0], fileCursors: it.fileCursors, merger: buffers, prefixEnd: it.prefixEnd, versionKey: it.versionKey}
	iteratorPool.Put(it)
	return err
}

// Seek moves to the first key at or above key.
func (it *Iterator) Seek(key []byte) bool {
	return it.seek(seekTarget{key: key, upper: it.options.Upper})
}

// SeekInGroup is Seek, except that the iterator ends with the group of key. It
// reads only the runs that have that group.
func (it *Iterator) SeekInGroup(key []byte) bool {
	return it.seek(it.newPrefixTarget(key, 0))
}

// newPrefixTarget selects the keys from key on that share its group, and at least
// minPrefixLength bytes.
func (it *Iterator) newPrefixTarget(key []byte, minPrefixLength int) seekTarget {
	group := key[:it.schema.GetGroupLength(key)]
	it.prefixEnd = append(it.prefixEnd[:0], key[:max(len(group), minPrefixLength)]...)
	upper := it.prefixEnd
	upper[len(upper)-1]++
	if it.options.Upper != nil && bytes.Compare(it.options.Upper, upper) < 0 {
		upper = it.options.Upper
	}
	return seekTarget{key: key, upper: upper, group: group, groupHash: hashGroup(group)}
}

func (it *Iterator) seek(target seekTarget) bool {
	it.target, it.upper = target, target.upper
	if bytes.Compare(target.key, it.options.Lower) < 0 {
		it.target.key = it.options.Lower
	}
	return it.seekInPartition() || it.enterNextPartition()
}

// seekInPartition reports whether the first partition that the target reaches has an entry.
func (it *Iterator) seekInPartition() bool {
	it.selectPartition()
	inputs := slices.Grow(it.merger.inputs[:0], len(it.memoryCursors)+len(it.fileCursors))
	for index := range it.memoryCursors {
		if c := &it.memoryCursors[index]; c.seek(&it.target) {
			inputs = append(inputs, mergeInput{&c.entry, c})
		}
	}
	for index := range it.fileCursors {
		c := &it.fileCursors[index]
		if c.isDeferred = it.target.defersOlderRuns; !c.isDeferred && c.seek(&it.target) {
			inputs = append(inputs, mergeInput{&c.entry, c})
		}
	}
	it.merger.start(it.filterByTimestamp(inputs), &it.target)
	if it.hasDeferredRuns = false; it.target.defersOlderRuns {
		it.seekDeferredRuns()
	}
	return it.skipOmittedEntries()
}

// Next moves a valid iterator to the next key.
func (it *Iterator) Next() bool {
	if it.hasDeferredRuns {
		it.advanceToOlderVersion()
	} else {
		it.merger.advance()
	}
	return it.skipOmittedEntries() || it.enterNextPartition()
}

// IsValid reports whether the iterator is at an entry.
func (it *Iterator) IsValid() bool { return it.merger.hasEntry && it.err == nil }

// GetKey returns the current key, which is valid until the iterator moves. It must
// not be passed to a seek.
func (it *Iterator) GetKey() []byte { return it.merger.key }

// GetValue returns the current value, which is valid until the iterator moves.
func (it *Iterator) GetValue() []byte { return it.merger.value }

// Visitor receives entries in ascending key order, until it fails. Its arguments
// are valid only during the call.
type Visitor func(key, value []byte) error

// Visit passes the selected entries to visit. It returns the error of a failed
// read in preference to that of visit.
func (v *View) Visit(options IteratorOptions, visit Visitor) (err error) {
	it := v.NewIterator(options)
	for isValid := it.Seek(nil); isValid && err == nil; isValid = it.Next() {
		if v.visited != nil {
			v.visited.record(it.GetKey(), it.GetValue())
		}
		err = visit(it.GetKey(), it.GetValue())
	}
	if readError := it.Close(); readError != nil {
		return readError
	}
	return err
}
