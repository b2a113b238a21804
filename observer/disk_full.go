package observer

import "context"

// processDeletions processes the rows whose runs set no value, and returns the others. A disk that
// takes only deletions admits such runs, but refused their batch. Each row is tried without a
// commit, since even a refused commit writes a record.
func (r *batchRunner) processDeletions(ctx context.Context, rows []claimedRow) (remaining []claimedRow) {
	// Each run of a strong observer sets an ack.
	if !r.observer.Weak || len(rows) == 1 {
		return rows
	}
	trialContext, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	var deletions []claimedRow
	for _, row := range rows {
		if r.isDeletionRun(trialContext, row.Row) {
			deletions = append(deletions, row)
		} else {
			remaining = append(remaining, row)
		}
	}
	if len(deletions) == 0 || len(remaining) == 0 {
		return rows
	}
	r.processRows(ctx, deletions)
	return remaining
}

func (r *batchRunner) isDeletionRun(ctx context.Context, row string) bool {
	transaction, err := r.client.Begin(ctx)
	if err != nil {
		return false
	}
	return r.callObserver(ctx, transaction, []string{row}) == nil && !transaction.HasSetValue()
}
