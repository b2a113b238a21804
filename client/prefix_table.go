package client

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/internal/rowcodec"
)

// rowPrefix is a row key up to and including its first byte 0, or all of a key without one. No
// prefix with that byte starts another, so rows sort by prefix and then by suffix. A buffer stores
// and sorts each prefix once, however many rows have it.
type rowPrefix struct {
	offset, length uint32
	hash           uint32
	// position is scratch space of groupWrites.
	position uint32
}

// maxUnindexedPrefixCount is how many prefixes are searched without a hash table.
const maxUnindexedPrefixCount = 8

var prefixSeed = maphash.MakeSeed()

func cutRowPrefix(row string) (prefix, suffix string) {
	if index := strings.IndexByte(row, 0); index >= 0 {
		return row[:index+1], row[index+1:]
	}
	return row, ""
}

func (b *writeBuffer) getPrefix(index uint32) []byte {
	prefix := &b.prefixes[index]
	return b.arena[prefix.offset : prefix.offset+prefix.length]
}

func (b *writeBuffer) isPrefix(index uint32, table, prefix string) bool {
	stored := b.getPrefix(index)
	return len(stored) == len(table)+1+len(prefix) && stored[len(table)] == rowcodec.TableSeparator &&
		string(stored[len(table)+1:]) == prefix && string(stored[:len(table)]) == table
}

// internPrefix returns the index of a prefix of table, which it adds if it is new.
func (b *writeBuffer) internPrefix(table, prefix string) uint32 {
	if last := len(b.writes) - 1; last >= 0 && b.isPrefix(b.writes[last].prefixIndex, table, prefix) {
		return b.writes[last].prefixIndex
	}
	hash := uint32(maphash.String(prefixSeed, prefix))
	for _, character := range []byte(table) {
		hash = 31*hash + uint32(character)
	}
	if len(b.prefixes) < maxUnindexedPrefixCount {
		for index := range uint32(len(b.prefixes)) {
			if b.prefixes[index].hash == hash && b.isPrefix(index, table, prefix) {
				return index
			}
		}
		return b.addPrefix(table, prefix, hash)
	}
	if 3*len(b.prefixes) >= len(b.prefixSlots) {
		b.growPrefixSlots()
	}
	mask := uint32(len(b.prefixSlots) - 1)
	for slot := hash & mask; ; slot = (slot + 1) & mask {
		if b.prefixSlots[slot] == 0 {
			b.prefixSlots[slot] = uint32(len(b.prefixes)) + 1
			return b.addPrefix(table, prefix, hash)
		}
		if index := b.prefixSlots[slot] - 1; b.prefixes[index].hash == hash && b.isPrefix(index, table, prefix) {
			return index
		}
	}
}

func (b *writeBuffer) addPrefix(table, prefix string, hash uint32) (index uint32) {
	b.prefixes = append(b.prefixes, rowPrefix{offset: uint32(len(b.arena)), length: uint32(len(table) + 1 + len(prefix)), hash: hash})
	b.arena = rowcodec.AppendRowKey(b.arena, table, prefix)
	return uint32(len(b.prefixes) - 1)
}

func (b *writeBuffer) growPrefixSlots() {
	slotCount := 4 * max(len(b.prefixSlots), maxUnindexedPrefixCount)
	slots, mask := slices.Grow(b.prefixSlots[:0], slotCount)[:slotCount], uint32(slotCount-1)
	clear(slots)
	for index, prefix := range b.prefixes {
		slot := prefix.hash & mask
		for slots[slot] != 0 {
			slot = (slot + 1) & mask
		}
		slots[slot] = uint32(index) + 1
	}
	b.prefixSlots = slots
}
