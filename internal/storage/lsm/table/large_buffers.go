package table

import (
	"bytes"
	"encoding/binary"

	"github.com/minio/minlz"

	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

const (
	// minLargeBytes exceeds every block of small values, and every index of short keys.
	minLargeBytes = 512 << 10
	// blockCopyCount covers a block as read, as decoded and as copied for a cache, while the
	// previous value is still in use.
	blockCopyCount = 4
)

// LargeBuffers bounds what the cursors of one merge hold of large blocks and section indexes. A
// merge needs a key of each run, but only one value. So its cursors keep no large value: the last
// that one has read is here, and any other is read again when its key is the least.
//
// A nil *LargeBuffers counts nothing, and leaves each value in its cursor.
type LargeBuffers struct {
	// Account, which may be nil, is charged before a large block or index is read.
	Account *memory.Account
	// blockBytes is the charge for the largest block so far, and indexBytes that for the indexes.
	blockBytes, indexBytes int64
	// value is that of the entry with key in the block at address.
	address    blockAddress
	key, value []byte
}

// Release is called once the cursors are closed. Other cursors may then use b.
func (b *LargeBuffers) Release() {
	b.Account.ReleaseBytes(b.blockBytes + b.indexBytes)
	*b = LargeBuffers{Account: b.Account}
}

// chargeBlock precedes the reading or the decoding of a block of byteCount.
func (b *LargeBuffers) chargeBlock(byteCount int64) {
	if b != nil && byteCount >= minLargeBytes && blockCopyCount*byteCount > b.blockBytes {
		b.Account.ChargeBytes(blockCopyCount*byteCount - b.blockBytes)
		b.blockBytes = blockCopyCount * byteCount
	}
}

// chargeIndex precedes the use of a section's index, which the cursor retains even if the cache evicts it.
func (c *Cursor) chargeIndex(s *Section) {
	if addedBytes := int64(s.indexLength - c.chargedIndexBytes); c.LargeBuffers != nil && s.indexLength >= minLargeBytes && addedBytes > 0 {
		c.LargeBuffers.Account.ChargeBytes(addedBytes)
		c.LargeBuffers.indexBytes, c.chargedIndexBytes = c.LargeBuffers.indexBytes+addedBytes, s.indexLength
	}
}

// measureDecodedBytes returns the size of a block's payload after decompression. The decoder reports
// a payload that is invalid.
func measureDecodedBytes(payload []byte, encoding byte) (byteCount int64) {
	measureCompressed := func(compressed []byte) int64 {
		length, _ := minlz.DecodedLen(compressed)
		return int64(length)
	}
	if encoding == encodingMinLZ {
		return measureCompressed(payload)
	} else if encoding != encodingColumnar {
		return int64(len(payload))
	}
	for len(payload) > 0 {
		header, width := binary.Uvarint(payload)
		if width <= 0 || header>>1 > uint64(len(payload)-width) {
			break
		}
		column := payload[width:][:header>>1]
		if payload = payload[width+len(column):]; header&1 == 0 {
			byteCount += int64(len(column))
		} else {
			byteCount += measureCompressed(column)
		}
	}
	return byteCount
}

// deferLargeValue moves the value of the block that the cursor has just loaded to c.LargeBuffers, if it
// is large. Such a value has a block of its own.
func (c *Cursor) deferLargeValue() {
	block := c.decoded
	if c.LargeBuffers == nil || len(block.entries) != 1 || block.entries[0].value.getLength() < minLargeBytes {
		return
	}
	entry := block.entries[0]
	c.decoded = &decodedBlock{selectedGroup: bytes.Clone(block.selectedGroup)}
	c.decoded.appendEntry(block.groups[0].getLength(), block.getBytes(entry.suffix), nil)
	c.LargeBuffers.address, c.LargeBuffers.key, c.LargeBuffers.value = c.address, c.decoded.data, block.getBytes(entry.value)
	// The value is in the reader's buffers, which must not be reused.
	c.reader, c.DeferredValue = nil, c
}

// LoadValue implements kv.ValueLoader.
func (c *Cursor) LoadValue() (value []byte, isLoaded bool) {
	buffers, key := c.LargeBuffers, c.decoded.data
	if buffers.address != c.address || !bytes.Equal(buffers.key, key) {
		buffers.address, buffers.value = blockAddress{}, nil
		start, end := c.index.getBlockExtent(c.blockNumber)
		endOffset := c.address.offset + int64(end-start)
		block, err := new(blockReader).readBlock(c.Run.File, c.address.offset, endOffset, endOffset, buffers)
		if !c.recordError(err) {
			return nil, false
		}
		buffers.address, buffers.key, buffers.value = c.address, key, block.getBytes(block.entries[block.findEntry(key)].value)
	}
	return buffers.value, true
}

var _ kv.ValueLoader = (*Cursor)(nil)
