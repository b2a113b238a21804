package table

import (
	"encoding/binary"
	"errors"
	"math"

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
	control, text paddedBuffer
	textLength    int

	// numberOffset is in control. After an invalid number, hasFailed is set and zeros are used.
	numberOffset int
	// literals has the unread bytes of the text column, and versionLiterals those of the version text in control.
	literals, versionLiterals extent
	hasFailed                 bool
	// These have the distinct strings. Index zero is an empty one.
	tails    []decodedTail
	versions []packedVersion
	values   []extent
	search   groupSearch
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
	d.numberOffset, d.text.length = 0, d.textLength
	entryCount, versionTextLength := d.readNumber(), d.readNumber()
	flagsStart := d.numberOffset
	d.numberOffset += entryCount + versionTextLength
	if d.hasFailed = entryCount > maxBlockEntryCount || d.numberOffset > d.control.length || d.control.data[flagsStart]&flagNewGroup == 0; d.hasFailed {
		return nil
	}
	d.literals, d.versionLiterals = newExtent(0, d.textLength), newExtent(flagsStart+entryCount, d.numberOffset)
	d.tails, d.versions, d.values = append(d.tails[:0], decodedTail{}), append(d.versions[:0], packedVersion{}), append(d.values[:0], extent{})
	return d.control.data[flagsStart:][:entryCount]
}

// decodeEntries sets block to the entries of the open block that are in selectedGroup, or to all if that
// is nil. It is valid until the next call.
func (d *blockDecoder) decodeEntries(block *decodedBlock, selectedGroup []byte) error {
	groups, entries, isSelected := block.groups[:0], block.entries[:0], true
	var group extent
	var tailIndex, versionIndex int
	if selectedGroup != nil {
		d.search.startSearch(selectedGroup)
	}
	for _, flags := range d.rewind() {
		if d.numberOffset > d.control.length || d.text.length-d.textLength >= maxBlockEntryBytes {
			return errInvalidColumns
		}
		sharedLength, isNewGroup := group.getLength(), flags&flagNewGroup != 0
		if isNewGroup {
			var order int
			switch {
			case selectedGroup == nil:
				group, sharedLength = d.appendDifference(group)
			case len(groups) > 0:
				order = 1
			default:
				group, order = d.findSelectedGroup()
				isSelected, sharedLength = order == 0, 0
			}
			if order > 0 {
				break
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
		block.selectedGroup = d.search.target
	}
	if d.hasFailed || d.numberOffset > d.control.length {
		return errInvalidColumns
	}
	return nil
}

// appendSuffix moves tail to the end of the text, unless isAtEnd is set, and appends its version.
func (d *blockDecoder) appendSuffix(tail *decodedTail, version packedVersion, isAtEnd bool) {
	if !isAtEnd {
		start := d.text.extend(tail.getLength())
		copyPadded(d.text.data[start:], d.text.data[tail.start:], tail.getLength())
		tail.extent = newExtent(start, d.text.length)
	}
	start := d.text.extend(version.getLength())
	version.unpackInto((*[maxVersionLength]byte)(d.text.data[start:]))
	tail.storedVersion = tail.version
}

// readDifference inverts blockEncoder.appendDifference. It consumes the start of literals.
func (d *blockDecoder) readDifference(baseLength int, literals *extent) difference {
	var prefixLength, suffixLength, literalLength int
	if word := binary.LittleEndian.Uint32(d.control.data[d.numberOffset:]); word&0x808080 == 0 {
		prefixLength, suffixLength, literalLength = int(byte(word)), int(byte(word>>8)), int(byte(word>>16))
		d.numberOffset += 3
	} else {
		prefixLength, suffixLength, literalLength = d.readNumber(), d.readNumber(), d.readNumber()
	}
	if prefixLength+suffixLength > baseLength || literalLength > literals.getLength() {
		prefixLength, suffixLength, literalLength, d.hasFailed = 0, 0, 0, true
	}
	start := literals.start
	literals.start += uint32(literalLength)
	return difference{prefixLength, suffixLength, extent{start, literals.start}}
}

// appendDifference appends the next new group or tail to the text, which has base.
func (d *blockDecoder) appendDifference(base extent) (appended extent, prefixLength int) {
	next := d.readDifference(base.getLength(), &d.literals)
	start := d.text.extend(next.getLength())
	data, literalStart := d.text.data, start+next.prefixLength
	copyPadded(data[start:], data[base.start:], next.prefixLength)
	copyPadded(data[literalStart:], data[next.literal.start:], next.literal.getLength())
	copyPadded(data[literalStart+next.literal.getLength():], data[int(base.end)-next.suffixLength:], next.suffixLength)
	return newExtent(start, d.text.length), next.prefixLength
}

// findSelectedGroup compares the next new group with the selected one, and appends it to the text if they are equal.
func (d *blockDecoder) findSelectedGroup() (group extent, order int) {
	if order = d.search.compareNextGroup(d.text.data, d.readDifference(d.search.getLastLength(), &d.literals)); order == 0 {
		start := d.text.extend(len(d.search.target))
		group = newExtent(start, start+copy(d.text.data[start:], d.search.target))
	}
	return group, order
}

// decodeTail returns the index of a tail that is not the predicted one.
func (d *blockDecoder) decodeTail(previousIndex int, isNew bool) (index int) {
	if index = len(d.tails); isNew {
		tail, _ := d.appendDifference(d.tails[previousIndex].extent)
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
	base := d.versions[previousIndex]
	next := d.readDifference(base.getLength(), &d.versionLiterals)
	if next.getLength() > maxVersionLength {
		next, d.hasFailed = difference{}, true
	}
	d.versions = append(d.versions, base.applyDifference(next, d.control.data))
	return uint16(len(d.versions) - 1)
}

// applyDifference returns the version that next describes, whose literal is in the padded buffer text.
func (v packedVersion) applyDifference(next difference, text []byte) packedVersion {
	literal := text[next.literal.start:next.literal.end]
	if v.getLength() != maxVersionLength || next.getLength() != maxVersionLength {
		var baseBuffer, buffer [maxVersionLength]byte
		base := v.unpackInto(&baseBuffer)
		return packVersion(append(append(append(buffer[:0], base[:next.prefixLength]...), literal...), base[len(base)-next.suffixLength:]...))
	}
	shift := 8 * uint(next.prefixLength)
	mask := (uint64(1)<<(8*uint(len(literal))) - 1) << shift
	if v.low = v.low&^mask | binary.LittleEndian.Uint64(text[next.literal.start:])<<shift&mask; next.suffixLength == 0 && len(literal) > 0 {
		v.high = maxVersionLength<<8 | uint64(literal[len(literal)-1])
	}
	return v
}

func (d *blockDecoder) decodeValue(mode int) extent {
	switch mode {
	case valueNew:
		start := d.literals.start
		d.literals.start += uint32(d.checkIndex(d.readNumber(), d.literals.getLength()+1))
		value := extent{start, d.literals.start}
		d.values = append(d.values, value)
		return value
	case valueIndexed:
		return d.values[d.checkIndex(d.readNumber(), len(d.values))]
	default:
		return d.values[len(d.values)-1-d.checkIndex(mode-1, len(d.values)-1)]
	}
}
