package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/proto/pb"
)

// A spill record represents the notifications of one row and observer that are not in
// memory. It is versioned like a cell, so garbage collection keeps it until it is deleted.

// SpillRow replaces the notifications at row.Timestamps by a record. version must be above
// that of every earlier record or deletion in the row.
func (w *Writer) SpillRow(observer string, row *pb.SpilledRow, version uint64) {
	for _, timestamp := range row.Timestamps {
		delete(w.notificationKeys, string(EncodeNotificationKey(Notification{Observer: observer, Row: row.Row, Timestamp: timestamp})))
	}
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, row.OldestTimestamp), row.NewestTimestamp)
	w.key = KeyspaceData.appendRow(w.key[:0], row.Row)
	w.setVersion(familySpill, rowcodec.Mutation{Column: []byte(observer), Value: value}, version, kindValue)
}

// DeleteSpilledRow deletes the record of a row. version is as for SpillRow.
func (w *Writer) DeleteSpilledRow(observer string, row []byte, version uint64) {
	w.key = KeyspaceData.appendRow(w.key[:0], row)
	w.setVersion(familySpill, rowcodec.Mutation{Column: []byte(observer)}, version, kindTombstone)
}

// GetSpilledRow returns the record of a row, or nil.
func (r *Reader) GetSpilledRow(observer string, row []byte) *pb.SpilledRow {
	if !r.seekVersion(familySpill, row, []byte(observer), math.MaxUint64) {
		return nil
	}
	return r.readSpilledRow()
}

// readSpilledRow returns nil at a deletion.
func (r *Reader) readSpilledRow() *pb.SpilledRow {
	key := r.getKey()
	if key.getKind() == kindTombstone {
		return nil
	}
	value := r.getValue()
	return &pb.SpilledRow{
		Row: DecodeRow(key), Version: key.getTimestamp(),
		OldestTimestamp: binary.BigEndian.Uint64(value), NewestTimestamp: binary.BigEndian.Uint64(value[timestampLength:]),
	}
}

// ScanSpilledRows returns the records of the reader's rows in span. It stops at the first row
// boundary after either limit, and resumeRow is then the first row that it has not read.
//
// It reads only the runs that have a key at or above span.FirstVersion. No other kind of
// read may follow it.
func (r *Reader) ScanSpilledRows(observer string, span *pb.SpillSpan, maxRowCount, maxBytes int) (rows []*pb.SpilledRow, resumeRow []byte) {
	lower, upper := KeyspaceData.GetSpan(span.Start, span.End)
	lower, upper = slices.MaxFunc([][]byte{lower, r.span.Lower}, bytes.Compare), slices.MinFunc([][]byte{upper, r.span.Upper}, bytes.Compare)
	if bytes.Compare(lower, upper) >= 0 {
		return nil, nil
	}
	r.err = cmp.Or(r.err, r.iterator.Close())
	r.iterator = r.view.NewIterator(lsm.IteratorOptions{Lower: lower, Upper: upper, AfterTimestamp: span.FirstVersion - 1})
	r.isScanning = true
	r.seek(lower)
	selector, byteCount := appendColumn(nil, familySpill, []byte(observer)), 0
	var rowPrefix []byte
	for columnCount := 0; r.iterator.IsValid(); columnCount++ {
		key := r.getKey()
		rowPrefixLength := getRowPrefixLength(key)
		if !bytes.Equal(key[:rowPrefixLength], rowPrefix) {
			if len(rows) >= maxRowCount || byteCount >= maxBytes || columnCount >= maxScannedColumns {
				return rows, DecodeRow(key)
			}
			rowPrefix = append(rowPrefix[:0], key[:rowPrefixLength]...)
		}
		if r.columnPrefix = append(r.columnPrefix[:0], key.getColumnPrefix()...); bytes.Equal(r.columnPrefix[rowPrefixLength:], selector) {
			if row := r.readSpilledRow(); row != nil {
				rows, byteCount = append(rows, row), byteCount+row.SizeVT()
			}
		}
		r.skipColumn()
	}
	return rows, nil
}
