package observer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
)

const (
	// runTimeout bounds one transaction, so that a claim cannot be held for ever.
	runTimeout = time.Minute
	// maxConflictRetries is how often a batch is rerun before it is halved.
	maxConflictRetries = 2
	// maxConflictDelay bounds the wait before a batch is rerun with the same rows.
	maxConflictDelay = 500 * time.Millisecond
)

// errBegin marks a failure that no row has caused, so that halving the batch would only hold its claims longer.
var errBegin = errors.New("begin a transaction")

// claimedRow is a notified row with the claim that holds it.
type claimedRow struct {
	workerclient.NotifiedRow
	claim *storeClaim
}

// beginFunc starts a transaction.
type beginFunc func(context.Context) (*client.Transaction, error)

// batchRunner processes batches of one observer's rows.
type batchRunner struct {
	*worker
	observer     Observer
	maxBatchRows int
	metrics      *runMetrics
	// repeatedRowCount counts the rows of the transactions that failed and were run again.
	repeatedRowCount atomic.Uint64
	// isObserverBound reports that the last transaction succeeded, and spent over two
	// thirds of its time in Observe.
	isObserverBound atomic.Bool
}

// process reports a result for each row, bisecting until the rows that fail are
// alone. Rows that a conflict names run apart from the others. Rows that succeed are
// reported at once. The first transaction comes from begin.
func (r *batchRunner) process(ctx context.Context, begin beginFunc, rows []claimedRow) {
	startTime := time.Now()
	results, err := r.runTransaction(ctx, begin, rows)
	for retryCount := 0; retryCount < maxConflictRetries && isRetryable(err); retryCount++ {
		r.repeatedRowCount.Add(uint64(len(rows)))
		if conflicting, others := r.partitionByConflict(rows, err); len(conflicting) > 0 && len(others) > 0 {
			defer r.startPart(ctx, conflicting)()
			rows = others
		} else {
			// The other transaction needs about as long as this one to release its locks.
			_ = rpc.Sleep(ctx, min(time.Since(startTime), maxConflictDelay))
		}
		results, err = r.runTransaction(ctx, r.client.Begin, rows)
	}
	isTooLargeForDisk := errors.Is(err, client.ErrTooLargeForDisk)
	if errors.Is(err, client.ErrDiskFull) && !isTooLargeForDisk {
		rows = r.processDeletions(ctx, rows)
	}
	switch {
	case ctx.Err() != nil:
		return
	case err == nil:
	case len(rows) > 1 && (isTooLargeForDisk || !errors.Is(err, client.ErrOverloaded)) && !errors.Is(err, errBegin):
		r.repeatedRowCount.Add(uint64(len(rows)))
		if isRetryable(err) {
			defer r.startPart(ctx, rows[len(rows)/2:])()
		} else {
			defer r.process(ctx, r.client.Begin, rows[len(rows)/2:])
		}
		r.process(ctx, r.client.Begin, rows[:len(rows)/2])
		return
	default:
		if !client.IsTransient(err) {
			r.logger.Warn("observer failed", "observer", r.observer.Name, "row", rows[0].Row, "error", err)
		}
		results = nil
		for _, row := range rows {
			results = append(results, workerclient.RowResult{Row: row.Row, Err: err})
		}
		if errors.Is(err, client.ErrUnavailable) {
			rows[0].claim.source.recordFailure()
		}
	}
	r.reportResults(ctx, rows, results)
}

// reportResults reports results[i] to the claim of rows[i], in parallel for all claims.
func (r *batchRunner) reportResults(ctx context.Context, rows []claimedRow, results []workerclient.RowResult) {
	resultsByClaim := map[*storeClaim][]workerclient.RowResult{}
	for index, row := range rows {
		resultsByClaim[row.claim] = append(resultsByClaim[row.claim], results[index])
	}
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	var group errgroup.Group
	for claim, claimResults := range resultsByClaim {
		group.Go(func() error { return claim.Report(ctx, claimResults) })
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		r.logger.Warn("results were not reported; the rows will be claimed again", "observer", r.observer.Name, "error", err)
	}
}

// isRetryable includes an undetermined commit: the ack tells the next run whether
// it happened.
func isRetryable(err error) bool {
	return errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrUndetermined)
}

// runTransaction repeats a large run that was refused once it has a slot of largeRunSlots.
func (r *batchRunner) runTransaction(ctx context.Context, begin beginFunc, rows []claimedRow) ([]workerclient.RowResult, error) {
	admission := &runAdmission{worker: r.worker}
	defer admission.releaseSlot()
	if results, err := r.attemptTransaction(ctx, admission, begin, rows); !errors.Is(err, errNoLargeRunSlot) {
		return results, err
	}
	if admission.waitForSlot(ctx) {
		return r.attemptTransaction(ctx, admission, r.client.Begin, rows)
	}
	// A result without a timestamp or an error returns its row to the end of the store's queue.
	results := make([]workerclient.RowResult, len(rows))
	for index, row := range rows {
		results[index].Row = row.Row
	}
	return results, ctx.Err()
}

func (r *batchRunner) attemptTransaction(ctx context.Context, admission *runAdmission, begin beginFunc, rows []claimedRow) (_ []workerclient.RowResult, err error) {
	times := runTimes{start: time.Now()}
	defer func() {
		if !errors.Is(err, errNoLargeRunSlot) {
			r.metrics.recordRun(times.start, len(rows), err)
			r.logRun(ctx, rows, times, err)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	if r.observer.ThrottlesWrites {
		ctx = routing.WithIndexingPriority(ctx)
	}
	transaction, err := begin(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBegin, classifyClusterError(err))
	}
	acks, err := r.readAcks(ctx, transaction, rows)
	if err != nil {
		return nil, classifyClusterError(err)
	}
	results := make([]workerclient.RowResult, len(rows))
	var changedRows []string
	for index, row := range rows {
		// A skipped row keeps any notification that its last run did not see.
		results[index] = workerclient.RowResult{Row: row.Row, ProcessedThrough: acks[index]}
		if row.Timestamp > acks[index] {
			results[index].ProcessedThrough = transaction.StartTimestamp()
			changedRows = append(changedRows, row.Row)
		}
	}
	if len(changedRows) == 0 {
		return results, nil
	}
	times.observeStart = time.Now()
	switch err := r.callAdmitted(ctx, admission, transaction, slices.Clone(changedRows)); {
	case r.observer.Weak && errors.Is(err, ErrIncomplete):
		markIncompleteRows(results, err)
	case err != nil:
		r.isObserverBound.Store(false)
		// A read that has waited for a lock is no failure of the row.
		if errors.Is(err, routing.ErrPending) {
			err = classifyClusterError(err)
		}
		return nil, err
	}
	times.commitStart = time.Now()
	hasObserveTimedOut := errors.Is(ctx.Err(), context.DeadlineExceeded)
	if !r.observer.Weak {
		ack := binary.BigEndian.AppendUint64(nil, uint64(transaction.StartTimestamp()))
		for _, row := range changedRows {
			transaction.Set(r.observer.getAckKey(row), ack)
		}
	}
	times.commitTimestamp, err = transaction.CommitWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true, DrainedObservers: r.listDrainedObservers(rows), IsPaced: rows[0].claim.IsPaced})
	sample := commitSample{fillRatio: float64(len(rows)) / float64(r.maxBatchRows), observeTime: times.commitStart.Sub(times.observeStart), commitTime: time.Since(times.commitStart)}
	r.isObserverBound.Store(err == nil && sample.isObserverBound())
	if err == nil {
		r.slots.recordCommit(sample)
	} else if hasObserveTimedOut {
		// err is not wrapped, since a transient error would not count toward quarantine.
		return nil, fmt.Errorf("the call of Observe returned after the timeout of %s: %s", runTimeout, err.Error())
	}
	return results, classifyClusterError(err)
}

// markIncompleteRows keeps the notifications of the rows that err, an ErrIncomplete, leaves incomplete.
func markIncompleteRows(results []workerclient.RowResult, err error) {
	detail, hasDetail := errors.AsType[*IncompleteError](err)
	for index := range results {
		result := &results[index]
		if !hasDetail {
			result.ProcessedThrough = 0
		} else if through, isIncomplete := detail.ProcessedThrough[result.Row]; isIncomplete {
			// The run has seen no change above its start timestamp.
			result.ProcessedThrough, result.PartialProgress = 0, min(through, result.ProcessedThrough)
		}
	}
}

// classifyClusterError keeps a timeout outside the observer's own code from
// counting against a row.
func classifyClusterError(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	return err
}

// readAcks returns for each row the start timestamp of its last committed run.
func (r *batchRunner) readAcks(ctx context.Context, transaction client.Reader, rows []claimedRow) ([]client.Timestamp, error) {
	acks := make([]client.Timestamp, len(rows))
	if r.observer.Weak {
		return acks, nil
	}
	keys := make([]client.Key, len(rows))
	for index, row := range rows {
		keys[index] = r.observer.getAckKey(row.Row)
	}
	cells, err := transaction.BatchGet(ctx, keys)
	for index, cell := range cells {
		if len(cell.Value) == 8 {
			acks[index] = client.Timestamp(binary.BigEndian.Uint64(cell.Value))
		}
	}
	return acks, err
}

// callObserver turns a panic into an error, so that one row cannot crash every
// worker in turn.
func (r *batchRunner) callObserver(ctx context.Context, transaction client.ReadWriter, rows []string) (err error) {
	r.observingCount.Add(1)
	defer func() {
		r.observingCount.Add(-1)
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("observer panicked: %v", recovered)
		}
	}()
	return r.observer.Observe(ctx, transaction, rows)
}
