package client

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
)

const (
	// digitBytes is the part of a prefix that one level of the sort compares.
	digitBytes = 7
	// Up to maxInsertionSortLength items are sorted by insertion. More are first distributed by one byte.
	maxInsertionSortLength = 40
	// The writes of twice prefetchLength items fit in the processor's first cache.
	prefetchLength = 48
)

// sortItem is the consecutive writes from writeIndex on that have prefixOffset.
type sortItem struct {
	// digit has digitBytes of the prefix, padded with zeros, and then how many of those bytes exist. It
	// decides comparisons without a cache miss in the arena.
	digit                    uint64
	writeIndex, prefixOffset uint32
}

// visitPrefixes visits the items of each distinct prefix, in ascending order.
func (b *writeBuffer) visitPrefixes(visit func(equalItems []sortItem)) {
	items := b.sortItems[:0]
	for index, w := range b.writes {
		if index == 0 || w.prefixOffset != b.writes[index-1].prefixOffset {
			items = append(items, sortItem{writeIndex: uint32(index), prefixOffset: w.prefixOffset})
		}
	}
	if b.sortItems = slices.Grow(items, len(items)); len(items) > 0 {
		b.visitItems(b.sortItems, b.sortItems[len(items):cap(b.sortItems)], 0, visit)
	}
}

// visitItems is a radix sort from the most significant digit. The prefixes of items have the same
// first offset bytes. spare is at least as long as items.
func (b *writeBuffer) visitItems(items, spare []sortItem, offset int, visit func([]sortItem)) {
	common := b.getPrefix(items[0].prefixOffset)[offset:]
	for index := 1; index < len(items) && len(common) > 0; index++ {
		common = common[:crbytes.CommonPrefix(common, b.getPrefix(items[index].prefixOffset)[offset:])]
	}
	offset += len(common)
	for index := range items {
		items[index].digit = getDigit(b.getPrefix(items[index].prefixOffset)[offset:])
	}
	sortByDigit(items, spare)
	for low, high, prefetchEnd := 0, 1, 0; low < len(items); low, high = high, high+1 {
		for high < len(items) && items[high].digit == items[low].digit {
			high++
		}
		if len(items) > prefetchLength && high-low <= prefetchLength && high > prefetchEnd {
			start := max(low, prefetchEnd)
			prefetchEnd = min(low+2*prefetchLength, len(items))
			b.prefetchItems(items[start:prefetchEnd])
		}
		if high-low == 1 || byte(items[low].digit) < digitBytes {
			visit(items[low:high])
		} else {
			b.visitItems(items[low:high], spare, offset+digitBytes, visit)
		}
	}
}

// prefetchItems reads the writes of items in one loop, in which their cache misses overlap.
func (b *writeBuffer) prefetchItems(items []sortItem) {
	const cacheLineBytes = 64
	arena, writes, sum := b.arena, b.writes, byte(0)
	for _, item := range items {
		offset, last := int(item.prefixOffset), len(arena)-1
		sum += arena[offset] + arena[min(offset+cacheLineBytes, last)] + arena[min(offset+2*cacheLineBytes, last)] +
			writes[item.writeIndex].columnLength + writes[min(int(item.writeIndex)+2, len(writes)-1)].columnLength
	}
	b.prefetchSum = sum
}

func getDigit(rest []byte) uint64 {
	if len(rest) > digitBytes {
		return binary.BigEndian.Uint64(rest)&^0xff | digitBytes
	}
	digit := uint64(len(rest))
	for index, character := range rest {
		digit |= uint64(character) << (56 - 8*index)
	}
	return digit
}

// sortByDigit distributes by bytes, since a comparison sort mispredicts every other branch.
func sortByDigit(items, spare []sortItem) {
	if len(items) <= maxInsertionSortLength {
		for end := 1; end < len(items); end++ {
			item, index := items[end], end
			for ; index > 0 && items[index-1].digit > item.digit; index-- {
				items[index] = items[index-1]
			}
			items[index] = item
		}
		return
	}
	var differingBits uint64
	for _, item := range items {
		differingBits |= item.digit ^ items[0].digit
	}
	if differingBits == 0 {
		return
	}
	shift := uint(max(bits.Len64(differingBits)-8, 0))
	var positions [256]uint32
	for _, item := range items {
		positions[byte(item.digit>>shift)]++
	}
	var start uint32
	for bucket, itemCount := range &positions {
		positions[bucket], start = start, start+itemCount
	}
	for _, item := range items {
		position := &positions[byte(item.digit>>shift)]
		spare[*position] = item
		*position++
	}
	copy(items, spare)
	start = 0
	for _, end := range &positions {
		if end-start > 1 {
			sortByDigit(items[start:end], spare)
		}
		start = end
	}
}
