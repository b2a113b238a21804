package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/minio/minlz"
)

var errInvalidColumns = errors.New("a length or an index in a columnar block is out of range")

// paddingBytes follow the content of a decoder's buffers. They cover the excess of copyPadded, and
// all numbers of one entry.
const paddingBytes = 64

// copyPadded copies length bytes, and up to paddingBytes more. Unlike copy it has no branch that depends
// on a short length, which the processor would mispredict.
func copyPadded(destination, source []byte, length int) {
	if length > paddingBytes {
		copy(destination, source[:length])
		return
	}
	to, from := (*[paddingBytes]byte)(destination), (*[paddingBytes]byte)(source)
	*(*[16]byte)(to[0:]) = [16]byte(from[0:])
	*(*[16]byte)(to[16:]) = [16]byte(from[16:])
	*(*[16]byte)(to[32:]) = [16]byte(from[32:])
	*(*[16]byte)(to[48:]) = [16]byte(from[48:])
}

// paddedBuffer has length bytes of content, and at least paddingBytes after those.
type paddedBuffer struct {
	data   []byte
	length int
}

// extend lengthens the content, and returns its former length.
func (b *paddedBuffer) extend(byteCount int) (start int) {
	if b.length += byteCount; b.length+paddingBytes > len(b.data) {
		b.data = append(b.data, make([]byte, b.length+b.length/8+paddingBytes-len(b.data))...)
	}
	return b.length - byteCount
}

// readColumn sets the content to the first column of payload.
func (b *paddedBuffer) readColumn(payload []byte) (rest []byte, isValid bool) {
	header, width := binary.Uvarint(payload)
	if width <= 0 || header>>1 > uint64(len(payload)-width) {
		return nil, false
	}
	column, rest := payload[width:][:header>>1], payload[width:][header>>1:]
	if b.length = 0; header&1 == 0 {
		b.extend(len(column))
		copy(b.data, column)
		return rest, true
	}
	length, err := minlz.DecodedLen(column)
	if err != nil || length > minlz.MaxBlockSize {
		return nil, false
	}
	b.extend(length)
	_, err = minlz.Decode(b.data, column)
	return rest, err == nil
}

// literalReader consumes the bytes [offset, end) of a buffer.
type literalReader struct {
	buffer      *paddedBuffer
	offset, end int
}

// noVersion is the storedVersion of a tail that no version follows.
const noVersion = math.MaxUint16

type decodedTail struct {
	extent
	tailPrediction
	// storedVersion is the index of the version that follows the tail's bytes.
	storedVersion uint16
}

// blockDecoder decodes columnar blocks.
type blockDecoder struct {
	// text has the text column of the open block, which has textLength, and then the decoded keys.
	control, text, versionText paddedBuffer
	textLength                 int

	// numberOffset is in control. After an invalid number, hasFailed is set and zeros are used.
	numberOffset              int
	literals, versionLiterals literalReader
	hasFailed                 bool
	// These have the distinct strings. Index zero is an empty one.
	tails            []decodedTail
	versions, values []extent
	selectedGroup    []byte
}

// openColumns decompresses the payload of a block.
func (d *blockDecoder) openColumns(payload []byte) error {
	rest, hasControl := d.control.readColumn(payload)
	if _, hasText := d.text.readColumn(rest); !hasControl || !hasText {
		return errInvalidColumns
	}
	d.textLength = d.text.length
	return nil
}

// readNumber reads at most four bytes, which cover any valid length.
func (d *blockDecoder) readNumber() (number int) {
	for shift := uint(0); ; shift += 7 {
		next := d.control.data[d.numberOffset]
		d.numberOffset++
		if number |= int(next&0x7f) << (shift % 32); next < 0x80 || shift == 21 {
			return number
		}
	}
}

// checkIndex fails unless index is below count.
func (d *blockDecoder) checkIndex(index, count int) int {
	if index >= count {
		index, d.hasFailed = 0, true
	}
	return index
}

// rewind returns the flags of all entries.
func (d *blockDecoder) rewind() (flags []byte) {
	d.numberOffset, d.text.length, d.versionText.length = 0, d.textLength, 0
	d.versionText.extend(0)
	entryCount, versionTextLength := d.readNumber(), d.readNumber()
	flagsStart := d.numberOffset
	d.numberOffset += entryCount + versionTextLength
	if d.hasFailed = entryCount > maxBlockEntryCount || d.numberOffset > d.control.length || d.control.data[flagsStart]&flagNewGroup == 0; d.hasFailed {
		return nil
	}
	d.literals, d.versionLiterals = literalReader{&d.text, 0, d.textLength}, literalReader{&d.control, flagsStart + entryCount, d.numberOffset}
	d.tails, d.versions, d.values = append(d.tails[:0], decodedTail{}), append(d.versions[:0], extent{}), append(d.values[:0], extent{})
	return d.control.data[flagsStart:][:entryCount]
}

// decodeEntries sets block to the entries of the open block that are in selectedGroup, or to all if that
// is nil. It is valid until the next call.
func (d *blockDecoder) decodeEntries(block *decodedBlock, selectedGroup []byte) error {
	groups, entries, isSelected := block.groups[:0], block.entries[:0], true
	var group extent
	var tailIndex, versionIndex int
	for _, flags := range d.rewind() {
		if d.numberOffset > d.control.length || max(d.text.length-d.textLength, d.versionText.length) >= maxBlockEntryBytes {
			return errInvalidColumns
		}
		sharedLength, isNewGroup := group.getLength(), flags&flagNewGroup != 0
		if isNewGroup {
			if group, sharedLength = d.appendDifference(&d.text, group, &d.literals); selectedGroup != nil {
				order := bytes.Compare(d.text.data[group.start:group.end], selectedGroup)
				if isSelected, sharedLength = order == 0, 0; order > 0 {
					break
				}
			}
			if isSelected {
				groups = append(groups, decodedGroup{group, uint32(len(entries))})
			}
		}
		if flags&tailModeMask == tailSuccessor {
			tailIndex = int(d.tails[tailIndex].successor)
		} else {
			tailIndex = d.decodeTail(tailIndex, flags&tailModeMask == tailNew)
		}
		tail := &d.tails[tailIndex]
		if flags&flagVersion != 0 {
			tail.version = d.decodeVersion(versionIndex)
		}
		versionIndex = int(tail.version)
		if value := d.decodeValue(int(flags >> valueModeShift)); isSelected {
			// A suffix is contiguous. That of a group's first entry begins within the group.
			version := d.versions[versionIndex]
			if isNewGroup || tail.storedVersion != tail.version {
				d.appendSuffix(tail, version, flags&tailModeMask == tailNew)
			}
			suffix := newExtent(int(tail.start)+sharedLength-group.getLength(), int(tail.end)+version.getLength())
			entries = append(entries, decodedEntry{uint32(sharedLength), suffix, value})
		}
	}
	if *block = (decodedBlock{data: d.text.data[:d.text.length], groups: groups, entries: entries}); selectedGroup != nil {
		d.selectedGroup = append(slices.Grow(d.selectedGroup[:0], 1), selectedGroup...)
		block.selectedGroup = d.selectedGroup
	}
	if d.hasFailed || d.numberOffset > d.control.length {
		return errInvalidColumns
	}
	return nil
}

// appendSuffix moves tail to the end of the text, unless isAtEnd is set, and appends its version.
func (d *blockDecoder) appendSuffix(tail *decodedTail, version extent, isAtEnd bool) {
	if !isAtEnd {
		start := d.text.extend(tail.getLength())
		copyPadded(d.text.data[start:], d.text.data[tail.start:], tail.getLength())
		tail.extent = newExtent(start, d.text.length)
	}
	start := d.text.extend(version.getLength())
	copyPadded(d.text.data[start:], d.versionText.data[version.start:], version.getLength())
	tail.storedVersion = tail.version
}

// appendDifference inverts blockEncoder.appendDifference. base is in buffer.
func (d *blockDecoder) appendDifference(buffer *paddedBuffer, base extent, literals *literalReader) (appended extent, prefixLength int) {
	var suffixLength, literalLength int
	if word := binary.LittleEndian.Uint32(d.control.data[d.numberOffset:]); word&0x808080 == 0 {
		prefixLength, suffixLength, literalLength = int(byte(word)), int(byte(word>>8)), int(byte(word>>16))
		d.numberOffset += 3
	} else {
		prefixLength, suffixLength, literalLength = d.readNumber(), d.readNumber(), d.readNumber()
	}
	if prefixLength+suffixLength > base.getLength() || literalLength > literals.end-literals.offset {
		prefixLength, suffixLength, literalLength, d.hasFailed = 0, 0, 0, true
	}
	start := buffer.extend(prefixLength + literalLength + suffixLength)
	data := buffer.data
	copyPadded(data[start:], data[base.start:], prefixLength)
	copyPadded(data[start+prefixLength:], literals.buffer.data[literals.offset:], literalLength)
	copyPadded(data[start+prefixLength+literalLength:], data[int(base.end)-suffixLength:], suffixLength)
	literals.offset += literalLength
	return newExtent(start, buffer.length), prefixLength
}

// decodeTail returns the index of a tail that is not the predicted one.
func (d *blockDecoder) decodeTail(previousIndex int, isNew bool) (index int) {
	if index = len(d.tails); isNew {
		tail, _ := d.appendDifference(&d.text, d.tails[previousIndex].extent, &d.literals)
		d.tails = append(d.tails, decodedTail{extent: tail, storedVersion: noVersion})
	} else {
		index = d.checkIndex(d.readNumber(), len(d.tails))
	}
	d.tails[previousIndex].successor = uint16(index)
	return index
}

func (d *blockDecoder) decodeVersion(previousIndex int) uint16 {
	if index := d.checkIndex(d.readNumber(), len(d.versions)); index != 0 {
		return uint16(index)
	}
	version, _ := d.appendDifference(&d.versionText, d.versions[previousIndex], &d.versionLiterals)
	d.versions = append(d.versions, version)
	return uint16(len(d.versions) - 1)
}

func (d *blockDecoder) decodeValue(mode int) extent {
	switch mode {
	case valueNew:
		start := d.literals.offset
		d.literals.offset += d.checkIndex(d.readNumber(), d.literals.end-start+1)
		value := newExtent(start, d.literals.offset)
		d.values = append(d.values, value)
		return value
	case valueIndexed:
		return d.values[d.checkIndex(d.readNumber(), len(d.values))]
	default:
		return d.values[len(d.values)-1-d.checkIndex(mode-1, len(d.values)-1)]
	}
}
