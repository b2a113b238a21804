package client

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

// writeBuffer holds a transaction's writes. Writing only appends; the writes are
// sorted and combined when they are first read or committed.
type writeBuffer struct {
	// arena holds for each write the suffix of its row, and its encoded mutation. Before those it
	// has the row's prefix with its length, unless the previous write has the same one.
	arena  []byte
	writes []write
	// writtenBytes counts the whole keys and the values of all writes.
	writtenBytes int
	// isImport lifts MaxTransactionBytes, since an import sends its rows in parts and locks none.
	isImport bool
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
	sortItems   []sortItem
	spareWrites []write
	encoded     encodedRows
	// prefetchSum keeps the compiler from removing the reads of prefetchItems.
	prefetchSum byte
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
	// offset is that of the row's suffix, which the mutation follows.
	offset         uint32
	mutationLength uint32
	prefixOffset   uint32
	suffixLength   uint16
	columnLength   uint8
	operation      rowcodec.Operation
}

// prefixLengthBytes is the size of the length that precedes a prefix in the arena.
const prefixLengthBytes = 2

// cutRowPrefix splits a row after its first byte 0. A row without one is all prefix. No prefix
// with that byte starts another, so rows sort by prefix and then by suffix.
func cutRowPrefix(row string) (prefix, suffix string) {
	if index := strings.IndexByte(row, 0); index >= 0 {
		return row[:index+1], row[index+1:]
	}
	return row, ""
}

// getPrefix returns a prefix with its table.
func (b *writeBuffer) getPrefix(offset uint32) []byte {
	rest := b.arena[offset:]
	return rest[prefixLengthBytes : prefixLengthBytes+int(binary.LittleEndian.Uint16(rest))]
}

func (b *writeBuffer) getSuffix(w write) []byte {
	return b.arena[w.offset : w.offset+uint32(w.suffixLength)]
}

// getRow allocates only for a row with a suffix.
func (b *writeBuffer) getRow(w write) []byte {
	return slices.Clip(append(slices.Clip(b.getPrefix(w.prefixOffset)), b.getSuffix(w)...))
}

func (b *writeBuffer) getEncodedMutation(w write) rowcodec.Mutations {
	start := w.offset + uint32(w.suffixLength)
	return b.arena[start : start+w.mutationLength]
}

func (b *writeBuffer) getMutation(w write) rowcodec.Mutation {
	mutation, _ := b.getEncodedMutation(w).CutFirst()
	return mutation
}

// getColumn skips the mutation's operation, and the one or two bytes of the column's length.
func (b *writeBuffer) getColumn(w write) []byte {
	start := w.offset + uint32(w.suffixLength) + 2 + uint32(w.columnLength>>7)
	return b.arena[start : start+uint32(w.columnLength)]
}

// compareTargets orders two writes that have equal prefixes.
func (b *writeBuffer) compareTargets(first, second write) int {
	if first.suffixLength|second.suffixLength != 0 {
		if order := bytes.Compare(b.getSuffix(first), b.getSuffix(second)); order != 0 {
			return order
		}
	}
	if order := bytes.Compare(b.getColumn(first), b.getColumn(second)); order != 0 || first.operation == second.operation {
		return order
	}
	return cmp.Compare(first.operation.GetTargetKind(), second.operation.GetTargetKind())
}

// storePrefix returns the offset of a prefix of table, which it appends unless the last write has it.
func (b *writeBuffer) storePrefix(table, prefix string) (offset uint32) {
	length := len(table) + 1 + len(prefix)
	if len(b.writes) > 0 {
		offset = b.writes[len(b.writes)-1].prefixOffset
		last := b.getPrefix(offset)
		if len(last) == length && last[len(table)] == rowcodec.TableSeparator && string(last[len(table)+1:]) == prefix && string(last[:len(table)]) == table {
			return offset
		}
	}
	offset = uint32(len(b.arena))
	b.arena = rowcodec.AppendRowKey(binary.LittleEndian.AppendUint16(b.arena, uint16(length)), table, prefix)
	return offset
}

func (b *writeBuffer) appendWrite(operation rowcodec.Operation, key Key, value []byte) {
	if b.err != nil {
		return
	}
	length := len(key.Table) + 1 + len(key.Row) + len(key.Column) + len(value)
	if err := key.validate(); err != nil {
		b.err = err
		return
	}
	if b.writtenBytes += length; b.writtenBytes > MaxTransactionBytes && !b.isImport {
		b.err = fmt.Errorf("%w: its keys and values exceed the limit of %d bytes", ErrTooLarge, MaxTransactionBytes)
		return
	}
	if operation == rowcodec.OperationAdd && len(value) == 0 {
		return
	}
	if length += prefixLengthBytes + maxMutationFramingBytes; cap(b.arena)-len(b.arena) < length {
		b.growArena(length)
	}
	prefix, suffix := cutRowPrefix(key.Row)
	w := write{prefixOffset: b.storePrefix(key.Table, prefix), columnLength: uint8(len(key.Column)), suffixLength: uint16(len(suffix)), operation: operation}
	w.offset = uint32(len(b.arena))
	b.arena = rowcodec.Mutations(append(b.arena, suffix...)).Append(rowcodec.Mutation{Operation: operation, Column: []byte(key.Column), Value: value})
	w.mutationLength = uint32(len(b.arena)-len(suffix)) - w.offset
	b.writes = append(b.writes, w)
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
	if b.appendWrite(rowcodec.OperationCopy, key, reference); b.err == nil {
		b.copiedValues[b.writes[len(b.writes)-1].offset] = value
	}
}

// sortWrites keeps the last set or delete of each cell, and one sum for each counter. It visits
// the result in order, by prefix, while that part of the arena is in the cache.
func (b *writeBuffer) sortWrites(visit func(group []write)) {
	combined := slices.Grow(b.spareWrites[:0], len(b.writes))
	b.visitPrefixes(func(equalItems []sortItem) {
		start := len(combined)
		combined = b.appendPrefixWrites(combined, equalItems)
		combined = combined[:start+len(b.combineWrites(combined[start:]))]
		visit(combined[start:])
	})
	b.writes, b.spareWrites, b.sortedCount = combined, b.writes, len(combined)
}

// appendPrefixWrites appends the writes of items. Those without a suffix come first, since they sort first.
func (b *writeBuffer) appendPrefixWrites(group []write, items []sortItem) []write {
	for _, hasSuffix := range [...]bool{false, true} {
		for _, item := range items {
			for _, w := range b.writes[item.writeIndex:] {
				if w.prefixOffset != item.prefixOffset {
					break
				}
				if (w.suffixLength > 0) == hasSuffix {
					group = append(group, w)
				}
			}
		}
	}
	return group
}

// combineWrites sorts writes with equal prefixes in place, and keeps one for each target.
func (b *writeBuffer) combineWrites(group []write) []write {
	// Most prefixes have a single row, or the row of the prefix itself and then one more.
	if len(group) == 1 || (len(group) == 2 && group[0].suffixLength == 0 && group[1].suffixLength > 0) {
		return group
	}
	// The writes without a suffix come first. They are often the deltas of one counter, and so in order.
	suffixStart := max(slices.IndexFunc(group, func(w write) bool { return w.suffixLength > 0 }), 0)
	for _, part := range [...][]write{group[:suffixStart], group[suffixStart:]} {
		slices.SortFunc(part, func(first, second write) int {
			if order := b.compareTargets(first, second); order != 0 {
				return order
			}
			return cmp.Compare(first.offset, second.offset)
		})
	}
	combined := group[:0]
	for low, high := 0, 1; low < len(group); low, high = high, high+1 {
		for high < len(group) && group[high].suffixLength == group[low].suffixLength && b.compareTargets(group[low], group[high]) == 0 {
			high++
		}
		if last := group[high-1]; last.operation != rowcodec.OperationAdd || high-low == 1 {
			combined = append(combined, last)
		} else if sum, isZero := b.sumDeltas(group[low:high]); !isZero {
			combined = append(combined, sum)
		}
	}
	return combined
}

// sumDeltas returns a new write for the deltas of one counter.
func (b *writeBuffer) sumDeltas(deltas []write) (w write, isZero bool) {
	sum := make(rowcodec.Vector, 0, 8)
	for _, delta := range deltas {
		sum = sum.AddEncoded(b.getMutation(delta).Value)
	}
	if w = deltas[0]; len(sum.Trim()) == 0 {
		return w, true
	}
	mutation := rowcodec.Mutation{Operation: rowcodec.OperationAdd, Column: b.getMutation(w).Column, Value: sum.AppendEncoded(make([]byte, 0, 64))}
	offset := uint32(len(b.arena))
	b.arena = rowcodec.Mutations(append(b.arena, b.getSuffix(w)...)).Append(mutation)
	w.offset, w.mutationLength = offset, uint32(len(b.arena))-uint32(w.suffixLength)-offset
	return w, false
}
