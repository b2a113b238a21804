package compaction

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/kv"
	"github.com/cutwater/cutwater/internal/lsm/table"
)

// An adoption compares a sample with one seek for each checkedBytesPerSeek of the replaced runs.
const checkedBytesPerSeek = 4 << 20

// Change is the effect of a compaction on the keys of Span.
type Change struct {
	kv.Span
	// Removed is as in kv.Balance.
	Removed kv.Digest
}

// ListChanges returns the effects of Write on the entries.
func (c *Compaction) ListChanges() (changes []Change) {
	for _, t := range c.tasks {
		if t.balance.Removed != 0 {
			changes = append(changes, Change{t.inputs.GetSpan(), t.balance.Removed})
		}
	}
	return changes
}

// CheckOptions tell how Adoption.Check compares runs.
type CheckOptions struct {
	// Changes are the last ones of the manifest's tree, the oldest first.
	Changes []Change
	// Filter has one result for all trees with the same entries apart from garbage.
	Filter Filter
	// IsExhaustive rules out a comparison of only a sample.
	IsExhaustive bool
}

// Check takes the partitions of Needed, which the caller retains until Close. It fails with
// table.ErrWrongContent if they differ from the runs that they are to replace.
//
// If the digests show that they were built from the entries of those runs, their builder has checked
// all but the decisions of its filter, and Check compares a sample. Otherwise it compares all entries.
func (a *Adoption) Check(ctx context.Context, adopted lsm.Partitions, options CheckOptions) error {
	below, rest, err := a.view.Partitions.Split(a.span.Lower)
	if err != nil {
		return err
	}
	replaced, above, err := rest.Split(a.span.Upper)
	if err != nil {
		return err
	}
	a.next = below.Join(a.span.Lower, adopted).Join(a.span.Upper, above)
	oldRuns, newRuns := replaced.ListRuns(), adopted.ListRuns()
	inputs, outputs := removeCommonFiles(oldRuns, newRuns)
	isDerived, err := a.isDerived(ctx, inputs, outputs, options.Changes)
	if err != nil || len(inputs)+len(outputs) == 0 {
		return err
	}
	spans, localIndexes := []table.Sample{{Span: a.span}}, table.NewLocalIndexes()
	if inputBytes := inputs.Summarize().Total.ByteCount; isDerived && !options.IsExhaustive && inputBytes > int64(a.tree.Directory.Options.SectionBytes) {
		sampleCount := min(max(int(inputBytes/checkedBytesPerSeek)/len(oldRuns), minSampleCount), maxSampleCount)
		if spans, err = inputs.SampleRows(a.view.Schema, sampleCount, localIndexes); err != nil {
			return err
		}
	}
	for _, span := range spans {
		var digests [2]kv.Digest
		for index, runs := range []table.Runs{oldRuns, newRuns} {
			err := options.Filter(lsm.NewRunView(a.view.Schema, runs, span.Span, localIndexes), func(key, value []byte) error {
				digests[index].AddEntry(key, value)
				return ctx.Err()
			})
			if err != nil {
				return err
			}
		}
		if digests[0] != digests[1] {
			return fmt.Errorf("%w: its live keys in [%q, %q) differ from those that it is to replace", table.ErrWrongContent, span.Lower, span.Upper)
		}
	}
	return nil
}

// removeCommonFiles omits the files of which both lists use equally much, however their runs are cut.
func removeCommonFiles(first, second table.Runs) (onlyFirst, onlySecond table.Runs) {
	differences := map[table.FileID]kv.Usage{}
	for _, run := range first {
		id := run.File.GetContent().ID
		differences[id] = differences[id].Add(run.Summary.Total)
	}
	for _, run := range second {
		id := run.File.GetContent().ID
		differences[id] = differences[id].Subtract(run.Summary.Total)
	}
	isCommon := func(run *table.Run) bool { return differences[run.File.GetContent().ID] == kv.Usage{} }
	return slices.DeleteFunc(slices.Clone(first), isCommon), slices.DeleteFunc(slices.Clone(second), isCommon)
}

// isDerived reports whether the last few changes in the span lead from the digest of inputs to that of outputs.
func (a *Adoption) isDerived(ctx context.Context, inputs, outputs table.Runs, changes []Change) (bool, error) {
	expected, err := inputs.LoadDigest(ctx)
	if err != nil {
		return false, err
	}
	actual, err := outputs.LoadDigest(ctx)
	for _, change := range slices.Backward(changes) {
		if actual != expected && bytes.Compare(change.Lower, a.span.Upper) < 0 && bytes.Compare(a.span.Lower, change.Upper) < 0 {
			actual += change.Removed
		}
	}
	return actual == expected, err
}
