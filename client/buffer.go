package client

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// writeBuffer holds a transaction's writes. Writing only appends; the writes are
// sorted and combined when they are first read or committed.
type writeBuffer struct {
	// arena holds the row key, column and value of each write, back to back.
	arena  []byte
	writes []write
	// The first sortedCount writes are sorted, with at most one for each target.
	sortedCount int
	// runs and spareWrites are scratch space of mergeRuns.
	runs        []sortedRun
	spareWrites []write
	// readVersions has the stored versions that a copy may refer to, by the address
	// of their value.
	readVersions map[*byte]readVersion
	// copiedValues has the value of each copy, by the offset of its write.
	copiedValues map[uint32][]byte
	// err is the first invalid write. Commit reports it.
	err error
}

// maxPooledArenaBytes keeps one huge transaction from pinning its memory.
const maxPooledArenaBytes = 32 << 20

var writeBufferPool = sync.Pool{New: func() any { return new(writeBuffer) }}

// release returns the buffer to the pool. Nothing may refer to it afterwards.
func (b *writeBuffer) release() {
	if cap(b.arena) <= maxPooledArenaBytes {
		*b = writeBuffer{arena: b.arena[:0], writes: b.writes[:0], runs: b.runs, spareWrites: b.spareWrites}
		writeBufferPool.Put(b)
	}
}

// write has no pointers, so that sorting it is cheap and the collector skips it.
type write struct {
	offset       uint32
	valueLength  uint32
	rowLength    uint16
	columnLength uint8
	operation    mvcc.Operation
}

func (b *writeBuffer) getRow(w write) []byte {
	return b.arena[w.offset : w.offset+uint32(w.rowLength)]
}

func (b *writeBuffer) getMutation(w write) mvcc.Mutation {
	rest := b.arena[w.offset+uint32(w.rowLength):]
	return mvcc.Mutation{Operation: w.operation, Column: rest[:w.columnLength], Value: rest[w.columnLength:][:w.valueLength]}
}

func (b *writeBuffer) compareTargets(first, second write) int {
	if order := bytes.Compare(b.getRow(first), b.getRow(second)); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(b.getMutation(first).Column, b.getMutation(second).Column),
		cmp.Compare(first.operation.GetTargetKind(), second.operation.GetTargetKind()))
}

// hasSameTarget reads the arena only if the rows have the same length.
func (b *writeBuffer) hasSameTarget(first, second write) bool {
	return first.rowLength == second.rowLength && b.compareTargets(first, second) == 0
}

func (b *writeBuffer) appendWrite(operation mvcc.Operation, key Key, value []byte) {
	if b.err == nil {
		b.err = key.validate()
	}
	rowLength := len(key.Table) + 1 + len(key.Row)
	length := rowLength + len(key.Column) + len(value)
	if b.err == nil && len(b.arena)+length > MaxTransactionBytes {
		b.err = fmt.Errorf("%w: its keys and values exceed the limit of %d bytes", ErrTooLarge, MaxTransactionBytes)
	}
	if b.err != nil {
		return
	}
	if cap(b.arena)-len(b.arena) < length {
		// Doubling copies less than append's gentler growth of large slices.
		b.arena = slices.Grow(b.arena, max(length, len(b.arena)))
	}
	b.writes = append(b.writes, write{uint32(len(b.arena)), uint32(len(value)), uint16(rowLength), uint8(len(key.Column)), operation})
	b.arena = append(append(appendRowKey(b.arena, key.Table, key.Row), key.Column...), value...)
}

// minReferencedBytes is the size from which a reference is cheaper than a value.
const minReferencedBytes = 64

type readVersion struct {
	key         Key
	timestamp   Timestamp
	valueLength int
}

func (b *writeBuffer) recordRead(cell Cell) {
	if len(cell.Value) < minReferencedBytes {
		return
	}
	if b.readVersions == nil {
		b.readVersions = map[*byte]readVersion{}
	}
	b.readVersions[&cell.Value[0]] = readVersion{cell.Key, cell.Timestamp, len(cell.Value)}
}

func (b *writeBuffer) hasRead(cell Cell) bool {
	return len(cell.Value) > 0 && b.readVersions[&cell.Value[0]] == readVersion{cell.Key, cell.Timestamp, len(cell.Value)}
}

func (b *writeBuffer) appendCopy(key Key, reference mvcc.Reference, value []byte) {
	if b.copiedValues == nil {
		b.copiedValues = map[uint32][]byte{}
	}
	b.copiedValues[uint32(len(b.arena))] = value
	b.appendWrite(mvcc.OperationCopy, key, reference)
}

// sortWrites keeps the last set or delete of each cell, and one sum for each counter.
func (b *writeBuffer) sortWrites() {
	if b.sortedCount == len(b.writes) {
		return
	}
	b.mergeRuns()
	combined := b.writes[:0]
	var sum mvcc.Vector
	for low, high := 0, 0; low < len(b.writes); low = high {
		for high++; high < len(b.writes) && b.hasSameTarget(b.writes[low], b.writes[high]); {
			high++
		}
		last := b.writes[high-1]
		if last.operation == mvcc.OperationAdd && high-low > 1 {
			sum = sum[:0]
			for _, w := range b.writes[low:high] {
				sum = sum.AddEncoded(b.getMutation(w).Value)
			}
			address := b.arena[last.offset:][:int(last.rowLength)+int(last.columnLength)]
			last.offset = uint32(len(b.arena))
			b.arena = sum.AppendEncoded(append(b.arena, address...))
			last.valueLength = uint32(len(b.arena)-len(address)) - last.offset
		}
		if last.operation != mvcc.OperationAdd || last.valueLength > 0 {
			combined = append(combined, last)
		}
	}
	b.writes, b.sortedCount = combined, len(combined)
}

// listWritesFrom returns the sorted writes at or after a cell.
func (b *writeBuffer) listWritesFrom(row, column []byte) []write {
	if b == nil {
		return nil
	}
	b.sortWrites()
	index, _ := slices.BinarySearchFunc(b.writes, row, func(w write, row []byte) int {
		return cmp.Or(bytes.Compare(b.getRow(w), row), bytes.Compare(b.getMutation(w).Column, column))
	})
	return b.writes[index:]
}

func isInFamily(mutation mvcc.Mutation, family mvcc.Family) bool {
	if family == mvcc.FamilyCounter {
		return mutation.Operation == mvcc.OperationAdd
	}
	return mutation.WritesCell()
}

// applyWrite changes a stored cell into what the transaction should see.
func (b *writeBuffer) applyWrite(cell *pb.Cell, w write) {
	mutation := b.getMutation(w)
	exists := mutation.Operation != mvcc.OperationDelete
	switch mutation.Operation {
	case mvcc.OperationAdd:
		cell.Value = mvcc.Vector(nil).AddEncoded(cell.Value).AddEncoded(mutation.Value).AppendEncoded(nil)
		exists = len(cell.Value) > 0
	case mvcc.OperationCopy:
		cell.Value = bytes.Clone(b.copiedValues[w.offset])
	default:
		cell.Value = bytes.Clone(mutation.Value)
	}
	if cell.Timestamp = uncommittedTimestamp; !exists {
		cell.Value, cell.Timestamp = nil, 0
	}
}

// overlayCell applies the buffered write at address, if any, to a stored cell.
func (b *writeBuffer) overlayCell(family mvcc.Family, address, stored *pb.Cell) *pb.Cell {
	for _, w := range b.listWritesFrom(address.Row, address.Column) {
		mutation := b.getMutation(w)
		if !bytes.Equal(b.getRow(w), address.Row) || !bytes.Equal(mutation.Column, address.Column) {
			break
		}
		if isInFamily(mutation, family) {
			b.applyWrite(stored, w)
		}
	}
	return stored
}

// overlayScan merges the buffered writes to the rows [start, end) into a page.
func (b *writeBuffer) overlayScan(family mvcc.Family, start, end, column []byte, stored []*pb.Cell) []*pb.Cell {
	var merged []*pb.Cell
	for _, w := range b.listWritesFrom(start, nil) {
		mutation := b.getMutation(w)
		cell := &pb.Cell{Row: b.getRow(w), Column: mutation.Column}
		if bytes.Compare(cell.Row, end) >= 0 {
			break
		}
		isSelected := bytes.Equal(cell.Column, column) || (len(column) == 0 && cell.Column[0] != mvcc.ReservedColumnPrefix)
		if !isSelected || !isInFamily(mutation, family) {
			continue
		}
		index, isStored := slices.BinarySearchFunc(stored, cell, (*pb.Cell).CompareAddress)
		merged, stored = append(merged, stored[:index]...), stored[index:]
		if isStored {
			cell, stored = stored[0], stored[1:]
		}
		if b.applyWrite(cell, w); cell.Timestamp != 0 {
			merged = append(merged, cell)
		}
	}
	return append(merged, stored...)
}

// encodedRows has the key and the mutations of each row. It does not alias the buffer.
type encodedRows struct {
	// data has each row's key, and then its mutations.
	data []byte
	rows [][]byte
	// offsets are those of the rows in data, and its length.
	offsets []int
	// primaryIndex is the first row that sets or deletes a cell, or else zero.
	primaryIndex int
}

func (b *writeBuffer) encode() (*encodedRows, error) {
	if b.err != nil {
		return nil, b.err
	}
	b.sortWrites()
	const maxFramingBytes = 12
	encoded := &encodedRows{
		data:         make([]byte, 0, len(b.arena)+maxFramingBytes*len(b.writes)),
		rows:         make([][]byte, 0, len(b.writes)),
		offsets:      make([]int, 1, len(b.writes)+1),
		primaryIndex: -1,
	}
	var mutations mvcc.Mutations
	for index, w := range b.writes {
		row, mutation := b.getRow(w), b.getMutation(w)
		if mutations = mutations.Append(mutation); encoded.primaryIndex < 0 && mutation.WritesCell() {
			encoded.primaryIndex = len(encoded.offsets) - 1
		}
		if index+1 < len(b.writes) && bytes.Equal(b.getRow(b.writes[index+1]), row) {
			continue
		}
		if len(mutations) > MaxRowWriteBytes {
			return nil, fmt.Errorf("%w: it writes %d bytes to the row of %s; the limit is %d", ErrTooLarge, len(mutations), decodeKey(row, mutation.Column), MaxRowWriteBytes)
		}
		rowStart := len(encoded.data)
		encoded.data, mutations = append(append(encoded.data, row...), mutations...), mutations[:0]
		encoded.rows = append(encoded.rows, slices.Clip(encoded.data[rowStart:rowStart+len(row)]))
		encoded.offsets = append(encoded.offsets, len(encoded.data))
	}
	encoded.primaryIndex = max(encoded.primaryIndex, 0)
	return encoded, nil
}

// buildBatch returns the batch of rows[low:high].
func (e *encodedRows) buildBatch(low, high int) mvcc.Batch {
	const framingBytes = 4
	batch := make(mvcc.Batch, 0, e.offsets[high]-e.offsets[low]+framingBytes*(high-low+1))
	var previousRow []byte
	for index := low; index < high; index++ {
		row := e.rows[index]
		batch, previousRow = batch.Append(previousRow, row, e.data[e.offsets[index]+len(row):e.offsets[index+1]]), row
	}
	return batch
}
