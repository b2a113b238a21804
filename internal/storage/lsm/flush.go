package lsm

import (
	"bytes"
	"cmp"
	"context"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// A large flush writes up to maxFlushFileCount files, which end at partition boundaries. The collection
// of a few partitions then frees one, instead of leaving dead ranges until all have been collected.
const (
	maxFlushFileCount = 8
	minFlushFileBytes = 4 << 20
)

// HasFlushed reports whether the entries up to mark are on disk.
func (t *Tree) HasFlushed(mark Mark) bool { return int(mark) <= t.flushedCount }

// Flush writes the entries up to mark, for which HasFlushed must be false, to disk.
// The tree's keys are within [lower, upper).
func (t *Tree) Flush(ctx context.Context, mark Mark, lower, upper []byte, commit Commit) error {
	flushed, err := t.WriteFlush(ctx, mark, lower, upper, nil)
	if err != nil {
		return err
	}
	return t.InstallFlush(mark, flushed, commit)
}

// WriteFlush is the first half of Flush, and does not change the tree. It fails with
// table.ErrWrongContent unless the file decodes to the entries that were added.
// While the CPU is saturated, it pauses if mayPause, which may be nil, allows that at its progress from 0 to 1.
func (t *Tree) WriteFlush(
	ctx context.Context, mark Mark, lower, upper []byte, mayPause func(progress float64) bool,
) (_ table.Runs, err error) {
	var writtenKeyCount, totalKeyCount int64
	frozen, policy := t.getFrozenView(mark), table.FlushPolicy
	if mayPause != nil {
		policy.MayPause = func() bool { return mayPause(float64(writtenKeyCount) / float64(totalKeyCount)) }
	}
	writer, it := t.Directory.NewFlushWriter(ctx, policy, t.GetPartitions(), lower), frozen.NewIterator(IteratorOptions{})
	for _, unflushed := range frozen.memtables {
		writer.expectedBytes += unflushed.Summary.Total.ByteCount
		totalKeyCount += unflushed.Summary.Total.KeyCount
	}
	for isValid := it.Seek(nil); isValid && err == nil; isValid = it.Next() {
		err = writer.AddEntry(it.GetKey(), it.GetValue())
		writtenKeyCount++
	}
	expected := t.GetFrozenDigest(mark) - it.merger.SkippedDigest
	if err = cmp.Or(err, it.Close()); err != nil {
		writer.Abort()
		return nil, err
	}
	flushed, err := writer.FinishFlush(upper)
	if err != nil {
		return nil, err
	}
	if err := flushed.CheckDigest(ctx, expected); err != nil {
		flushed.Release()
		return nil, err
	}
	return flushed, nil
}

// GetFrozenDigest covers the unflushed entries up to mark, each as often as it was added.
func (t *Tree) GetFrozenDigest(mark Mark) (digest kv.Digest) {
	for _, frozen := range t.getFrozenView(mark).memtables {
		digest += frozen.Digest
	}
	return digest
}

// getFrozenView returns the unflushed entries up to mark. It is not closed.
func (t *Tree) getFrozenView(mark Mark) *View {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &View{Schema: &t.Directory.Options.Schema, memtables: t.memtables[:int(mark)-t.flushedCount]}
}

// InstallFlush replaces the memtables up to mark by flushed, whose references it takes over. Those
// runs must have the same entries.
func (t *Tree) InstallFlush(mark Mark, flushed table.Runs, commit Commit) error {
	if invariants.Enabled {
		t.checkFlush(mark, flushed)
	}
	parts, err := t.GetPartitions().CutRuns(flushed)
	if err != nil {
		flushed.Release()
		return err
	}
	return t.switchPartitions(t.GetPartitions().AddRuns(parts), flushed, int(mark)-t.flushedCount, commit)
}

// FlushWriter writes the entries of a memtable to a few files, however many partitions they
// span. Each partition that has some of them gets its range of one file as a run.
type FlushWriter struct {
	*table.RunWriter
	Partitions Partitions
	// lower is the start of the open run, and partitionUpper the end of its partition.
	lower, partitionUpper []byte
	// expectedBytes is the size of all entries, if that is known.
	expectedBytes int64
}

// NewFlushWriter returns a writer for keys from lower on, in a tree that has partitions.
func (d *Directory) NewFlushWriter(ctx context.Context, policy table.WritePolicy, partitions Partitions, lower []byte) *FlushWriter {
	return &FlushWriter{d.NewRunWriter(ctx, policy, 0), partitions, lower, partitions.getUpper(0), 0}
}

// AddEntry appends an entry whose key is above all earlier ones.
func (w *FlushWriter) AddEntry(key, value []byte) error {
	if w.partitionUpper != nil && bytes.Compare(key, w.partitionUpper) >= 0 {
		w.EndRun(w.lower, w.partitionUpper)
		if err := w.RotateFile(max(w.expectedBytes/maxFlushFileCount, minFlushFileBytes)); err != nil {
			return err
		}
		index := w.Partitions.FindPartition(key)
		w.lower, w.partitionUpper = w.Partitions[index].Lower, w.Partitions.getUpper(index)
	}
	return w.Add(key, value)
}

// FinishFlush is FinishRuns for a tree that ends at upper.
func (w *FlushWriter) FinishFlush(upper []byte) (table.Runs, error) {
	if w.partitionUpper != nil {
		upper = w.partitionUpper
	}
	w.EndRun(w.lower, upper)
	return w.FinishRuns()
}
