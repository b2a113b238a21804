package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrDanglingReference reports that the target of a Reference or the base of a patch does
// not exist. Only a client that breaks the protocol can cause that.
var ErrDanglingReference = errors.New("cell refers to a version that does not exist")

// LongSumLength is the number of terms from which a counter is worth a rollup.
const LongSumLength = 32

const (
	// stepsBeforeSeek is how many keys a scan steps over before a seek is cheaper.
	stepsBeforeSeek = 16
	// maxScannedColumns bounds the work of one scan that returns few cells.
	maxScannedColumns = 100_000
	// minChargedResultBytes exempts the results that the number of concurrent reads bounds.
	minChargedResultBytes = 1 << 20
	// resultCopyCount covers a result in a buffer that grows, and in its response.
	resultCopyCount = 3
)

// Reader reads committed data from one consistent view of the engine. It does
// not check locks. Engine errors make reads come back empty and are returned
// by Close, so no result may be used until Close has succeeded.
type Reader struct {
	// OnLongSum, if set, is called for each counter whose read was a long sum.
	OnLongSum func(row, column []byte)
	// MaxValueBytes, if not zero, cuts the values of cells before they are copied.
	MaxValueBytes int
	// Sums applies to Get and ComputeRollup.
	Sums SumOptions

	iterator *lsm.Iterator
	// While isScanning, referenceIterator follows references without moving iterator.
	isScanning        bool
	referenceIterator *lsm.Iterator
	view              *lsm.View
	span              lsm.IteratorOptions
	// isOneGroup is set if all the rows share a Bloom filter prefix.
	isOneGroup   bool
	err          error
	foundGaps    []foundGap
	foundSums    []foundSum
	columnPrefix []byte
	seekKey      []byte
	sum          rowcodec.Vector
	results      resultArena
	// chain is nil until a patch is read.
	chain *patchChain
	// resultBytes is the greatest argument of chargeResult.
	resultBytes int
}

// NewReader returns a reader of the rows [start, end).
func NewReader(view *lsm.View, start, end []byte) *Reader {
	r := &Reader{view: view}
	r.span.Lower, r.span.Upper = KeyspaceData.GetSpan(start, end)
	// A key is seldom longer than the bounds together.
	keyBytes := len(r.span.Lower) + len(r.span.Upper) + 2*versionLength
	keys := make([]byte, 2*keyBytes)
	r.columnPrefix, r.seekKey = keys[:0:keyBytes], keys[keyBytes:keyBytes]
	r.iterator, r.isOneGroup = view.NewIterator(r.span), isSameGroup(r.span.Lower, r.span.Upper)
	return r
}

// Close returns the first error, if any. It does not close the view.
func (r *Reader) Close() error {
	err := r.iterator.Close()
	if r.referenceIterator != nil {
		err = cmp.Or(err, r.referenceIterator.Close())
	}
	r.view.Memory.ReleaseBytes(resultCopyCount * int64(r.resultBytes))
	if r.chain != nil {
		patchChainPool.Put(r.chain)
		r.chain = nil
	}
	if err = cmp.Or(err, r.err); err == nil {
		for _, found := range r.foundGaps {
			found.gaps.addFound(found)
		}
		for _, found := range r.foundSums {
			found.slot.Store(found.sum)
		}
	}
	return err
}

// Get returns the value of a cell or the encoded sum of a counter at timestamp.
// The result has no address, and a zero Timestamp if there is nothing to return.
func (r *Reader) Get(family rowcodec.Family, row, column []byte, timestamp uint64) *pb.Cell {
	if family == rowcodec.FamilyCounter {
		return r.getSum(row, column, timestamp)
	}
	if r.seekVersion(family, row, column, timestamp) {
		if cell := r.readColumn(family); cell != nil {
			return cell
		}
	}
	return &pb.Cell{}
}

// GetLatestCommit returns the commit timestamp of the newest version or read lock of
// a cell, a deletion included, or zero.
func (r *Reader) GetLatestCommit(family rowcodec.Family, row, column []byte) uint64 {
	if !r.seekVersion(family, row, column, math.MaxUint64) {
		return 0
	}
	return r.getKey().getTimestamp()
}

// GetOutcome returns the outcome record of a transaction. The commit timestamp
// of a transaction that was rolled back is zero.
func (r *Reader) GetOutcome(primaryRow []byte, startTimestamp uint64) (commitTimestamp uint64, found bool) {
	if !r.seekVersion(familyOutcome, primaryRow, nil, startTimestamp) || r.getKey().getTimestamp() != startTimestamp {
		return 0, false
	}
	return binary.BigEndian.Uint64(r.getValue()), true
}

// Position is where a scan that stopped early continues. Row is nil after a complete scan.
type Position struct {
	Row []byte
	// Column is nil at the start of Row.
	Column *pb.ColumnAddress
}

// decodePosition returns the position of the column that key is a version of.
func decodePosition(key dataKey) Position {
	row, rest := cutEscaped(key[1:])
	column, _ := cutEscaped(rest[1:])
	return Position{row, &pb.ColumnAddress{IsCounter: key.getFamily() == rowcodec.FamilyCounter, Column: column}}
}

// ScanOptions selects what a scan returns.
type ScanOptions struct {
	Family rowcodec.Family
	// Column is empty for all columns: the reserved ones only with IncludesReserved.
	Column           []byte
	IncludesReserved bool
	Timestamp        uint64
	// StartColumn, if set, is the first column to read in the reader's first row.
	StartColumn *pb.ColumnAddress
	// The scan stops at the first row boundary after it reaches either limit, or inside
	// a row of which alone it has MaxBytes.
	MaxCells, MaxBytes int
	// GapGeneration is Gaps.GetGeneration from before the view was opened.
	GapGeneration uint64
	// Gaps, if set, lets the scan skip deleted cells. It adds to them unless
	// StableTimestamp, at or below which nothing more can commit, is zero.
	Gaps            *Gaps
	StableTimestamp uint64
}

// Scan returns the existing cells or non-zero counters of the reader's rows.
func (r *Reader) Scan(options ScanOptions) (cells []*pb.Cell, resume Position) {
	selector := []byte{byte(options.Family)}
	if len(options.Column) > 0 {
		selector = appendEscaped(selector, options.Column)
	}
	var rowPrefix []byte
	byteCount, rowByteCount := 0, 0
	if options.IncludesReserved || options.StartColumn != nil {
		// A gap may have reserved cells, and consists of whole rows.
		options.Gaps = nil
	}
	r.startScan(options.StartColumn)
	gaps := r.startGapScan(&options, selector)
	defer gaps.closeChanges()
	for ; r.iterator.IsValid(); gaps.countSteps(1) {
		key := r.getKey()
		rowPrefixLength := getRowPrefixLength(key)
		if !bytes.Equal(key[:rowPrefixLength], rowPrefix) {
			if len(cells) >= options.MaxCells || byteCount >= options.MaxBytes || gaps.stepCount >= maxScannedColumns {
				gaps.endEmptyRows(key[:rowPrefixLength])
				return cells, Position{Row: DecodeRow(key)}
			}
			rowByteCount = 0
			if rowPrefix = append(rowPrefix[:0], key[:rowPrefixLength]...); gaps.enterRow(rowPrefix) {
				continue
			}
		}
		r.columnPrefix = append(r.columnPrefix[:0], key.getColumnPrefix()...)
		suffix := r.columnPrefix[rowPrefixLength:]
		isSelected := bytes.HasPrefix(suffix, selector) && (len(options.Column) > 0 || options.IncludesReserved || suffix[1] != rowcodec.ReservedColumnPrefix)
		if isSelected && rowByteCount >= options.MaxBytes {
			return cells, decodePosition(key)
		}
		if isSelected && r.advanceToVersion(options.Timestamp) {
			timestamp := r.getKey().getTimestamp()
			if cell := r.readColumn(options.Family); cell == nil {
				gaps.recordDeletion(timestamp)
			} else {
				gaps.endEmptyRows(rowPrefix)
				cell.Row, cell.Column = r.results.decodeText(rowPrefix[1:]), r.results.decodeText(suffix[1:])
				cells = append(cells, cell)
				cellBytes := len(cell.Row) + len(cell.Column) + len(cell.Value)
				byteCount, rowByteCount = byteCount+cellBytes, rowByteCount+cellBytes
			}
		}
		r.skipColumn()
	}
	gaps.endEmptyRows(r.span.Upper)
	return cells, Position{}
}

func (r *Reader) startScan(startColumn *pb.ColumnAddress) {
	r.isScanning = true
	switch {
	case startColumn == nil:
		r.seek(r.span.Lower)
	case startColumn.IsCounter:
		r.seek(appendColumn(slices.Clip(r.span.Lower), rowcodec.FamilyCounter, startColumn.Column))
	default:
		r.seek(appendColumn(slices.Clip(r.span.Lower), rowcodec.FamilyCell, startColumn.Column))
	}
}

// advanceTo moves forward to the first key at or above target, and reports
// whether that key is in the current column.
func (r *Reader) advanceTo(target []byte) bool {
	r.seekKey = target
	for stepCount := 0; r.iterator.IsValid() && bytes.Compare(r.iterator.GetKey(), target) < 0; stepCount++ {
		if stepCount < stepsBeforeSeek {
			r.iterator.Next()
		} else {
			r.seek(target)
		}
	}
	return r.isInColumn()
}

// advanceToVersion moves from the first key of the current column to its newest version at
// or below timestamp, and reports whether there is one.
func (r *Reader) advanceToVersion(timestamp uint64) bool {
	return r.getKey().getTimestamp() <= timestamp || r.advanceTo(appendVersion(append(r.seekKey[:0], r.columnPrefix...), timestamp, kindRollup))
}

// skipColumn moves past the last version of the current column. Most columns have one, and
// need no key to seek.
func (r *Reader) skipColumn() {
	if r.isInColumn() && r.advanceInColumn() {
		r.advanceTo(appendVersion(append(r.seekKey[:0], r.columnPrefix...), 0, math.MaxUint8))
	}
}

func (r *Reader) seek(target []byte) {
	if r.isOneGroup {
		r.iterator.SeekInGroup(target)
	} else {
		r.iterator.Seek(target)
	}
}

// seekVersion moves to the newest version of a column at or below timestamp.
func (r *Reader) seekVersion(family rowcodec.Family, row, column []byte, timestamp uint64) bool {
	r.selectVersion(family, row, column, timestamp)
	return r.iterator.SeekVersion(r.seekKey, len(r.columnPrefix))
}

// selectVersion sets the current column, and r.seekKey for seekVersion.
func (r *Reader) selectVersion(family rowcodec.Family, row, column []byte, timestamp uint64) {
	r.isScanning, r.columnPrefix = false, appendColumnPrefix(r.columnPrefix[:0], row, family, column)
	r.seekKey = appendVersion(append(r.seekKey[:0], r.columnPrefix...), timestamp, kindRollup)
}

func (r *Reader) isInColumn() bool {
	return r.iterator.IsValid() && bytes.HasPrefix(r.iterator.GetKey(), r.columnPrefix)
}

// readColumn reads from the current version. It returns nil for a deleted cell or
// a zero sum.
func (r *Reader) readColumn(family rowcodec.Family) *pb.Cell {
	key := r.getKey()
	timestamp := key.getTimestamp()
	if family == rowcodec.FamilyCell {
		switch key.getKind() {
		case kindTombstone:
			return nil
		case kindReference:
			originalTimestamp := rowcodec.Reference(r.getValue()).GetTimestamp()
			cell := r.results.newCell(r.cloneValue(r.followReference()), timestamp)
			cell.OriginalTimestamp = originalTimestamp
			return cell
		default:
			value, _ := r.loadValue(r.iterator)
			return r.results.newCell(r.cloneValue(value), timestamp)
		}
	}
	deltaCount, _ := r.sumDeltas(0)
	if r.OnLongSum != nil && deltaCount >= LongSumLength {
		row, rest := cutEscaped(r.columnPrefix[1:])
		column, _ := cutEscaped(rest[1:])
		r.OnLongSum(row, column)
	}
	if len(r.sum.Trim()) == 0 {
		return nil
	}
	return r.results.newCell(r.sum.AppendEncoded(nil), timestamp)
}

func (r *Reader) cloneValue(value []byte) []byte {
	if r.MaxValueBytes > 0 {
		value = value[:min(len(value), r.MaxValueBytes)]
	}
	r.chargeResult(len(value))
	return r.results.copyBytes(value)
}

// chargeResult charges the view's account for a value or a row of byteCount. Only the largest
// counts, since a large one ends a read.
func (r *Reader) chargeResult(byteCount int) {
	if byteCount >= minChargedResultBytes && byteCount > r.resultBytes {
		r.view.Memory.ChargeBytes(resultCopyCount * int64(byteCount-r.resultBytes))
		r.resultBytes = byteCount
	}
}

func (r *Reader) getKey() dataKey { return r.iterator.GetKey() }

func (r *Reader) getValue() []byte { return r.iterator.GetValue() }
