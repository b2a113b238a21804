package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/minio/minlz"

	"github.com/cutwater/cutwater/internal/lsm/kv"
)

var errInvalidColumns = errors.New("a length or an index in a columnar block is out of range")

// columnReader consumes a column. After an invalid length it returns zeros and sets hasFailed.
type columnReader struct {
	data      []byte
	offset    int
	hasFailed bool
}

func (r *columnReader) readNumber() int {
	if r.offset < len(r.data) && r.data[r.offset] < 0x80 {
		r.offset++
		return int(r.data[r.offset-1])
	}
	number, width := binary.Uvarint(r.data[r.offset:])
	if width <= 0 || number > math.MaxInt32 {
		r.hasFailed = true
		return 0
	}
	r.offset += width
	return int(number)
}

// readNumberBelow fails unless the number is below limit, which must be positive.
func (r *columnReader) readNumberBelow(limit int) int {
	number := r.readNumber()
	if number >= limit {
		number, r.hasFailed = 0, true
	}
	return number
}

func (r *columnReader) readBytes(length int) []byte {
	if length > len(r.data)-r.offset {
		length, r.hasFailed = 0, true
	}
	r.offset += length
	return r.data[r.offset-length : r.offset]
}

// readColumn returns bytes of r.data or of *scratch.
func (r *columnReader) readColumn(scratch *[]byte) []byte {
	header := r.readNumber()
	column := r.readBytes(header >> 1)
	if header&1 == 0 {
		return column
	}
	column, err := minlz.Decode((*scratch)[:0], column)
	*scratch, r.hasFailed = column, r.hasFailed || err != nil
	return column
}

// blockDecoder converts a columnar block to the entries of kv.AppendEntry.
type blockDecoder struct {
	// control and text are the columns of the open block.
	control, text               []byte
	controlScratch, textScratch []byte

	numbers, versionLiterals, literals columnReader
	tails, versions                    stringList
	// valueExtents has the start and the end of each distinct value in text.
	valueExtents [][2]int
	predictions  []tailPrediction
	// These describe the previous entry.
	group, spareGroup       []byte
	tailIndex, versionIndex int
}

// openColumns decompresses the payload of a block, which must not change until the next call.
func (d *blockDecoder) openColumns(payload []byte) error {
	r := columnReader{data: payload}
	d.control = r.readColumn(&d.controlScratch)
	if d.text = r.readColumn(&d.textScratch); r.hasFailed {
		return errInvalidColumns
	}
	return nil
}

// rewind returns the flags of all entries.
func (d *blockDecoder) rewind() (flags []byte) {
	d.numbers, d.literals = columnReader{data: d.control}, columnReader{data: d.text}
	entryCount := d.numbers.readNumberBelow(maxBlockEntryCount + 1)
	versionTextLength := d.numbers.readNumber()
	flags = d.numbers.readBytes(entryCount)
	d.versionLiterals = columnReader{data: d.numbers.readBytes(versionTextLength)}
	d.tails.reset()
	d.versions.reset()
	d.valueExtents, d.predictions = append(d.valueExtents[:0], [2]int{}), append(d.predictions[:0], tailPrediction{})
	d.group, d.tailIndex, d.versionIndex = d.group[:0], 0, 0
	return flags
}

// appendEntries appends the entries of the open block that are in group, or all if that is nil.
func (d *blockDecoder) appendEntries(entries, group []byte) ([]byte, error) {
	isSelected, entryBytes := group == nil, 0
	for _, flags := range d.rewind() {
		if max(entryBytes, len(d.tails.data)+len(d.versions.data)) >= maxBlockEntryBytes {
			return nil, errInvalidColumns
		}
		sharedLength := len(d.group)
		if flags&flagNewGroup != 0 {
			d.spareGroup = d.spareGroup[:0]
			sharedLength = d.appendDifference(&d.spareGroup, d.group, &d.literals)
			if d.group, d.spareGroup = d.spareGroup, d.group; group != nil {
				order := bytes.Compare(d.group, group)
				if isSelected, sharedLength = order == 0, 0; order > 0 {
					break
				}
			}
		}
		d.decodeTail(flags & tailModeMask)
		d.decodeVersion(flags&flagVersion != 0)
		if extent := d.decodeValue(int(flags >> valueModeShift)); isSelected {
			rest, tail, version, value := d.group[sharedLength:], d.tails.getString(d.tailIndex), d.versions.getString(d.versionIndex), d.text[extent[0]:extent[1]]
			suffixLength := len(rest) + len(tail) + len(version)
			entries = kv.AppendEntryHeader(entries, sharedLength, suffixLength, len(value))
			entries = append(append(append(append(entries, rest...), tail...), version...), value...)
			entryBytes += sharedLength + suffixLength + len(value)
		}
	}
	if d.numbers.hasFailed || d.literals.hasFailed || d.versionLiterals.hasFailed {
		return nil, errInvalidColumns
	}
	return entries, nil
}

// appendDifference inverts blockEncoder.appendDifference.
func (d *blockDecoder) appendDifference(buffer *[]byte, base []byte, literals *columnReader) (prefixLength int) {
	prefixLength = d.numbers.readNumberBelow(len(base) + 1)
	suffixLength := d.numbers.readNumberBelow(len(base) - prefixLength + 1)
	literal := literals.readBytes(d.numbers.readNumber())
	added := extendBuffer(buffer, prefixLength+len(literal)+suffixLength)
	copy(added, base[:prefixLength])
	copy(added[prefixLength:], literal)
	copy(added[prefixLength+len(literal):], base[len(base)-suffixLength:])
	return prefixLength
}

func (d *blockDecoder) decodeTail(mode byte) {
	previousIndex := d.tailIndex
	switch mode {
	case tailNew:
		d.appendDifference(&d.tails.data, d.tails.getString(previousIndex), &d.literals)
		d.tailIndex = d.tails.endString()
		d.predictions = append(d.predictions, tailPrediction{})
	case tailSuccessor:
		d.tailIndex = int(d.predictions[previousIndex].successor)
	default:
		d.tailIndex = d.numbers.readNumberBelow(len(d.predictions))
	}
	d.predictions[previousIndex].successor = uint16(d.tailIndex)
}

func (d *blockDecoder) decodeVersion(isStored bool) {
	prediction := &d.predictions[d.tailIndex]
	if isStored {
		if prediction.version = uint16(d.numbers.readNumberBelow(d.versions.countStrings())); prediction.version == 0 {
			d.appendDifference(&d.versions.data, d.versions.getString(d.versionIndex), &d.versionLiterals)
			prediction.version = uint16(d.versions.endString())
		}
	}
	d.versionIndex = int(prediction.version)
}

func (d *blockDecoder) decodeValue(mode int) (extent [2]int) {
	switch {
	case mode == valueNew:
		length := len(d.literals.readBytes(d.numbers.readNumber()))
		extent = [2]int{d.literals.offset - length, d.literals.offset}
		d.valueExtents = append(d.valueExtents, extent)
	case mode == valueIndexed:
		extent = d.valueExtents[d.numbers.readNumberBelow(len(d.valueExtents))]
	case mode < len(d.valueExtents):
		extent = d.valueExtents[len(d.valueExtents)-mode]
	default:
		d.numbers.hasFailed = true
	}
	return extent
}
