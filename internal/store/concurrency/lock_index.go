package concurrency

import (
	"iter"
	"slices"
)

// lockIndex finds a shard's locks by transaction and by cell. Counter deltas have
// no entry by cell, since they conflict with nothing.
type lockIndex struct {
	byTransaction map[uint64][]*Lock
	// byCell has the exclusive locks, and readers the read locks.
	byCell  cellTable[*Lock]
	readers map[cellHash]map[*Lock]struct{}
}

func newLockIndex() lockIndex {
	return lockIndex{byTransaction: map[uint64][]*Lock{}, readers: map[cellHash]map[*Lock]struct{}{}}
}

func (x *lockIndex) add(held *Lock) {
	x.byTransaction[held.StartTimestamp] = append(x.byTransaction[held.StartTimestamp], held)
	x.byCell.set(held.writtenCells, held)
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
	x.byCell.remove(held.writtenCells)
	for _, cell := range held.readCells {
		if delete(x.readers[cell], held); len(x.readers[cell]) == 0 {
			delete(x.readers, cell)
		}
	}
	held.signalSettled()
	close(held.released)
}

// findHolder returns a lock that excludes one of cells, or nil.
func (x *lockIndex) findHolder(cells lockedCells) *Lock {
	for _, list := range [...][]cellHash{cells.writtenCells, cells.readCells} {
		for _, cell := range list {
			if holder := x.byCell.get(cell); holder != nil {
				return holder
			}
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
