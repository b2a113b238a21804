// Package lsm stores the versions of one shard as a set of sorted runs.
//
// It is a log-structured merge tree for keys that are written once. A key has the
// same value wherever it occurs and is never deleted on its own, so a tree is the
// union of its runs. There are no sequence numbers, tombstones or levels, and any
// runs can be merged. Keys disappear only when package compaction rewrites
// runs through a filter.
//
// A tree of any size has one memtable, and on disk it has key ranges of bounded size, its
// [Partitions]. A run is a key range of a file, so one flush file serves many partitions.
//
// The package makes files durable, but does not record which of them form a tree.
// Its user stores the Partitions of each tree, atomically with its own state.
package lsm

import (
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/memtable"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// Tree is the entries of one shard.
//
// Add, Defer, Publish, ExpectReads and Freeze need one caller at a time, and so do the flush
// methods, Install, Replace and Close. Everything else may run concurrently.
type Tree struct {
	Directory *Directory

	builder memtable.Builder

	mutex sync.Mutex
	// memtables has the frozen memtables, oldest first, and then the active one.
	memtables []*memtable.Table
	// flushedCount is the number of memtables that have been flushed.
	flushedCount int
	version      *version
	// Only ExpectReads writes expectsReads, and so may read it without the mutex.
	expectsReads bool
}

// NewTree returns a tree that starts with partitions, which it retains.
func (d *Directory) NewTree(partitions Partitions) *Tree {
	defer d.changeCount.Add(1)
	if invariants.Enabled {
		checkPartitions(&d.Options.Schema, partitions)
	}
	first := newVersion(partitions)
	d.treeBytes.Add(first.status.DiskBytes)
	return &Tree{Directory: d, builder: memtable.Builder{Schema: &d.Options.Schema}, memtables: []*memtable.Table{{}}, version: first}
}

// Close releases the tree's memory and runs. Its later views are empty.
func (t *Tree) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setMemtables([]*memtable.Table{{}})
	t.setVersion(newVersion(nil))
}

// setVersion must be called with the mutex held.
func (t *Tree) setVersion(next *version) {
	t.Directory.treeBytes.Add(next.status.DiskBytes - t.version.status.DiskBytes)
	t.version.retire()
	t.version = next
	t.Directory.changeCount.Add(1)
}

// setMemtables must be called with the mutex held.
func (t *Tree) setMemtables(memtables []*memtable.Table) {
	t.Directory.heapBytes.Add(sumHeapBytes(memtables) - sumHeapBytes(t.memtables))
	t.Directory.flushBytes.Add(estimateFlushBytes(memtables...) - estimateFlushBytes(t.memtables...))
	t.memtables = memtables
}

// estimateFlushBytes exceeds the memory of memtables if their keys share long prefixes.
func estimateFlushBytes(memtables ...*memtable.Table) (byteCount int64) {
	for _, unflushed := range memtables {
		byteCount += max(unflushed.HeapBytes, table.EstimateRepeatedKeyBytes(unflushed.Summary.Total.ByteCount))
	}
	return byteCount
}

func sumHeapBytes(memtables []*memtable.Table) (byteCount int64) {
	for _, unflushed := range memtables {
		byteCount += unflushed.HeapBytes
	}
	return byteCount
}

// Add copies an entry, which no view sees until Publish. It is fastest for keys in
// ascending order.
func (t *Tree) Add(key, value []byte) { t.builder.Add(key, value) }

// AddNext is the faster Add of memtable.Builder.
func (t *Tree) AddNext(key []byte, sharedLength int, value []byte) {
	t.builder.AddNext(key, sharedLength, value)
}

// AddWithTotals is that of memtable.Builder.
func (t *Tree) AddWithTotals(totals memtable.Totals, addEntries func()) {
	t.builder.AddWithTotals(totals, addEntries)
}

// Defer adds entries that are decoded by the first iterator over their memtable, if there is one.
func (t *Tree) Defer(batch memtable.DeferredBatch) { t.builder.Defer(batch) }

// Publish makes all added entries visible atomically.
func (t *Tree) Publish() {
	if !t.builder.HasNewEntries() {
		return
	}
	active := t.builder.Build()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setMemtables(append(slices.Clip(t.memtables[:len(t.memtables)-1]), active))
}

// ExpectReads tells whether views will be searched often.
func (t *Tree) ExpectReads(isExpected bool) {
	if isExpected == t.expectsReads {
		return
	}
	t.builder.ExpectsReads = isExpected
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expectsReads = isExpected
	t.Directory.changeCount.Add(1)
}

// IsReadExpected returns the argument of the last ExpectReads.
func (t *Tree) IsReadExpected() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.expectsReads
}

// Mark is a point in the sequence of a tree's entries. A later one is greater.
type Mark int

// Freeze marks the current end of the entries, all of which must be published.
func (t *Tree) Freeze() Mark {
	if invariants.Enabled {
		invariants.Check(!t.builder.HasNewEntries(), "Freeze would drop entries that are not published")
	}
	t.builder = memtable.Builder{Schema: t.builder.Schema, ExpectsReads: t.builder.ExpectsReads}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setMemtables(append(slices.Clip(t.memtables), &memtable.Table{}))
	return Mark(t.flushedCount + len(t.memtables) - 1)
}

// OpenView returns the published entries.
func (t *Tree) OpenView() *View {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &View{Schema: &t.Directory.Options.Schema, memtables: t.memtables, version: t.version.retain(), Partitions: t.version.partitions}
}

// OpenFlushedView returns the entries on disk. It keeps no memtable in memory.
func (t *Tree) OpenFlushedView() *View {
	view := t.OpenView()
	view.memtables = nil
	return view
}

// GetPartitions returns the part of the tree that is on disk, without retaining its files.
func (t *Tree) GetPartitions() Partitions {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.version.partitions
}

// Status describes a tree. Its usages count a key once for each run that has it.
type Status struct {
	kv.Summary
	// Unflushed is the part of Uncollected that is in memory.
	Unflushed kv.Usage
	// ActiveBytes is the memory of the entries since the last Freeze.
	ActiveBytes int64
	// ActiveFlushBytes estimates the disk space that those entries will take.
	ActiveFlushBytes int64
	// DiskBytes is the runs' share of their files.
	DiskBytes int64
	// RunCount is that of the partition that has the most.
	RunCount, PartitionCount int
}

// GetStatus returns the status of the published entries.
func (t *Tree) GetStatus() Status {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status := t.version.status
	active := t.memtables[len(t.memtables)-1]
	status.ActiveBytes, status.ActiveFlushBytes = active.HeapBytes, estimateFlushBytes(active)
	for _, unflushed := range t.memtables {
		status.Summary, status.Unflushed = status.Add(unflushed.Summary), status.Unflushed.Add(unflushed.Summary.Uncollected)
	}
	return status
}

// Commit stores the next partitions of a tree. The tree switches to them if it succeeds.
type Commit func(partitions Partitions) error

// Install is Replace once commit has stored partitions. It takes over a reference to each of their
// added runs.
func (t *Tree) Install(partitions Partitions, added table.Runs, commit Commit) error {
	return t.switchPartitions(partitions, added, 0, commit)
}

// switchPartitions releases the added runs. If commit fails, they may have been stored
// nevertheless, and so stay on disk.
func (t *Tree) switchPartitions(partitions Partitions, added table.Runs, flushedCount int, commit Commit) error {
	if err := commit(partitions); err != nil {
		return err
	}
	t.setPartitions(partitions, flushedCount)
	added.Release()
	return nil
}

func (t *Tree) setPartitions(partitions Partitions, flushedCount int) {
	if invariants.Enabled {
		checkPartitions(&t.Directory.Options.Schema, partitions)
	}
	next := newVersion(partitions)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setMemtables(slices.Clone(t.memtables[flushedCount:]))
	t.flushedCount += flushedCount
	t.setVersion(next)
}

// Replace makes partitions, which it retains, the part of the tree that is on disk.
func (t *Tree) Replace(partitions Partitions) { t.setPartitions(partitions, 0) }
