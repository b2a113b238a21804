package table

import (
	"fmt"
	"slices"
	"sync"

	"github.com/minio/minlz"

	"github.com/cutwater/cutwater/internal/lsm/kv"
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
	// isColumnar is set if decoder has that block. Otherwise prefixCoded has all of it.
	isColumnar           bool
	decoded, prefixCoded decodedBlock
	decompressed         []byte
}

var blockReaderPool = sync.Pool{New: func() any { return new(blockReader) }}

func acquireBlockReader() *blockReader {
	r := blockReaderPool.Get().(*blockReader)
	r.window, r.blockOffset = r.window[:0], -1
	return r
}

func (r *blockReader) release() {
	if cap(r.window)+cap(r.prefixCoded.data)+cap(r.decoder.text.data) <= maxPooledBytes {
		blockReaderPool.Put(r)
	}
}

// readEntries returns at least the entries of group, or all if that is nil, in the block at the
// offsets [start, end). If it has to read, it reads ahead up to windowEnd.
func (r *blockReader) readEntries(f *File, start, end, windowEnd int64, group []byte) (_ *decodedBlock, err error) {
	if start < r.windowOffset || end > r.windowOffset+int64(len(r.window)) {
		r.window, r.windowOffset, r.blockOffset = slices.Grow(r.window[:0], int(windowEnd-start))[:windowEnd-start], start, -1
		if err := f.readAt(r.window, start); err != nil {
			r.window = r.window[:0]
			return nil, err
		}
	}
	if start != r.blockOffset {
		err = r.decompressBlock(&f.directory.Options.Schema, r.window[start-r.windowOffset:end-r.windowOffset])
	}
	block := &r.prefixCoded
	if err == nil && r.isColumnar {
		block, err = &r.decoded, r.decoder.decodeEntries(&r.decoded, group)
	}
	if r.blockOffset = start; err != nil {
		r.blockOffset = -1
		return nil, f.newCorruptionError(start, err)
	}
	return block, nil
}

func (r *blockReader) decompressBlock(schema *kv.Schema, block []byte) error {
	payload, err := openBlock(block)
	if err != nil {
		return err
	}
	encoding := block[len(payload)]
	switch r.isColumnar = encoding == encodingColumnar; encoding {
	case encodingColumnar:
		err = r.decoder.openColumns(payload)
	case encodingMinLZ:
		if r.decompressed, err = minlz.Decode(r.decompressed[:0], payload); err == nil {
			r.prefixCoded.setPrefixCodedEntries(schema, r.decompressed)
		}
	case encodingPlain:
		r.prefixCoded.setPrefixCodedEntries(schema, payload)
	default:
		err = fmt.Errorf("unknown block encoding %d", encoding)
	}
	return err
}
