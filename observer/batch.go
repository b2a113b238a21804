package observer

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
)

const (
	// maxConflictRetries is how often a batch is rerun before it is halved.
	maxConflictRetries = 2
	// maxConflictDelay bounds the wait before a batch is rerun with the same rows.
	maxConflictDelay = 500 * time.Millisecond
)

// claimedRow is a notified row with the claim that holds it.
type claimedRow struct {
	workerclient.NotifiedRow
	claim *storeClaim
}

// batchRunner processes batches of one observer's rows.
type batchRunner struct {
	*worker
	observer     Observer
	maxBatchRows int
	metrics      *runMetrics
	flow         flowControl
	// resumeSignal starts the next round at once. It is for the rows that a run with GetRoundInterval has left incomplete.
	resumeSignal chan struct{}
	// repeatedRowCount counts the rows of the transactions that failed and were run again.
	repeatedRowCount atomic.Uint64
}

// process reports a result for each row of run, bisecting until the rows that fail are
// alone. Rows that a conflict names run apart from the others. Rows that succeed are
// reported at once.
func (r *batchRunner) process(ctx context.Context, run *run) {
	startTime, rows := time.Now(), run.rows
	results, err := r.runTransaction(ctx, run)
	for retryCount := 0; retryCount < maxConflictRetries && isRetryable(err); retryCount++ {
		r.repeatedRowCount.Add(uint64(len(rows)))
		if conflicting, others := r.partitionByConflict(rows, err); len(conflicting) > 0 && len(others) > 0 {
			// The other rows keep their snapshot, so their cells are not read again.
			defer r.startPart(ctx, conflicting)()
			rows = others
		} else {
			// The other transaction needs about as long as this one to release its locks.
			_ = rpc.Sleep(ctx, min(time.Since(startTime), maxConflictDelay))
			run.round = nil
		}
		run = r.newRun(run.round, rows)
		results, err = r.runTransaction(ctx, run)
	}
	// A bisection may take minutes, during which it holds no cells.
	run.round = nil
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
			defer r.processRows(ctx, rows[len(rows)/2:])
		}
		r.processRows(ctx, rows[:len(rows)/2])
		return
	default:
		if !client.IsTransient(err) {
			r.logger.Warn("observer failed", "observer", r.observer.Name, "row", rows[0].Row, "error", err)
		}
		results = buildResults(rows, err)
		if errors.Is(err, client.ErrUnavailable) {
			rows[0].claim.source.recordFailure()
		}
	}
	r.reportResults(ctx, rows, results)
}

// processRows is process on a new snapshot.
func (r *batchRunner) processRows(ctx context.Context, rows []claimedRow) {
	r.process(ctx, r.newRun(nil, rows))
}

// reportResults reports results[i] to the claim of rows[i]. It does not wait for the
// stores, so one that is paused keeps no slot occupied.
func (r *batchRunner) reportResults(ctx context.Context, rows []claimedRow, results []workerclient.RowResult) {
	resultsByClaim := map[*storeClaim][]workerclient.RowResult{}
	for index, row := range rows {
		resultsByClaim[row.claim] = append(resultsByClaim[row.claim], results[index])
	}
	for claim, claimResults := range resultsByClaim {
		claim.reports.Go(func() {
			reportContext, cancel := context.WithTimeout(ctx, runTimeout)
			defer cancel()
			if err := claim.Report(reportContext, claimResults); err != nil && ctx.Err() == nil {
				r.logger.Warn("results were not reported; the rows will be claimed again",
					"observer", r.observer.Name, "error", err)
			} else if r.observer.GetRoundInterval != nil && slices.ContainsFunc(claimResults, hasPartialProgress) {
				queue.Signal(r.resumeSignal)
			}
		})
	}
}

func hasPartialProgress(result workerclient.RowResult) bool { return result.PartialProgress != 0 }

// isRetryable includes an undetermined commit: the ack tells the next run whether
// it happened.
func isRetryable(err error) bool {
	return errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrUndetermined)
}
