package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// BackupOptions selects what ReadBackupChunk reads.
type BackupOptions struct {
	Timestamp uint64
	// If Base is not zero, only the columns that were written after it are read, and an absent cell
	// or a zero counter becomes a delete. It is at most Since, and garbage collection must not have passed it.
	Base uint64
	// Each change to one of Observed in (Since, Timestamp] becomes a notification.
	// Garbage collection must not have passed Since.
	Since    uint64
	Observed []*pb.ObservedColumn
	// ColumnKey is empty, or that of the cursor whose start is the reader's first row.
	ColumnKey []byte
	// The read stops at the first column boundary after it has MaxBytes of keys and values.
	MaxBytes int
}

// ReadBackupChunk returns the cells and counters of the reader's rows, those in
// reserved columns too. If it stops early, resume is where to continue.
func (r *Reader) ReadBackupChunk(options BackupOptions) (chunk *pb.BackupChunk, resume *pb.BackupCursor) {
	b := &chunkBuilder{reader: r, options: options, targets: NewReader(r.view, nil, rowcodec.MaxRow)}
	defer func() { r.err = cmp.Or(r.err, b.targets.Close()) }()
	if options.Base != 0 {
		r.selectInterval(options.Base, options.Timestamp)
	}
	r.isScanning = true
	r.seek(slices.Concat(r.span.Lower, options.ColumnKey))
	var rowPrefix []byte
	for columnCount := 0; r.iterator.IsValid(); columnCount++ {
		key := r.getKey()
		rowPrefixLength := getRowPrefixLength(key)
		if b.byteCount >= options.MaxBytes || columnCount >= maxScannedColumns {
			resume = &pb.BackupCursor{Start: DecodeRow(key), ColumnKey: bytes.Clone(key.getColumnPrefix()[rowPrefixLength:])}
			break
		}
		if !bytes.Equal(key[:rowPrefixLength], rowPrefix) {
			b.finishRow()
			rowPrefix = append(rowPrefix[:0], key[:rowPrefixLength]...)
			b.row = appendUnescaped(b.row[:0], rowPrefix[1:rowPrefixLength-1])
		}
		r.columnPrefix = append(r.columnPrefix[:0], key.getColumnPrefix()...)
		family := rowcodec.Family(key[rowPrefixLength])
		if family != familyOutcome && family != FamilyReadLock && family != familySpill && r.advanceToVersion(options.Timestamp) {
			b.column = appendUnescaped(b.column[:0], r.columnPrefix[rowPrefixLength+1:len(r.columnPrefix)-1])
			b.addColumn(family)
		}
		r.skipColumn()
	}
	b.finishRow()
	return &pb.BackupChunk{Cells: b.cells.batch, Counters: b.counters.batch, Notifications: b.notifications}, resume
}

// batchBuilder appends rows to a batch.
type batchBuilder struct {
	batch rowcodec.Batch
	// mutations belong to the row that is not yet in batch.
	mutations   rowcodec.Mutations
	previousRow []byte
}

func (b *batchBuilder) finishRow(row []byte) {
	if len(b.mutations) == 0 {
		return
	}
	// Doubling copies less than append's gentler growth of large slices.
	if cap(b.batch)-len(b.batch) < len(row)+len(b.mutations)+3*binary.MaxVarintLen32 {
		b.batch = slices.Grow(b.batch, len(b.batch))
	}
	b.batch = b.batch.Append(b.previousRow, row, b.mutations)
	b.mutations, b.previousRow = b.mutations[:0], append(b.previousRow[:0], row...)
}

// chunkBuilder adds the column at which reader stands to a chunk.
type chunkBuilder struct {
	reader *Reader
	// targets reads the columns that references point to, and the counters of an increment.
	targets *Reader
	options BackupOptions

	cells, counters batchBuilder
	notifications   []*pb.BackupNotification
	byteCount       int

	row, column, encodedSum []byte
}

func (b *chunkBuilder) finishRow() {
	b.cells.finishRow(b.row)
	b.counters.finishRow(b.row)
}

func (b *chunkBuilder) addMutation(builder *batchBuilder, operation rowcodec.Operation, value []byte) {
	builder.mutations = builder.mutations.Append(rowcodec.Mutation{Operation: operation, Column: b.column, Value: value})
	b.byteCount += len(b.row) + len(b.column) + len(value)
}

func (b *chunkBuilder) addColumn(family rowcodec.Family) {
	r := b.reader
	switch versionKind := r.getKey().getKind(); {
	case family == rowcodec.FamilyCounter:
		b.addCounter()
		return
	case family == rowcodec.FamilyCell && versionKind == kindTombstone && b.options.Base != 0:
		b.addMutation(&b.cells, rowcodec.OperationDelete, nil)
	case versionKind.hasValue():
		b.addMutation(&b.cells, rowcodec.OperationSet, r.loadScannedValue())
	case versionKind == kindReference:
		// A backup has only current versions, so a copy of an older one becomes a value.
		reference := rowcodec.Reference(r.getValue())
		if b.targets.seekVersion(rowcodec.FamilyCell, b.row, reference.GetColumn(), b.options.Timestamp) && b.targets.getKey().getTimestamp() == reference.GetTimestamp() {
			b.addMutation(&b.cells, rowcodec.OperationCopy, rowcodec.NewReference(string(reference.GetColumn()), 0))
		} else {
			b.addMutation(&b.cells, rowcodec.OperationSet, r.followReference())
		}
	}
	if r.getKey().getTimestamp() > b.options.Since {
		b.addNotifications()
	}
}

func (b *chunkBuilder) addCounter() {
	r := b.reader
	if b.options.Base != 0 {
		// b.reader omits the entries up to Base. The seek fails only with an error, which Close returns.
		if r = b.targets; !r.seekVersion(rowcodec.FamilyCounter, b.row, b.column, b.options.Timestamp) {
			return
		}
	}
	r.sumDeltas(0)
	if b.encodedSum = r.sum.AppendEncoded(b.encodedSum[:0]); len(b.encodedSum) > 0 {
		b.addMutation(&b.counters, rowcodec.OperationAdd, b.encodedSum)
	} else if b.options.Base != 0 {
		b.addMutation(&b.counters, rowcodec.OperationDelete, nil)
	}
}

// addNotifications notifies the column's observers of its newest and its oldest version
// after Since, which stand for those in between.
func (b *chunkBuilder) addNotifications() {
	r := b.reader
	timestamps := []uint64{r.getKey().getTimestamp()}
	for r.advanceInColumn() && r.getKey().getTimestamp() > b.options.Since {
		timestamps = append(timestamps[:1], r.getKey().getTimestamp())
	}
	for _, observed := range b.options.Observed {
		if IsObserved(observed, b.row, rowcodec.Mutation{Operation: rowcodec.OperationNotify, Column: b.column}) {
			for _, timestamp := range timestamps {
				b.notifications = append(b.notifications, &pb.BackupNotification{Observer: observed.Observer, Row: bytes.Clone(b.row), Timestamp: timestamp})
				b.byteCount += len(b.row)
			}
		}
	}
}
