package mvcc

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cutwater/cutwater/proto/pb"
)

// Notification says that an observed cell of Row changed at Timestamp.
type Notification struct {
	Observer  string
	Row       []byte
	Timestamp uint64
}

// Release describes the release of some or all rows of one lock record.
type Release struct {
	// Original is the record as it was. Released and Remaining partition it;
	// Remaining is nil if all its rows were released.
	Original, Released, Remaining *Lock
	// Notifications alias the lock's rows.
	Notifications []Notification
}

// Writer adds the effects of commands to an engine batch, and keeps the lock
// table in step with it. It never reads the engine.
type Writer struct {
	// Batch must not be indexed: only an indexed batch can refuse a write.
	Batch *pebble.Batch
	Locks LockTable
	// Deferred has those of Locks whose record is only in the log, with its index.
	Deferred map[*Lock]uint64
	// Written counts the data keys added to Batch.
	Written pb.Usage
	// TombstoneCount counts those of them that delete a cell.
	TombstoneCount int64

	key []byte
}

// Set writes an engine key.
func (w *Writer) Set(key, value []byte) { _ = w.Batch.Set(key, value, nil) }

// Delete removes an engine key.
func (w *Writer) Delete(key []byte) { _ = w.Batch.Delete(key, nil) }

// AddLock stores a lock, whose rows the transaction must not hold already.
func (w *Writer) AddLock(lock *Lock) {
	w.putLockRecord(lock)
	w.Locks[lock.StartTimestamp] = append(w.Locks[lock.StartTimestamp], lock)
}

// AddDeferredLock is AddLock for a record that can be read again from the log.
// Most locks are released within milliseconds, and so never reach the engine.
func (w *Writer) AddDeferredLock(lock *Lock, logIndex uint64) {
	w.Locks[lock.StartTimestamp] = append(w.Locks[lock.StartTimestamp], lock)
	w.Deferred[lock] = logIndex
}

// WriteDeferredLocks stores the deferred records with a log index below logIndex.
func (w *Writer) WriteDeferredLocks(logIndex uint64) {
	for lock, index := range w.Deferred {
		if index < logIndex {
			w.putLockRecord(lock)
			delete(w.Deferred, lock)
		}
	}
}

func (w *Writer) putLockRecord(lock *Lock) {
	key, record := lock.EncodeKey(), lock.GetRecord()
	operation := w.Batch.SetDeferred(len(key), record.SizeVT())
	copy(operation.Key, key)
	_, _ = record.MarshalToSizedBufferVT(operation.Value)
	_ = operation.Finish()
}

// ReleaseLocks commits or rolls back the rows of one transaction in the range
// of the command. Its other rows stay locked, under a rewritten record.
func (w *Writer) ReleaseLocks(command *pb.ReleaseCommand, observed []*pb.ObservedColumn) []Release {
	var releases []Release
	var kept []*Lock
	for _, lock := range w.Locks[command.StartTimestamp] {
		released, remaining := lock.Partition(command.Start, command.End)
		// Only a decision releases the primary, so that it always leaves an outcome.
		if released == nil || lock.IsPrimary() != command.IsDecision {
			kept = append(kept, lock)
			continue
		}
		if _, isDeferred := w.Deferred[lock]; isDeferred {
			delete(w.Deferred, lock)
		} else {
			w.Delete(lock.EncodeKey())
		}
		if remaining != nil {
			w.putLockRecord(remaining)
			kept = append(kept, remaining)
		}
		release := Release{Original: lock, Released: released, Remaining: remaining}
		if command.CommitTimestamp != 0 {
			release.Notifications = w.commitRows(released.Rows, command.CommitTimestamp, observed)
		}
		releases = append(releases, release)
	}
	w.setLocks(command.StartTimestamp, kept)
	if command.IsDecision {
		w.setData(encodeOutcomeKey(command.Start, command.StartTimestamp), binary.BigEndian.AppendUint64(nil, command.CommitTimestamp))
	}
	return releases
}

func (w *Writer) setLocks(startTimestamp uint64, locks []*Lock) {
	if len(locks) == 0 {
		delete(w.Locks, startTimestamp)
	} else {
		w.Locks[startTimestamp] = locks
	}
}

func (w *Writer) commitRows(rows Batch, timestamp uint64, observed []*pb.ObservedColumn) []Notification {
	var notifications []Notification
	for row, mutations := range rows.All() {
		w.key = KeyspaceData.appendRow(w.key[:0], row)
		rowPrefixLength := len(w.key)
		for mutation := range mutations.All() {
			w.key = w.key[:rowPrefixLength]
			switch mutation.Operation {
			case OperationSet:
				w.setVersion(FamilyCell, mutation, timestamp, kindValue)
			case OperationDelete:
				w.setVersion(FamilyCell, mutation, timestamp, kindTombstone)
				w.TombstoneCount++
			case OperationCopy:
				w.setVersion(FamilyCell, mutation, timestamp, kindReference)
			case OperationAdd:
				w.setVersion(FamilyCounter, mutation, timestamp, kindDelta)
			case OperationNotify:
			}
			for _, column := range observed {
				if IsObserved(column, row, mutation) {
					notification := Notification{Observer: column.Observer, Row: row, Timestamp: timestamp}
					w.Set(EncodeNotificationKey(notification), nil)
					notifications = append(notifications, notification)
				}
			}
		}
	}
	return notifications
}

func (w *Writer) setVersion(family Family, mutation Mutation, timestamp uint64, versionKind kind) {
	w.key = appendVersion(appendColumn(w.key, family, mutation.Column), timestamp, versionKind)
	w.setData(w.key, mutation.Value)
}

func (w *Writer) setData(key, value []byte) {
	w.Set(key, value)
	w.Written.Record(len(key), len(value))
}

// IsObserved reports whether committing the mutation notifies column's observer.
func IsObserved(column *pb.ObservedColumn, row []byte, mutation Mutation) bool {
	return mutation.Operation != OperationAdd && bytes.Equal(mutation.Column, column.Column) && bytes.HasPrefix(row, column.TablePrefix)
}

// SplitLocks partitions the records that straddle boundary, and removes the
// locks at or above it from the table, but not from the engine.
func (w *Writer) SplitLocks(boundary []byte) {
	w.WriteDeferredLocks(math.MaxUint64)
	for startTimestamp, locks := range w.Locks {
		var kept []*Lock
		for _, lock := range locks {
			left, right := lock.Partition(nil, boundary)
			if left == nil {
				continue
			}
			kept = append(kept, left)
			if right != nil {
				w.putLockRecord(left)
				w.putLockRecord(right)
			}
		}
		w.setLocks(startTimestamp, kept)
	}
}

// LoadNotifications reads the notifications of the rows [start, end), ordered
// by row, observer and timestamp.
func LoadNotifications(reader pebble.Reader, start, end []byte) ([]Notification, error) {
	var notifications []Notification
	err := VisitKeys(reader, KeyspaceNotifications.GetSpan(start, end), func(key, _ []byte) error {
		notifications = append(notifications, decodeNotificationKey(key))
		return nil
	})
	return notifications, err
}
