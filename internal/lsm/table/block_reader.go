package table

import (
	"fmt"
	"slices"
	"sync"

	"github.com/minio/minlz"
)

// maxPooledBytes keeps the buffers of unusually large values out of the pool.
const maxPooledBytes = 1 << 20

// blockReader reads the data blocks of one file for a cursor. A cursor takes one at its first
// read, which a Bloom filter or the entryCache avoids for most cursors.
type blockReader struct {
	// window is a copy of the file from windowOffset on.
	window       []byte
	windowOffset int64

	// blockOffset is that of the open block, or -1.
	blockOffset int64
	decoder     blockDecoder
	// isColumnar is set if decoder has that block. Otherwise entries has all of it.
	isColumnar     bool
	entries, group []byte
}

var blockReaderPool = sync.Pool{New: func() any { return new(blockReader) }}

func acquireBlockReader() *blockReader {
	r := blockReaderPool.Get().(*blockReader)
	r.window, r.blockOffset = r.window[:0], -1
	return r
}

func (r *blockReader) release() {
	if cap(r.window)+cap(r.entries)+cap(r.decoder.textScratch) <= maxPooledBytes {
		blockReaderPool.Put(r)
	}
}

// readEntries returns at least the entries of group, or all if that is nil, in the block at the
// offsets [start, end). If it has to read, it reads ahead up to windowEnd.
func (r *blockReader) readEntries(f *File, start, end, windowEnd int64, group []byte) (_ groupEntries, err error) {
	if start < r.windowOffset || end > r.windowOffset+int64(len(r.window)) {
		r.window, r.windowOffset, r.blockOffset = slices.Grow(r.window[:0], int(windowEnd-start))[:windowEnd-start], start, -1
		if err := f.readAt(r.window, start); err != nil {
			r.window = r.window[:0]
			return groupEntries{}, err
		}
	}
	if start != r.blockOffset {
		err = r.decompressBlock(r.window[start-r.windowOffset : end-r.windowOffset])
	}
	if err == nil && r.isColumnar {
		r.entries, err = r.decoder.appendEntries(r.entries[:0], group)
	}
	if r.blockOffset = start; err != nil {
		r.blockOffset = -1
		return groupEntries{}, f.newCorruptionError(start, err)
	}
	if group == nil || !r.isColumnar {
		return groupEntries{entries: r.entries}, nil
	}
	r.group = append(r.group[:0], group...)
	return groupEntries{group: r.group, entries: r.entries}, nil
}

func (r *blockReader) decompressBlock(block []byte) error {
	payload, err := openBlock(block)
	if err != nil {
		return err
	}
	encoding := block[len(payload)]
	switch r.isColumnar = encoding == encodingColumnar; encoding {
	case encodingColumnar:
		err = r.decoder.openColumns(payload)
	case encodingMinLZ:
		r.entries, err = minlz.Decode(r.entries[:0], payload)
	case encodingPlain:
		r.entries = append(r.entries[:0], payload...)
	default:
		err = fmt.Errorf("unknown block encoding %d", encoding)
	}
	return err
}
