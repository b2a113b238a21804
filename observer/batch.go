package observer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
)

const (
	// runTimeout bounds one transaction, so that a claim cannot be held for ever.
	runTimeout = time.Minute
	// maxConflictRetries is how often a batch is rerun whole before it is halved.
	maxConflictRetries = 2
)

// batchRunner processes the rows of one claim.
type batchRunner struct {
	*worker
	observer Observer
	claim    *client.Claim
}

// process reports a result for each row, bisecting until the rows that fail are
// alone. Rows that succeed are reported at once.
func (r batchRunner) process(ctx context.Context, rows []client.NotifiedRow) {
	results, err := r.runTransaction(ctx, rows)
	for retryCount := 0; retryCount < maxConflictRetries && isRetryable(err); retryCount++ {
		results, err = r.runTransaction(ctx, rows)
	}
	switch {
	case ctx.Err() != nil:
		return
	case err == nil:
	case len(rows) > 1 && !errors.Is(err, client.ErrOverloaded):
		r.process(ctx, rows[:len(rows)/2])
		r.process(ctx, rows[len(rows)/2:])
		return
	default:
		if !client.IsTransient(err) {
			r.logger.Warn("observer failed", "observer", r.observer.Name, "row", rows[0].Row, "error", err)
		}
		results = nil
		for _, row := range rows {
			results = append(results, client.RowResult{Row: row.Row, Err: err})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	if err := r.claim.Report(ctx, results); err != nil && ctx.Err() == nil {
		r.logger.Warn("results were not reported; the rows will be claimed again", "observer", r.observer.Name, "error", err)
	}
}

// isRetryable includes an undetermined commit: the ack tells the next run whether
// it happened.
func isRetryable(err error) bool {
	return errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrUndetermined)
}

func (r batchRunner) runTransaction(ctx context.Context, rows []client.NotifiedRow) ([]client.RowResult, error) {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	transaction, err := r.client.Begin(ctx)
	if err != nil {
		return nil, classifyClusterError(err)
	}
	acks, err := r.readAcks(ctx, transaction, rows)
	if err != nil {
		return nil, classifyClusterError(err)
	}
	results := make([]client.RowResult, len(rows))
	var changedRows []string
	for index, row := range rows {
		// A skipped row keeps any notification that its last run did not see.
		results[index] = client.RowResult{Row: row.Row, ProcessedThrough: acks[index]}
		if row.Timestamp > acks[index] {
			results[index].ProcessedThrough = transaction.StartTimestamp()
			changedRows = append(changedRows, row.Row)
		}
	}
	if len(changedRows) == 0 {
		return results, nil
	}
	if err := r.callObserver(ctx, transaction, slices.Clone(changedRows)); err != nil {
		return nil, err
	}
	if !r.observer.Weak {
		ack := binary.BigEndian.AppendUint64(nil, uint64(transaction.StartTimestamp()))
		for _, row := range changedRows {
			transaction.Set(r.observer.getAckKey(row), ack)
		}
	}
	_, err = transaction.Commit(ctx)
	return results, classifyClusterError(err)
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
func (r batchRunner) readAcks(ctx context.Context, transaction client.Reader, rows []client.NotifiedRow) ([]client.Timestamp, error) {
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
func (r batchRunner) callObserver(ctx context.Context, transaction client.ReadWriter, rows []string) (err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("observer panicked: %v", recovered)
		}
	}()
	return r.observer.Observe(ctx, transaction, rows)
}
