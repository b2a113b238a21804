package lsm

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/memtable"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// View is the content of a tree at one moment. It must be closed.
type View struct {
	Schema *kv.Schema
	// Partitions is the part that is on disk.
	Partitions Partitions
	// OnVisit, if not nil, gets each entry of Visit before the visitor does.
	OnVisit func(key, value []byte)
	// SkippedDigest, if not nil, gets the duplicates that Visit skips.
	SkippedDigest *kv.Digest
	// LocalIndexes, if not nil, keeps the reads of the view out of the index cache.
	LocalIndexes *table.LocalIndexes
	// Memory, if not nil, is charged for large buffers. All iterators are then on one goroutine.
	Memory *memory.Account

	memtables []*memtable.Table
	version   *version
}

// Close releases the view, after its iterators have been closed.
func (v *View) Close() { v.version.release() }

// Visitor receives entries in ascending key order, until it fails. Its arguments
// are valid only during the call.
type Visitor func(key, value []byte) error

// Visit passes the selected entries to visit. It returns the error of a failed
// read in preference to that of visit.
func (v *View) Visit(options IteratorOptions, visit Visitor) (err error) {
	it := v.NewIterator(options)
	for isValid := it.Seek(nil); isValid && err == nil; isValid = it.Next() {
		err = v.VisitEntry(it, visit)
	}
	if readError := v.EndVisit(it); readError != nil {
		return readError
	}
	return err
}

// VisitEntry is one step of Visit, for the current entry of an iterator of v.
func (v *View) VisitEntry(it *Iterator, visit Visitor) error {
	key, value := it.GetKey(), it.GetValue()
	if v.OnVisit != nil {
		v.OnVisit(key, value)
	}
	return visit(key, value)
}

// EndVisit closes the iterator of VisitEntry.
func (v *View) EndVisit(it *Iterator) error {
	if v.SkippedDigest != nil {
		*v.SkippedDigest += it.merger.SkippedDigest
	}
	return it.Close()
}

// NewRunView returns the keys of runs in span. It uses their references, and is not closed.
func NewRunView(schema *kv.Schema, runs table.Runs, span kv.Span, localIndexes *table.LocalIndexes) *View {
	var inside table.Runs
	for _, run := range runs {
		if lower, upper := kv.GetMaxKey(run.Lower, span.Lower), kv.GetMinKey(run.Upper, span.Upper); bytes.Compare(lower, upper) < 0 {
			inside = append(inside, &table.Run{RunDescriptor: table.RunDescriptor{Lower: lower, Upper: upper}, File: run.File})
		}
	}
	return &View{Schema: schema, Partitions: Partitions{{Runs: inside}}, LocalIndexes: localIndexes}
}

// VisitUnflushed passes the entries that are not in v.Partitions to visit.
func (v *View) VisitUnflushed(visit Visitor) error {
	return (&View{Schema: v.Schema, memtables: v.memtables}).Visit(IteratorOptions{}, visit)
}
