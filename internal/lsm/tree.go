package lsm

import (
	"context"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/diskspace"
)

// Tree is the entries of one shard.
//
// Add, Publish, ExpectReads and Freeze need one caller at a time, and so do Flush,
// HasFlushed, Replace and Close. Everything else may run concurrently.
type Tree struct {
	directory *Directory
	builder   memtableBuilder

	mutex sync.Mutex
	// memtables has the frozen memtables, oldest first, and then the active one.
	memtables []*memtable
	// flushedCount is the number of memtables that have been flushed.
	flushedCount int
	version      *version
	// Only ExpectReads writes expectsReads, and so may read it without the mutex.
	expectsReads bool
}

// NewTree returns a tree that starts with partitions, which it retains.
func (d *Directory) NewTree(partitions Partitions) *Tree {
	defer d.changeCount.Add(1)
	first := newVersion(partitions)
	d.treeBytes.Add(first.status.DiskBytes)
	return &Tree{directory: d, memtables: []*memtable{{}}, builder: memtableBuilder{fanIn: unreadFanIn}, version: first}
}

// Close releases the tree's memory and runs. Its later views are empty.
func (t *Tree) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setMemtables([]*memtable{{}})
	t.setVersion(newVersion(nil))
}

// setVersion must be called with the mutex held.
func (t *Tree) setVersion(next *version) {
	t.directory.treeBytes.Add(next.status.DiskBytes - t.version.status.DiskBytes)
	t.version.retire()
	t.version = next
	t.directory.changeCount.Add(1)
}

// setMemtables must be called with the mutex held.
func (t *Tree) setMemtables(memtables []*memtable) {
	t.directory.heapBytes.Add(sumHeapBytes(memtables) - sumHeapBytes(t.memtables))
	t.memtables = memtables
}

func sumHeapBytes(memtables []*memtable) (byteCount int64) {
	for _, table := range memtables {
		byteCount += table.heapBytes
	}
	return byteCount
}

// Add copies an entry, which no view sees until Publish. It is fastest for keys in
// ascending order.
func (t *Tree) Add(key, value []byte) { t.builder.add(&t.directory.options.Schema, key, value) }

// Publish makes all added entries visible at once.
func (t *Tree) Publish() {
	if len(t.builder.sequence) == 0 {
		return
	}
	active := t.builder.build()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setMemtables(append(slices.Clip(t.memtables[:len(t.memtables)-1]), active))
}

// ExpectReads tells whether views will be searched often.
func (t *Tree) ExpectReads(isExpected bool) {
	if isExpected == t.expectsReads {
		return
	}
	t.builder.fanIn = unreadFanIn
	if isExpected {
		t.builder.fanIn = readFanIn
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expectsReads = isExpected
	t.directory.changeCount.Add(1)
}

// Mark is a point in the sequence of a tree's entries. A later one is greater.
type Mark int

// Freeze marks the present end of the entries, all of which must be published.
func (t *Tree) Freeze() Mark {
	t.builder = memtableBuilder{fanIn: t.builder.fanIn}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setMemtables(append(slices.Clip(t.memtables), &memtable{}))
	return Mark(t.flushedCount + len(t.memtables) - 1)
}

// OpenView returns the published entries.
func (t *Tree) OpenView() *View {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &View{schema: &t.directory.options.Schema, memtables: t.memtables, version: t.version.retain(), Partitions: t.version.partitions}
}

// Status describes a tree. Its usages count a key once for each run that has it.
type Status struct {
	Summary
	// Unflushed is the part of Uncollected that is in memory.
	Unflushed Usage
	// ActiveBytes is the memory of the entries since the last Freeze.
	ActiveBytes int64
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
	status.ActiveBytes = t.memtables[len(t.memtables)-1].heapBytes
	for _, table := range t.memtables {
		status.Summary, status.Unflushed = status.add(table.summary), status.Unflushed.Add(table.summary.Uncollected)
	}
	return status
}

// Commit stores the next partitions of a tree. The tree switches to them if it succeeds.
type Commit func(partitions Partitions) error

// HasFlushed reports whether the entries up to mark are on disk.
func (t *Tree) HasFlushed(mark Mark) bool { return int(mark) <= t.flushedCount }

// Flush writes the entries up to mark, for which HasFlushed must be false, to one file.
// The tree's keys are within [lower, upper).
func (t *Tree) Flush(ctx context.Context, mark Mark, lower, upper []byte, commit Commit) error {
	view := t.OpenView()
	defer view.Close()
	count := int(mark) - t.flushedCount
	frozen := View{schema: view.schema, memtables: view.memtables[:count]}
	writer := t.directory.newFlushWriter(ctx, diskspace.Flush, view.Partitions, lower)
	if err := keepAll(&frozen, writer.addEntry); err != nil {
		writer.Abort()
		return err
	}
	flushed, err := writer.finishFlush(upper)
	if err != nil {
		return err
	}
	return t.switchPartitions(view.Partitions.addRuns(flushed), flushed, count, commit)
}

// switchPartitions releases the added runs. If commit fails, they may have been stored
// all the same, and so stay on disk.
func (t *Tree) switchPartitions(partitions Partitions, added Runs, flushedCount int, commit Commit) error {
	if err := commit(partitions); err != nil {
		return err
	}
	t.setPartitions(partitions, flushedCount)
	added.Release()
	return nil
}

func (t *Tree) setPartitions(partitions Partitions, flushedCount int) {
	next := newVersion(partitions)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setMemtables(slices.Clone(t.memtables[flushedCount:]))
	t.flushedCount += flushedCount
	t.setVersion(next)
}

// Replace makes partitions, which it retains, the part of the tree that is on disk.
func (t *Tree) Replace(partitions Partitions) { t.setPartitions(partitions, 0) }
