package table

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// sectionIndex is the payload of a section index block.
type sectionIndex struct {
	// ends has two uint32 for each block.
	ends, separators []byte
	filter           filter
	byteCount        int64
}

func newSectionIndex(payload []byte) *sectionIndex {
	endsLength := 8 * int(binary.LittleEndian.Uint32(payload))
	ends, rest := payload[4:][:endsLength], payload[4+endsLength:]
	separatorsLength := binary.LittleEndian.Uint32(ends[endsLength-4:])
	return &sectionIndex{ends: ends, separators: rest[:separatorsLength], filter: rest[separatorsLength:], byteCount: int64(cap(payload))}
}

func (x *sectionIndex) countBlocks() int { return len(x.ends) / 8 }

// getExtent returns the block's offsets in its section if field is 0, and those
// of its separator if field is 4.
func (x *sectionIndex) getExtent(block, field int) (start, end int) {
	if block > 0 {
		start = int(binary.LittleEndian.Uint32(x.ends[8*block-8+field:]))
	}
	return start, int(binary.LittleEndian.Uint32(x.ends[8*block+field:]))
}

func (x *sectionIndex) getBlockExtent(block int) (start, end int) { return x.getExtent(block, 0) }

func (x *sectionIndex) getSeparator(block int) []byte {
	start, end := x.getExtent(block, 4)
	return x.separators[start:end]
}

// findBlock returns the last block that starts at or below key, or the first.
func (x *sectionIndex) findBlock(key []byte) int {
	return sort.Search(x.countBlocks()-1, func(block int) bool { return bytes.Compare(x.getSeparator(block+1), key) > 0 })
}
