package table

import (
	"sync"
)

// blockCache keeps the decoded data blocks of recent point reads. A hit copies the payload,
// which costs a tenth of reading, checking and decompressing it, and leaves the cache
// without references to count. Each block has one possible slot.
//
// Two kinds of block are read again: those of popular rows, and those of a row that is read
// by a write and moments later by its observer.
type blockCache struct {
	slots []blockSlot
	// slotBytes is the size of the largest payload that is kept.
	slotBytes int
}

// blockAddress is never reused, since file numbers only grow. The first of them is 1.
type blockAddress struct {
	fileNumber uint64
	offset     int64
}

type blockSlot struct {
	mutex    sync.Mutex
	address  blockAddress
	hitCount int
	payload  []byte
}

func newBlockCache(capacityBytes int64, slotBytes int) blockCache {
	return blockCache{slots: make([]blockSlot, max(capacityBytes/int64(slotBytes), 1)), slotBytes: slotBytes}
}

// lockSlot selects by Fibonacci hashing.
func (c *blockCache) lockSlot(address blockAddress) *blockSlot {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (address.fileNumber*multiplier + uint64(address.offset)) * multiplier >> 32
	slot := &c.slots[hash*uint64(len(c.slots))>>32]
	slot.mutex.Lock()
	return slot
}

// copyPayload sets *buffer to the block's payload, and reports whether the cache has that.
func (c *blockCache) copyPayload(address blockAddress, buffer *[]byte) bool {
	slot := c.lockSlot(address)
	defer slot.mutex.Unlock()
	if slot.address != address {
		return false
	}
	slot.hitCount++
	*buffer = append((*buffer)[:0], slot.payload...)
	return true
}

// addPayload replaces the slot's block, unless that has had several hits. Each rejection
// halves them.
func (c *blockCache) addPayload(address blockAddress, payload []byte) {
	if len(payload) > c.slotBytes {
		return
	}
	slot := c.lockSlot(address)
	defer slot.mutex.Unlock()
	if slot.hitCount /= 2; slot.hitCount > 0 {
		return
	}
	if slot.payload == nil {
		slot.payload = make([]byte, 0, c.slotBytes)
	}
	slot.address, slot.payload = address, append(slot.payload[:0], payload...)
}
