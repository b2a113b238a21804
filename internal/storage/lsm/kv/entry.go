package kv

import (
	"encoding/binary"

	"github.com/cockroachdb/crlib/crbytes"
)

// Entry is the key and value at a cursor, which are valid until it moves.
//
// The key is the first SharedLength bytes of a base, and then Suffix. The base is the
// cursor's previous key, or the key of its seek. Any key between the base and this one
// has the same first bytes, and so serves as well. Hence no cursor keeps a key: a merger
// has only that of its last entry, which is such a base for all of its inputs.
type Entry struct {
	SharedLength  int
	Suffix, Value []byte
	// DeferredValue, if not nil, replaces Value.
	DeferredValue ValueLoader
}

// ValueLoader reads a value that is too large for each cursor of a merge to hold.
type ValueLoader interface {
	// LoadValue returns false after a failed read, which the cursor has reported.
	LoadValue() (value []byte, isLoaded bool)
}

// loadValue is ValueLoader.LoadValue for any entry.
func (e *Entry) loadValue() (value []byte, isLoaded bool) {
	if e.DeferredValue == nil {
		return e.Value, true
	}
	return e.DeferredValue.LoadValue()
}

// CompareWithTarget reports whether the key is below target. It steps through ascending
// keys without decoding them: matchedLength is the length of the common prefix of target
// and the previous key, which was below it, and the result has that of this key.
func (e *Entry) CompareWithTarget(target []byte, matchedLength int) (nextMatchedLength int, isBelow bool) {
	if e.SharedLength > matchedLength {
		return matchedLength, true
	}
	rest := target[e.SharedLength:]
	length := crbytes.CommonPrefix(e.Suffix, rest)
	return e.SharedLength + length, length < len(rest) && (length == len(e.Suffix) || e.Suffix[length] < rest[length])
}

// CutUvarint decodes an integer of a payload whose checksum has been verified.
func CutUvarint(data []byte) (value int, rest []byte) {
	if data[0] < 0x80 {
		return int(data[0]), data[1:]
	}
	wide, width := binary.Uvarint(data)
	return int(wide), data[width:]
}

// MaxEntryHeaderBytes bounds the three lengths of an entry.
const MaxEntryHeaderBytes = 3 * binary.MaxVarintLen32

// AppendEntry appends an entry of a decoded block or of a memtable.
func AppendEntry(data []byte, sharedLength int, suffix, value []byte) []byte {
	return append(append(AppendEntryHeader(data, sharedLength, len(suffix), len(value)), suffix...), value...)
}

// AppendEntryHeader appends the part of an entry that precedes its suffix and its value.
func AppendEntryHeader(data []byte, sharedLength, suffixLength, valueLength int) []byte {
	if sharedLength|suffixLength|valueLength < 0x80 {
		return append(data, byte(sharedLength), byte(suffixLength), byte(valueLength))
	}
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(data, uint64(sharedLength)), uint64(suffixLength)), uint64(valueLength))
}

// Decode sets e to the entry at the start of data, and returns its encoded length.
func (e *Entry) Decode(data []byte) int {
	sharedLength, suffixLength, valueLength, start := int(data[0]), int(data[1]), int(data[2]), 3
	if sharedLength|suffixLength|valueLength >= 0x80 {
		var rest []byte
		sharedLength, rest = CutUvarint(data)
		suffixLength, rest = CutUvarint(rest)
		valueLength, rest = CutUvarint(rest)
		start = len(data) - len(rest)
	}
	suffixEnd := start + suffixLength
	end := suffixEnd + valueLength
	e.SharedLength, e.Suffix, e.Value = sharedLength, data[start:suffixEnd:suffixEnd], data[suffixEnd:end:end]
	return end
}

// IsAscending reports whether key is above previous, with which it shares exactly sharedLength bytes.
func IsAscending(previous, key []byte, sharedLength int) bool {
	return sharedLength < len(key) && (sharedLength == len(previous) || key[sharedLength] > previous[sharedLength])
}
