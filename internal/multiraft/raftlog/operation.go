package raftlog

import "encoding/binary"

// The payload of a record is a sequence of operations: an opcode followed by
// uvarint operands. A chunk is preceded by its length as a uint32.
const (
	opSelect       byte = iota + 1 // group, replica: the log that later operations change
	opRemove                       // no operands
	opReset                        // term, index
	opAppend                       // count, chunk
	opHardState                    // term, vote, commit
	opTruncate                     // index
	opDeclare                      // term, first index, count: entries whose chunks lie elsewhere
	opRelocate                     // extent count, then (count, chunk) for each extent
	opBaseChecksum                 // index, checksum: ignored unless index is Base.Index
	opSegmentIndex                 // length, index of the previous segment: replay skips it
)

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendOperation(buffer []byte, opcode byte, operands ...uint64) []byte {
	return appendUvarints(append(buffer, opcode), operands...)
}

// appendUpdate appends the operations of update, starting with one opSelect.
func appendUpdate(buffer []byte, update *Update, chunkBytes int) []byte {
	buffer = appendOperation(buffer, opSelect, update.ID.Group, update.ID.Replica)
	if update.Remove {
		buffer = appendOperation(buffer, opRemove)
	}
	if base := update.Reset; base != nil {
		buffer = appendOperation(buffer, opReset, base.Term, base.Index)
	}
	for entries := update.Entries; len(entries) > 0; {
		count := countChunkEntries(entries, chunkBytes)
		buffer = appendOperation(buffer, opAppend, uint64(count))
		lengthOffset := len(buffer)
		buffer = appendChunk(binary.LittleEndian.AppendUint32(buffer, 0), entries[:count])
		binary.LittleEndian.PutUint32(buffer[lengthOffset:], uint32(len(buffer)-lengthOffset-4))
		entries = entries[count:]
	}
	if state := update.HardState; state != nil {
		buffer = appendOperation(buffer, opHardState, state.Term, state.Vote, state.Commit)
	}
	if update.TruncateThrough > 0 {
		buffer = appendOperation(buffer, opTruncate, update.TruncateThrough)
	}
	if update.BaseChecksum != 0 {
		baseIndex := update.TruncateThrough
		if update.Reset != nil {
			baseIndex = max(baseIndex, update.Reset.Index)
		}
		buffer = appendOperation(buffer, opBaseChecksum, baseIndex, update.BaseChecksum)
	}
	return buffer
}

// appendCheckpoint appends operations that rebuild groups without their
// extents. Each segment starts with them, so replay can start at any segment.
func appendCheckpoint(buffer []byte, groups map[ID]*group) []byte {
	for id, g := range groups {
		buffer = appendUpdate(buffer, &Update{ID: id, Reset: &g.Base, HardState: &g.HardState, BaseChecksum: g.BaseChecksum}, 0)
		for i, run := range g.terms {
			first, end := max(run.Index, g.Base.Index+1), g.Last.Index+1
			if i+1 < len(g.terms) {
				end = g.terms[i+1].Index
			}
			if first < end {
				buffer = appendOperation(buffer, opDeclare, run.Term, first, end-first)
			}
		}
	}
	return buffer
}

// decoder reads fields from data. After a read past the end, failed is set and
// all reads return zero values.
type decoder struct {
	data   []byte
	failed bool
}

func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.data)) {
		*d = decoder{failed: true}
		return nil
	}
	result := d.data[:length:length]
	d.data = d.data[length:]
	return result
}

func (d *decoder) readByte() byte {
	if field := d.readBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (d *decoder) readUint32() uint32 {
	if field := d.readBytes(4); field != nil {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		*d = decoder{failed: true}
		return 0
	}
	d.data = d.data[length:]
	return value
}
