package concurrency

import (
	"math/bits"
)

const cellHashBytes = 8

// cellTable maps cells to values that are not zero. It is a hash table with linear
// probing. A lock of many cells misses the processor's cache once for each; these
// loops are short enough for the misses to overlap, and those of a Go map are not.
type cellTable[V comparable] struct {
	// slots is empty, or has a length that is a power of two and over twice count.
	slots []cellSlot[V]
	count int
}

type cellSlot[V comparable] struct {
	cell  cellHash
	value V
}

func (s *cellSlot[V]) isFree() bool {
	var zero V
	return s.value == zero
}

// find returns the index of the cell's slot, or of the free one that it would take.
func (t *cellTable[V]) find(cell cellHash) int {
	mask := len(t.slots) - 1
	index := int(cell) & mask
	for t.slots[index].cell != cell && !t.slots[index].isFree() {
		index = (index + 1) & mask
	}
	return index
}

func (t *cellTable[V]) get(cell cellHash) (value V) {
	if t.count == 0 {
		return value
	}
	return t.slots[t.find(cell)].value
}

// reserve allocates space for count cells in all.
func (t *cellTable[V]) reserve(count int) {
	if count == 0 || 2*count < len(t.slots) {
		return
	}
	t.resize(count)
}

// shrinkIfSparse frees the slots that an earlier peak of count has left. It keeps those of a small table.
func (t *cellTable[V]) shrinkIfSparse() {
	const minSlotCount, sparseDivisor = 1024, 16
	if len(t.slots) > minSlotCount && t.count < len(t.slots)/sparseDivisor {
		t.resize(t.count)
	}
}

// getBytes returns the size of the slots, for values of eight bytes.
func (t *cellTable[V]) getBytes() int64 { return 2 * cellHashBytes * int64(len(t.slots)) }

// resize allocates the fewest slots that hold count cells, which is at least t.count.
func (t *cellTable[V]) resize(count int) {
	old := t.slots
	t.slots = make([]cellSlot[V], 1<<bits.Len(uint(2*count)))
	for _, slot := range old {
		if !slot.isFree() {
			t.slots[t.find(slot.cell)] = slot
		}
	}
}

func (t *cellTable[V]) set(cells []cellHash, value V) {
	t.reserve(t.count + len(cells))
	for _, cell := range cells {
		slot := &t.slots[t.find(cell)]
		if slot.isFree() {
			t.count++
		}
		*slot = cellSlot[V]{cell, value}
	}
}

// raiseValues is set for the cells that are absent or have a lesser value.
func raiseValues(t *cellTable[uint64], cells []cellHash, value uint64) {
	t.reserve(t.count + len(cells))
	for _, cell := range cells {
		slot := &t.slots[t.find(cell)]
		if slot.isFree() {
			t.count++
		}
		*slot = cellSlot[uint64]{cell, max(slot.value, value)}
	}
}

func (t *cellTable[V]) remove(cells []cellHash) {
	mask := len(t.slots) - 1
	for _, cell := range cells {
		if t.count == 0 {
			return
		}
		gap := t.find(cell)
		if t.slots[gap].isFree() {
			continue
		}
		// A later slot moves into the gap if its probe sequence passes through there.
		for index := (gap + 1) & mask; !t.slots[index].isFree(); index = (index + 1) & mask {
			if (index-int(t.slots[index].cell))&mask >= (index-gap)&mask {
				t.slots[gap], gap = t.slots[index], index
			}
		}
		t.slots[gap] = cellSlot[V]{}
		t.count--
	}
}
