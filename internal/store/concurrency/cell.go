package concurrency

import (
	"hash/maphash"
	"iter"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/rowcodec"
)

// cellHash represents a cell in a leader's memory. The seed is secret and new in
// each process, so a collision is a 2^-64 accident, and its effect a unnecessary
// conflict.
type cellHash uint64

var cellSeed = maphash.MakeSeed()

func hashCell(row, column []byte) cellHash {
	return cellHash(maphash.Bytes(cellSeed, row) + 0x9e3779b97f4a7c15*maphash.Bytes(cellSeed, column))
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

func hashLockedCells(lock *mvcc.Lock) (cells lockedCells) {
	for row, mutations := range lock.Rows.All() {
		for offset := 0; offset < len(mutations); {
			mutation := rowcodec.Mutation{Operation: rowcodec.Operation(mutations[offset])}
			columnStart, columnEnd, _, end := mutations.LocateMutation(offset)
			if offset = end; mutation.Operation == rowcodec.OperationReadLock {
				cells.readCells = append(cells.readCells, hashCell(row, mutations[columnStart:columnEnd]))
			} else if mutation.WritesCell() {
				if cells.writtenCells == nil {
					cells.writtenCells = make([]cellHash, 0, lock.RowCount)
				}
				cells.writtenCells = append(cells.writtenCells, hashCell(row, mutations[columnStart:columnEnd]))
			}
		}
	}
	return cells
}
