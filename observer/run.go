package observer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
)

const (
	// runTimeout bounds one transaction, so that a claim cannot be held for ever.
	runTimeout = time.Minute
	// A store without a queue serves a read within maxUnqueuedReadTime. That part of each read counts as
	// the observer's own time, since many reads in series are no sign of an overload.
	maxUnqueuedReadTime = 25 * time.Millisecond
)

// errBegin marks a failure that no row has caused, so that halving the batch would only hold its claims longer.
var errBegin = errors.New("begin a transaction")

// run is one attempt to process rows in one transaction.
type run struct {
	flowTicket
	rows []claimedRow
	// round has the snapshot and the cells of rows. If it is nil, the run reads a new snapshot.
	round *workerclient.Round
	// observeStart and commitStart are zero until the run has reached those phases.
	observeStart, commitStart time.Time
	// commitTimestamp is allocated once all rows are locked.
	commitTimestamp client.Timestamp
	// reads and writes measure the waits for the stores before and after commitStart.
	reads, writes routing.WaitMeter
	// isIncomplete reports that Observe has returned ErrIncomplete.
	isIncomplete, hasTimedOut bool
}

// newRun returns a run that counts in the window until attemptTransaction has returned. round may be nil.
func (r *batchRunner) newRun(round *workerclient.Round, rows []claimedRow) *run {
	return &run{flowTicket: r.enterWindow(len(rows)), rows: rows, round: round}
}

// getStoreTime returns how long the run has waited for queued reads and for its commit.
func (run *run) getStoreTime() time.Duration {
	readTime, readCount := run.reads.GetWaitTime()
	writeTime, _ := run.writes.GetWaitTime()
	return max(readTime-time.Duration(readCount)*maxUnqueuedReadTime, 0) + writeTime
}

// runTransaction repeats a large run that was refused once it has a slot of largeRunSlots.
func (r *batchRunner) runTransaction(ctx context.Context, run *run) ([]workerclient.RowResult, error) {
	admission := &runAdmission{worker: r.worker}
	defer admission.releaseSlot()
	if results, err := r.attemptTransaction(ctx, admission, run); !errors.Is(err, errNoLargeRunSlot) {
		return results, err
	}
	// The run holds no cells during its wait.
	if run.round = nil; admission.waitForSlot(ctx) {
		return r.attemptTransaction(ctx, admission, r.newRun(nil, run.rows))
	}
	// A result without a timestamp or an error returns its row to the end of the store's queue.
	return buildResults(run.rows, nil), ctx.Err()
}

// buildResults returns results that leave rows unprocessed because of err, which may be nil.
func buildResults(rows []claimedRow, err error) []workerclient.RowResult {
	results := make([]workerclient.RowResult, len(rows))
	for index, row := range rows {
		results[index] = workerclient.RowResult{Row: row.Row, Err: err}
	}
	return results
}

// attemptTransaction executes run within runTimeout, and records its outcome.
func (r *batchRunner) attemptTransaction(ctx context.Context, admission *runAdmission, run *run) (
	[]workerclient.RowResult, error,
) {
	defer run.leaveWindow()
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, runScaleKey{}, run.scale), runTimeout)
	defer cancel()
	if r.observer.ThrottlesWrites {
		ctx = routing.WithIndexingPriority(ctx)
	}
	results, err := r.executeRun(ctx, admission, run)
	if errors.Is(err, errNoLargeRunSlot) {
		return nil, err
	}
	run.hasTimedOut = err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded)
	if run.hasTimedOut && run.getStoreTime() > runTimeout/2 && !client.IsTransient(err) {
		// An overload of the stores is no failure of the rows, so it must not count toward their quarantine.
		err = fmt.Errorf("%w: the run waited for the stores for most of %s: %w", client.ErrUnavailable, runTimeout, err)
	}
	r.recordRun(run, err)
	r.metrics.recordRun(run.sample.Start, len(run.rows), err)
	r.logRun(ctx, run, err)
	return results, err
}

func (r *batchRunner) executeRun(ctx context.Context, admission *runAdmission, run *run) (
	[]workerclient.RowResult, error,
) {
	begin, readContext := r.client.Begin, routing.WithWaitMeter(ctx, &run.reads)
	if run.round != nil {
		begin = run.round.Begin
	}
	transaction, err := begin(readContext)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBegin, classifyClusterError(err))
	}
	acks, err := r.readAcks(readContext, transaction, run.rows)
	if err != nil {
		return nil, classifyClusterError(err)
	}
	results := make([]workerclient.RowResult, len(run.rows))
	var changedRows []string
	for index, row := range run.rows {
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
	run.observeStart = time.Now()
	err = r.callAdmitted(readContext, admission, transaction, slices.Clone(changedRows))
	switch run.isIncomplete = r.observer.Weak && errors.Is(err, ErrIncomplete); {
	case run.isIncomplete:
		markIncompleteRows(results, err)
	case errors.Is(err, routing.ErrPending):
		// A read that has waited for a lock is no failure of the row.
		return nil, classifyClusterError(err)
	case err != nil:
		return nil, err
	}
	run.commitStart = time.Now()
	hasObserveTimedOut := errors.Is(ctx.Err(), context.DeadlineExceeded)
	if !r.observer.Weak {
		ack := binary.BigEndian.AppendUint64(nil, uint64(transaction.StartTimestamp()))
		for _, row := range changedRows {
			transaction.Set(r.observer.getAckKey(row), ack)
		}
	}
	writeContext := routing.WithWaitMeter(ctx, &run.writes)
	run.commitTimestamp, err = transaction.CommitWithOptions(writeContext, client.WriteOptions{
		UsesDiskReserve: true, DrainedObservers: r.listDrainedObservers(run.rows), IsPaced: run.rows[0].claim.IsPaced,
	})
	if err != nil && hasObserveTimedOut {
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
func (r *batchRunner) readAcks(ctx context.Context, transaction client.Reader, rows []claimedRow) (
	[]client.Timestamp, error,
) {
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
