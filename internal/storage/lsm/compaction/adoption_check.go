package compaction

import (
	"context"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// Change is the effect of a merge or a collection on the keys of Span, as its builder has checked it.
type Change struct {
	kv.Span
	// Removed is the digest of the input minus that of the output.
	Removed kv.Digest
	// Timestamp is that of the Collector, or zero for a merge.
	Timestamp uint64
}

// ListChanges returns the effects of Write on the entries. It omits those of a pruning, whose
// decisions only Adoption.Check examines.
func (c *Compaction) ListChanges() (changes []Change) {
	for _, t := range c.tasks {
		if t.removed != 0 && c.pruner == nil {
			changes = append(changes, Change{t.inputs.GetSpan(), t.removed, c.collector.Timestamp})
		}
	}
	return changes
}

// CheckOptions tell how Adoption.Check compares runs.
type CheckOptions struct {
	// Changes are the last ones of the manifest's tree that this tree is not known to have, the oldest first.
	Changes []Change
	// Filter has one result for all trees with the same entries apart from garbage.
	Filter Filter
	// Timestamp is the greatest at which this tree may be collected.
	Timestamp uint64
	// IsExhaustive has all entries compared, whatever the digests show.
	IsExhaustive bool
}

// Check takes the partitions of Needed, which the caller retains until Close. It fails with
// table.ErrWrongContent if they differ from the runs that they are to replace.
//
// If the digests show that they were built from the entries of those runs, at a valid timestamp, their
// builder has checked each decision of its filter. Otherwise Check compares all entries.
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
	if len(inputs)+len(outputs) == 0 {
		return nil
	}
	if !options.IsExhaustive {
		retained := slices.DeleteFunc(slices.Clone(oldRuns), func(run *table.Run) bool { return slices.Contains(inputs, run) })
		if isDerived, err := a.isDerived(ctx, inputs, outputs, options.selectValidChanges(retained)); err != nil || isDerived {
			return err
		}
	}
	var digests [2]kv.Digest
	for index, runs := range []table.Runs{oldRuns, newRuns} {
		err := options.Filter(lsm.NewRunView(a.view.Schema, runs, a.span, table.NewLocalIndexes()), func(key, value []byte) error {
			digests[index].AddEntry(key, value)
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	if digests[0] != digests[1] {
		return fmt.Errorf("%w: its live keys in [%q, %q) differ from those that it is to replace", table.ErrWrongContent, a.span.Lower, a.span.Upper)
	}
	return nil
}

// selectValidChanges omits the collections whose timestamp is too great for this tree, or for one of
// retained, which are the runs that they have not read.
func (o *CheckOptions) selectValidChanges(retained table.Runs) []Change {
	return slices.DeleteFunc(slices.Clone(o.Changes), func(change Change) bool {
		return change.Timestamp > o.Timestamp || slices.ContainsFunc(retained, func(run *table.Run) bool {
			return change.Overlaps(kv.Span{Lower: run.Lower, Upper: run.Upper}) && change.Timestamp > run.File.PrecedingSafePoint.Load()
		})
	})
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
		if actual != expected && change.Overlaps(a.span) {
			actual, a.Changes = actual+change.Removed, append(a.Changes, change)
		}
	}
	if slices.Reverse(a.Changes); actual != expected {
		a.Changes = nil
	}
	return actual == expected, err
}
