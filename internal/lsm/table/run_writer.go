package table

import (
	"context"

	"github.com/cutwater/cutwater/internal/invariants"
	"github.com/cutwater/cutwater/internal/lsm/kv"
)

// RunWriter writes runs with ascending, disjoint bounds to one file.
type RunWriter struct {
	*Writer
	// Descriptors has the runs that EndRun has ended.
	Descriptors []RunDescriptor
	// Ended describes the entries of Descriptors.
	Ended kv.Summary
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

// FinishRuns makes the file durable, and returns the ended runs, which the caller must release.
// Their digests are of what it then reads from the file.
func (w *RunWriter) FinishRuns() (Runs, error) {
	wholeFile, err := w.Finish(nil, nil)
	if err != nil {
		return nil, err
	}
	defer wholeFile.Release()
	for index, descriptor := range w.Descriptors {
		if w.Descriptors[index].Digest, err = (&Run{descriptor, wholeFile[0].File}).readDigest(w.ctx); err != nil {
			return nil, err
		}
	}
	return w.directory.OpenRuns(w.Descriptors)
}
