package mvcc

import (
	"bytes"
	"fmt"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// Lock is the immutable record of one transaction's locks on some rows, with
// the writes that they hold. A row is in at most one Lock of a transaction.
type Lock struct {
	StartTimestamp uint64
	// Bound is below the commit timestamp, should the transaction commit.
	Bound      uint64
	PrimaryRow []byte
	Rows       rowcodec.Batch
	// CompressedRows, if not empty, replaces Rows in the stored form.
	CompressedRows rowcodec.CompressedBatch
	summary        *pb.VersionSummary

	rowcodec.RowSpan
}

// NewLock returns the lock of a record, which must have at least one row.
func NewLock(record *pb.LockRecord) *Lock {
	lock := Lock{StartTimestamp: record.StartTimestamp, Bound: record.Bound, PrimaryRow: record.PrimaryRow}
	return lock.WithRows(mustDecodeRows(record))
}

// mustDecodeRows is for a record that a leader has decoded, and that checksums have covered since.
func mustDecodeRows(record *pb.LockRecord) rowcodec.Batch {
	rows, err := rowcodec.DecodeRows(record)
	if err != nil {
		panic(fmt.Sprintf("lock record of transaction %d: %v", record.StartTimestamp, err))
	}
	return rows
}

// WithRows returns a lock of the same transaction, or nil if rows is empty.
func (l *Lock) WithRows(rows rowcodec.Batch) *Lock {
	if len(rows) == 0 {
		return nil
	}
	return &Lock{StartTimestamp: l.StartTimestamp, Bound: l.Bound, PrimaryRow: l.PrimaryRow, Rows: rows, RowSpan: rows.MeasureRows()}
}

// GetRecord returns the stored form of the lock.
func (l *Lock) GetRecord() *pb.LockRecord {
	record := &pb.LockRecord{StartTimestamp: l.StartTimestamp, Bound: l.Bound, PrimaryRow: l.PrimaryRow, CompressedRows: l.CompressedRows, Summary: l.summary}
	if len(l.CompressedRows) == 0 {
		record.Rows = l.Rows
	}
	return record
}

// IsPrimary reports whether this is the lock of the transaction's primary row,
// which never shares its record.
func (l *Lock) IsPrimary() bool { return bytes.Equal(l.FirstRow, l.PrimaryRow) }

// Overlaps reports whether [start, end) intersects the span of the lock's rows.
func (l *Lock) Overlaps(start, end []byte) bool {
	return bytes.Compare(l.FirstRow, end) < 0 && bytes.Compare(l.LastRow, start) >= 0
}

// HasRowInRange reports whether one of the lock's rows is in [start, end).
func (l *Lock) HasRowInRange(start, end []byte) bool {
	if !l.Overlaps(start, end) {
		return false
	}
	if bytes.Compare(l.LastRow, end) < 0 {
		return true
	}
	for row := range l.Rows.AllFrom(start) {
		return bytes.Compare(row, end) < 0
	}
	return false
}

// Partition returns the locks of the rows inside and outside [start, end).
// Either is nil if it would have no rows.
func (l *Lock) Partition(start, end []byte) (inside, outside *Lock) {
	if !l.Overlaps(start, end) {
		return nil, l
	}
	if bytes.Compare(l.FirstRow, start) >= 0 && bytes.Compare(l.LastRow, end) < 0 {
		return l, nil
	}
	isInside := func(row []byte) bool { return bytes.Compare(row, start) >= 0 && bytes.Compare(row, end) < 0 }
	within := l.Rows.Select(isInside)
	if len(within) == 0 {
		return nil, l
	}
	return l.WithRows(within), l.WithRows(l.Rows.Select(func(row []byte) bool { return !isInside(row) }))
}

// LockTable holds the locks of one shard by start timestamp.
type LockTable map[uint64][]*Lock

// Add adds a lock, whose rows the transaction must not hold already.
func (t LockTable) Add(lock *Lock) {
	if invariants.Enabled {
		t.checkDisjoint(lock)
	}
	t[lock.StartTimestamp] = append(t[lock.StartTimestamp], lock)
}

func (t LockTable) setLocks(startTimestamp uint64, locks []*Lock) {
	if len(locks) == 0 {
		delete(t, startTimestamp)
	} else {
		t[startTimestamp] = locks
	}
}
