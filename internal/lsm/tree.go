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
	runs         Runs
	needsMerge   bool
	// Only ExpectReads writes expectsReads, and so may read it without the mutex.
	expectsReads bool
}

// NewTree returns a tree that starts with runs, which it retains.
func (d *Directory) NewTree(runs Runs) *Tree {
	t := &Tree{directory: d, memtables: []*memtable{{}}, builder: memtableBuilder{fanIn: unreadFanIn}}
	t.Replace(runs)
	return t
}

// Close releases the tree's memory and runs. Its later views are empty.
func (t *Tree) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setMemtables([]*memtable{{}})
	t.runs.Release()
	t.runs, t.needsMerge = nil, false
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
	t.needsMerge = len(t.selectMergeInputs()) > 0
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
	return &View{schema: &t.directory.options.Schema, memtables: t.memtables, Runs: t.runs.Retain()}
}

// Status describes a tree. Its usages count a key once for each run that has it.
type Status struct {
	Summary
	// ActiveBytes is the memory of the entries since the last Freeze.
	ActiveBytes int64
	// DiskBytes is the runs' share of their files.
	DiskBytes  int64
	RunCount   int
	NeedsMerge bool
}

// GetStatus returns the status of the published entries.
func (t *Tree) GetStatus() Status {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status := Status{Summary: t.runs.summarize(), ActiveBytes: t.memtables[len(t.memtables)-1].heapBytes, DiskBytes: t.runs.countDiskBytes(), RunCount: len(t.runs), NeedsMerge: t.needsMerge}
	for _, table := range t.memtables {
		status.Summary = status.add(table.summary)
	}
	return status
}

// Commit stores the next runs of a tree. The tree switches to them if it succeeds.
type Commit func(runs Runs) error

// HasFlushed reports whether the entries up to mark are on disk.
func (t *Tree) HasFlushed(mark Mark) bool { return int(mark) <= t.flushedCount }

// Flush writes the entries up to mark, for which HasFlushed must be false, to a run
// with the bounds [lower, upper).
func (t *Tree) Flush(ctx context.Context, mark Mark, lower, upper []byte, commit Commit) error {
	view := t.OpenView()
	defer view.Close()
	count := int(mark) - t.flushedCount
	frozen := View{schema: view.schema, memtables: view.memtables[:count]}
	writer := t.directory.CreateFile(ctx, 0)
	writer.purpose = diskspace.Flush
	flushed, err := frozen.writeRun(writer, lower, upper, nil)
	if err != nil {
		return err
	}
	return t.switchRuns(slices.Concat(view.Runs, flushed), flushed, count, commit)
}

// switchRuns releases the new runs, which are among runs. If commit fails, they may
// have been stored all the same, and so stay on disk.
func (t *Tree) switchRuns(runs, added Runs, flushedCount int, commit Commit) error {
	defer added.Release()
	if err := commit(runs); err != nil {
		added.Retain()
		return err
	}
	t.setRuns(runs, flushedCount)
	return nil
}

func (t *Tree) setRuns(runs Runs, flushedCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setMemtables(slices.Clone(t.memtables[flushedCount:]))
	t.flushedCount += flushedCount
	defer t.runs.Release()
	t.runs = runs.Retain()
	t.needsMerge = len(t.selectMergeInputs()) > 0
}

// Replace makes runs, which it retains, the part of the tree that is on disk.
func (t *Tree) Replace(runs Runs) { t.setRuns(runs, 0) }
