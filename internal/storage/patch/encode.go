package patch

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
)

const (
	// minValueBytes excludes the values for which a patch cannot save a read's worth of bytes.
	minValueBytes = 128
	// The base is indexed by the windowLength bytes at each multiple of indexStride.
	windowLength, indexStride = 16, 8
	// inlineSlotCount keeps the index of a base of up to 4 KiB on the stack.
	inlineSlotCount   = 1024
	typicalPatchBytes = 768
)

// Append appends to buffer the patch that turns base into value. isUseful is false, and the
// result meaningless, unless the patch has at most half the size of value, and base at most
// twice that size. So a small value never depends on a large one.
func Append(buffer, base, value []byte) (extended []byte, isUseful bool) {
	if len(value) < minValueBytes || len(value) > MaxValueBytes || len(base) > 2*len(value) || 2*len(base) < len(value) {
		return buffer, false
	}
	e := encoder{base: base, value: value, maxLength: len(buffer) + len(value)/2}
	e.output = slices.Grow(buffer, min(len(value)/2, typicalPatchBytes))
	e.output = binary.LittleEndian.AppendUint32(binary.AppendUvarint(e.output, uint64(len(value))), computeChecksum(value))
	suffixLength := countCommonSuffix(base, value)
	baseEnd, valueEnd := len(base)-suffixLength, len(value)-suffixLength
	if e.appendMatches(baseEnd, valueEnd); !e.hasSpaceForLiteral(valueEnd) {
		return buffer, false
	}
	e.appendStep(valueEnd, baseEnd, suffixLength)
	return e.output, len(e.output) <= e.maxLength
}

type encoder struct {
	base, value, output []byte
	// encodedLength is the length of the prefix of value that output describes.
	encodedLength int
	maxLength     int
}

func (e *encoder) hasSpaceForLiteral(end int) bool {
	return len(e.output)+end-e.encodedLength <= e.maxLength
}

// appendMatches greedily encodes the ranges that value[:valueEnd] shares with base[:baseEnd].
// It stops once the patch is too large.
func (e *encoder) appendMatches(baseEnd, valueEnd int) {
	base, value := e.base[:baseEnd], e.value[:valueEnd]
	if min(len(base), len(value)) < windowLength {
		return
	}
	// An unused slot has the offset zero, which is compared like any other.
	slotBitCount := bits.Len(uint(len(base)/indexStride)) + 1
	offsets := make([]uint32, inlineSlotCount)
	if 1<<slotBitCount > inlineSlotCount {
		offsets = make([]uint32, 1<<slotBitCount)
	}
	for offset := 0; offset+windowLength <= len(base); offset += indexStride {
		offsets[loadWindow(base[offset:]).getSlot(slotBitCount)] = uint32(offset)
	}
	for position := 0; position+windowLength <= len(value) && e.hasSpaceForLiteral(position); {
		current := loadWindow(value[position:])
		offset := int(offsets[current.getSlot(slotBitCount)])
		if loadWindow(base[offset:]) != current {
			position++
			continue
		}
		precedingLength := countCommonSuffix(base[:offset], value[e.encodedLength:position])
		e.appendStep(position-precedingLength, offset-precedingLength, precedingLength+crbytes.CommonPrefix(base[offset:], value[position:]))
		position = e.encodedLength
	}
}

// appendStep encodes value up to literalEnd as a literal, and then a copy.
func (e *encoder) appendStep(literalEnd, baseOffset, copyLength int) {
	e.output = append(binary.AppendUvarint(e.output, uint64(literalEnd-e.encodedLength)), e.value[e.encodedLength:literalEnd]...)
	if copyLength > 0 {
		e.output = binary.AppendUvarint(binary.AppendUvarint(e.output, uint64(copyLength)), uint64(baseOffset))
	}
	e.encodedLength = literalEnd + copyLength
}

// window is windowLength consecutive bytes.
type window struct{ low, high uint64 }

func loadWindow(data []byte) window {
	return window{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:windowLength])}
}

// getSlot returns a multiplicative hash of bitCount bits.
func (w window) getSlot(bitCount int) uint64 {
	return (w.low*0x9e3779b97f4a7c15 + w.high*0xc2b2ae3d27d4eb4f) >> (uint(64-bitCount) % 64)
}

func countCommonSuffix(first, second []byte) (length int) {
	limit := min(len(first), len(second))
	for ; length+8 <= limit; length += 8 {
		difference := binary.LittleEndian.Uint64(first[len(first)-length-8:]) ^ binary.LittleEndian.Uint64(second[len(second)-length-8:])
		if difference != 0 {
			return length + bits.LeadingZeros64(difference)/8
		}
	}
	for length < limit && first[len(first)-length-1] == second[len(second)-length-1] {
		length++
	}
	return length
}
