package client

import (
	"bytes"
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
)

// sortItem is a prefix in the sort. Its digit has digitBytes of the prefix, padded with zeros, and then
// how many of those bytes exist. It decides comparisons without a cache miss in the arena.
type sortItem struct {
	digit       uint64
	prefixIndex uint32
}

// groupWrites returns the writes by prefix and then by age, in b.spareWrites.
func (b *writeBuffer) groupWrites() []write {
	prefixCount := len(b.prefixes)
	b.sortItems = slices.Grow(b.sortItems[:0], 2*prefixCount)[:2*prefixCount]
	items := b.sortItems[:prefixCount]
	for index := range items {
		items[index].prefixIndex, b.prefixes[index].position = uint32(index), 0
	}
	b.sortPrefixes(items, b.sortItems[prefixCount:], 0)
	for _, w := range b.writes {
		b.prefixes[w.prefixIndex].position++
	}
	var position uint32
	for _, item := range items {
		prefix := &b.prefixes[item.prefixIndex]
		prefix.position, position = position, position+prefix.position
	}
	grouped := slices.Grow(b.spareWrites[:0], len(b.writes))[:len(b.writes)]
	for _, w := range b.writes {
		prefix := &b.prefixes[w.prefixIndex]
		grouped[prefix.position] = w
		prefix.position++
	}
	return grouped
}

// sortPrefixes is a radix sort from the most significant digit. The prefixes of items are distinct,
// and have the same first offset bytes. spare is at least as long as items.
func (b *writeBuffer) sortPrefixes(items, spare []sortItem, offset int) {
	if len(items) < 2 {
		return
	}
	common := b.getPrefix(items[0].prefixIndex)[offset:]
	if len(items) == 2 {
		if bytes.Compare(common, b.getPrefix(items[1].prefixIndex)[offset:]) > 0 {
			items[0], items[1] = items[1], items[0]
		}
		return
	}
	for index := 1; index < len(items) && len(common) > 0; index++ {
		common = common[:crbytes.CommonPrefix(common, b.getPrefix(items[index].prefixIndex)[offset:])]
	}
	offset += len(common)
	for index := range items {
		items[index].digit = getDigit(b.getPrefix(items[index].prefixIndex)[offset:])
	}
	sortByDigit(items, spare)
	for low, high := 0, 1; low < len(items); low, high = high, high+1 {
		for high < len(items) && items[high].digit == items[low].digit {
			high++
		}
		if high-low > 1 {
			b.sortPrefixes(items[low:high], spare, offset+digitBytes)
		}
	}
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

// sortByDigit takes less than half the time of slices.SortFunc, which mispredicts every other comparison.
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
