package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxResponseBytes is the size at which a read stops and lets the client continue.
	maxResponseBytes = 2 << 20
	// maxChangeBytes is that size for a scan of changes, of which a client holds several.
	maxChangeBytes = 512 << 10
	// maxStableSums bounds the cached sums of one shard.
	maxStableSums = 256
)

// read serves a get or a scan.
func (l *leader) read(c call, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	if err := validateRead(c, request); err != nil {
		return nil, err
	}
	l.readMutex.Lock()
	stable, confirmed := l.stableTimestamp, l.confirmedTimestamp
	l.load.record(requestLoad+len(request.Keys), func(index int) []byte {
		if len(request.Keys) == 0 {
			return c.Start
		}
		return request.Keys[index%len(request.Keys)].Row
	})
	l.readMutex.Unlock()
	lockFreeTimestamp := max(stable, request.MinTimestamp, l.store.router.GetHistoryStart())
	response := &pb.ReadResponse{Timestamp: request.Timestamp}
	if response.Timestamp == 0 {
		response.Timestamp = max(lockFreeTimestamp, request.PreferredTimestamp)
	}
	if max(response.Timestamp, request.PreferredTimestamp) > confirmed {
		if err := c.confirm(); err != nil {
			return nil, err
		}
	}
	if response.Timestamp > stable {
		read := concurrency.Read{Request: request, Start: c.Start, End: c.End, Timestamp: response.Timestamp}
		l.mutex.Lock()
		candidates := l.concurrency.ListCandidateLocks(read)
		l.mutex.Unlock()
		for _, lock := range candidates {
			for lock = read.FindBlocker(lock); lock != nil; lock = read.FindBlocker(lock) {
				if request.MinTimestamp != 0 && lockFreeTimestamp < response.Timestamp {
					return &pb.ReadResponse{Timestamp: lockFreeTimestamp, IsRestart: true}, nil
				}
				l.store.events.record(eventLockWait, 1)
				if err := l.await(c, lock.Released()); err != nil {
					return nil, err
				}
			}
		}
	}
	isStableSum := request.IsCounter && len(request.Keys) == 1 && response.Timestamp == stable
	if isStableSum {
		if cell := l.findStableSum(request.Keys[0], stable); cell != nil {
			response.Cells = []*pb.Cell{cell}
			return response, nil
		}
	}
	isLongSum := false
	l.store.readSlots <- struct{}{}
	defer func() { <-l.store.readSlots }()
	gapGeneration := l.replica.gaps.GetGeneration()
	err := l.readEngine(c.Start, c.End, cmp.Or(request.SinceTimestamp, response.Timestamp), func(reader *mvcc.Reader) {
		reader.OnLongSum = func(row, column []byte) {
			isLongSum = true
			l.requestRollup(row, column)
		}
		l.fillResponse(reader, request, response, stable, gapGeneration)
	})
	isPartial := isRestoring(l.replica.state.Load())
	if l.replica.gaps.GetGeneration() != gapGeneration {
		// A restore has finished, and the view may have had only part of the backup.
		return nil, errPending
	}
	if err == nil && isStableSum && isLongSum && !isPartial {
		l.storeStableSum(request.Keys[0], stable, response.Cells[0])
	}
	return response, err
}

// findStableSum returns the cached sum of a counter at timestamp, or nil.
func (l *leader) findStableSum(counter *pb.Cell, timestamp uint64) *pb.Cell {
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	if timestamp != l.stableTimestamp {
		return nil
	}
	return l.stableSums[counterAddress{string(counter.Row), string(counter.Column)}]
}

// storeStableSum caches sum, which must not be modified afterwards, while timestamp
// is the stable timestamp.
func (l *leader) storeStableSum(counter *pb.Cell, timestamp uint64, sum *pb.Cell) {
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	if timestamp == l.stableTimestamp && len(l.stableSums) < maxStableSums {
		l.stableSums[counterAddress{string(counter.Row), string(counter.Column)}] = sum
	}
}

// validateRead refuses a read that the shard would answer wrongly or only in part.
func validateRead(c call, request *pb.ReadRequest) error {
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

func (l *leader) fillResponse(reader *mvcc.Reader, request *pb.ReadRequest, response *pb.ReadResponse, stableTimestamp, gapGeneration uint64) {
	if request.SinceTimestamp != 0 {
		changes, resume, splitRows := reader.ScanChanges(mvcc.ChangeOptions{
			Column: request.Column, StartColumn: request.StartColumn, Since: request.SinceTimestamp, Until: response.Timestamp, MaxBytes: maxChangeBytes,
			PartitionIndex: request.PartitionIndex, PartitionCount: request.PartitionCount,
		})
		response.Changes, response.ResumeRow, response.ResumeColumn, response.SplitRows = changes, resume.Row, resume.Column, splitRows
		return
	}
	family := getReadFamily(request)
	if len(request.Keys) == 0 {
		cells, resume := reader.Scan(mvcc.ScanOptions{
			Family: family, Column: request.Column, StartColumn: request.StartColumn, Timestamp: response.Timestamp,
			MaxCells: max(int(request.Limit), 1), MaxBytes: maxResponseBytes,
			Gaps: &l.replica.gaps, GapGeneration: gapGeneration, StableTimestamp: stableTimestamp, IncludesReserved: request.IncludesReserved,
		})
		response.Cells, response.ResumeRow, response.ResumeColumn = cells, resume.Row, resume.Column
		return
	}
	response.Cells, reader.MaxValueBytes = make([]*pb.Cell, 0, len(request.Keys)), int(request.MaxValueBytes)
	for byteCount := 0; len(response.Cells) < len(request.Keys) && byteCount < maxResponseBytes; {
		key := request.Keys[len(response.Cells)]
		cell := reader.Get(family, key.Row, key.Column, response.Timestamp)
		response.Cells, byteCount = append(response.Cells, cell), byteCount+len(cell.Value)
	}
}

func getReadFamily(request *pb.ReadRequest) mvcc.Family {
	if request.IsCounter {
		return mvcc.FamilyCounter
	}
	return mvcc.FamilyCell
}
