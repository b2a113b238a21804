package lsm

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/cutwater/cutwater/internal/diskspace"
)

// A compaction's runs share a file until it has maxSharedFileBytes, or a quarter of a
// partition. A larger run has its own, which is deleted as soon as the run is replaced.
const maxSharedFileBytes = 8 << 20

// maxSplitPartCount bounds the samples that an inspection keeps in memory. A later one splits
// the parts again.
const maxSplitPartCount = 1024

// Compaction changes some partitions of a tree. Call Write, Install and Close. Between
// its planning and its installation, only flushes may change the tree's partitions.
type Compaction struct {
	tree        *Tree
	version     *version
	maxRunCount int
	purpose     diskspace.Purpose
	// collector has no filter in a merge or a pruning.
	collector Collector
	// pruner is nil except in a pruning.
	pruner *pruner
	// tasks are in key order.
	tasks []task

	// writer is nil between two files.
	writer  *runWriter
	outputs Runs
}

// task is the work on one partition. One without inputs is an inspection.
type task struct {
	partitionIndex int
	inputs         Runs

	// boundaries are the ascending keys at which the partition is to be split.
	boundaries [][]byte
	estimate   *garbageEstimate
}

func keepAll(view *View, emit Visitor) error { return view.Visit(IteratorOptions{}, emit) }

// Write does all reading and writing, during which the tree may be flushed. It returns
// how many keys fewer than the inputs the new runs have.
func (c *Compaction) Write(ctx context.Context) (droppedCount int64, err error) {
	if c.pruner != nil {
		if c.tasks, err = c.pruner.selectTasks(ctx); err != nil {
			return 0, err
		}
	}
	for index := range c.tasks {
		t := &c.tasks[index]
		if len(t.inputs) == 0 {
			err = c.inspectPartition(ctx, t)
		} else {
			err = c.rewriteInputs(ctx, t)
		}
		if err != nil {
			return 0, err
		}
		droppedCount += t.inputs.summarize().Total.KeyCount
	}
	err = c.finishFile()
	return droppedCount - c.outputs.summarize().Total.KeyCount, err
}

func (c *Compaction) inspectPartition(ctx context.Context, t *task) (err error) {
	options, p := &c.tree.directory.options, &c.version.partitions[t.partitionIndex]
	if !p.needsSplit(options.PartitionBytes) {
		t.estimate, err = p.Runs.estimateGarbage(ctx, options, c.collector)
		return err
	}
	// A sample covers a block, so no part is smaller than that.
	partCount := min(int(p.Runs.summarize().Total.ByteCount/max(options.PartitionBytes, int64(options.BlockBytes))), maxSplitPartCount)
	partCount = max(partCount, 2)
	spans, err := p.Runs.sampleRows(&options.Schema, partCount*samplesPerPart)
	for index := samplesPerPart; index < len(spans); index += samplesPerPart {
		t.boundaries = append(t.boundaries, bytes.Clone(spans[index].lower))
	}
	return err
}

func (c *Compaction) rewriteInputs(ctx context.Context, t *task) error {
	span := t.inputs.getSpan()
	view := t.inputs.newView(&c.tree.directory.options.Schema, span)
	if err := c.startRun(ctx); err != nil {
		return err
	}
	if c.collector.Filter != nil {
		return c.collectView(ctx, t, view, span)
	}
	filter, runCount := Filter(keepAll), len(c.writer.descriptors)
	if c.pruner != nil {
		filter = c.pruner.filterView
	}
	if err := filter(view, c.writer.Add); err != nil {
		return err
	}
	if c.writer.endRun(span.lower, span.upper); len(c.writer.descriptors) > runCount {
		c.writer.descriptors[runCount].Summary.Uncollected = t.inputs.summarize().Uncollected
	}
	return nil
}

// collectView cuts its output into equal partitions of at most about PartitionBytes.
func (c *Compaction) collectView(ctx context.Context, t *task, view *View, span keySpan) error {
	options, liveBytes := &c.tree.directory.options, float64(t.inputs.summarize().Total.ByteCount)
	if estimate := c.version.partitions[t.partitionIndex].estimate; estimate != nil {
		liveBytes *= 1 - estimate.byteShare
	}
	partCount := max(int(math.Ceil(liveBytes/float64(options.PartitionBytes))), 1)
	partBytes := int(liveBytes) / partCount
	// lastRow is nil until the open run is full.
	var lastRow []byte
	var runBytes int
	err := c.collector.Filter(view, func(key, value []byte) error {
		if lastRow != nil && !bytes.HasPrefix(key, lastRow) {
			boundary := bytes.Clone(key[:options.Schema.GetRowLength(key)])
			c.writer.endRun(span.lower, boundary)
			t.boundaries, span.lower, lastRow, runBytes = append(t.boundaries, boundary), boundary, nil, 0
			if err := c.startRun(ctx); err != nil {
				return err
			}
		}
		if runBytes += len(key) + len(value); runBytes >= partBytes && lastRow == nil && len(t.boundaries)+1 < partCount {
			lastRow = bytes.Clone(key[:options.Schema.GetRowLength(key)])
		}
		return c.writer.Add(key, value)
	})
	if err == nil {
		c.writer.endRun(span.lower, span.upper)
	}
	return err
}

// startRun provides a writer, of a new file if the present one is large enough.
func (c *Compaction) startRun(ctx context.Context) (err error) {
	directory := c.tree.directory
	if c.writer != nil && c.writer.ended.Total.ByteCount >= min(directory.options.PartitionBytes/4, maxSharedFileBytes) {
		err = c.finishFile()
	}
	if c.writer == nil {
		c.writer = directory.newRunWriter(ctx, c.purpose, c.collector.Timestamp)
	}
	return err
}

func (c *Compaction) finishFile() error {
	if c.writer == nil {
		return nil
	}
	runs, err := c.writer.finishRuns()
	c.writer, c.outputs = nil, append(c.outputs, runs...)
	return err
}

// HasTasks reports whether the compaction changes or inspects any partition. Call it after Write.
func (c *Compaction) HasTasks() bool { return len(c.tasks) > 0 }

// MeasureFiles returns the size of the new files, the inputs' share of their files, and
// the size of the files that Install would free, because no other run uses them.
func (c *Compaction) MeasureFiles() (writtenBytes, inputBytes, freedBytes int64) {
	replacedBytes := map[*file]int64{}
	for _, t := range c.tasks {
		inputBytes += t.inputs.countDiskBytes()
		for _, run := range t.inputs {
			replacedBytes[run.file] += run.Summary.Total.ByteCount
		}
	}
	for f, byteCount := range replacedBytes {
		if byteCount >= f.liveBytes.Load() {
			freedBytes += f.diskBytes
		}
	}
	return c.outputs.countDiskBytes(), inputBytes, freedBytes
}

// Install applies the result of Write. Like Tree.Flush, it needs one caller at a time.
// It does not call commit if only estimates have changed, since those are not stored.
func (c *Compaction) Install(commit Commit) error {
	current := c.tree.version.partitions.addRuns(c.outputs)
	var next Partitions
	copiedCount, isChanged := 0, false
	for _, t := range c.tasks {
		parts, err := c.applyTask(t, current[t.partitionIndex])
		if err != nil {
			return err
		}
		next, copiedCount = append(append(next, current[copiedCount:t.partitionIndex]...), parts...), t.partitionIndex+1
		isChanged = isChanged || t.estimate == nil
	}
	if next = append(next, current[copiedCount:]...); !isChanged {
		c.tree.Replace(next)
		return nil
	}
	return c.tree.switchPartitions(next.joinSmallNeighbors(c.tree.directory.options.PartitionBytes/2), c.outputs.Retain(), 0, commit)
}

// applyTask returns what replaces p, which has the task's inputs, its outputs and the
// runs that were flushed meanwhile.
func (c *Compaction) applyTask(t task, p Partition) (parts Partitions, err error) {
	p.Runs = slices.DeleteFunc(slices.Clone(p.Runs), func(run *Run) bool { return slices.Contains(t.inputs, run) })
	if t.estimate != nil || c.pruner != nil {
		p.estimate = t.estimate
	}
	rest := Partitions{p}
	for _, boundary := range t.boundaries {
		var below Partitions
		if below, rest, err = rest.Split(boundary); err != nil {
			return nil, err
		}
		parts = append(parts, below...)
	}
	switch parts = append(parts, rest...); {
	case len(t.inputs) > 0 && c.collector.Filter != nil:
		for index := range parts {
			outputs := slices.DeleteFunc(slices.Clone(parts[index].Runs), func(run *Run) bool { return !slices.Contains(c.outputs, run) })
			parts[index].estimate = &garbageEstimate{timestamp: c.collector.Timestamp, progress: outputs.measureProgress(c.collector.Timestamp)}
		}
	case len(t.boundaries) > 0 && len(parts) == 1:
		parts[0].unsplittableBytes = p.Runs.summarize().Total.ByteCount
	}
	return parts, nil
}

// Close releases the runs.
func (c *Compaction) Close() {
	if c.writer != nil {
		c.writer.Abort()
	}
	c.version.release()
	c.outputs.Release()
}
