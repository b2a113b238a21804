package memtable

import (
	"math/bits"
	"sync/atomic"
)

// entriesPerSearch is how many entries can be indexed in the time of one binary
// search, which misses the processor's cache at most steps.
const entriesPerSearch = 256

// maxInlineIndexLength is the longest run that a read indexes itself, in a fraction of a
// millisecond. The longest runs take several milliseconds, while reads continue to search.
const maxInlineIndexLength = 16 << 10

// groupIndex finds the entries of each group in a memory run. Only a run that is read gets a table.
type groupIndex struct {
	searchCount atomic.Int64
	table       atomic.Pointer[groupTable]
}

type groupTable struct {
	// filter is a Bloom filter with a byte for each slot. Most runs lack a group, and unlike their
	// slots, their filters stay in the processor's cache.
	filter []uint64
	slots  []groupSlot
}

// groupSlot holds a range of locations that has all groups with one hash. It is free if
// end is zero.
type groupSlot struct{ hash, start, end uint32 }

// findSlot returns the slot of hash, or the free one that it would take.
func (t *groupTable) findSlot(hash uint32) *groupSlot {
	mask := uint32(len(t.slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		if slot := &t.slots[index]; slot.end == 0 || slot.hash == hash {
			return slot
		}
	}
}

func (t *groupTable) locateFilterBits(hash uint32) (word *uint64, mask uint64) {
	return &t.filter[int(hash)&(len(t.filter)-1)], 1<<(hash>>26) | 1<<(hash>>20&63)
}

// findMissingBits returns zero if the run may have the group.
func (x *groupIndex) findMissingBits(groupHash uint32) uint64 {
	table := x.table.Load()
	if table == nil {
		return 0
	}
	word, mask := table.locateFilterBits(groupHash)
	return mask &^ *word
}

// restrictRange returns a range of the run's locations that has all those of the group.
func (x *groupIndex) restrictRange(locations []location, groupHash uint32) (start, end int) {
	table := x.table.Load()
	if table == nil {
		if x.searchCount.Add(1) == int64(len(locations)/entriesPerSearch+2) {
			x.startBuild(locations)
		}
		return 0, len(locations)
	}
	slot := table.findSlot(groupHash)
	return int(slot.start), int(slot.end)
}

func (x *groupIndex) startBuild(locations []location) {
	buildIndex := func() { x.table.Store(newGroupTable(locations)) }
	if len(locations) <= maxInlineIndexLength {
		buildIndex()
	} else {
		go buildIndex()
	}
}

func newGroupTable(locations []location) *groupTable {
	groupCount := 1
	for index := 1; index < len(locations); index++ {
		if locations[index].groupHash != locations[index-1].groupHash {
			groupCount++
		}
	}
	slotCount := 1 << bits.Len(uint(groupCount+groupCount/2))
	table := &groupTable{filter: make([]uint64, max(slotCount/8, 1)), slots: make([]groupSlot, slotCount)}
	for start, end := 0, 1; start < len(locations); start, end = end, end+1 {
		hash := locations[start].groupHash
		for end < len(locations) && locations[end].groupHash == hash {
			end++
		}
		word, mask := table.locateFilterBits(hash)
		*word |= mask
		slot := table.findSlot(hash)
		if slot.end == 0 {
			slot.hash, slot.start = hash, uint32(start)
		}
		slot.end = uint32(end)
	}
	return table
}
