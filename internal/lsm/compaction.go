package lsm

import (
	"cmp"
	"context"
	"slices"

	"github.com/cutwater/cutwater/internal/diskspace"
)

const (
	// These are how many runs on disk a tree collects before it merges some. A point read
	// probes one Bloom filter in each. A tree that is not read mostly reaches its next
	// collection without a merge.
	maxReadRunCount   = 16
	maxUnreadRunCount = 48
	// minMergeGrowth is how many times larger than each of its inputs a merged run is.
	minMergeGrowth = 4
	// A run is rewritten once splits have left it this fraction of its file.
	minFileShareDivisor = 4
)

// Filter passes to emit the entries that are to stay of those in a view.
type Filter func(view *View, emit Visitor) error

func (v *View) writeRun(writer *FileWriter, lower, upper []byte, filter Filter) (_ Runs, err error) {
	if filter == nil {
		err = v.Visit(IteratorOptions{}, writer.Add)
	} else {
		err = filter(v, writer.Add)
	}
	if err != nil {
		writer.Abort()
		return nil, err
	}
	return writer.Finish(lower, upper)
}

// Compaction rewrites some runs of a tree as one. It must be closed.
type Compaction struct {
	tree   *Tree
	inputs View
	output Runs
	// filter is nil for a merge.
	filter             Filter
	collectedTimestamp uint64
}

// selectMergeInputs returns no runs unless a merge is due. The caller holds the mutex.
func (t *Tree) selectMergeInputs() Runs {
	runs, maxRunCount := slices.Clone(t.runs), maxUnreadRunCount
	if t.expectsReads {
		maxRunCount = maxReadRunCount
	}
	if len(runs) > maxRunCount {
		slices.SortFunc(runs, func(first, second *Run) int {
			return cmp.Compare(second.Summary.Total.ByteCount, first.Summary.Total.ByteCount)
		})
		if count := countMergeable(len(runs), minMergeGrowth, func(index int) int64 { return runs[index].Summary.Total.ByteCount }); count > 0 {
			return runs[len(runs)-count:]
		}
	}
	return slices.DeleteFunc(runs, func(run *Run) bool {
		return run.Summary.Total.ByteCount*minFileShareDivisor >= run.file.usage.ByteCount
	})
}

// PlanMerge returns a compaction that keeps all entries. It has no inputs unless
// Status.NeedsMerge is set.
func (t *Tree) PlanMerge() *Compaction {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &Compaction{tree: t, inputs: View{schema: &t.directory.options.Schema, Runs: t.selectMergeInputs().Retain()}}
}

// PlanCollection returns a compaction of all runs through filter, which examines
// the keys up to timestamp.
func (t *Tree) PlanCollection(timestamp uint64, filter Filter) *Compaction {
	view := t.OpenView()
	view.memtables = nil
	return &Compaction{tree: t, inputs: *view, filter: filter, collectedTimestamp: timestamp}
}

// Write writes the new run, with the bounds [lower, upper). It returns how many
// keys fewer than the inputs that run has.
func (c *Compaction) Write(ctx context.Context, lower, upper []byte) (droppedCount int64, err error) {
	writer, inputs := c.tree.directory.CreateFile(ctx, c.collectedTimestamp), c.inputs.Runs.summarize()
	writer.purpose = diskspace.Compaction
	if c.output, err = c.inputs.writeRun(writer, lower, upper, c.filter); c.output != nil && c.filter == nil {
		c.output[0].Summary.Uncollected = inputs.Uncollected
	}
	return inputs.Total.KeyCount - c.output.summarize().Total.KeyCount, err
}

// MeasureFiles returns the size of the new run's file, and that of the files which Install
// would free, given the runs of all other trees.
func (c *Compaction) MeasureFiles(otherRuns Runs) (writtenBytes, freedBytes int64) {
	isKept := map[*file]bool{}
	for _, run := range otherRuns {
		isKept[run.file] = true
	}
	for _, run := range c.inputs.Runs {
		if !isKept[run.file] {
			freedBytes, isKept[run.file] = freedBytes+run.file.diskBytes, true
		}
	}
	return c.output.countDiskBytes(), freedBytes
}

// Install replaces the inputs, which the tree must still have, by the new run. Like
// Tree.Flush, it needs one caller at a time.
func (c *Compaction) Install(commit Commit) error {
	view := c.tree.OpenView()
	defer view.Close()
	kept := slices.DeleteFunc(slices.Clone(view.Runs), func(run *Run) bool { return slices.Contains(c.inputs.Runs, run) })
	return c.tree.switchRuns(append(kept, c.output...), c.output.Retain(), 0, commit)
}

// Close releases the runs.
func (c *Compaction) Close() {
	c.inputs.Close()
	c.output.Release()
}
