package concurrency

import (
	"bytes"
	"iter"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

// lockIndex finds a shard's locks by transaction and by cell. Counter deltas have
// no entry by cell, since they conflict with nothing.
type lockIndex struct {
	byTransaction map[uint64][]*Lock
	// byCell and unindexed have the exclusive locks, and readers the read locks.
	unindexed []*Lock
	byCell    cellTable[*Lock]
	readers   map[cellHash]map[*Lock]struct{}
}

// A large lock enters byCell only after maxScanCount lookups within the span of its rows, each of
// which scans its cells. A batch that meets no other is released without a cache miss for each cell.
const maxUnindexedLockCount, maxScanCount = 8, 16

func newLockIndex() lockIndex {
	return lockIndex{byTransaction: map[uint64][]*Lock{}, readers: map[cellHash]map[*Lock]struct{}{}}
}

func (x *lockIndex) add(held *Lock) {
	x.byTransaction[held.StartTimestamp] = append(x.byTransaction[held.StartTimestamp], held)
	if len(held.writtenCells) >= minUnindexedCellCount && len(x.unindexed) < maxUnindexedLockCount {
		x.unindexed = append(x.unindexed, held)
	} else {
		x.byCell.set(held.writtenCells, held)
	}
	for _, cell := range held.readCells {
		if x.readers[cell] == nil {
			x.readers[cell] = map[*Lock]struct{}{}
		}
		x.readers[cell][held] = struct{}{}
	}
}

func (x *lockIndex) remove(held *Lock) {
	others := slices.DeleteFunc(x.byTransaction[held.StartTimestamp], func(other *Lock) bool { return other == held })
	x.byTransaction[held.StartTimestamp] = others
	if len(others) == 0 {
		delete(x.byTransaction, held.StartTimestamp)
	}
	if index := slices.Index(x.unindexed, held); index >= 0 {
		x.unindexed = slices.Delete(x.unindexed, index, index+1)
	} else {
		x.byCell.remove(held.writtenCells)
	}
	for _, cell := range held.readCells {
		if delete(x.readers[cell], held); len(x.readers[cell]) == 0 {
			delete(x.readers, cell)
		}
	}
	held.signalSettled()
	close(held.released)
}

// indexCells makes sure that byCell has the cells of held, which is in the index.
func (x *lockIndex) indexCells(held *Lock) {
	if index := slices.Index(x.unindexed, held); index >= 0 {
		x.unindexed = slices.Delete(x.unindexed, index, index+1)
		x.byCell.set(held.writtenCells, held)
	}
}

// findWriter returns an exclusive lock of one of cells, which are in the rows [firstRow, lastRow], or nil.
func (x *lockIndex) findWriter(firstRow, lastRow []byte, cells ...cellHash) *Lock {
	for index := len(x.unindexed) - 1; index >= 0 && len(cells) > 0; index-- {
		held := x.unindexed[index]
		if bytes.Compare(held.FirstRow, lastRow) > 0 || bytes.Compare(held.LastRow, firstRow) < 0 {
			continue
		}
		if held.scanCount += len(cells); held.scanCount > maxScanCount {
			x.indexCells(held)
		} else if slices.ContainsFunc(cells, func(cell cellHash) bool { return slices.Contains(held.writtenCells, cell) }) {
			return held
		}
	}
	for index := 0; x.byCell.count > 0 && index < len(cells); index++ {
		if holder := x.byCell.get(cells[index]); holder != nil {
			return holder
		}
	}
	return nil
}

// findHolder returns a lock that excludes one of cells, whose rows are in span, or nil.
func (x *lockIndex) findHolder(span rowcodec.RowSpan, cells lockedCells) *Lock {
	for _, list := range [...][]cellHash{cells.writtenCells, cells.readCells} {
		if holder := x.findWriter(span.FirstRow, span.LastRow, list...); holder != nil {
			return holder
		}
	}
	for index := 0; len(x.readers) > 0 && index < len(cells.writtenCells); index++ {
		for holder := range x.readers[cells.writtenCells[index]] {
			return holder
		}
	}
	return nil
}

// isExcluded reports whether holder keeps another transaction from writing or
// read-locking cell.
func (x *lockIndex) isExcluded(cell cellHash, isWrite bool, holder *Lock) bool {
	x.indexCells(holder)
	_, isReader := x.readers[cell][holder]
	return x.byCell.get(cell) == holder || (isWrite && isReader)
}

// find returns the first lock of a transaction that matches, or nil.
func (x *lockIndex) find(startTimestamp uint64, matches func(*Lock) bool) *Lock {
	locks := x.byTransaction[startTimestamp]
	if index := slices.IndexFunc(locks, matches); index >= 0 {
		return locks[index]
	}
	return nil
}

func (x *lockIndex) listAll() iter.Seq[*Lock] {
	return func(yield func(*Lock) bool) {
		for _, locks := range x.byTransaction {
			for _, held := range locks {
				if !yield(held) {
					return
				}
			}
		}
	}
}
