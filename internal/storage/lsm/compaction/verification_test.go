package compaction_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/test/lsmtest"
)

// flipFirstValue returns a visitor that changes one bit in the memory of a value, as faulty RAM does.
func flipFirstValue(visit lsm.Visitor) lsm.Visitor {
	isFlipped := false
	return func(key, value []byte) error {
		if len(value) > 0 && !isFlipped {
			value[0], isFlipped = value[0]^1, true
		}
		return visit(key, value)
	}
}

func TestFlushOfDamagedMemtableFails(t *testing.T) {
	t.Parallel()
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	tree := f.Directory.NewTree(nil)
	lsmtest.AddKeys(tree, lsmtest.ListNumberedKeys(100, 1)...)
	view := tree.OpenView()
	defer view.Close()
	require.NoError(t, view.VisitUnflushed(flipFirstValue(func(_, _ []byte) error { return nil })))
	require.ErrorIs(t, tree.Flush(t.Context(), tree.Freeze(), lsmtest.LowestKey, lsmtest.HighestKey, lsmtest.CommitNothing), table.ErrWrongContent)
	require.Empty(t, f.ListFiles())
}

func TestCompactionThatChangesOrLosesEntriesFails(t *testing.T) {
	t.Parallel()
	for name, filter := range map[string]compaction.Filter{
		"changed value": func(view *lsm.View, emit lsm.Visitor) error { return compaction.KeepAll(view, flipFirstValue(emit)) },
		"unread input": func(view *lsm.View, emit lsm.Visitor) error {
			return view.Visit(lsm.IteratorOptions{Upper: []byte("0099")}, emit)
		},
	} {
		f := lsmtest.OpenFixture(t, vfs.NewMem())
		tree := f.Directory.NewTree(nil)
		lsmtest.AddKeys(tree, lsmtest.ListNumberedKeys(100, 1)...)
		f.FlushTree(tree)
		files := f.ListFiles()
		planned := compaction.PlanCollection(tree, compaction.Collector{Timestamp: 1, Filter: filter}, lsmtest.LowestKey)
		_, err := planned.Write(t.Context())
		planned.Close()
		require.ErrorIs(t, err, table.ErrWrongContent, name)
		require.Equal(t, files, f.ListFiles(), name)
	}
}
