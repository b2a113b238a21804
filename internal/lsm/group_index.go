package lsm

import (
	"bytes"
	"math/bits"
	"sync/atomic"
)

// entriesPerSearch is how many entries can be indexed in the time of one binary
// search, which misses the processor's cache at most steps.
const entriesPerSearch = 32

// groupIndex is a hash table from each group of a memory run to its entries. Only
// a run that is read gets one, so followers never pay for it.
type groupIndex struct {
	searchCount atomic.Int64
	slots       atomic.Pointer[[]groupSlot]
}

// groupSlot holds the range of a group's locations. It is free if end is zero.
type groupSlot struct{ hash, start, end uint32 }

// narrow returns a part of the run's locations that has all those of the group.
func (x *groupIndex) narrow(c *memoryCursor, target *seekTarget) []location {
	locations := c.run.locations
	slots := x.slots.Load()
	if slots == nil {
		if x.searchCount.Add(1) == int64(len(locations)/entriesPerSearch+2) {
			x.slots.Store(new(buildGroupSlots(c.schema, c.table, locations)))
		}
		return locations
	}
	hash, mask := uint32(target.groupHash), uint32(len(*slots)-1)
	for index := hash & mask; ; index = (index + 1) & mask {
		slot := (*slots)[index]
		if slot.end == 0 || (slot.hash == hash && bytes.HasPrefix(c.table.getKey(locations[slot.start]), target.group)) {
			return locations[slot.start:slot.end]
		}
	}
}

func buildGroupSlots(schema *Schema, table *memtable, locations []location) []groupSlot {
	var groups []groupSlot
	var group []byte
	for index, l := range locations {
		if key := table.getKey(l); group == nil || !bytes.HasPrefix(key, group) {
			group = key[:schema.GetGroupLength(key)]
			groups = append(groups, groupSlot{hash: uint32(hashGroup(group)), start: uint32(index)})
		}
		groups[len(groups)-1].end = uint32(index + 1)
	}
	slots := make([]groupSlot, 1<<bits.Len(uint(len(groups)+len(groups)/2)))
	mask := uint32(len(slots) - 1)
	for _, slot := range groups {
		index := slot.hash & mask
		for slots[index].end != 0 {
			index = (index + 1) & mask
		}
		slots[index] = slot
	}
	return slots
}
