package lsm

import (
	"bytes"
	"context"

	"github.com/cutwater/cutwater/internal/diskspace"
)

// runWriter writes runs with ascending, disjoint bounds to one file.
type runWriter struct {
	*FileWriter
	descriptors []RunDescriptor
	// ended describes the entries of descriptors.
	ended Summary
}

func (d *Directory) newRunWriter(ctx context.Context, purpose diskspace.Purpose, collectedTimestamp uint64) *runWriter {
	writer := d.CreateFile(ctx, collectedTimestamp)
	writer.purpose = purpose
	return &runWriter{FileWriter: writer}
}

// endRun makes the entries since the last call, if any, a run with the bounds [lower, upper).
func (w *runWriter) endRun(lower, upper []byte) {
	written := Summary{w.summary.Total.Add(w.usage), w.summary.Uncollected}
	if added := written.subtract(w.ended); added.Total.KeyCount > 0 {
		w.descriptors, w.ended = append(w.descriptors, RunDescriptor{w.number, lower, upper, added}), written
	}
}

// finishRuns makes the file durable, and returns the ended runs, which the caller must release.
func (w *runWriter) finishRuns() (Runs, error) {
	wholeFile, err := w.Finish(nil, nil)
	if err != nil {
		return nil, err
	}
	defer wholeFile.Release()
	return w.directory.OpenRuns(w.descriptors)
}

// flushWriter writes the entries of a memtable to one file, however many partitions they
// span. Each partition that has some of them gets its range of that file as a run.
type flushWriter struct {
	*runWriter
	partitions Partitions
	// lower is the start of the open run, and partitionUpper the end of its partition.
	lower, partitionUpper []byte
}

func (d *Directory) newFlushWriter(ctx context.Context, purpose diskspace.Purpose, partitions Partitions, lower []byte) *flushWriter {
	return &flushWriter{d.newRunWriter(ctx, purpose, 0), partitions, lower, partitions.getUpper(0)}
}

func (w *flushWriter) addEntry(key, value []byte) error {
	if w.partitionUpper != nil && bytes.Compare(key, w.partitionUpper) >= 0 {
		w.endRun(w.lower, w.partitionUpper)
		index := w.partitions.findPartition(key)
		w.lower, w.partitionUpper = w.partitions[index].Lower, w.partitions.getUpper(index)
	}
	return w.Add(key, value)
}

// finishFlush is finishRuns for a tree that ends at upper.
func (w *flushWriter) finishFlush(upper []byte) (Runs, error) {
	if w.partitionUpper != nil {
		upper = w.partitionUpper
	}
	w.endRun(w.lower, upper)
	return w.finishRuns()
}
