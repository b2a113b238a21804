package memtable

import (
	"math/bits"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/lsm/kv"
)

// entriesPerSearch is how many entries can be indexed in the time of one binary
// search, which misses the processor's cache at most steps.
const entriesPerSearch = 32

// maxInlineIndexLength is the longest run that a read indexes itself, in a fraction of a
// millisecond. The longest runs take tens of milliseconds, while reads continue to search.
const maxInlineIndexLength = 4096

// groupIndex is a hash table from each group of a memory run to its entries. Only
// a run that is read gets one, so followers never pay for it.
type groupIndex struct {
	searchCount atomic.Int64
	slots       atomic.Pointer[[]groupSlot]
}

// groupSlot holds a range of locations that has all groups with one hash. It is free if
// end is zero.
type groupSlot struct{ hash, start, end uint32 }

// findGroupSlot returns the slot of hash, or the free one that it would take.
func findGroupSlot(slots []groupSlot, hash uint32) *groupSlot {
	mask := uint32(len(slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		if slot := &slots[index]; slot.end == 0 || slot.hash == hash {
			return slot
		}
	}
}

// restrictRange returns a range of the run's locations that has all those of the group.
func (x *groupIndex) restrictRange(c *Cursor, target *kv.SeekTarget) (start, end int) {
	slots := x.slots.Load()
	if slots == nil {
		if x.searchCount.Add(1) == int64(len(c.run.locations)/entriesPerSearch+2) {
			x.startBuild(c.schema, c.table, c.run.locations)
		}
		return 0, len(c.run.locations)
	}
	slot := findGroupSlot(*slots, uint32(target.GroupHash))
	return int(slot.start), int(slot.end)
}

func (x *groupIndex) startBuild(schema *kv.Schema, table *Table, locations []location) {
	buildIndex := func() { x.slots.Store(new(buildGroupSlots(schema, table, locations))) }
	if len(locations) <= maxInlineIndexLength {
		buildIndex()
	} else {
		go buildIndex()
	}
}

func buildGroupSlots(schema *kv.Schema, table *Table, locations []location) []groupSlot {
	var groups []groupSlot
	var key []byte
	groupLength := 1
	for c := (Cursor{table: table, locations: locations, index: -1}); c.Advance(); {
		if key = append(key[:c.SharedLength], c.Suffix...); c.SharedLength < groupLength {
			groupLength = schema.GetGroupLength(key)
			if hash := uint32(kv.HashGroup(key[:groupLength])); len(groups) == 0 || groups[len(groups)-1].hash != hash {
				groups = append(groups, groupSlot{hash: hash, start: uint32(c.index)})
			}
		}
		groups[len(groups)-1].end = uint32(c.index + 1)
	}
	slots := make([]groupSlot, 1<<bits.Len(uint(len(groups)+len(groups)/2)))
	for _, group := range groups {
		if slot := findGroupSlot(slots, group.hash); slot.end == 0 {
			*slot = group
		} else {
			slot.end = group.end
		}
	}
	return slots
}
