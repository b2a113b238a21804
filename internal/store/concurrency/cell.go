package concurrency

import (
	"hash/maphash"
	"iter"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
)

// cellHash represents a cell in a leader's memory. The seed is secret and new in
// each process, so a collision is a 2^-64 accident, and its effect a unnecessary
// conflict.
type cellHash uint64

var cellSeed = maphash.MakeSeed()

func hashCell(row, column []byte) cellHash {
	var columnHash uint64
	if len(column) == 1 {
		columnHash = uint64(column[0])
	} else {
		columnHash = maphash.Bytes(cellSeed, column)
	}
	return cellHash(maphash.Bytes(cellSeed, row) + 0x9e3779b97f4a7c15*columnHash)
}

// asReadLock returns the entry of the commit cache that represents the cell's read locks.
func (c cellHash) asReadLock() cellHash { return ^c }

// lockedCells has the cells that a lock holds exclusively, and those that it shares
// with other readers.
type lockedCells struct{ writtenCells, readCells []cellHash }

// listLockedCells yields the mutations of lockedCells with their rows. A row is valid
// only until the next.
func listLockedCells(lock *mvcc.Lock) iter.Seq2[[]byte, rowcodec.Mutation] {
	return func(yield func([]byte, rowcodec.Mutation) bool) {
		for row, mutations := range lock.Rows.All() {
			for mutation := range mutations.All() {
				if (mutation.WritesCell() || mutation.Operation == rowcodec.OperationReadLock) && !yield(row, mutation) {
					return
				}
			}
		}
	}
}

// CellHasher collects the cells of a lock, one row at a time.
type CellHasher struct{ cells lockedCells }

// NewCellHasher returns a hasher for the rows of batch.
func NewCellHasher(batch rowcodec.Batch) CellHasher {
	const usualCellBytes = 96
	return CellHasher{lockedCells{writtenCells: make([]cellHash, 0, len(batch)/usualCellBytes)}}
}

// AddRow takes the next row of the batch.
func (h *CellHasher) AddRow(row []byte, mutations rowcodec.Mutations) {
	for offset := 0; offset < len(mutations); {
		mutation := rowcodec.Mutation{Operation: rowcodec.Operation(mutations[offset])}
		columnStart, columnEnd, _, end := mutations.LocateMutation(offset)
		if offset = end; mutation.Operation == rowcodec.OperationReadLock {
			h.cells.readCells = append(h.cells.readCells, hashCell(row, mutations[columnStart:columnEnd]))
		} else if mutation.WritesCell() {
			h.cells.writtenCells = append(h.cells.writtenCells, hashCell(row, mutations[columnStart:columnEnd]))
		}
	}
}

func hashLockedCells(lock *mvcc.Lock) lockedCells {
	hasher := CellHasher{lockedCells{writtenCells: make([]cellHash, 0, lock.RowCount)}}
	for row, mutations := range lock.Rows.All() {
		hasher.AddRow(row, mutations)
	}
	return hasher.cells
}
