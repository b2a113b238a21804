package client

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// Write is one committed version of a cell.
type Write struct {
	Value    []byte
	IsDelete bool
}

// Change is what the transactions of an interval did to one cell or counter.
type Change struct {
	Key
	// First and Last are the cell's oldest and newest versions in the interval, which
	// may be the same one. They are zero for a counter.
	First, Last Write
	// Delta is nil for a cell. For a counter it is the sum of the interval's deltas,
	// without trailing zeros, and never empty.
	Delta []int64
}

// ScanChanges yields the cells and counters of a range that were written after since
// and no later than the snapshot: by row, then cells before counters, then by column.
// Applied to the snapshot at since, they give this snapshot. rows.Limit and
// rows.StartColumn are ignored.
//
// It fails with ErrSnapshotTooOld once garbage collection has passed since, and ends
// after yielding an error. Its memory does not depend on the number of changes, whose
// values share blocks of memory: clone what is kept for long.
func (s *Snapshot) ScanChanges(ctx context.Context, rows Range, since Timestamp) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for page, err := range s.ScanChangePages(ctx, rows, since) {
			if err != nil {
				yield(Change{}, err)
				return
			}
			for row, change := range page.All() {
				if !yield(Change{Key: change.GetKey(row), First: change.First, Last: change.Last, Delta: slices.Clone(change.Delta)}, nil) {
					return
				}
			}
		}
	}
}

// ChangePage is some consecutive changes, not yet decoded. A row with more than a page
// of changes continues in the next one.
type ChangePage struct {
	table   string
	changes rowcodec.Batch
}

// ScanChangePages is ScanChanges in pages of up to about 512 KiB, which other goroutines
// can decode in parallel. Where one page ends and the next starts varies between calls.
func (s *Snapshot) ScanChangePages(ctx context.Context, rows Range, since Timestamp) iter.Seq2[ChangePage, error] {
	return func(yield func(ChangePage, error) bool) {
		start, end, err := rows.getSpan()
		switch {
		case err != nil:
		case uint(rows.ChangePartition.Index) >= uint(rows.ChangePartition.GetCount()):
			err = fmt.Errorf("ChangePartition.Index is %d, expected 0 to %d", rows.ChangePartition.Index, rows.ChangePartition.GetCount()-1)
		case since == 0:
			err = errZeroTimestamp
		case since > s.Timestamp():
			err = fmt.Errorf("%w: since %s is above the snapshot %s", ErrFutureTimestamp, since, s.Timestamp())
		default:
			request := &pb.ReadRequest{
				SinceTimestamp: uint64(since), Timestamp: uint64(s.Timestamp()), Column: []byte(rows.Column),
			}
			request.PartitionIndex, request.PartitionCount = uint32(rows.ChangePartition.Index), uint32(rows.ChangePartition.Count)
			err = s.visitChangePages(ctx, start, end, request, func(changes rowcodec.Batch) bool { return yield(ChangePage{rows.Table, changes}, nil) })
		}
		if err != nil {
			yield(ChangePage{}, convertError(err))
		}
	}
}

// All yields each change of the page with its row, and allocates nothing for it: the
// Change has no Row, and it, its Delta and the row are valid only until the next.
func (p ChangePage) All() iter.Seq2[[]byte, *Change] {
	return func(yield func([]byte, *Change) bool) {
		var delta rowcodec.Vector
		change := &Change{Key: Key{Table: p.table}}
		for rowKey, mutations := range p.changes.All() {
			row, hasChange := rowKey[len(p.table)+1:], false
			for mutation := range mutations.All() {
				write, isSameColumn := Write{Value: mutation.Value, IsDelete: mutation.Operation == rowcodec.OperationDelete}, change.Column == string(mutation.Column)
				if hasChange && isSameColumn && mutation.WritesCell() {
					change.Last = write
					continue
				}
				if hasChange && !yield(row, change) {
					return
				}
				hasChange = true
				if !isSameColumn {
					change.Column = string(mutation.Column)
				}
				if mutation.WritesCell() {
					change.First, change.Last, change.Delta = write, write, nil
				} else {
					delta = delta[:0].AddEncoded(mutation.Value)
					change.First, change.Last, change.Delta = Write{}, Write{}, delta
				}
			}
			if !yield(row, change) {
				return
			}
		}
	}
}

// GetKey returns the key of a change that ChangePage.All yielded with row.
func (c *Change) GetKey(row []byte) Key {
	return Key{Table: c.Table, Row: string(row), Column: c.Column}
}
