package lsm

import (
	"context"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/memtable"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// BuildRuns is WriteFlush for entries that t does not have: addEntries passes them to Add of a
// temporary tree, in any order. Their keys are in span. It may run concurrently with any method of t.
func (t *Tree) BuildRuns(ctx context.Context, span kv.Span, addEntries func(*Tree)) (table.Runs, error) {
	view := t.OpenFlushedView()
	defer view.Close()
	temporary := &Tree{Directory: t.Directory, builder: memtable.Builder{Schema: view.Schema}, memtables: []*memtable.Table{{}}, version: view.version}
	defer temporary.setMemtables(nil)
	addEntries(temporary)
	temporary.Publish()
	return temporary.WriteFlush(ctx, temporary.Freeze(), span.Lower, span.Upper, nil)
}
