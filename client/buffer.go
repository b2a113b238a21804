package client

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/lsm"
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
	// runs and spareWrites are scratch space of mergeRuns; rows and bounds, of encode.
	runs        []sortedRun
	spareWrites []write
	rows        [][]byte
	bounds      []rowBound
	// readVersions has the stored versions that a copy may refer to, by the address
	// of their value.
	readVersions map[*byte]readVersion
	// copiedValues has the value of each copy, by the offset of its write.
	copiedValues map[uint32][]byte
	// err is the first invalid write. Commit reports it.
	err error
}

const (
	minLargeArenaBytes = 256 << 10
	// maxPooledArenaBytes bounds the arenas of all largeBuffers together.
	maxPooledArenaBytes = 64 << 20
)

var (
	writeBufferPool = sync.Pool{New: func() any { return new(writeBuffer) }}
	// largeBuffers replaces the pool for large transactions. They are too rare to find
	// their processor's entry in it, and would grow a new buffer most of the time.
	largeBuffers     = make(chan *writeBuffer, maxPooledArenaBytes/minLargeArenaBytes)
	pooledArenaBytes atomic.Int64
)

// release makes the buffer available for reuse. Nothing may refer to it afterwards.
func (b *writeBuffer) release() {
	clear(b.rows)
	*b = writeBuffer{arena: b.arena[:0], writes: b.writes[:0], runs: b.runs, spareWrites: b.spareWrites, rows: b.rows[:0], bounds: b.bounds}
	switch arenaBytes := int64(cap(b.arena)); {
	case arenaBytes < minLargeArenaBytes:
		writeBufferPool.Put(b)
	case pooledArenaBytes.Add(arenaBytes) <= maxPooledArenaBytes:
		largeBuffers <- b
	default:
		pooledArenaBytes.Add(-arenaBytes)
	}
}

// growArena makes room for byteCount more bytes.
func (b *writeBuffer) growArena(byteCount int) {
	// Doubling copies less than append's gentler growth of large slices.
	extraBytes := max(byteCount, len(b.arena))
	if cap(b.arena) < minLargeArenaBytes && len(b.arena)+extraBytes >= minLargeArenaBytes/2 {
		select {
		case large := <-largeBuffers:
			pooledArenaBytes.Add(-int64(cap(large.arena)))
			b.arena, b.writes = append(large.arena, b.arena...), append(large.writes, b.writes...)
			b.runs, b.spareWrites, b.rows, b.bounds = large.runs, large.spareWrites, large.rows, large.bounds
		default:
		}
	}
	b.arena = slices.Grow(b.arena, extraBytes)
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
		b.growArena(length)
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
		cell.Value, cell.Timestamp, cell.OriginalTimestamp = nil, 0, 0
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
	if merged == nil {
		return stored
	}
	return append(merged, stored...)
}

// encodedRows divides the sorted writes of a buffer into rows. It aliases the buffer,
// so a request must have copies of its rows: the request can outlive the buffer.
type encodedRows struct {
	buffer *writeBuffer
	rows   [][]byte
	// bounds has the start of each row, and the end of the last.
	bounds []rowBound
	// primaryIndex is a row that sets or deletes a cell, or else the first that has more
	// than read locks. It is negative if there is no such row.
	primaryIndex int
}

type rowBound struct {
	writeIndex int
	// byteCount is at least the size of the batch of the rows before the bound.
	byteCount int
}

func (b *writeBuffer) encode() (*encodedRows, error) {
	if b.err != nil {
		return nil, b.err
	}
	b.sortWrites()
	const maxMutationFramingBytes, maxRowFramingBytes = 7, 10
	encoded := &encodedRows{buffer: b, rows: b.rows[:0], bounds: append(b.bounds[:0], rowBound{}), primaryIndex: -1}
	// sharedLength is what the current row shares with the previous one.
	byteCount, mutationBytes, sharedLength := 0, 0, 0
	// Large transactions all begin in the same shard, which would decide every one of
	// them and answer every check of their locks.
	const minRandomPrimaryWrites = 64
	lastPrimaryWrite, firstWrittenRow := 0, -1
	if len(b.writes) >= minRandomPrimaryWrites {
		lastPrimaryWrite = rand.N(len(b.writes))
	}
	for index, w := range b.writes {
		if (encoded.primaryIndex < 0 || index <= lastPrimaryWrite) && w.operation.GetTargetKind() == mvcc.OperationSet {
			encoded.primaryIndex = len(encoded.rows)
		}
		if firstWrittenRow < 0 && w.operation != mvcc.OperationReadLock {
			firstWrittenRow = len(encoded.rows)
		}
		mutationBytes += int(w.columnLength) + int(w.valueLength) + maxMutationFramingBytes
		row := b.getRow(w)
		var nextRow []byte
		if index+1 < len(b.writes) {
			nextRow = b.getRow(b.writes[index+1])
		}
		nextSharedLength := lsm.CountSharedBytes(row, nextRow)
		if nextSharedLength == len(row) && len(nextRow) == len(row) {
			continue
		}
		if mutationBytes > MaxRowWriteBytes {
			return nil, fmt.Errorf("%w: it writes %d bytes to the row of %s; the limit is %d", ErrTooLarge, mutationBytes, decodeKey(row, b.getMutation(w).Column), MaxRowWriteBytes)
		}
		byteCount += len(row) - sharedLength + mutationBytes + maxRowFramingBytes
		mutationBytes, sharedLength = 0, nextSharedLength
		encoded.rows, encoded.bounds = append(encoded.rows, slices.Clip(row)), append(encoded.bounds, rowBound{index + 1, byteCount})
	}
	b.rows, b.bounds, encoded.primaryIndex = encoded.rows, encoded.bounds, max(encoded.primaryIndex, firstWrittenRow)
	return encoded, nil
}

// countBytes returns at least the size of the batch of rows[low:high].
func (e *encodedRows) countBytes(low, high int) int {
	return len(e.rows[low]) + e.bounds[high].byteCount - e.bounds[low].byteCount
}

// buildBatch returns the batch of rows[low:high], which does not alias the buffer.
func (e *encodedRows) buildBatch(low, high int) mvcc.Batch {
	batch, mutations := make(mvcc.Batch, 0, e.countBytes(low, high)), make(mvcc.Mutations, 0, 128)
	var previousRow []byte
	for index := low; index < high; index++ {
		mutations = mutations[:0]
		for _, w := range e.buffer.writes[e.bounds[index].writeIndex:e.bounds[index+1].writeIndex] {
			mutations = mutations.Append(e.buffer.getMutation(w))
		}
		batch, previousRow = batch.Append(previousRow, e.rows[index], mutations), e.rows[index]
	}
	return batch
}
