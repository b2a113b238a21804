// Package compaction plans and writes the changes of a tree's partitions:
//
//   - A merge combines runs, and keeps every entry.
//   - A collection rewrites whole partitions without their garbage.
//   - A pruning rewrites single files without part of their garbage, on a nearly full disk.
//   - A split divides large partitions, and writes no file.
//   - An estimation samples the garbage of partitions, and may run beside any of those.
//
// Its user decides when each is due.
package compaction

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// A compaction's runs share a file until it has maxSharedFileBytes, or a quarter of a
// partition. A larger run has its own, which is deleted as soon as the run is replaced.
const maxSharedFileBytes = 8 << 20

// maxSplitPartCount bounds the samples that a split keeps in memory. A later one splits
// the parts again.
const maxSplitPartCount = 1024

// A collection cuts a tree into at least minPartitionCount partitions, if they then have about
// MaxBatchBytes. The output of a later collection thus adds little to the tree's size on disk.
const minPartitionCount = 8

// Compaction changes some partitions of a tree. Call Write, Install and Close. Between
// its planning and its installation, only flushes and estimations may change the tree's partitions.
type Compaction struct {
	tree *lsm.Tree
	// view has the partitions as they were planned.
	view         *lsm.View
	localIndexes *table.LocalIndexes
	maxRunCount  int
	priority     diskspace.Priority
	// collector has no filter in a merge or a pruning.
	collector Collector
	// pruner is nil except in a pruning.
	pruner *pruner
	// tasks are in key order.
	tasks []task

	// writer is nil unless Write has unfinished files.
	writer  *table.RunWriter
	outputs table.Runs
}

// task is the work on one partition. One without inputs is a split.
type task struct {
	partitionIndex int
	inputs         table.Runs

	// boundaries are the ascending keys at which the partition is to be split.
	boundaries [][]byte
	// removed is the expected digest of the inputs minus that of the outputs.
	removed kv.Digest
}

// KeepAll is the Filter of a merge.
func KeepAll(view *lsm.View, emit lsm.Visitor) error { return view.Visit(lsm.IteratorOptions{}, emit) }

// Write does all reading and writing, during which the tree may be flushed. It returns
// how many keys fewer than the inputs the new runs have.
func (c *Compaction) Write(ctx context.Context) (droppedCount int64, err error) {
	if c.pruner != nil {
		if c.tasks, err = c.pruner.selectTasks(ctx); err != nil {
			return 0, err
		}
	}
	c.writer = c.tree.Directory.NewRunWriter(ctx, table.WritePolicy{Priority: c.priority, IsThrottled: true}, c.collector.Timestamp)
	for index := range c.tasks {
		t := &c.tasks[index]
		if len(t.inputs) == 0 {
			err = c.findSplitBoundaries(t)
		} else {
			err = c.rewriteInputs(t)
		}
		if err != nil {
			return 0, err
		}
		droppedCount += t.inputs.Summarize().Total.KeyCount
	}
	c.outputs, err = c.writer.FinishRuns()
	if c.writer = nil; err != nil {
		return 0, err
	}
	return droppedCount - c.outputs.Summarize().Total.KeyCount, c.checkOutputs(ctx)
}

func (c *Compaction) findSplitBoundaries(t *task) error {
	options, p := &c.tree.Directory.Options, &c.view.Partitions[t.partitionIndex]
	// A sample covers a block, so no part is smaller than that.
	partCount := min(int(p.Runs.Summarize().Total.ByteCount/max(options.PartitionBytes, int64(options.BlockBytes))), maxSplitPartCount)
	partCount = max(partCount, 2)
	spans, err := p.Runs.SampleRows(&options.Schema, partCount*table.SamplesPerPart, c.localIndexes)
	for index := table.SamplesPerPart; index < len(spans); index += table.SamplesPerPart {
		t.boundaries = append(t.boundaries, bytes.Clone(spans[index].Lower))
	}
	return err
}

func (c *Compaction) rewriteInputs(t *task) error {
	span := t.inputs.GetSpan()
	view := lsm.NewRunView(&c.tree.Directory.Options.Schema, t.inputs, span, c.localIndexes)
	view.SkippedDigest = &t.removed
	if err := c.startRun(); err != nil {
		return err
	}
	if c.collector.Filter != nil {
		return c.collectView(t, view, span)
	}
	filter, runCount := Filter(KeepAll), len(c.writer.Descriptors)
	if c.pruner != nil {
		filter = c.pruner.filterView
	}
	if err := filter(view, func(key, value []byte) error { return c.writer.Add(key, value) }); err != nil {
		return err
	}
	if c.writer.EndRun(span.Lower, span.Upper); len(c.writer.Descriptors) > runCount {
		c.writer.Descriptors[runCount].Summary.Uncollected = t.inputs.Summarize().Uncollected
	}
	return nil
}

// getPartitionBytes returns the size of the partitions that the compaction cuts or joins.
func (c *Compaction) getPartitionBytes() int64 {
	treeBytes := c.view.Partitions.ListRuns().Summarize().Total.ByteCount
	return min(max(treeBytes/minPartitionCount, MaxBatchBytes), c.tree.Directory.Options.PartitionBytes)
}

// collectView cuts its output into equal partitions of at most about getPartitionBytes.
func (c *Compaction) collectView(t *task, view *lsm.View, span kv.Span) error {
	options, liveBytes := &c.tree.Directory.Options, float64(t.inputs.Summarize().Total.ByteCount)
	if estimate := c.view.Partitions[t.partitionIndex].Estimate; estimate != nil {
		liveBytes *= 1 - estimate.ByteShare
	}
	partCount := max(int(math.Ceil(liveBytes/float64(c.getPartitionBytes()))), 1)
	partBytes := int(liveBytes) / partCount
	// lastRow is nil until the open run is full.
	var lastRow []byte
	var runBytes int
	err := c.collector.runCheckedFilter(view, &t.removed, func(key, value []byte) error {
		if lastRow != nil && !bytes.HasPrefix(key, lastRow) {
			boundary := bytes.Clone(key[:options.Schema.GetRowLength(key)])
			c.writer.EndRun(span.Lower, boundary)
			t.boundaries, span.Lower, lastRow, runBytes = append(t.boundaries, boundary), boundary, nil, 0
			if err := c.startRun(); err != nil {
				return err
			}
		}
		if runBytes += len(key) + len(value); runBytes >= partBytes && lastRow == nil && len(t.boundaries)+1 < partCount {
			lastRow = bytes.Clone(key[:options.Schema.GetRowLength(key)])
		}
		return c.writer.Add(key, value)
	})
	if err == nil {
		c.writer.EndRun(span.Lower, span.Upper)
	}
	return err
}

// startRun begins a new file if the current one is large enough.
func (c *Compaction) startRun() error {
	return c.writer.RotateFile(min(c.tree.Directory.Options.PartitionBytes/4, maxSharedFileBytes))
}

// measureInputs returns the inputs' share of their files, and the size of the files that Install
// would free, because no other run uses them.
func (c *Compaction) measureInputs() (inputBytes, freedBytes int64) {
	replacedBytes := map[*table.File]int64{}
	for _, t := range c.tasks {
		inputBytes += t.inputs.CountDiskBytes()
		for _, run := range t.inputs {
			replacedBytes[run.File] += run.Summary.Total.ByteCount
		}
	}
	for f, byteCount := range replacedBytes {
		if byteCount >= f.LiveBytes.Load() {
			freedBytes += f.DiskBytes
		}
	}
	return inputBytes, freedBytes
}

// Install applies the result of Write. Like lsm.Tree.Flush, it needs one caller at a time.
func (c *Compaction) Install(commit lsm.Commit) error {
	current := c.tree.GetPartitions().AddRuns(c.outputs)
	var next lsm.Partitions
	copiedCount := 0
	for _, t := range c.tasks {
		parts, err := c.applyTask(t, current[t.partitionIndex])
		if err != nil {
			return err
		}
		next, copiedCount = append(append(next, current[copiedCount:t.partitionIndex]...), parts...), t.partitionIndex+1
	}
	next = append(next, current[copiedCount:]...)
	return c.tree.Install(next.JoinSmallNeighbors(c.getPartitionBytes()/2), c.outputs.Retain(), commit)
}

// applyTask returns what replaces p, which has the task's inputs, its outputs and the
// runs that were flushed concurrently.
func (c *Compaction) applyTask(t task, p lsm.Partition) (parts lsm.Partitions, err error) {
	p.Runs = slices.DeleteFunc(slices.Clone(p.Runs), func(run *table.Run) bool { return slices.Contains(t.inputs, run) })
	if c.pruner != nil {
		p.Estimate = nil
	}
	rest := lsm.Partitions{p}
	for _, boundary := range t.boundaries {
		var below lsm.Partitions
		if below, rest, err = rest.Split(boundary); err != nil {
			return nil, err
		}
		parts = append(parts, below...)
	}
	switch parts = append(parts, rest...); {
	case len(t.inputs) > 0 && c.collector.Filter != nil:
		for index := range parts {
			outputs := slices.DeleteFunc(slices.Clone(parts[index].Runs), func(run *table.Run) bool { return !slices.Contains(c.outputs, run) })
			parts[index].Estimate = &lsm.GarbageEstimate{Timestamp: c.collector.Timestamp, Progress: measureProgress(outputs, c.collector.Timestamp)}
		}
	case len(t.boundaries) > 0 && len(parts) == 1:
		parts[0].UnsplittableBytes = p.Runs.Summarize().Total.ByteCount
	}
	return parts, nil
}

// Close releases the runs.
func (c *Compaction) Close() {
	if c.writer != nil {
		c.writer.Abort()
	}
	c.view.Close()
	c.outputs.Release()
}
