package mvcc

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
)

// A pruning rewrites only some files, so a hidden version can outlast the one that hid it.
func TestPruningChangesNoAnswerAndNoChecksum(t *testing.T) {
	t.Parallel()
	var droppedCount int64
	rapid.Check(t, func(t *rapid.T) {
		pruned, unpruned, safePoint := newModelledEngine(t), newModelledEngine(t), uint64(0)
		for step := range rapid.IntRange(1, 60).Draw(t, "step count") {
			action := rapid.SampledFrom([]string{"set", "patch", "patch", "patch", "delete", "copy", "add", "subtract", "flush", "prune"}).Draw(t, "action")
			if action == "flush" || action == "prune" {
				pruned.flush()
			}
			if action == "prune" {
				safePoint = pruned.lastTimestamp - rapid.Uint64Range(0, pruned.lastTimestamp-safePoint).Draw(t, "safe point lag")
				planned := compaction.PlanPruning(pruned.tree, NewCollector(safePoint), nil)
				count, err := planned.Write(context.Background())
				if errors.Is(err, diskspace.ErrNoSpace) {
					// The bare error reports that no file has garbage to prune. A rejected write wraps it.
					require.Same(t, diskspace.ErrNoSpace, err)
					require.Zero(t, count)
				} else {
					require.NoError(t, err)
					require.NoError(t, planned.Install(commitNothing))
				}
				planned.Close()
				droppedCount += count
			}
			pruned.applyAction(action, step)
			unpruned.applyAction(action, step)
			pruned.requireModelAt(safePoint)
			pruned.requireModelAt(pruned.lastTimestamp)
			require.Equal(t, unpruned.listKeptEntries(safePoint), pruned.listKeptEntries(safePoint))
		}
	})
	require.Positive(t, droppedCount)
}
