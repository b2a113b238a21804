package table

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/lsm/kv"
)

const (
	// bytesPerCacheSlot is below the mean size of a group, so that few groups compete for a slot.
	bytesPerCacheSlot = 2 << 10
	// A group of more than a maxCachedGroupDivisor-th of the capacity is not cached.
	maxCachedGroupDivisor = 16
	popularHitCount       = 4
)

// groupCache keeps, for recent point reads, the decoded entries that a block has of their group.
// Each has one possible slot.
//
// Two kinds of group are read again: popular ones, and that of a row that is read by a write and
// moments later by its observer.
type groupCache struct {
	slots         []groupSlot
	capacityBytes int64
	byteCount     atomic.Int64
	// evictionCount selects the next slot to evict.
	evictionCount atomic.Uint64
}

// blockAddress is never reused, since file numbers only grow. The first of them is 1.
type blockAddress struct {
	fileNumber uint64
	offset     int64
}

// groupEntries is the entries that a block has of group, or all its entries if group is nil.
type groupEntries struct{ group, entries []byte }

// includesGroup reports whether g has the block's entries of group, which is nil for all groups.
func (g *groupEntries) includesGroup(group []byte) bool {
	return g.group == nil || (group != nil && bytes.Equal(g.group, group))
}

type groupSlot struct {
	mutex    sync.Mutex
	address  blockAddress
	hitCount int
	// groupEntries is one allocation that starts with group. Cursors share it, so it is immutable.
	groupEntries
}

func newGroupCache(capacityBytes int64) *groupCache {
	return &groupCache{slots: make([]groupSlot, max(capacityBytes/bytesPerCacheSlot, 1)), capacityBytes: capacityBytes}
}

// selectSlot uses Fibonacci hashing.
func (c *groupCache) selectSlot(address blockAddress, group []byte) *groupSlot {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (address.fileNumber*multiplier + uint64(address.offset) + kv.HashGroup(group)) * multiplier >> 32
	return &c.slots[hash*uint64(len(c.slots))>>32]
}

func (c *groupCache) findEntries(address blockAddress, group []byte) (_ groupEntries, isCached bool) {
	slot := c.selectSlot(address, group)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.address != address || !bytes.Equal(slot.group, group) {
		return groupEntries{}, false
	}
	slot.hitCount++
	return slot.groupEntries, true
}

// addEntries copies added, whose group must not be empty.
func (c *groupCache) addEntries(address blockAddress, added groupEntries) {
	if int64(len(added.group)+len(added.entries)) > c.capacityBytes/maxCachedGroupDivisor {
		return
	}
	c.replaceSlot(c.selectSlot(address, added.group), address, added)
	for c.byteCount.Load() > c.capacityBytes {
		c.replaceSlot(&c.slots[c.evictionCount.Add(1)%uint64(len(c.slots))], blockAddress{}, groupEntries{})
	}
}

// replaceSlot keeps a group that has had popularHitCount hits. Each rejection divides them by that.
func (c *groupCache) replaceSlot(slot *groupSlot, address blockAddress, added groupEntries) {
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.hitCount /= popularHitCount; slot.hitCount > 0 {
		return
	}
	data := slices.Concat(added.group, added.entries)
	c.byteCount.Add(int64(cap(data) - cap(slot.group)))
	slot.address, slot.groupEntries = address, groupEntries{data[:len(added.group)], data[len(added.group):]}
}
