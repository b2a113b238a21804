package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// cleanupTimeout bounds the unlocking that follows a decision. The stores
	// finish whatever it leaves.
	cleanupTimeout = 2 * timing.LockTTL
	// A transaction keeps its write buffer until its rows are unlocked. While such buffers
	// exceed maxCleanupBytes, the caller of one above minBudgetedCleanupBytes waits for that.
	maxCleanupBytes         = 32 << 20
	minBudgetedCleanupBytes = 256 << 10
)

var errPrewriteTimeout = fmt.Errorf("%w: the transaction could not lock its rows within %s", ErrUnavailable, timing.PrewriteTimeout)

// commit is Percolator's two-phase commit of one transaction: lock every row,
// take a commit timestamp, commit the primary row, and then the others.
type commit struct {
	*encodedRows
	options                         WriteOptions
	client                          *Client
	timeline                        Timeline
	startTimestamp, commitTimestamp uint64
	firstStartTimestamp             uint64
	primaryRow                      []byte
	freesSpace                      bool
	// ownsBuffer is cleared by whoever is to release the write buffer.
	ownsBuffer atomic.Bool
	// primaryRequestCount counts the prewrites of the primary row, less one that was refused at
	// admission. At zero, that row has no lock, and none is on its way.
	primaryRequestCount atomic.Int32
}

func (c *commit) run(ctx context.Context) (Timestamp, error) {
	lockContext, cancel := context.WithTimeoutCause(ctx, timing.PrewriteTimeout, errPrewriteTimeout)
	defer cancel()
	keepAlive := time.AfterFunc(timing.RenewalInterval, func() { c.keepAlive(lockContext) })
	defer keepAlive.Stop()

	err := c.prewrite(lockContext)
	if err == nil {
		// Every lock is held, so no reader above this timestamp can miss one.
		c.commitTimestamp, err = c.client.router.AllocateTimestamp(lockContext)
	}
	if err == nil && c.startTimestamp < c.client.router.GetHistoryStart() {
		// A shard that was recovered may lack a lock that it had confirmed.
		err = &ConflictError{Reason: "the cluster recovered from a lost quorum before it committed"}
	}
	if err == nil && c.timeline != c.client.GetTimeline() {
		// A rollback may have lost its locks, or the cells that it has read.
		err = &ConflictError{Reason: "a new timeline began before it committed"}
	}
	if err != nil {
		if code, _ := routing.GetFailureCode(err); c.CountRows() > 1 || code != pb.Failure_CONFLICT {
			c.startCleanup(ctx, c.rollBack)
		}
		return 0, convertError(err)
	}
	timestamp, err := c.decide(ctx)
	if errors.Is(err, ErrUndetermined) && ctx.Err() != nil {
		// Settle needs the rows at any later time, so the buffer is never released.
		c.ownsBuffer.Store(false)
		c.startCleanup(ctx, c.finishUndetermined)
	}
	return timestamp, err
}

// finishUndetermined repeats a commit whose caller has stopped waiting, usually during a
// failover. Its locks would otherwise stay until they expire, and each new leader of
// their shards starts that time again.
func (c *commit) finishUndetermined(ctx context.Context) {
	response, _ := c.sendAction(ctx, pb.DecideRequest_COMMIT)
	if outcome := response.GetOutcome(); outcome == pb.DecideResponse_COMMITTED || outcome == pb.DecideResponse_ROLLED_BACK {
		c.resolveSecondaries(ctx, response.CommitTimestamp)
	}
}

// prewrite locks all rows in parallel. The primary row has a request of its own.
func (c *commit) prewrite(ctx context.Context) error {
	call := routing.RowsCall{Rows: c.encodedRows}
	// A store also limits the row keys without their prefix compression.
	rowKeyBytes := int(c.bounds[0].rowLength)
	// Each row counts with its whole key, which a checkpoint stores for each notification.
	transactionBytes := int64(c.countBytes(0, 1))
	for index, low := 1, 0; index < len(c.bounds); index++ {
		rowLength := int(c.bounds[index].rowLength)
		rowKeyBytes, transactionBytes = rowKeyBytes+rowLength, transactionBytes+int64(c.countBytes(index, index+1))
		if index == c.primaryIndex || index == c.primaryIndex+1 || c.countBytes(low, index+1) > rpc.MaxBatchBytes || rowKeyBytes > rowcodec.MaxBatchRowBytes {
			call.Cuts, low, rowKeyBytes = append(call.Cuts, index), index, rowLength
		}
	}
	call.HandleError = func(low, _ int, err error) {
		if code, _ := routing.GetFailureCode(err); low == c.primaryIndex && code == pb.Failure_OVERLOADED {
			c.primaryRequestCount.Add(-1)
		}
	}
	call.Build = func(low, high int) *pb.Request {
		if low == c.primaryIndex {
			c.primaryRequestCount.Add(1)
		}
		request := &pb.PrewriteRequest{
			StartTimestamp: c.startTimestamp, FirstStartTimestamp: c.firstStartTimestamp, PrimaryRow: c.primaryRow,
			UsesDiskReserve: c.options.UsesDiskReserve, DrainedObservers: c.options.DrainedObservers, FreesSpace: c.freesSpace,
			TransactionBytes: transactionBytes,
		}
		request.Rows, request.CompressedRows = c.buildBatch(low, high)
		return &pb.Request{IsPaced: c.options.IsPaced, Body: &pb.Request_Prewrite{Prewrite: request}}
	}
	return c.client.router.CallRows(ctx, call)
}

func (c *commit) keepAlive(ctx context.Context) {
	for {
		_, _ = c.sendAction(ctx, pb.DecideRequest_KEEP_ALIVE)
		if rpc.Sleep(ctx, timing.RenewalInterval) != nil {
			return
		}
	}
}

func (c *commit) sendAction(ctx context.Context, action pb.DecideRequest_Action) (*pb.DecideResponse, error) {
	request := &pb.DecideRequest{Action: action, StartTimestamp: c.startTimestamp}
	if action == pb.DecideRequest_COMMIT {
		request.CommitTimestamp = c.commitTimestamp
	}
	response, err := c.client.router.CallRow(ctx, c.primaryRow, &pb.Request{
		IsPaced: c.options.IsPaced, Body: &pb.Request_Decide{Decide: request},
	})
	return response.GetDecide(), err
}

// decide commits the primary row. A repeated request finds the outcome record of
// the first, so it is sent until it is answered.
func (c *commit) decide(ctx context.Context) (Timestamp, error) {
	response, err := c.sendAction(ctx, pb.DecideRequest_COMMIT)
	for errors.Is(err, ErrUnavailable) && rpc.Sleep(ctx, timing.RenewalInterval) == nil {
		response, err = c.sendAction(routing.WithoutUploadObserver(ctx), pb.DecideRequest_COMMIT)
	}
	outcome := response.GetOutcome()
	// The record of a commit stays until the safe point has reached its commit timestamp. The
	// primary lock is gone, and the fence refuses another.
	if outcome == pb.DecideResponse_UNKNOWN && response.SafePoint < c.commitTimestamp && c.startTimestamp >= c.client.router.GetHistoryStart() {
		outcome = pb.DecideResponse_ROLLED_BACK
	}
	switch outcome {
	case pb.DecideResponse_COMMITTED:
		if c.CountRows() > 1 {
			c.startCleanup(ctx, func(ctx context.Context) { c.resolveSecondaries(ctx, c.commitTimestamp) })
		}
		return Timestamp(c.commitTimestamp), nil
	case pb.DecideResponse_ROLLED_BACK:
		c.startCleanup(ctx, func(ctx context.Context) { c.resolveSecondaries(ctx, 0) })
		return 0, &ConflictError{Reason: "its locks expired before it committed"}
	default:
		if err == nil {
			err = errors.New("garbage collection has removed its outcome record")
		}
		return 0, &UndeterminedError{Cause: err, commit: c}
	}
}

// rollBack is only for a transaction whose commit was never sent. As it cannot
// commit, its secondaries need not wait for the record at the primary.
func (c *commit) rollBack(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.resolveSecondaries(ctx, 0)
	}()
	// The record passes no admission, so one for each refused attempt would fill a full disk.
	if c.primaryRequestCount.Load() > 0 {
		_, _ = c.sendAction(ctx, pb.DecideRequest_ROLL_BACK)
	}
	<-done
}

func (c *commit) resolveSecondaries(ctx context.Context, commitTimestamp uint64) {
	body := &pb.Request_Resolve{Resolve: &pb.ResolveRequest{StartTimestamp: c.startTimestamp, CommitTimestamp: commitTimestamp}}
	call := routing.RowsCall{Rows: c.encodedRows, Build: func(int, int) *pb.Request {
		return &pb.Request{IsPaced: c.options.IsPaced, Body: body}
	}}
	// A store ignores the primary row here, so it is left out only where that
	// can save a request.
	if c.primaryIndex == 0 {
		call.Rows = &encodedRows{buffer: c.buffer, bounds: c.bounds[1:]}
	}
	_ = c.client.router.CallRows(ctx, call)
}

// startCleanup unlocks rows in the background, also if ctx ends.
func (c *commit) startCleanup(ctx context.Context, cleanUp func(context.Context)) {
	ownsBuffer := c.ownsBuffer.Swap(false)
	_ = c.client.cleanups.Acquire(context.Background(), 1)
	byteCount, done := int64(c.countBytes(0, c.CountRows())), make(chan struct{})
	totalBytes := c.client.cleanupBytes.Add(byteCount)
	go func() {
		defer c.client.cleanups.Release(1)
		defer close(done)
		defer c.client.cleanupBytes.Add(-byteCount)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		cleanUp(ctx)
		if ownsBuffer {
			c.buffer.release()
		}
	}()
	if totalBytes > maxCleanupBytes && byteCount > minBudgetedCleanupBytes {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}
