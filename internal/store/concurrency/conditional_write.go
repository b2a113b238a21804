package concurrency

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// versionNumberLength is the size of the int64 that orders the values of a cell.
const versionNumberLength = 8

// ConditionalWrite is the Operation that commits, in one log entry, each value that is
// newer than that of its cell:
//
//  1. It locks the cells that are free, in the manager's memory only.
//  2. It compares their values, and concurrently gets its commit timestamp.
//  3. It unlocks the cells whose values stay, and proposes the others: each as a patch
//     of the value that it replaces, if that is much smaller.
//
// The timestamp follows the lock, so a reader or a stable timestamp that has missed the
// lock is below it. The operation never waits for a lock while it holds one.
// test/model/model_conditional.pml checks these rules.
type ConditionalWrite struct {
	// Response is complete once the operation has succeeded.
	Response *pb.ConditionalWriteResponse

	request   *pb.ConditionalWriteRequest
	requested *Lock
	// admitted has the rows of requested that were free, and is in the index.
	// admittedIndexes has their indexes in the request.
	admitted        *Lock
	admittedIndexes []int
	// newer has the rows of admitted that are to be written, or is nil.
	newer *Lock
	// patches has the patch or nil for each row of admitted, and proposedRows the rows of newer with them.
	patches      [][]byte
	proposedRows rowcodec.Batch
	prefetch     writePrefetch
	// isWaiting is set while it is in Manager.waitingWrites.
	isWaiting bool
}

// Write is the change of a ConditionalWrite.
type Write struct {
	Command        *pb.WriteCommand
	lock           *Lock
	prefetchedRows []prefetchedRow
}

// NewConditionalWrite returns the operation for request, whose rows must be a valid batch
// with the given span. It hashes every cell, and needs no manager.
func NewConditionalWrite(request *pb.ConditionalWriteRequest, span rowcodec.RowSpan) (*ConditionalWrite, error) {
	if request.FormatLength > request.VersionOffset {
		return nil, pb.NewFailure(pb.Failure_INVALID, "conditional write: format length %d exceeds version offset %d", request.FormatLength, request.VersionOffset)
	}
	w := &ConditionalWrite{request: request, Response: &pb.ConditionalWriteResponse{
		Outcomes: make([]pb.ConditionalWriteResponse_Outcome, span.RowCount), CellTimestamps: make([]uint64, span.RowCount),
	}}
	for row, mutations := range rowcodec.Batch(request.Rows).All() {
		mutationCount := 0
		for mutation := range mutations.All() {
			if mutationCount++; mutationCount > 1 || mutation.Operation != rowcodec.OperationSet || len(mutation.Value) < w.getHeaderLength() {
				return nil, pb.NewFailure(pb.Failure_INVALID, "conditional write: row %q must set one cell to at least %d bytes", row, w.getHeaderLength())
			}
		}
	}
	w.requested = newLock(&mvcc.Lock{Rows: request.Rows, RowSpan: span})
	return w, nil
}

// IsConditionalWrite reports whether the lock belongs to no transaction. Such a lock is
// never applied, and whoever meets it waits.
func (l *Lock) IsConditionalWrite() bool { return l.StartTimestamp == 0 }

func (w *ConditionalWrite) getHeaderLength() int {
	return int(w.request.VersionOffset) + versionNumberLength
}

// Advance implements Operation.
func (w *ConditionalWrite) Advance(m *Manager, inputs Inputs) Step {
	if w.admitted == nil {
		return w.lockFreeRows(m, inputs)
	}
	if w.newer != w.admitted {
		w.admitted.remainder = w.newer
		if m.locks.remove(w.admitted); w.newer == nil {
			// The outcomes are a read, and no entry shows that this leader is current.
			return Step{Action: ActionConfirm}
		}
		m.locks.add(w.newer)
	}
	command := &pb.WriteCommand{CommitTimestamp: w.Response.CommitTimestamp, Rows: w.proposedRows, PrimaryRow: w.requested.FirstRow, CallTimestamp: w.request.StartTimestamp}
	return Step{Action: ActionPropose, Change: Change{Write: &Write{Command: command, lock: w.newer, prefetchedRows: w.prefetch.rows}}}
}

// Abort implements Operation.
func (w *ConditionalWrite) Abort(m *Manager) {
	if w.setWaiting(m, false); w.admitted != nil {
		m.locks.remove(w.admitted)
	}
}

func (w *ConditionalWrite) setWaiting(m *Manager, isWaiting bool) {
	if w.isWaiting == isWaiting {
		return
	}
	w.isWaiting = isWaiting
	for _, cell := range w.requested.writtenCells {
		if isWaiting {
			m.waitingWrites[cell] = append(m.waitingWrites[cell], w)
		} else if m.waitingWrites[cell] = slices.DeleteFunc(m.waitingWrites[cell], func(other *ConditionalWrite) bool { return other == w }); len(m.waitingWrites[cell]) == 0 {
			delete(m.waitingWrites, cell)
		}
	}
}

// lockFreeRows locks the rows that are free, and not reserved by an older writer. It waits only if there are none.
func (w *ConditionalWrite) lockFreeRows(m *Manager, inputs Inputs) Step {
	var awaited *Lock
	var reservedQueue *retryQueue
	cells := w.requested.writtenCells
	w.admittedIndexes = make([]int, 0, len(cells))
	for index := range cells {
		switch holder := m.locks.findHolder(w.requested.RowSpan, lockedCells{writtenCells: cells[index : index+1]}); {
		case holder == nil && len(m.retryQueues) > 0 && m.mustYield(cells[index], true, w.request.StartTimestamp):
			reservedQueue = m.retryQueues[cells[index]]
		case holder == nil:
			w.admittedIndexes = append(w.admittedIndexes, index)
		case awaited == nil || holder.isDecided || holder.IsConditionalWrite():
			// An undecided transaction may keep its lock for seconds.
			awaited = holder
		}
	}
	w.admitted = selectRows(w.requested, w.admittedIndexes)
	if w.setWaiting(m, w.admitted == nil); w.admitted == nil && awaited != nil {
		return newWaitStep(awaited.released)
	} else if w.admitted == nil {
		return newWaitStep(reservedQueue.addRetry(&pb.AwaitRetryRequest{FirstStartTimestamp: w.request.StartTimestamp}).admitted)
	}
	w.admitted.Bound = max(m.timestamps.Confirmed, inputs.LastTimestamp)
	m.locks.add(w.admitted)
	w.patches = make([][]byte, len(w.admittedIndexes))
	w.prefetch.startPrefetch(m, len(w.admittedIndexes))
	return Step{
		Action: ActionReadAndAllocate, Start: w.admitted.FirstRow, End: rowcodec.GetSuccessor(w.admitted.LastRow),
		Read: w.compareRows, ItemCount: len(w.admittedIndexes), FinishRead: w.selectNewerRows, Timestamp: &w.Response.CommitTimestamp,
	}
}

func (w *ConditionalWrite) compareRows(versions Versions, claim ClaimItem) {
	index := 0
	for row, mutation := range listLockedCells(w.admitted.Lock) {
		if claim(index) {
			w.compareRow(versions, index, row, mutation)
		}
		index++
	}
}

// compareRow sets the outcome of the row at index of admitted, and its patch. It reports the commit
// timestamp of the stored value too, if that value stays. Different rows may be compared concurrently.
//
// A request can arrive twice, and after its call has returned. So the value is written only
// if the cell has been absent or older ever since the call began. Any other state in that
// time gives an outcome that was true during the call. The oldest identical version in that time
// takes precedence, since an earlier request of the call may have written it.
func (w *ConditionalWrite) compareRow(versions Versions, index int, row []byte, mutation rowcodec.Mutation) {
	stored := versions.GetVersion(row, mutation.Column, math.MaxUint64)
	outcome := w.compareValues(stored, mutation.Value)
	if outcome == pb.ConditionalWriteResponse_WRITTEN {
		// The lock keeps this version the newest, which no collection drops.
		w.patches[index] = stored.EncodePatch(mutation.Value)
		if stored.Timestamp <= w.request.StartTimestamp {
			w.prefetch.prefetchRow(versions, index, row, mutation, stored, w.patches[index])
		}
	}
	for earlier := stored; earlier.Timestamp > w.request.StartTimestamp; {
		earlier = versions.GetVersion(row, mutation.Column, earlier.Timestamp-1)
		earlierOutcome := w.compareValues(earlier, mutation.Value)
		if outcome == pb.ConditionalWriteResponse_WRITTEN || earlierOutcome == pb.ConditionalWriteResponse_IDENTICAL {
			stored, outcome = earlier, earlierOutcome
		}
	}
	if w.Response.Outcomes[w.admittedIndexes[index]] = outcome; outcome != pb.ConditionalWriteResponse_WRITTEN {
		w.Response.CellTimestamps[w.admittedIndexes[index]] = stored.Timestamp
	}
}

func (w *ConditionalWrite) compareValues(stored mvcc.Version, value []byte) pb.ConditionalWriteResponse_Outcome {
	getVersionNumber := func(value []byte) uint64 {
		// Inverting the sign bit makes the unsigned order that of int64.
		return binary.BigEndian.Uint64(value[w.request.VersionOffset:]) ^ (math.MaxInt64 + 1)
	}
	switch {
	case !stored.Exists:
		return pb.ConditionalWriteResponse_WRITTEN
	case len(stored.Value) < w.getHeaderLength() || !bytes.HasPrefix(stored.Value, value[:w.request.FormatLength]):
		return pb.ConditionalWriteResponse_UNORDERED
	case getVersionNumber(stored.Value) < getVersionNumber(value):
		return pb.ConditionalWriteResponse_WRITTEN
	case getVersionNumber(stored.Value) > getVersionNumber(value):
		return pb.ConditionalWriteResponse_SUPERSEDED
	case bytes.Equal(stored.Value, value):
		return pb.ConditionalWriteResponse_IDENTICAL
	default:
		return pb.ConditionalWriteResponse_UNORDERED
	}
}

// selectNewerRows sets newer and proposedRows, once all rows are compared.
func (w *ConditionalWrite) selectNewerRows() {
	newerIndexes, patches := make([]int, 0, len(w.admittedIndexes)), w.patches[:0]
	for index, requestIndex := range w.admittedIndexes {
		if w.Response.Outcomes[requestIndex] == pb.ConditionalWriteResponse_WRITTEN {
			newerIndexes, patches = append(newerIndexes, index), append(patches, w.patches[index])
		}
	}
	if w.newer, w.patches = selectRows(w.admitted, newerIndexes), nil; w.newer != nil {
		w.proposedRows = substitutePatches(w.newer.Lock, patches)
	}
}

// substitutePatches returns the rows of lock, with each of patches that is not nil in place of its row's value.
func substitutePatches(lock *mvcc.Lock, patches [][]byte) rowcodec.Batch {
	byteCount, index := len(lock.Rows), 0
	for _, mutation := range listLockedCells(lock) {
		if patches[index] != nil {
			byteCount -= len(mutation.Value) - len(patches[index])
		}
		index++
	}
	if byteCount == len(lock.Rows) {
		return lock.Rows
	}
	var previousRow []byte
	batch := make(rowcodec.Batch, 0, byteCount)
	for row, mutation := range listLockedCells(lock) {
		if patches[0] != nil {
			mutation.Operation, mutation.Value = rowcodec.OperationPatch, patches[0]
		}
		batch, patches = batch.AppendMutation(previousRow, row, mutation), patches[1:]
		previousRow = append(previousRow[:0], row...)
	}
	return batch
}

// selectRows returns a lock of the rows of lock at the ascending indexes: lock itself if
// those are all, and nil if there are none.
func selectRows(lock *Lock, indexes []int) *Lock {
	switch len(indexes) {
	case 0:
		return nil
	case lock.RowCount:
		return lock
	}
	index := -1
	return newLock(lock.WithRows(lock.Rows.Select(func([]byte) bool {
		if index++; len(indexes) == 0 || indexes[0] != index {
			return false
		}
		indexes = indexes[1:]
		return true
	})))
}

// ApplyWrite reports that the log has applied the entry of write, and unlocks its cells.
// Unless isRejected is set, its versions must be readable already.
//
// A write whose entry is not applied here keeps its lock for the life of the manager: the
// next leader may commit the entry, so no reader and no stable timestamp may pass it.
func (m *Manager) ApplyWrite(write *Write, isRejected bool, now time.Time) {
	m.admitRetries(write.lock, now)
	if m.locks.remove(write.lock); !isRejected {
		m.recordCommit(write.Command.CommitTimestamp, write.lock.lockedCells)
		m.recentCommits.recordCells(write.Command.CommitTimestamp, hashOutcome(write.Command.CommitTimestamp))
		m.prefetched.addRows(write.prefetchedRows, write.Command.CommitTimestamp)
	}
}
