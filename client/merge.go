package client

import (
	"encoding/binary"
	"slices"
)

// sortedRun is the writes [next, end) of a buffer, which are in ascending order.
type sortedRun struct {
	// prefix is the first 16 bytes of the row of write next, padded with zeros. It
	// decides most comparisons without a cache miss in the arena.
	prefix    [2]uint64
	next, end int
}

// mergeRuns sorts the writes by target and then by age. Applications write related
// rows in order, so it merges the ascending runs through a heap: a write that
// continues the least run costs one comparison, whatever the number of runs.
func (b *writeBuffer) mergeRuns() {
	heap := b.runs[:0]
	for start, end := 0, 0; start < len(b.writes); start = end {
		for end++; end < len(b.writes) && b.compareTargets(b.writes[end-1], b.writes[end]) <= 0; {
			end++
		}
		heap = append(heap, sortedRun{b.getPrefix(start), start, end})
	}
	if b.runs = heap; len(heap) == 1 {
		return
	}
	for index := len(heap)/2 - 1; index >= 0; index-- {
		b.siftDown(heap, index)
	}
	merged := slices.Grow(b.spareWrites[:0], len(b.writes))
	for len(heap) > 1 {
		least, second := &heap[0], 1
		if len(heap) > 2 && b.isBefore(&heap[2], &heap[1]) {
			second = 2
		}
		for isLeast := true; isLeast; {
			merged = append(merged, b.writes[least.next])
			if least.next++; least.next == least.end {
				break
			}
			least.prefix = b.getPrefix(least.next)
			isLeast = b.isBefore(least, &heap[second])
		}
		if least.next == least.end {
			*least, heap = heap[len(heap)-1], heap[:len(heap)-1]
			b.siftDown(heap, 0)
		} else {
			heap[0], heap[second] = heap[second], heap[0]
			b.siftDown(heap, second)
		}
	}
	merged = append(merged, b.writes[heap[0].next:heap[0].end]...)
	b.writes, b.spareWrites = merged, b.writes
}

func (b *writeBuffer) getPrefix(index int) [2]uint64 {
	row := b.getRow(b.writes[index])
	if len(row) < 16 {
		var padded [16]byte
		copy(padded[:], row)
		row = padded[:]
	}
	return [2]uint64{binary.BigEndian.Uint64(row), binary.BigEndian.Uint64(row[8:])}
}

func (b *writeBuffer) siftDown(heap []sortedRun, index int) {
	for child := 2*index + 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) && b.isBefore(&heap[child+1], &heap[child]) {
			child++
		}
		if b.isBefore(&heap[index], &heap[child]) {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
	}
}

func (b *writeBuffer) isBefore(first, second *sortedRun) bool {
	switch {
	case first.prefix[0] != second.prefix[0]:
		return first.prefix[0] < second.prefix[0]
	case first.prefix[1] != second.prefix[1]:
		return first.prefix[1] < second.prefix[1]
	}
	order := b.compareTargets(b.writes[first.next], b.writes[second.next])
	return order < 0 || (order == 0 && first.next < second.next)
}
