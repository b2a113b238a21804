package table

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/minio/minlz"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// maxPooledBytes keeps the buffers of unusually large values out of the pool.
const maxPooledBytes = 1 << 20

// blockReader decodes data blocks. A scan has one for each run, and a point read only while it decodes.
type blockReader struct {
	// window is a copy of the file from windowOffset on.
	window       []byte
	windowOffset int64

	decoder              blockDecoder
	decoded, prefixCoded decodedBlock
	decompressed         []byte
}

var (
	blockReaderPool = sync.Pool{New: func() any { return new(blockReader) }}
	storedBlockPool = sync.Pool{New: func() any { return new([]byte) }}
)

func acquireBlockReader() *blockReader {
	r := blockReaderPool.Get().(*blockReader)
	r.window = r.window[:0]
	return r
}

func (r *blockReader) release() {
	if cap(r.window)+cap(r.prefixCoded.data)+cap(r.decoder.text.data) <= maxPooledBytes {
		blockReaderPool.Put(r)
	}
}

// readBlock returns the block at the offsets [start, end). If it has to read, it reads ahead up to windowEnd.
func (r *blockReader) readBlock(f *File, start, end, windowEnd int64, buffers *LargeBuffers) (*decodedBlock, error) {
	if start < r.windowOffset || end > r.windowOffset+int64(len(r.window)) {
		buffers.chargeBlock(windowEnd - start)
		r.window, r.windowOffset = slices.Grow(r.window[:0], int(windowEnd-start))[:windowEnd-start], start
		if err := f.readAt(r.window, start); err != nil {
			r.window = r.window[:0]
			return nil, err
		}
	}
	return r.decodeBlock(f, start, r.window[start-r.windowOffset:end-r.windowOffset], nil, buffers)
}

// decodeBlock returns at least the entries of group, or all if that is nil. They are valid until the next call.
func (r *blockReader) decodeBlock(f *File, offset int64, stored, group []byte, buffers *LargeBuffers) (block *decodedBlock, err error) {
	payload, err := openBlock(stored)
	if err == nil {
		buffers.chargeBlock(measureDecodedBytes(payload, stored[len(payload)]))
		block, err = r.decodePayload(&f.directory.Options.Schema, payload, stored[len(payload)], group)
	}
	if err != nil {
		return nil, f.newCorruptionError(offset, err)
	}
	return block, nil
}

func (r *blockReader) decodePayload(schema *kv.Schema, payload []byte, encoding byte, group []byte) (_ *decodedBlock, err error) {
	switch encoding {
	case encodingColumnar:
		if err := r.decoder.openColumns(payload); err != nil {
			return nil, err
		}
		return &r.decoded, r.decoder.decodeEntries(&r.decoded, group)
	case encodingMinLZ:
		if r.decompressed, err = minlz.Decode(r.decompressed[:0], payload); err != nil {
			return nil, err
		}
		payload = r.decompressed
	case encodingPlain:
	default:
		return nil, fmt.Errorf("unknown block encoding %d", encoding)
	}
	r.prefixCoded.setPrefixCodedEntries(schema, payload)
	return &r.prefixCoded, nil
}

// findCachedEntries returns nil, or at least the entries that a block has of group.
func (d *Directory) findCachedEntries(address blockAddress, group []byte) *decodedBlock {
	if block := d.blocks.findEntries(address, nil); block != nil {
		return block
	}
	return d.groups.findEntries(address, group)
}

// readGroup reads and caches what findCachedEntries lacks. The reads of all runs share a few decoders,
// whose buffers so stay in the processor's caches.
func (f *File) readGroup(address blockAddress, length int, group []byte, buffers *LargeBuffers) (*decodedBlock, error) {
	buffers.chargeBlock(int64(length))
	stored := storedBlockPool.Get().(*[]byte)
	if *stored = slices.Grow((*stored)[:0], length)[:length]; length <= maxPooledBytes {
		defer storedBlockPool.Put(stored)
	}
	if err := f.readAt(*stored, address.offset); err != nil {
		return nil, err
	}
	f.hasPointRead.Store(true)
	cache, reader := f.directory.groups, acquireBlockReader()
	defer reader.release()
	if f.directory.blocks.admitBlock(address) {
		cache, group = f.directory.blocks, nil
	}
	block, err := reader.decodeBlock(f, address.offset, *stored, group, buffers)
	if err != nil {
		return nil, err
	}
	if block = block.cloneForCache(); bytes.Equal(block.selectedGroup, group) {
		cache.addEntries(address, block)
	}
	return block, nil
}
