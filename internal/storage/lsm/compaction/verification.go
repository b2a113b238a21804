package compaction

import (
	"context"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// GarbageDigest tells, independently of a Filter, how the entries of whole rows differ from what reads
// at or above a timestamp find in them.
type GarbageDigest interface {
	// AddEntry takes the entries in key order.
	AddEntry(key, value []byte)
	// Finish returns the digest of those entries minus a digest of the results of all such reads.
	Finish() kv.Digest
}

// runCheckedFilter runs c.Filter. It adds to removed what the digests of the input and of the output
// differ by if no read can tell them apart.
func (c *Collector) runCheckedFilter(view *lsm.View, removed *kv.Digest, emit lsm.Visitor) error {
	if c.NewGarbageDigest == nil {
		return c.Filter(view, emit)
	}
	input, output := c.NewGarbageDigest(c.Timestamp), c.NewGarbageDigest(c.Timestamp)
	view.OnVisit = input.AddEntry
	err := c.Filter(view, func(key, value []byte) error {
		output.AddEntry(key, value)
		return emit(key, value)
	})
	*removed += input.Finish() - output.Finish()
	return err
}

// checkOutputs fails with table.ErrWrongContent unless the new files decode to the entries that
// the inputs had when they were written, apart from garbage.
func (c *Compaction) checkOutputs(ctx context.Context) error {
	var expected kv.Digest
	for _, t := range c.tasks {
		digest, err := t.inputs.LoadDigest(ctx)
		if err != nil {
			return err
		}
		expected += digest - t.removed
	}
	return c.outputs.CheckDigest(ctx, expected)
}
