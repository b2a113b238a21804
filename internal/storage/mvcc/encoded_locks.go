package mvcc

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm/memtable"
	"github.com/cutwater/cutwater/proto/pb"
)

// entryOverheadBytes is about how much more memory a mutation takes in a memtable than in a batch.
const entryOverheadBytes = 32

// AddLockRecord adds a lock that another replica has proposed. If the record has a summary, its
// rows stay encoded until they are needed.
func (w *Writer) AddLockRecord(record *pb.LockRecord) {
	if record.Summary == nil {
		w.Locks.Add(NewLock(record))
	} else {
		w.encodedLocks[record.StartTimestamp] = append(w.encodedLocks[record.StartTimestamp], record)
	}
}

// DecodeLocks moves all encoded locks to w.Locks, and returns that table. A new leader may call it
// while another goroutine calls GetCheckpoint.
func (w *Writer) DecodeLocks() LockTable {
	w.decodeMutex.Lock()
	defer w.decodeMutex.Unlock()
	for _, records := range w.encodedLocks {
		for _, record := range records {
			w.Locks.Add(NewLock(record))
		}
	}
	clear(w.encodedLocks)
	return w.Locks
}

// releaseEncodedLocks releases those encoded locks of the transaction whose summary has all that
// command needs. It moves the others to w.Locks.
func (w *Writer) releaseEncodedLocks(command *pb.ReleaseCommand, observed []*pb.ObservedColumn) (releases []Release) {
	var kept []*pb.LockRecord
	for _, record := range w.encodedLocks[command.StartTimestamp] {
		summary := record.Summary
		isCut := bytes.Compare(summary.FirstRow, command.Start) < 0 || bytes.Compare(summary.LastRow, command.End) >= 0
		switch {
		case bytes.Equal(summary.FirstRow, record.PrimaryRow) != command.IsDecision:
			kept = append(kept, record)
		case isCut || slices.ContainsFunc(observed, func(column *pb.ObservedColumn) bool { return mayNotify(summary, column) }):
			w.Locks.Add(NewLock(record))
		case command.CommitTimestamp != 0:
			w.Tree.Defer(newDeferredBatch(record, command.CommitTimestamp))
			releases = append(releases, Release{HasReadLocks: summary.HasReadLocks})
		}
	}
	if len(kept) == 0 {
		delete(w.encodedLocks, command.StartTimestamp)
	} else {
		w.encodedLocks[command.StartTimestamp] = kept
	}
	return releases
}

func newDeferredBatch(record *pb.LockRecord, timestamp uint64) memtable.DeferredBatch {
	// The record aliases a message that has the entries of other shards too.
	retained := &pb.LockRecord{StartTimestamp: record.StartTimestamp, CompressedRows: bytes.Clone(record.CompressedRows)}
	return memtable.DeferredBatch{
		Totals:    getTotals(record.Summary, timestamp),
		HeapBytes: int64(len(record.CompressedRows)) + record.Summary.BatchBytes + entryOverheadBytes*record.Summary.KeyCount,
		AddEntries: func(builder *memtable.Builder) {
			for c := new(versionCursor).startBatch(mustDecodeRows(retained), timestamp); c.advance(); {
				builder.AddNext(c.getKey(), c.sharedLength, c.getValue())
			}
		},
	}
}
