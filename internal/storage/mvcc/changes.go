package mvcc

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxPooledChangeBytes keeps the buffers of unusually large rows out of the pool.
	maxPooledChangeBytes = 1 << 20
	maxSplitRows         = 64
	// maxKeyExpansion exceeds what prefix compression saves on ordinary URLs.
	maxKeyExpansion = 4
)

// changeBufferPool lets a scan allocate its result once, at its final size.
var changeBufferPool = sync.Pool{New: func() any { return new(rowcodec.Batch) }}

// ChangeOptions selects the versions that ScanChanges reads.
type ChangeOptions struct {
	// Column is empty for all columns that are not reserved.
	Column []byte
	// Commit timestamps are in (Since, Until]. Garbage collection must not have
	// passed Since.
	Since, Until uint64
	// StartColumn is as in ScanOptions.
	StartColumn *pb.ColumnAddress
	// The scan stops at the first row boundary after it has MaxBytes of changes, or inside
	// a row of which alone it has that much. Clients expand the key of each change, so the
	// whole keys count too, divided by maxKeyExpansion.
	MaxBytes int
	// If PartitionCount is not zero, only the groups whose hash has that remainder are read.
	PartitionIndex, PartitionCount uint32
}

func (o *ChangeOptions) isInPartition(key []byte) bool {
	return o.PartitionCount == 0 || rowcodec.IsInPartition(key[1:findEscapedByte(key)], o.PartitionIndex, o.PartitionCount)
}

// ScanChanges returns the writes to the reader's rows in an interval of commit
// timestamps. If it stops early, resume is the first position that it has not read, and
// splitRows estimates where the next scans should start so that each reads somewhat less.
//
// A cell has a set or a delete for its last version in the interval, preceded by one
// for its first if those are two versions. A reference is a set of the value that it
// refers to. A counter has one add with the sum of its deltas, unless that is zero.
//
// Except to follow a reference or a patch, it reads only the runs that have a key above
// options.Since. It must be the last read of r.
func (r *Reader) ScanChanges(options ChangeOptions) (changes rowcodec.Batch, resume Position, splitRows [][]byte) {
	if options.Since == options.Until {
		return nil, Position{}, nil
	}
	buffer := changeBufferPool.Get().(*rowcodec.Batch)
	*buffer, resume, splitRows = r.appendChanges((*buffer)[:0], options)
	changes = slices.Clone(*buffer)
	if cap(*buffer) <= maxPooledChangeBytes {
		changeBufferPool.Put(buffer)
	}
	return changes, resume, splitRows
}

func (r *Reader) appendChanges(changes rowcodec.Batch, options ChangeOptions) (_ rowcodec.Batch, resume Position, splitRows [][]byte) {
	var column, rowPrefix, row, previousRow []byte
	if len(options.Column) > 0 {
		column = appendEscaped(nil, options.Column)
	}
	var scan changeScan
	keyBytes, rowKeyBytes, maxKeyBytes := 0, 0, min(options.MaxBytes, math.MaxInt/maxKeyExpansion)*maxKeyExpansion
	finishRow := func() {
		if len(scan.mutations) > 0 {
			row = appendUnescaped(row[:0], rowPrefix[1:len(rowPrefix)-1])
			changes, scan.mutations = changes.Append(previousRow, row, scan.mutations), scan.mutations[:0]
			row, previousRow = previousRow, row
		}
	}
	r.selectInterval(options.Since, options.Until)
	r.startScan(options.StartColumn)
	for columnCount := 0; r.iterator.IsValid(); columnCount++ {
		key := r.getKey()
		rowPrefixLength := getRowPrefixLength(key)
		if !bytes.Equal(key[:rowPrefixLength], rowPrefix) {
			if finishRow(); len(changes) >= options.MaxBytes || keyBytes >= maxKeyBytes || columnCount >= maxScannedColumns {
				return changes, Position{Row: DecodeRow(key)}, r.listSplitRows(columnCount*3/4 + 1)
			}
			rowPrefix, rowKeyBytes = append(rowPrefix[:0], key[:rowPrefixLength]...), 0
		}
		r.columnPrefix = append(r.columnPrefix[:0], key.getColumnPrefix()...)
		family, escapedColumn := rowcodec.Family(key[rowPrefixLength]), r.columnPrefix[rowPrefixLength+1:]
		isSelected := bytes.Equal(escapedColumn, column) || (column == nil && escapedColumn[0] != rowcodec.ReservedColumnPrefix)
		if isSelected && (family == rowcodec.FamilyCell || family == rowcodec.FamilyCounter) && options.isInPartition(key) {
			if len(scan.mutations) >= options.MaxBytes || rowKeyBytes >= maxKeyBytes {
				finishRow()
				return changes, decodePosition(key), nil
			}
			keyBytes, rowKeyBytes = keyBytes+len(r.columnPrefix), rowKeyBytes+len(r.columnPrefix)
			scan.column = appendUnescaped(scan.column[:0], escapedColumn[:len(escapedColumn)-1])
			if family == rowcodec.FamilyCell {
				scan.addCell(r)
			} else {
				scan.addCounter(r)
			}
		} else {
			r.skipColumn()
		}
	}
	finishRow()
	return changes, Position{}, nil
}

// selectInterval makes the scans of r omit the versions outside (since, until].
func (r *Reader) selectInterval(since, until uint64) {
	r.err = cmp.Or(r.err, r.iterator.Close())
	r.iterator = r.view.NewIterator(lsm.IteratorOptions{Lower: r.span.Lower, Upper: r.span.Upper, AfterTimestamp: since, MaxTimestamp: until})
}

func (r *Reader) listSplitRows(partKeyCount int) [][]byte {
	rows := r.iterator.ListSplitKeys(partKeyCount, maxSplitRows)
	for index, prefix := range rows {
		// A prefix of a key may end inside an escaped pair.
		rows[index] = DecodeRow(bytes.TrimRight(prefix, "\x01"))
	}
	return rows
}

// advanceInColumn moves to the next key, and reports whether that is in the current column.
func (r *Reader) advanceInColumn() bool {
	r.iterator.Next()
	return r.isInColumn()
}

// changeScan collects the mutations of one row.
type changeScan struct {
	mutations rowcodec.Mutations
	column    []byte
	// These are reused buffers.
	first, last []byte
}

func (s *changeScan) addCell(r *Reader) {
	first, last := rowcodec.Mutation{}, s.readVersion(r, s.last[:0])
	for r.advanceInColumn() {
		first = s.readVersion(r, s.first[:0])
		s.first = first.Value
	}
	if first.Operation != 0 {
		s.mutations = s.mutations.Append(first)
	}
	s.mutations, s.last = s.mutations.Append(last), last.Value
}

// readVersion returns the current version of a cell, with its value appended to buffer.
func (s *changeScan) readVersion(r *Reader, buffer []byte) rowcodec.Mutation {
	if r.getKey().getKind() == kindTombstone {
		return rowcodec.Mutation{Operation: rowcodec.OperationDelete, Column: s.column, Value: buffer}
	}
	value := r.loadScannedValue()
	r.chargeResult(len(value))
	return rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: s.column, Value: append(buffer, value...)}
}

// addCounter ignores rollups: the deltas that one includes stay until the safe point
// has passed them.
func (s *changeScan) addCounter(r *Reader) {
	r.sum = r.sum[:0]
	for isInColumn := true; isInColumn; isInColumn = r.advanceInColumn() {
		if r.getKey().getKind() == kindDelta {
			r.sum = r.sum.AddEncoded(r.getValue())
		}
	}
	if s.last = r.sum.AppendEncoded(s.last[:0]); len(s.last) > 0 {
		s.mutations = s.mutations.Append(rowcodec.Mutation{Operation: rowcodec.OperationAdd, Column: s.column, Value: s.last})
	}
}
