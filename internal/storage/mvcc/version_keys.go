package mvcc

import (
	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm/memtable"
)

// versionCursor visits the engine entry that each mutation of a valid batch commits. It carries the
// batch's prefix coding over, and so touches only the bytes in which a row differs from the one before.
// It has offsets instead of slices, whose updates would need the collector's write barrier.
type versionCursor struct {
	rows      rowcodec.Batch
	timestamp uint64

	operation rowcodec.Operation
	// sharedLength is the argument of memtable.Builder.AddNext.
	sharedLength int
	// These are offsets in rows.
	columnStart, columnEnd, valueStart, valueEnd, rowEnd int

	// buffer starts with the key, which starts with its row prefix.
	buffer                     []byte
	keyLength, rowPrefixLength int
	// escapeOffsets has the offsets of the bytes 0 and 1 in the current row.
	escapeOffsets []int
}

// startBatch positions c before the first mutation of rows.
func (c *versionCursor) startBatch(rows rowcodec.Batch, timestamp uint64) *versionCursor {
	*c = versionCursor{rows: rows, timestamp: timestamp, buffer: c.buffer, escapeOffsets: c.escapeOffsets}
	return c
}

func (c *versionCursor) getKey() dataKey   { return c.buffer[:c.keyLength] }
func (c *versionCursor) getColumn() []byte { return c.rows[c.columnStart:c.columnEnd] }
func (c *versionCursor) getValue() []byte  { return c.rows[c.valueStart:c.valueEnd] }

// advance moves to the next mutation, and reports whether there is one.
func (c *versionCursor) advance() bool {
	offset := c.valueEnd
	switch {
	case offset == len(c.rows):
		return false
	case offset == c.rowEnd:
		offset = c.enterRow(offset)
	// Mutations ascend by column, and keys first by family.
	case byte(versionTypes[c.rows[offset]].family) < c.buffer[c.rowPrefixLength]:
		c.sharedLength = memtable.Unordered
	default:
		c.sharedLength = c.rowPrefixLength
	}
	c.operation = rowcodec.Operation(c.rows[offset])
	c.columnStart, c.columnEnd, c.valueStart, c.valueEnd = rowcodec.Mutations(c.rows).LocateMutation(offset)
	versionType, column := versionTypes[c.operation], c.getColumn()
	key := append(c.reserveBytes(c.rowPrefixLength, 2*len(column)+2+versionLength), byte(versionType.family))
	if len(column) == 1 && column[0] > 1 {
		key = append(key, column[0], 0)
	} else {
		key = appendEscaped(key, column)
	}
	c.keyLength = len(appendVersion(key, c.timestamp, versionType.kind))
	if invariants.Enabled {
		checkDataKey(c.getKey())
	}
	return true
}

// reserveBytes returns the first keptLength bytes of the buffer, with capacity for byteCount more.
func (c *versionCursor) reserveBytes(keptLength, byteCount int) []byte {
	if keptLength+byteCount > len(c.buffer) {
		c.buffer = append(c.buffer, make([]byte, keptLength+byteCount)...)
	}
	return c.buffer[:keptLength]
}

// enterRow writes the row prefix of the row at offset, and returns the offset of its mutations.
func (c *versionCursor) enterRow(offset int) int {
	sharedRowLength, suffixStart, suffixEnd, mutationsStart, end := c.rows.LocateRow(offset)
	escapeCount := len(c.escapeOffsets)
	for escapeCount > 0 && c.escapeOffsets[escapeCount-1] >= sharedRowLength {
		escapeCount--
	}
	c.escapeOffsets = c.escapeOffsets[:escapeCount]
	c.sharedLength, c.rowEnd = 1+sharedRowLength+escapeCount, end
	key := c.reserveBytes(c.sharedLength, 2*(suffixEnd-suffixStart)+1)
	if offset == 0 {
		key[0], c.sharedLength = byte(KeyspaceData), memtable.Unordered
	}
	for {
		// The search may read a word past the suffix, which saves its slower loop over single bytes.
		index := suffixStart + findEscapedByte(c.rows[suffixStart:min(suffixStart+(suffixEnd-suffixStart+7)&^7, len(c.rows))])
		if key = append(key, c.rows[suffixStart:min(index, suffixEnd)]...); index < suffixEnd {
			c.escapeOffsets = append(c.escapeOffsets, len(key)-1-len(c.escapeOffsets))
			key = append(key, 1, c.rows[index]+1)
		}
		if suffixStart = index + 1; suffixStart >= suffixEnd {
			c.rowPrefixLength = len(append(key, 0))
			return mutationsStart
		}
	}
}
