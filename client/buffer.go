package client

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/rowcodec"
)

// writeBuffer holds a transaction's writes. Writing only appends; the writes are
// sorted and combined when they are first read or committed.
type writeBuffer struct {
	// arena holds the row key, column and value of each write, back to back.
	arena  []byte
	writes []write
	// The first sortedCount writes are sorted, with at most one for each target.
	sortedCount int
	scratchSpace
	// readVersions has the stored versions that a copy may refer to, by the address
	// of their value.
	readVersions map[*byte]readVersion
	// copiedValues has the value of each copy, by the offset of its write.
	copiedValues map[uint32][]byte
	// err is the first invalid write. Commit reports it.
	err error
}

// scratchSpace is the memory of sorting and encoding, which is reused with the buffer.
type scratchSpace struct {
	runs                    []sortedRun
	spareWrites, tiedWrites []write
	encoded                 encodedRows
}

const (
	minLargeArenaBytes = 256 << 10
	// maxDoubledArenaBytes is the size from which unused capacity matters more than copies.
	maxDoubledArenaBytes = 16 << 20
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
	clear(b.encoded.rows)
	*b = writeBuffer{arena: b.arena[:0], writes: b.writes[:0], scratchSpace: b.scratchSpace}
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
	extraBytes := byteCount
	if len(b.arena) < maxDoubledArenaBytes {
		extraBytes = max(byteCount, len(b.arena))
	}
	if cap(b.arena) < minLargeArenaBytes && len(b.arena)+extraBytes >= minLargeArenaBytes/2 {
		select {
		case large := <-largeBuffers:
			pooledArenaBytes.Add(-int64(cap(large.arena)))
			b.arena, b.writes = append(large.arena, b.arena...), append(large.writes, b.writes...)
			b.scratchSpace = large.scratchSpace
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
	operation    rowcodec.Operation
}

func (b *writeBuffer) getRow(w write) []byte {
	return b.arena[w.offset : w.offset+uint32(w.rowLength)]
}

func (b *writeBuffer) getMutation(w write) rowcodec.Mutation {
	rest := b.arena[w.offset+uint32(w.rowLength):]
	return rowcodec.Mutation{Operation: w.operation, Column: rest[:w.columnLength], Value: rest[w.columnLength:][:w.valueLength]}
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

func (b *writeBuffer) appendWrite(operation rowcodec.Operation, key Key, value []byte) {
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
	b.arena = append(append(rowcodec.AppendRowKey(b.arena, key.Table, key.Row), key.Column...), value...)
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

func (b *writeBuffer) appendCopy(key Key, reference rowcodec.Reference, value []byte) {
	if b.copiedValues == nil {
		b.copiedValues = map[uint32][]byte{}
	}
	b.copiedValues[uint32(len(b.arena))] = value
	b.appendWrite(rowcodec.OperationCopy, key, reference)
}

// sortWrites keeps the last set or delete of each cell, and one sum for each counter.
// It visits the result in order.
func (b *writeBuffer) sortWrites(visit func(write)) {
	combined := slices.Grow(b.spareWrites[:0], len(b.writes))
	// last is the newest write of its target so far. sum has the older deltas.
	var last write
	var sum rowcodec.Vector
	endTarget := func() {
		if len(sum) > 0 {
			address := b.arena[last.offset:][:int(last.rowLength)+int(last.columnLength)]
			sum, last.offset = sum.AddEncoded(b.getMutation(last).Value), uint32(len(b.arena))
			b.arena = sum.AppendEncoded(append(b.arena, address...))
			sum, last.valueLength = sum[:0], uint32(len(b.arena)-len(address))-last.offset
		}
		if last.rowLength > 0 && (last.operation != rowcodec.OperationAdd || last.valueLength > 0) {
			combined = append(combined, last)
			visit(last)
		}
	}
	b.visitSorted(func(w write) {
		if !b.hasSameTarget(last, w) {
			endTarget()
		} else if w.operation == rowcodec.OperationAdd {
			sum = sum.AddEncoded(b.getMutation(last).Value)
		}
		last = w
	})
	endTarget()
	b.writes, b.spareWrites, b.sortedCount = combined, b.writes, len(combined)
}
