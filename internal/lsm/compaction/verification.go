package compaction

import (
	"context"

	"github.com/cutwater/cutwater/internal/lsm/kv"
)

func (c *Compaction) addOutput(t *task, key, value []byte) error {
	t.balance.RecordOutput(key, value)
	return c.writer.Add(key, value)
}

// checkOutputs fails with table.ErrWrongContent unless the new files decode to the entries that
// the inputs had when they were written, apart from the changes of the filter.
func (c *Compaction) checkOutputs(ctx context.Context) error {
	var expected kv.Digest
	for _, t := range c.tasks {
		digest, err := t.inputs.LoadDigest(ctx)
		if err != nil {
			return err
		}
		expected += digest - t.balance.Removed
	}
	return c.outputs.CheckDigest(ctx, expected)
}
