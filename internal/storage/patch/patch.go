// Package patch encodes a value as its difference from a similar one, the base.
//
//	patch  value length: uvarint | low half of the value's XXH3: u32 | step...
//	step   literal length: uvarint | literal | copy length: uvarint | offset in the base: uvarint
//
// A step appends its literal and then a range of the base. The last one may end after its literal.
package patch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// MaxValueBytes bounds a value that has a patch, and so the buffers that rebuild it.
const MaxValueBytes = 1 << 20

const checksumLength = 4

// ErrInvalid reports a patch that is malformed, or that was made for another base.
var ErrInvalid = errors.New("invalid patch")

func computeChecksum(value []byte) uint32 { return uint32(xxh3.Hash(value)) }

// Apply returns the value that encoded describes. It reuses the capacity of buffer, which must
// not overlap the other arguments.
func Apply(buffer, base, encoded []byte) ([]byte, error) {
	valueLength, rest, ok := cutLength(encoded, MaxValueBytes)
	if !ok || len(rest) < checksumLength {
		return nil, fmt.Errorf("%w: malformed header in %d bytes", ErrInvalid, len(encoded))
	}
	checksum, value := binary.LittleEndian.Uint32(rest), slices.Grow(buffer[:0], valueLength)
	for rest = rest[checksumLength:]; len(rest) > 0; {
		stepOffset := len(encoded) - len(rest)
		if value, rest, ok = applyStep(value, base, rest, valueLength); !ok {
			return nil, fmt.Errorf("%w: the step at offset %d exceeds the patch, the base of %d bytes or the value of %d", ErrInvalid, stepOffset, len(base), valueLength)
		}
	}
	if len(value) != valueLength || computeChecksum(value) != checksum {
		return nil, fmt.Errorf("%w: the result does not have the length %d and the checksum %#x", ErrInvalid, valueLength, checksum)
	}
	return value, nil
}

// applyStep extends value, up to valueLength, by the first of steps.
func applyStep(value, base, steps []byte, valueLength int) (extended, rest []byte, ok bool) {
	literalLength, rest, ok := cutLength(steps, valueLength-len(value))
	if !ok || literalLength > len(rest) {
		return nil, nil, false
	}
	if value, rest = append(value, rest[:literalLength]...), rest[literalLength:]; len(rest) == 0 {
		return value, nil, true
	}
	copyLength, rest, hasLength := cutLength(rest, min(valueLength-len(value), len(base)))
	offset, rest, hasOffset := cutLength(rest, len(base)-copyLength)
	return append(value, base[offset:offset+copyLength]...), rest, hasLength && hasOffset
}

// cutLength decodes a uvarint of at most limit. It returns zero values if there is none.
func cutLength(encoded []byte, limit int) (length int, rest []byte, ok bool) {
	number, width := binary.Uvarint(encoded)
	if width <= 0 || number > uint64(limit) {
		return 0, nil, false
	}
	return int(number), encoded[width:], true
}
