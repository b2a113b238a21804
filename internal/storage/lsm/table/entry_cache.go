package table

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

const (
	// These are below the mean size of a group and of a block, so that few compete for a slot.
	bytesPerGroupSlot, bytesPerBlockSlot = 1 << 10, 8 << 10
	// Entries of more than a maxSlotBytesDivisor-th of the capacity are not cached.
	maxSlotBytesDivisor = 16
	popularHitCount     = 4
	// A cache of blocks evicts for one in missesPerEviction misses. Decoding a whole block costs up to
	// twice as much as one group, which does not pay if the data is much larger than the cache.
	missesPerEviction = 64
)

// entryCache keeps decoded entries for point reads: whole blocks, or the part of one group in each. Each
// has one possible slot.
//
// Two kinds of group are read again: popular ones, and that of a row that is read by a write and
// moments later by its observer.
type entryCache struct {
	slots            []entrySlot
	getCapacityBytes func() int64
	byteCount        atomic.Int64
	// evictionCount selects the next slot to evict.
	evictionCount, missCount atomic.Uint64
}

// blockAddress is never reused, since file numbers only grow. The first of them is 1.
type blockAddress struct {
	fileNumber uint64
	offset     int64
}

type entrySlot struct {
	mutex    sync.Mutex
	address  blockAddress
	hitCount int
	// byteCount is that of block, which is rarely in the processor's caches when it is evicted.
	byteCount int
	// Cursors share block, so it is immutable. It is nil in a free slot.
	block *decodedBlock
}

func newEntryCache(bytesPerSlot int64, getCapacityBytes func() int64) *entryCache {
	return &entryCache{slots: make([]entrySlot, max(getCapacityBytes()/bytesPerSlot, 1)), getCapacityBytes: getCapacityBytes}
}

// fibonacciMultiplier spreads the differences of integers over the high bits of their products.
const fibonacciMultiplier = 0x9e3779b97f4a7c15

func (c *entryCache) selectSlot(address blockAddress, group []byte) *entrySlot {
	hash := (address.fileNumber*fibonacciMultiplier + uint64(address.offset) + kv.HashGroup(group)) * fibonacciMultiplier >> 32
	return &c.slots[hash*uint64(len(c.slots))>>32]
}

func (c *entryCache) findEntries(address blockAddress, group []byte) *decodedBlock {
	slot := c.selectSlot(address, group)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.address != address || !bytes.Equal(slot.block.selectedGroup, group) {
		return nil
	}
	slot.hitCount++
	return slot.block
}

// admitBlock reports whether a point read that has missed a block is to decode and add all of it.
func (c *entryCache) admitBlock(address blockAddress) bool {
	slot, capacityBytes := c.selectSlot(address, nil), c.getCapacityBytes()
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	hasSpace := slot.address == blockAddress{} && c.byteCount.Load()+maxBlockEntryBytes <= capacityBytes
	return hasSpace || (capacityBytes >= maxBlockEntryBytes && c.missCount.Add(1)%missesPerEviction == 0)
}

// addEntries retains added.
func (c *entryCache) addEntries(address blockAddress, added *decodedBlock) {
	if int64(added.countBytes()) <= c.getCapacityBytes()/maxSlotBytesDivisor {
		c.replaceSlot(c.selectSlot(address, added.selectedGroup), address, added)
		c.evictExcess()
	}
}

func (c *entryCache) evictExcess() {
	for c.byteCount.Load() > c.getCapacityBytes() {
		c.replaceSlot(&c.slots[c.evictionCount.Add(1)%uint64(len(c.slots))], blockAddress{}, nil)
	}
}

// replaceSlot keeps entries that have had popularHitCount hits. Each rejection divides them by that.
func (c *entryCache) replaceSlot(slot *entrySlot, address blockAddress, added *decodedBlock) {
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.hitCount /= popularHitCount; slot.hitCount == 0 {
		c.setSlot(slot, address, added)
	}
}

// setSlot must be called with the slot's mutex held.
func (c *entryCache) setSlot(slot *entrySlot, address blockAddress, block *decodedBlock) {
	c.byteCount.Add(int64(block.countBytes() - slot.byteCount))
	slot.address, slot.block, slot.hitCount, slot.byteCount = address, block, 0, block.countBytes()
}

func (c *entryCache) removeFile(f *File) {
	for index := 0; index < len(c.slots) && c.byteCount.Load() > 0; index++ {
		slot := &c.slots[index]
		if slot.mutex.Lock(); slot.address.fileNumber == f.Number {
			c.setSlot(slot, blockAddress{}, nil)
		}
		slot.mutex.Unlock()
	}
}
