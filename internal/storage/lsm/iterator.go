package lsm

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/memtable"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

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
	schema  *kv.Schema
	err     error

	memoryCursors []memtable.Cursor
	partitions    Partitions
	localIndexes  *table.LocalIndexes
	// fileCursors has the runs of the partition at partitionIndex, which is -1 until a seek.
	fileCursors    []table.Cursor
	partitionIndex int
	largeBuffers   table.LargeBuffers
	merger         kv.Merger
	// upper is that of the last seek. If endsAtPartition is set, target ends before it.
	upper                        []byte
	target                       kv.SeekTarget
	endsAtPartition              bool
	group, prefixEnd, versionKey []byte
	// deferredTimestamp is the greatest of the runs that SeekVersion has yet to search.
	hasDeferredRuns   bool
	deferredTimestamp uint64
}

var iteratorPool = sync.Pool{New: func() any { return new(Iterator) }}

// NewIterator returns an iterator that has no entry until its first seek.
func (v *View) NewIterator(options IteratorOptions) *Iterator {
	it := iteratorPool.Get().(*Iterator)
	it.options, it.schema, it.partitions, it.partitionIndex = options, v.Schema, v.Partitions, -1
	it.localIndexes, it.largeBuffers.Account = v.LocalIndexes, v.Memory
	interval := options.getInterval()
	for _, unflushed := range v.memtables {
		it.memoryCursors = unflushed.AppendCursors(it.memoryCursors, interval, options.hasInterval())
	}
	return it
}

// Close releases the iterator and returns the first error of its reads.
func (it *Iterator) Close() error {
	err := it.err
	it.closeFileCursors()
	clear(it.memoryCursors)
	it.merger.Reset()
	*it = Iterator{memoryCursors: it.memoryCursors[:0], fileCursors: it.fileCursors, merger: it.merger, group: it.group, prefixEnd: it.prefixEnd, versionKey: it.versionKey}
	iteratorPool.Put(it)
	return err
}

// Seek moves to the first key at or above key.
func (it *Iterator) Seek(key []byte) bool {
	return it.seekTarget(kv.SeekTarget{Key: key, Upper: it.options.Upper})
}

// SeekInGroup is Seek, except that the iterator ends with the group of key. It
// reads only the runs that have that group.
func (it *Iterator) SeekInGroup(key []byte) bool {
	return it.seekTarget(it.newPrefixTarget(key, 0))
}

// newPrefixTarget selects the keys from key on that share its group, and at least
// minPrefixLength bytes.
func (it *Iterator) newPrefixTarget(key []byte, minPrefixLength int) kv.SeekTarget {
	it.group = append(it.group[:0], key[:it.schema.GetGroupLength(key)]...)
	it.prefixEnd = append(it.prefixEnd[:0], key[:max(len(it.group), minPrefixLength)]...)
	upper := it.prefixEnd
	upper[len(upper)-1]++
	if it.options.Upper != nil && bytes.Compare(it.options.Upper, upper) < 0 {
		upper = it.options.Upper
	}
	return kv.SeekTarget{Key: key, Upper: upper, Group: it.group, GroupHash: kv.HashGroup(it.group)}
}

func (it *Iterator) seekTarget(target kv.SeekTarget) bool {
	it.target, it.upper = target, target.Upper
	if bytes.Compare(target.Key, it.options.Lower) < 0 {
		it.target.Key = it.options.Lower
	}
	return it.seekInPartition() || it.enterNextPartition()
}

// seekInPartition reports whether the first partition that the target reaches has an entry.
func (it *Iterator) seekInPartition() bool {
	it.selectPartition()
	inputs := slices.Grow(it.merger.GetInputBuffer(), len(it.memoryCursors)+len(it.fileCursors))
	inputs = memtable.AppendInputs(inputs, it.memoryCursors, &it.target)
	for index := range it.fileCursors {
		c := &it.fileCursors[index]
		if c.IsDeferred = it.target.DefersOlderRuns; !c.IsDeferred && c.Seek(&it.target) {
			inputs = append(inputs, kv.MergeInput{Entry: &c.Entry, Cursor: c})
		}
	}
	it.merger.Start(it.filterByTimestamp(inputs), &it.target)
	if it.hasDeferredRuns = false; it.target.DefersOlderRuns {
		it.seekDeferredRuns()
	}
	return it.skipOmittedEntries()
}

// Next moves a valid iterator to the next key.
func (it *Iterator) Next() bool {
	if it.hasDeferredRuns {
		it.advanceToOlderVersion()
	} else {
		it.merger.Advance()
	}
	return it.skipOmittedEntries() || it.enterNextPartition()
}

// IsValid reports whether the iterator is at an entry.
func (it *Iterator) IsValid() bool { return it.merger.HasEntry && it.err == nil }

// GetKey returns the current key, which is valid until the iterator moves. It must
// not be passed to a seek.
func (it *Iterator) GetKey() []byte { return it.merger.Key }

// GetValue returns the current value, which is valid until the iterator moves.
func (it *Iterator) GetValue() []byte { return it.merger.Value }
