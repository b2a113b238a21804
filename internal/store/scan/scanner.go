// Package scan serves the reads of whole tables, for exports, verification and backups, on a
// bounded share of a store's cores.
package scan

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/reduce"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// reductionDuration is how long one request feeds a reducer. It makes the size of the
	// result negligible, and lets several waiting requests start within timing.StoreWaitTimeout.
	reductionDuration = timing.StoreWaitTimeout / 4
	// scanPageBytes keeps a page in the CPU's cache between the scan and its consumer, and
	// the 16 pages of an export stream within the gateway's reservation.
	scanPageBytes = 1 << 20
	// busyScanWeight is the number of permits that a scan takes while rows are being written.
	busyScanWeight = 3
	// writeRecency exceeds the time between two commits under any steady load.
	writeRecency = 2 * time.Second
)

var scanBufferPool = sync.Pool{New: func() any { return new(rowcodec.Batch) }}

// Scanner is what the scans for whole-table work share. They run on three quarters of
// the cores, and on one quarter while the store commits writes.
type Scanner struct {
	replicas    *replica.Set
	permitCount int64
	permits     *semaphore.Weighted
	reducers    reduce.Cache
}

// NewScanner returns the scanner of a store with coreCount cores.
func NewScanner(replicas *replica.Set, coreCount int) *Scanner {
	permitCount := int64(max(coreCount*3/4, 1))
	return &Scanner{replicas: replicas, permitCount: permitCount, permits: semaphore.NewWeighted(permitCount)}
}

// acquirePermits fails with pb.ErrPending if ctx ends first.
func (s *Scanner) acquirePermits(ctx context.Context, isStoreBusy bool) (release func(), err error) {
	weight := int64(1)
	if isStoreBusy {
		weight = min(busyScanWeight, s.permitCount)
	}
	if s.permits.Acquire(ctx, weight) != nil {
		return nil, pb.ErrPending
	}
	return func() { s.permits.Release(weight) }, nil
}

// admitBulkScan requires the stable timestamp, and waits for no single lock. Up to it,
// every change has its version and its notification, even on a deposed leader.
func (s *Scanner) admitBulkScan(l *leader.Leader, c leader.Call, timestamp uint64) (release func(), err error) {
	stable := l.GetStableTimestamp()
	if stable < timestamp {
		return nil, pb.ErrPending
	}
	ctx, cancel := context.WithDeadline(c.Context, c.Deadline)
	defer cancel()
	return s.acquirePermits(ctx, slices.ContainsFunc(s.replicas.ListReplicas(), func(r *replica.Replica) bool {
		return r.GetState().MaxTimestamp+uint64(writeRecency.Milliseconds())<<pb.TimestampCounterBits > stable
	}))
}

// ScanRows returns the next page of the call's rows, or the reduction of several pages.
func (s *Scanner) ScanRows(l *leader.Leader, c leader.Call, request *pb.BulkScanRequest) (*pb.BulkScanResponse, error) {
	if request.Timestamp == 0 || bytes.Compare(c.Start, c.End) >= 0 {
		return nil, pb.NewFailure(pb.Failure_INVALID, "bulk scan: timestamp %d is zero or range [%q, %q) is empty", request.Timestamp, c.Start, c.End)
	}
	release, err := s.admitBulkScan(l, c, request.Timestamp)
	if err != nil {
		return nil, err
	}
	defer release()
	response := &pb.BulkScanResponse{Start: c.Start, End: c.Start, IsReduced: reduce.IsRegistered(request.Reducer)}
	buffer := scanBufferPool.Get().(*rowcodec.Batch)
	defer scanBufferPool.Put(buffer)
	if !response.IsReduced {
		err := readNextRows(l, c, response, buffer, scanPageBytes)
		response.Content = bytes.Clone(*buffer)
		return response, err
	}
	reducePages, err := s.reducers.GetFunction(request.Reducer, request.ArgumentHash, request.Argument)
	if errors.Is(err, reduce.ErrArgumentMissing) {
		return &pb.BulkScanResponse{NeedsArgument: true}, nil
	} else if err != nil {
		return nil, pb.NewFailure(pb.Failure_INVALID, "argument of reducer %q: %v", request.Reducer, err)
	}
	var readError error
	deadline := time.Now().Add(reductionDuration)
	response.Content, err = reducePages(func(yield func([]byte) bool) {
		for {
			readError = readNextRows(l, c, response, buffer, scanPageBytes)
			if readError != nil || !yield(*buffer) || bytes.Equal(response.End, c.End) || time.Now().After(deadline) {
				return
			}
			// Requests that are queued behind this goroutine need not wait for its preemption.
			runtime.Gosched()
		}
	})
	return response, cmp.Or(readError, err)
}

// readNextRows replaces the content of buffer by the rows from response.End on, and
// extends the response over them.
func readNextRows(l *leader.Leader, c leader.Call, response *pb.BulkScanResponse, buffer *rowcodec.Batch, maxBytes int) error {
	request := c.GetBulkScan()
	var result mvcc.RowScanResult
	var scanError error
	err := l.ReadEngine(response.End, c.End, request.Timestamp, func(reader *mvcc.Reader) {
		result, scanError = reader.AppendRows((*buffer)[:0], mvcc.RowScanOptions{
			Timestamp: request.Timestamp, OmitsCells: request.OmitsCells, OmitsCounters: request.OmitsCounters, MaxBytes: maxBytes, MaxRowBytes: rpc.MaxItemBytes - 2*scanPageBytes,
		})
	})
	*buffer, response.End, response.ByteCount = result.Rows, result.ResumeRow, response.ByteCount+result.ByteCount
	if result.ResumeRow == nil {
		response.End = c.End
	}
	return cmp.Or(err, scanError)
}

// CutRange divides the call's rows into key ranges of similar size.
func CutRange(l *leader.Leader, c leader.Call, request *pb.CutRangeRequest) (*pb.CutRangeResponse, error) {
	response := &pb.CutRangeResponse{}
	return response, l.ReadEngine(c.Start, c.End, 0, func(reader *mvcc.Reader) {
		response.Pieces = reader.CutRange(request.MinPieceBytes, max(request.MaxPieceCount, 1))
	})
}
