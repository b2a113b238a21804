package client

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// listWritesFrom returns the sorted writes at or after a cell.
func (b *writeBuffer) listWritesFrom(row, column []byte) []write {
	if b == nil {
		return nil
	}
	if b.sortedCount < len(b.writes) {
		b.sortWrites(func([]write) {})
	}
	index, _ := slices.BinarySearchFunc(b.writes, row, func(w write, row []byte) int {
		return cmp.Or(b.compareRow(w, row), bytes.Compare(b.getMutation(w).Column, column))
	})
	return b.writes[index:]
}

// compareRow compares the row of w with row.
func (b *writeBuffer) compareRow(w write, row []byte) int {
	prefix := b.getPrefix(w.prefixOffset)
	if suffix, hasPrefix := bytes.CutPrefix(row, prefix); hasPrefix {
		return bytes.Compare(b.getSuffix(w), suffix)
	}
	return bytes.Compare(prefix, row)
}

// hasCellWrite reports whether the buffer sets, copies or deletes the cell of key.
func (b *writeBuffer) hasCellWrite(key Key) bool {
	return b.hasMutation(key, rowcodec.Mutation.WritesCell)
}

func (b *writeBuffer) hasMutation(key Key, isMatch func(rowcodec.Mutation) bool) bool {
	row := rowcodec.EncodeRowKey(key.Table, key.Row)
	return slices.ContainsFunc(b.writes, func(w write) bool {
		mutation := b.getMutation(w)
		return isMatch(mutation) && string(mutation.Column) == key.Column && b.compareRow(w, row) == 0
	})
}

// applyWrite changes a stored cell into what the transaction should see.
func (b *writeBuffer) applyWrite(cell *pb.Cell, w write) {
	mutation := b.getMutation(w)
	exists := mutation.Operation != rowcodec.OperationDelete
	switch mutation.Operation {
	case rowcodec.OperationAdd:
		cell.Value = rowcodec.Vector(nil).AddEncoded(cell.Value).AddEncoded(mutation.Value).AppendEncoded(nil)
		exists = len(cell.Value) > 0
	case rowcodec.OperationCopy:
		cell.Value = bytes.Clone(b.copiedValues[w.offset])
	default:
		cell.Value = bytes.Clone(mutation.Value)
	}
	cell.Timestamp = uncommittedTimestamp
	if !exists {
		cell.Value, cell.Timestamp, cell.OriginalTimestamp = nil, 0, 0
	}
}

// overlayCell applies the buffered write at address, if any, to a stored cell.
func (b *writeBuffer) overlayCell(family rowcodec.Family, address, stored *pb.Cell) *pb.Cell {
	for _, w := range b.listWritesFrom(address.Row, address.Column) {
		mutation := b.getMutation(w)
		if b.compareRow(w, address.Row) != 0 || !bytes.Equal(mutation.Column, address.Column) {
			break
		}
		if mutation.ChangesFamily(family) {
			b.applyWrite(stored, w)
		}
	}
	return stored
}

// overlayScan merges the buffered writes to the addresses [start, end) into a page.
func (b *writeBuffer) overlayScan(family rowcodec.Family, start, end *pb.Cell, rows Range, stored []*pb.Cell) []*pb.Cell {
	var merged []*pb.Cell
	for _, w := range b.listWritesFrom(start.Row, start.Column) {
		mutation := b.getMutation(w)
		cell := &pb.Cell{Row: b.getRow(w), Column: mutation.Column}
		if cell.CompareAddress(end) >= 0 {
			break
		}
		isSelected := string(cell.Column) == rows.Column || (rows.Column == "" && (rows.IncludesReserved || cell.Column[0] != rowcodec.ReservedColumnPrefix))
		if !isSelected || !mutation.ChangesFamily(family) {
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
