package table

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/minio/minlz"
)

// blockEncoder builds one columnar block at a time.
type blockEncoder struct {
	flags, numbers, versionText, text []byte
	// tailText has the bytes of tails, and text those of values.
	tailText      []byte
	tails, values stringDictionary
	versions      versionDictionary
	predictions   []tailPrediction
	// These describe the previous entry.
	group                   []byte
	tailIndex, versionIndex int
	previousVersion         [maxVersionLength]byte

	groupCount, entryBytes, firstKeyLength int
	control, compressed                    []byte
}

func (e *blockEncoder) isEmpty() bool { return len(e.flags) == 0 }

// isFull reports whether a block with about blockBytes in its columns ends before an entry.
func (e *blockEncoder) isFull(blockBytes int, isNewGroup bool, value []byte) bool {
	blockBytes = max(blockBytes, min(firstKeyFactor*e.firstKeyLength, maxLongKeyBlockBytes))
	columnBytes := len(e.flags) + len(e.numbers) + len(e.versionText) + len(e.text)
	return !e.isEmpty() && (columnBytes+len(value) > blockBytes || len(e.flags) == maxBlockEntryCount ||
		e.entryBytes >= min(maxBlockExpansion*blockBytes, maxBlockEntryBytes) || (isNewGroup && e.groupCount == maxBlockGroupCount))
}

func (e *blockEncoder) startBlock() {
	e.tails.reset()
	e.versions.reset()
	e.values.reset()
	e.numbers, e.versionText, e.text, e.group, e.tailText = e.numbers[:0], e.versionText[:0], e.text[:0], e.group[:0], e.tailText[:0]
	e.predictions, e.tailIndex, e.versionIndex, e.groupCount, e.entryBytes = append(e.predictions[:0], tailPrediction{}), 0, 0, 0, 0
}

// addEntry appends an entry to a block that is not full. Any lengths within the key decode to the
// same entry, and those of the schema compress best.
func (e *blockEncoder) addEntry(key, value []byte, groupLength, versionLength int, isNewGroup bool) {
	if e.isEmpty() {
		e.startBlock()
		isNewGroup, e.firstKeyLength = true, len(key)
	}
	var flags byte
	if isNewGroup {
		e.appendDifference(&e.text, e.group, key[:groupLength])
		flags, e.group, e.groupCount = flagNewGroup, e.group[:0], e.groupCount+1
		copy(extendBuffer(&e.group, groupLength), key)
	}
	versionStart := max(len(key)-min(versionLength, maxVersionLength), groupLength)
	flags |= e.encodeTail(key[groupLength:versionStart])
	flags |= e.encodeVersion(key[versionStart:])
	flags |= e.encodeValue(value) << valueModeShift
	e.flags = append(e.flags, flags)
	e.entryBytes += len(key) + len(value)
}

func (e *blockEncoder) encodeTail(tail []byte) (mode byte) {
	previousIndex := e.tailIndex
	if e.tailIndex = int(e.predictions[previousIndex].successor); bytes.Equal(e.tails.getString(e.tailText, e.tailIndex), tail) {
		return tailSuccessor
	}
	index, isNew := e.tails.internString(e.tailText, tail)
	if e.tailIndex, e.predictions[previousIndex].successor = index, uint16(index); !isNew {
		e.appendNumber(index)
		return tailIndexed
	}
	e.appendDifference(&e.text, e.tails.getString(e.tailText, previousIndex), tail)
	copy(extendBuffer(&e.tailText, len(tail)), tail)
	e.predictions = append(e.predictions, tailPrediction{})
	return tailNew
}

func (e *blockEncoder) encodeVersion(version []byte) (flag byte) {
	prediction, previousIndex, packed := &e.predictions[e.tailIndex], e.versionIndex, packVersion(version)
	if e.versionIndex = int(prediction.version); e.versions.versions[e.versionIndex] == packed {
		return 0
	}
	index, isNew := e.versions.internVersion(packed)
	if e.versionIndex, prediction.version = index, uint16(index); isNew {
		e.appendNumber(0)
		e.appendDifference(&e.versionText, e.versions.versions[previousIndex].unpackInto(&e.previousVersion), version)
	} else {
		e.appendNumber(index)
	}
	return flagVersion
}

func (e *blockEncoder) encodeValue(value []byte) (mode byte) {
	index, isNew := e.values.internString(e.text, value)
	switch distance := len(e.values.extents) - index; {
	case isNew:
		e.appendNumber(len(value))
		copy(extendBuffer(&e.text, len(value)), value)
		return valueNew
	case distance < valueIndexed:
		return byte(distance)
	default:
		e.appendNumber(index)
		return valueIndexed
	}
}

func (e *blockEncoder) appendNumber(number int) {
	// An append in place needs no write barrier.
	for ; number >= 0x80; number >>= 7 {
		e.numbers = append(e.numbers, byte(number)|0x80)
	}
	e.numbers = append(e.numbers, byte(number))
}

// appendDifference appends the part of text that base lacks to literals, and its lengths to the numbers.
func (e *blockEncoder) appendDifference(literals *[]byte, base, text []byte) {
	prefixLength := crbytes.CommonPrefix(base, text)
	suffixLength := countCommonSuffix(base[prefixLength:], text[prefixLength:])
	e.appendNumber(prefixLength)
	e.appendNumber(suffixLength)
	literal := text[prefixLength : len(text)-suffixLength]
	e.appendNumber(len(literal))
	copy(extendBuffer(literals, len(literal)), literal)
}

func countCommonSuffix(first, second []byte) (length int) {
	maxLength := min(len(first), len(second))
	for ; length+8 <= maxLength; length += 8 {
		if difference := binary.BigEndian.Uint64(first[len(first)-length-8:]) ^ binary.BigEndian.Uint64(second[len(second)-length-8:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < maxLength && first[len(first)-1-length] == second[len(second)-1-length] {
		length++
	}
	return length
}

// minEntropyCodedBytes is the size of a control column from which Huffman coding saves enough bytes to
// pay for building its tables at each read.
const minEntropyCodedBytes = 6 << 10

// appendBlock appends the sealed block, which must have an entry, and leaves the encoder empty.
func (e *blockEncoder) appendBlock(buffer []byte) []byte {
	e.control = binary.AppendUvarint(binary.AppendUvarint(e.control[:0], uint64(len(e.flags))), uint64(len(e.versionText)))
	e.control, e.flags = append(append(append(e.control, e.flags...), e.versionText...), e.numbers...), e.flags[:0]
	controlLevel := minlz.LevelFastest
	if len(e.control) >= minEntropyCodedBytes {
		controlLevel = minlz.LevelFastestSIMD
	}
	return sealBlock(e.appendColumn(e.appendColumn(buffer, e.control, controlLevel), e.text, minlz.LevelFastestSIMD), len(buffer), encodingColumnar)
}

func (e *blockEncoder) appendColumn(buffer, column []byte, level int) []byte {
	var compressedBit uint64
	if len(column) <= minlz.MaxBlockSize {
		e.compressed = slices.Grow(e.compressed[:0], minlz.MaxEncodedLen(len(column)))
		if compressed := minlz.TryEncode(e.compressed, column, level); compressed != nil {
			column, compressedBit = compressed, 1
		}
	}
	return append(binary.AppendUvarint(buffer, uint64(len(column))<<1|compressedBit), column...)
}
