package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// RowScanOptions selects what AppendRows reads.
type RowScanOptions struct {
	Timestamp                 uint64
	OmitsCells, OmitsCounters bool
	// The scan stops at the first row boundary after it has MaxBytes, and fails at a row
	// of more than MaxRowBytes.
	MaxBytes, MaxRowBytes int
}

// RowScanResult is the result of AppendRows.
type RowScanResult struct {
	Rows rowcodec.Batch
	// ResumeRow is the first row that was not read, or nil.
	ResumeRow []byte
	// ByteCount is the size of the engine's keys and values from which Rows was built.
	ByteCount int64
}

// AppendRows appends the reader's first rows to an empty batch, without their reserved
// columns. A cell is a set, and a counter that is not zero an add. References come last
// in their row: a copy if the version that they refer to is in the row, else a set.
func (r *Reader) AppendRows(batch rowcodec.Batch, options RowScanOptions) (RowScanResult, error) {
	scan := rowScan{reader: r, maxRowBytes: options.MaxRowBytes, RowScanResult: RowScanResult{Rows: batch}}
	r.startScan(nil)
	for columnCount := 0; r.iterator.IsValid(); columnCount++ {
		key := r.getKey()
		rowPrefixLength := getRowPrefixLength(key)
		if len(r.columnPrefix) < rowPrefixLength || !bytes.Equal(key[:rowPrefixLength], r.columnPrefix[:rowPrefixLength]) {
			if err := scan.finishRow(); err != nil {
				return RowScanResult{}, err
			} else if len(scan.Rows) >= options.MaxBytes || columnCount >= maxScannedColumns {
				scan.ResumeRow = DecodeRow(key)
				break
			}
			scan.row = appendUnescaped(scan.row[:0], key[1:rowPrefixLength-1])
		}
		r.columnPrefix = append(r.columnPrefix[:0], key.getColumnPrefix()...)
		family, escapedColumn := rowcodec.Family(key[rowPrefixLength]), r.columnPrefix[rowPrefixLength+1:]
		isSelected := (family == rowcodec.FamilyCell && !options.OmitsCells) || (family == rowcodec.FamilyCounter && !options.OmitsCounters)
		if isSelected && escapedColumn[0] != rowcodec.ReservedColumnPrefix && (key.getTimestamp() <= options.Timestamp || r.advanceToVersion(options.Timestamp)) {
			scan.addColumn(family, escapedColumn[:len(escapedColumn)-1])
			if err := scan.checkRowSize(len(scan.mutations) + scan.referenceBytes); err != nil {
				return RowScanResult{}, err
			}
		}
		// Most columns have one version.
		if r.isInColumn() && r.advanceInColumn() {
			r.skipColumn()
		}
	}
	if err := scan.finishRow(); err != nil {
		return RowScanResult{}, err
	}
	return scan.RowScanResult, nil
}

// rowScan collects the columns of one row at a time.
type rowScan struct {
	RowScanResult
	reader           *Reader
	maxRowBytes      int
	row, previousRow []byte
	mutations        rowcodec.Mutations
	// values and references are the row's cells. names holds their slices.
	values     []cellVersion
	references []referenceCell
	names      []byte
	encodedSum []byte
	// referenceBytes is the size of references as copies.
	referenceBytes int
}

type cellVersion struct {
	column    []byte
	timestamp uint64
}

type referenceCell struct {
	column []byte
	target rowcodec.Reference
}

func (s *rowScan) addColumn(family rowcodec.Family, escapedColumn []byte) {
	r, start := s.reader, len(s.names)
	s.names = appendUnescaped(s.names, escapedColumn)
	key, column := r.getKey(), s.names[start:]
	s.ByteCount += int64(len(key) + len(r.getValue()))
	switch {
	case family == rowcodec.FamilyCounter:
		r.sumDeltas(0)
		if s.encodedSum = r.sum.AppendEncoded(s.encodedSum[:0]); len(s.encodedSum) > 0 {
			s.mutations = s.mutations.Append(rowcodec.Mutation{Operation: rowcodec.OperationAdd, Column: column, Value: s.encodedSum})
		}
	case key.getKind().hasValue():
		s.values = append(s.values, cellVersion{column, key.getTimestamp()})
		value, patchCount := r.loadValue(r.iterator)
		if patchCount > 0 {
			s.ByteCount += int64(len(value)) // This stands for the bases.
		}
		s.mutations = s.mutations.Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: column, Value: value})
	case key.getKind() == kindReference:
		s.names = append(s.names, r.getValue()...)
		s.references = append(s.references, referenceCell{column, s.names[start+len(column):]})
		s.referenceBytes += len(s.names) - start
	}
}

// checkRowSize fails if the row, which has reached byteCount, is too large. Otherwise it charges that memory.
func (s *rowScan) checkRowSize(byteCount int) error {
	if byteCount > s.maxRowBytes {
		return fmt.Errorf("row %.200q exceeds the limit of %d bytes", s.row, s.maxRowBytes)
	}
	s.reader.chargeResult(byteCount)
	return nil
}

func (s *rowScan) finishRow() error {
	for _, reference := range s.references {
		s.mutations = s.mutations.Append(s.resolveReference(reference))
		if err := s.checkRowSize(len(s.mutations)); err != nil {
			return err
		}
	}
	if len(s.mutations) > 0 {
		s.Rows = s.Rows.Append(s.previousRow, s.row, s.mutations)
		s.row, s.previousRow = s.previousRow, s.row
	}
	s.mutations, s.values, s.references, s.names = s.mutations[:0], s.values[:0], s.references[:0], s.names[:0]
	s.referenceBytes = 0
	return nil
}

// resolveReference seeks only for a version that has been overwritten.
func (s *rowScan) resolveReference(reference referenceCell) rowcodec.Mutation {
	column, timestamp := reference.target.GetColumn(), reference.target.GetTimestamp()
	if slices.ContainsFunc(s.values, func(value cellVersion) bool { return value.timestamp == timestamp && bytes.Equal(value.column, column) }) {
		return rowcodec.Mutation{Operation: rowcodec.OperationCopy, Column: reference.column, Value: reference.target}
	}
	targets := NewReader(s.reader.view, nil, rowcodec.MaxRow)
	target := targets.Get(rowcodec.FamilyCell, s.row, column, timestamp)
	if s.reader.err = cmp.Or(s.reader.err, targets.Close()); target.Timestamp != timestamp {
		s.reader.err = cmp.Or(s.reader.err, fmt.Errorf("%w: row %q, column %q", ErrDanglingReference, s.row, reference.column))
	}
	return rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: reference.column, Value: target.Value}
}

// CutRange cuts the reader's rows as lsm.Partitions.CutPieces does. It ignores the rows
// that are only in memory.
func (r *Reader) CutRange(minBytes, maxCount int64) (subranges []*pb.RangeSize) {
	end := DecodeRow(r.span.Upper)
	for _, subrange := range r.view.Partitions.CutRange(r.span.Lower, r.span.Upper, minBytes, maxCount) {
		// A prefix of a key may end inside an escaped pair.
		row := DecodeRow(bytes.TrimRight(subrange.Lower, "\x01"))
		if len(subranges) == 0 || (bytes.Compare(row, subranges[len(subranges)-1].Start) > 0 && bytes.Compare(row, end) < 0) {
			subranges = append(subranges, &pb.RangeSize{Start: row})
		}
		subranges[len(subranges)-1].ByteCount += subrange.ByteCount
	}
	return subranges
}
