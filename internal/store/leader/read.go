package leader

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/process/timeslice"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// MaxResponseBytes is the size at which a read stops and lets the client continue.
	MaxResponseBytes = 2 << 20
	// maxChangeBytes is that size for a scan of changes, of which a client holds several.
	maxChangeBytes = 512 << 10
)

// ServeRead serves an admitted get or scan.
func (l *Leader) ServeRead(c Call, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	// readWithSum may set the timestamp of request.
	needsViewFloor := isViewStart(request)
	response, err := l.readWithSum(c, request)
	if err == nil && needsViewFloor {
		response.ViewFloor = l.reads.viewFloor.Load()
	}
	return response, cmp.Or(c.CheckRestoreUnchanged(l), err)
}

// readWithSum serves a read. If it has a sum column, that counter is read first,
// and fixes the timestamp of the rest.
func (l *Leader) readWithSum(c Call, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	if len(request.SumColumn) == 0 {
		return l.readCells(c, request)
	}
	sumCall := c
	sumCall.Request = &pb.Request{Id: c.Id, Start: c.Start, End: rowcodec.GetSuccessor(c.Start)}
	sum, err := l.readCells(sumCall, &pb.ReadRequest{
		Timestamp: request.Timestamp, MinTimestamp: request.MinTimestamp, PreferredTimestamp: request.PreferredTimestamp, ViewFloor: request.ViewFloor,
		IsCounter: true, Keys: []*pb.Cell{{Row: c.Start, Column: request.SumColumn}},
	})
	if err != nil || sum.IsRestart {
		return sum, err
	}
	request.Timestamp = sum.Timestamp
	response, err := l.readCells(c, request)
	if err == nil {
		response.Sum = sum.Cells[0]
	}
	return response, err
}

// readCells serves a get or a scan.
func (l *Leader) readCells(c Call, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	if err := validateRead(c, request); err != nil {
		return nil, err
	}
	call := readCall{c, l}
	if isViewStart(request) {
		if err := call.confirmViewStart(); err != nil {
			return nil, err
		}
	}
	l.reads.mutex.Lock()
	stable, confirmed := l.reads.stableTimestamp, l.reads.confirmedTimestamp
	l.reads.load.recordRead(request, c.Start, stable)
	l.reads.mutex.Unlock()
	lockFreeTimestamp := max(stable, request.MinTimestamp, l.set.Router.GetHistoryStart(), l.Replica.GetState().MinViewTimestamp)
	response := &pb.ReadResponse{Timestamp: request.Timestamp}
	if response.Timestamp == 0 {
		response.Timestamp = max(lockFreeTimestamp, request.PreferredTimestamp)
	}
	confirmed = max(confirmed, l.reads.confirmedBound.Load())
	if timestamp := max(response.Timestamp, request.PreferredTimestamp); timestamp > confirmed {
		canRestart := request.ViewFloor != 0 && confirmed >= max(request.ViewFloor, lockFreeTimestamp, request.PreferredTimestamp)
		if err := call.confirmTimestamp(timestamp, request.MinTimestamp != 0, canRestart); errors.Is(err, errConfirmationOverdue) {
			return call.restartAtConfirmed(confirmed)
		} else if err != nil {
			return nil, err
		}
	}
	if response.Timestamp > stable {
		read := concurrency.Read{Request: request, Start: c.Start, End: c.End, Timestamp: response.Timestamp}
		l.mutex.Lock()
		candidates := l.indexes.Locks.ListCandidateLocks(read)
		l.mutex.Unlock()
		for _, lock := range candidates {
			for lock = read.FindBlocker(lock); lock != nil; lock = read.FindBlocker(lock) {
				if request.MinTimestamp != 0 && lockFreeTimestamp < response.Timestamp {
					return call.restartBelowLock(lockFreeTimestamp, request.ViewFloor)
				}
				l.set.Events.Record(events.LockWait, 1)
				if err := l.waitForSignal(c, lock.Released()); err != nil {
					return nil, err
				}
			}
		}
		if request.SinceTimestamp == response.Timestamp {
			response.PreviousLockedRow, response.NextLockedRow = read.FindAdjacentLockedRows(candidates)
		}
	}
	var valueBytes atomic.Int64
	isIndexing := c.IsClaim || request.IsIndexing
	read := sharedRead{itemCount: len(request.Keys), slots: l.set.Admission.QueryReadSlots, task: timeslice.Task{Scheduler: l.set.Admission.Scheduler, IsBackground: !isIndexing}}
	if isIndexing {
		read.slots = l.set.Admission.IndexingReadSlots
	} else if request.IsCounter && len(request.Keys) > 0 {
		read.slots = l.set.Admission.SumReadSlots
	} else if len(request.Keys) >= minLargeGetKeys {
		l.set.Admission.LargeGetSlots.Acquire()
		defer l.set.Admission.LargeGetSlots.Release()
	}
	read.reservedSlotCount, read.readMemory = cap(read.slots)/reservedSlotDivisor, l.set.Admission.ReadMemory
	read.slots.Acquire()
	defer read.slots.Release()
	gapGeneration := l.Replica.Gaps.GetGeneration()
	response.Cells = make([]*pb.Cell, len(request.Keys))
	read.readItems = func(claim concurrency.ClaimItem) error {
		return l.ReadEngine(c.Start, c.End, cmp.Or(request.SinceTimestamp, response.Timestamp), func(reader *mvcc.Reader) {
			reader.OnLongSum, reader.Sums = l.reads.requestRollup, l.getSumOptions(stable, gapGeneration)
			if len(request.Keys) > 0 {
				readKeys(reader, request, response, claim, &valueBytes)
			} else {
				l.scanRange(reader, request, response, stable, gapGeneration)
			}
		})
	}
	err := read.run()
	if valueBytes.Load() >= MaxResponseBytes {
		response.Cells = truncateCells(response.Cells)
	}
	if l.Replica.Gaps.GetGeneration() != gapGeneration {
		// A restore has finished, and the view may have had only part of the backup.
		return nil, pb.ErrPending
	}
	return response, err
}

// validateRead rejects a read that the shard would serve wrongly or only in part.
func validateRead(c Call, request *pb.ReadRequest) error {
	keys := request.Keys
	switch {
	case bytes.Compare(c.Start, c.End) >= 0:
		return pb.NewFailure(pb.Failure_INVALID, "read: range [%q, %q) is empty", c.Start, c.End)
	case !slices.IsSortedFunc(keys, (*pb.Cell).CompareAddress):
		return pb.NewFailure(pb.Failure_INVALID, "read: keys are not sorted")
	case len(keys) > 0 && (bytes.Compare(keys[0].Row, c.Start) < 0 || bytes.Compare(keys[len(keys)-1].Row, c.End) >= 0):
		return pb.NewFailure(pb.Failure_INVALID, "read: a key is outside the range [%q, %q)", c.Start, c.End)
	case request.SinceTimestamp != 0 && (len(keys) > 0 || request.SinceTimestamp > request.Timestamp):
		return pb.NewFailure(pb.Failure_INVALID, "read: since_timestamp %d needs a scan at a timestamp that is not below it", request.SinceTimestamp)
	default:
		return nil
	}
}

func (l *Leader) scanRange(reader *mvcc.Reader, request *pb.ReadRequest, response *pb.ReadResponse, stableTimestamp, gapGeneration uint64) {
	if request.SinceTimestamp != 0 {
		changes, resume, splitRows := reader.ScanChanges(mvcc.ChangeOptions{
			Column: request.Column, StartColumn: request.StartColumn, Since: request.SinceTimestamp, Until: response.Timestamp, MaxBytes: maxChangeBytes,
			PartitionIndex: request.PartitionIndex, PartitionCount: request.PartitionCount,
		})
		response.Changes, response.ResumeRow, response.ResumeColumn, response.SplitRows = changes, resume.Row, resume.Column, splitRows
		return
	}
	cells, resume := reader.Scan(mvcc.ScanOptions{
		Family: getReadFamily(request), Column: request.Column, StartColumn: request.StartColumn, Timestamp: response.Timestamp,
		MaxCells: max(int(request.Limit), 1), MaxBytes: MaxResponseBytes,
		Gaps: &l.Replica.Gaps, GapGeneration: gapGeneration, StableTimestamp: stableTimestamp, IncludesReserved: request.IncludesReserved,
	})
	response.Cells, response.ResumeRow, response.ResumeColumn = cells, resume.Row, resume.Column
}

// readKeys sets the cells that it claims, until the values of all readers fill the response.
func readKeys(reader *mvcc.Reader, request *pb.ReadRequest, response *pb.ReadResponse, claim concurrency.ClaimItem, valueBytes *atomic.Int64) {
	reader.MaxValueBytes = int(request.MaxValueBytes)
	for index := 0; index < len(request.Keys) && valueBytes.Load() < MaxResponseBytes; index++ {
		if key := request.Keys[index]; claim(index) {
			response.Cells[index] = reader.Get(getReadFamily(request), key.Row, key.Column, response.Timestamp)
			valueBytes.Add(int64(len(response.Cells[index].Value)))
		}
	}
}

// truncateCells returns the shortest prefix of cells whose values have MaxResponseBytes, which must exist.
func truncateCells(cells []*pb.Cell) []*pb.Cell {
	count := 0
	for byteCount := 0; byteCount < MaxResponseBytes; count++ {
		byteCount += len(cells[count].Value)
	}
	clear(cells[count:])
	return cells[:count]
}

func getReadFamily(request *pb.ReadRequest) rowcodec.Family {
	if request.IsCounter {
		return rowcodec.FamilyCounter
	}
	return rowcodec.FamilyCell
}
