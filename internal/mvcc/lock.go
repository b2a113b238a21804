package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cutwater/cutwater/proto/pb"
)

// Lock is the immutable record of one transaction's locks on some rows, with
// the writes that they hold. A row is in at most one Lock of a transaction.
type Lock struct {
	StartTimestamp uint64
	// Bound is below the commit timestamp, should the transaction commit.
	Bound      uint64
	PrimaryRow []byte
	Rows       Batch

	FirstRow, LastRow []byte
	RowCount          int
}

// NewLock returns the lock of a record, which must have at least one row.
func NewLock(record *pb.LockRecord) *Lock {
	lock := Lock{StartTimestamp: record.StartTimestamp, Bound: record.Bound, PrimaryRow: record.PrimaryRow}
	return lock.WithRows(record.Rows)
}

// WithRows returns a lock of the same transaction, or nil if rows is empty.
func (l *Lock) WithRows(rows Batch) *Lock {
	if len(rows) == 0 {
		return nil
	}
	lock := &Lock{StartTimestamp: l.StartTimestamp, Bound: l.Bound, PrimaryRow: l.PrimaryRow, Rows: rows}
	for row := range rows.All() {
		if lock.RowCount == 0 {
			lock.FirstRow = row
		}
		lock.LastRow = row
		lock.RowCount++
	}
	return lock
}

// GetRecord returns the stored form of the lock.
func (l *Lock) GetRecord() *pb.LockRecord {
	return &pb.LockRecord{StartTimestamp: l.StartTimestamp, Bound: l.Bound, PrimaryRow: l.PrimaryRow, Rows: l.Rows}
}

// IsPrimary reports whether this is the lock of the transaction's primary row,
// which never shares its record.
func (l *Lock) IsPrimary() bool { return bytes.Equal(l.FirstRow, l.PrimaryRow) }

// Overlaps reports whether [start, end) intersects the span of the lock's rows.
func (l *Lock) Overlaps(start, end []byte) bool {
	return bytes.Compare(l.FirstRow, end) < 0 && bytes.Compare(l.LastRow, start) >= 0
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
	below, rest := l.Rows.Cut(start)
	within, above := rest.Cut(end)
	if len(within) == 0 {
		return nil, l
	}
	return l.WithRows(within), l.WithRows(slices.Concat(below, above))
}

// EncodeKey returns the engine key of the lock record.
func (l *Lock) EncodeKey() []byte {
	return binary.BigEndian.AppendUint64(KeyspaceLocks.GetBound(l.FirstRow), l.StartTimestamp)
}

// LockTable holds the locks of one shard by start timestamp. It mirrors the
// lock records in the engine, so that a commit is applied without a read.
type LockTable map[uint64][]*Lock

// LoadLocks reads the lock records of the rows [start, end).
func LoadLocks(reader pebble.Reader, start, end []byte) (LockTable, error) {
	table := LockTable{}
	err := VisitKeys(reader, KeyspaceLocks.GetSpan(start, end), func(key, value []byte) error {
		var record pb.LockRecord
		if err := record.UnmarshalVT(value); err != nil {
			return fmt.Errorf("decode lock record %q: %w", key, err)
		}
		table[record.StartTimestamp] = append(table[record.StartTimestamp], NewLock(&record))
		return nil
	})
	return table, err
}

// VisitKeys calls visit for each engine key in span, in order, until it fails.
// The arguments of visit are valid only during the call.
func VisitKeys(reader pebble.Reader, span *pebble.IterOptions, visit func(key, value []byte) error) error {
	return visitPositions(reader, span, func(iterator *pebble.Iterator) error {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		return visit(iterator.Key(), value)
	})
}

// getValueLength does not fetch a value that is stored apart from its key.
func getValueLength(iterator *pebble.Iterator) int {
	value := iterator.LazyValue()
	return value.Len()
}

func visitPositions(reader pebble.Reader, span *pebble.IterOptions, visit func(*pebble.Iterator) error) error {
	iterator, err := reader.NewIter(span)
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if err := visit(iterator); err != nil {
			return errors.Join(err, iterator.Close())
		}
	}
	return iterator.Close()
}
