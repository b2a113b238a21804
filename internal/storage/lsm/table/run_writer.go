package table

import (
	"context"
	"slices"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// RunWriter writes runs with ascending, disjoint bounds to one or more files. Call FinishRuns or Abort.
type RunWriter struct {
	*Writer
	// Descriptors has the runs that EndRun has ended in the open file.
	Descriptors []RunDescriptor
	// Ended describes the entries of Descriptors.
	Ended kv.Summary
	// finished has the runs of the earlier files.
	finished Runs
}

// NewRunWriter is CreateFile for several runs.
func (d *Directory) NewRunWriter(ctx context.Context, policy WritePolicy, collectedTimestamp uint64) *RunWriter {
	writer := d.CreateFile(ctx, collectedTimestamp)
	writer.policy = policy
	return &RunWriter{Writer: writer}
}

// EndRun makes the entries since the last call, if any, a run with the bounds [lower, upper).
func (w *RunWriter) EndRun(lower, upper []byte) {
	written := kv.Summary{Total: w.summary.Total.Add(w.usage), Uncollected: w.summary.Uncollected}
	if added := written.Subtract(w.Ended); added.Total.KeyCount > 0 {
		if invariants.Enabled {
			w.checkRunBounds(lower, upper)
		}
		w.Descriptors, w.Ended = append(w.Descriptors, RunDescriptor{w.number, lower, upper, added, 0}), written
	}
}

// RotateFile follows EndRun. It starts a new file if the runs of the open one have minBytes before compression.
// On a disk with few inodes it never does, so that a flush or a compaction needs only one.
func (w *RunWriter) RotateFile(minBytes int64) error {
	if w.Ended.Total.ByteCount < minBytes || w.directory.Options.Disk.HasFewInodes() {
		return nil
	}
	finished, err := w.FinishRuns()
	*w = *w.directory.NewRunWriter(w.ctx, w.policy, w.collectedTimestamp)
	w.finished = finished
	return err
}

// Abort discards all files.
func (w *RunWriter) Abort() {
	w.Writer.Abort()
	w.finished.Release()
	w.finished = nil
}

// FinishRuns makes the files durable, and returns the ended runs, which the caller must release.
// If it fails, it discards all files.
func (w *RunWriter) FinishRuns() (Runs, error) {
	last, err := w.finishFile()
	runs := slices.Concat(w.finished, last)
	if w.finished = nil; err != nil {
		runs.Release()
		return nil, err
	}
	return runs, nil
}

// finishFile returns the runs of the open file. Their digests are of what it reads from that.
func (w *RunWriter) finishFile() (Runs, error) {
	wholeFile, err := w.Finish(nil, nil)
	if err != nil {
		return nil, err
	}
	defer wholeFile.Release()
	for index, descriptor := range w.Descriptors {
		run := &Run{descriptor, wholeFile[0].File}
		if w.Descriptors[index].Digest, err = run.readDigest(w.ctx, w.yieldCPU); err != nil {
			return nil, err
		}
	}
	return w.directory.OpenRuns(w.Descriptors)
}
