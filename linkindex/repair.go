package linkindex

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
)

const (
	// maxRepairRounds ends the repair of an index that is being damaged as fast. Damage
	// of every kind takes three rounds.
	maxRepairRounds = 8
	// maxRepairBatchRows bounds the rows that one transaction corrects.
	maxRepairBatchRows = 4096
)

// repairTokenKey is written by every transaction of a repair. A counter is corrected by
// its error at a snapshot, which indexing leaves unchanged and another repair does not.
// So a transaction commits only if no other repair has committed since that snapshot.
var repairTokenKey = client.Key{Table: MetadataTable, Row: "repair", Column: valueColumn}

var errRepairSuperseded = errors.New("another repair has committed since the snapshot")

// RepairReport is the result of Repair.
type RepairReport struct {
	// Report is that of a verification after the last correction.
	*Report
	// RepairedCount counts the corrections, of which Repaired has the first MaxDifferences.
	RepairedCount int64
	Repaired      []Difference
}

// Repair corrects and verifies the index until no difference is left.
func (x *indexVerifier) Repair(ctx context.Context) (*RepairReport, error) {
	return x.repairWithLimit(ctx, defaultMaxCollectedRows)
}

func (x *indexVerifier) repairWithLimit(ctx context.Context, maxCollectedRows int64) (*RepairReport, error) {
	// Quarantined pages can fill the backlog, and only a repair releases them.
	ctx = client.WithDrainedObservers(ctx, ObserverName)
	result := &RepairReport{}
	for roundCount := 0; roundCount < maxRepairRounds; {
		verification, err := x.beginRepairRound(ctx)
		if err == nil {
			verification.maxCollectedRows = maxCollectedRows
			err = x.repairVerification(ctx, verification, result)
			verification.Close()
		}
		switch {
		case errors.Is(err, errRepairSuperseded):
		case err != nil:
			return nil, fmt.Errorf("repair: %w", err)
		case result.Report != nil:
			return result, nil
		default:
			roundCount++
		}
	}
	var err error
	result.Report, err = x.Verify(ctx)
	return result, err
}

// beginRepairRound first deals with the work that is in progress, since a verification cannot
// tell whether the rows behind its cursor are right.
func (x *indexVerifier) beginRepairRound(ctx context.Context) (*Verification, error) {
	if err := x.metadata.refreshInCurrentHistory(ctx); err != nil {
		return nil, err
	}
	if err := upgradeSchema(ctx, x.cluster); err != nil {
		return nil, err
	}
	if err := restartSweepsAfterCorrections(ctx, x.cluster); err != nil {
		return nil, err
	}
	return x.BeginVerification(ctx)
}

// repairVerification corrects the differences at the snapshot of verification, which has not run,
// and adds them to result. It sets result.Report if there are none. It fails with
// errRepairSuperseded if another repair has committed since that snapshot.
func (x *indexVerifier) repairVerification(ctx context.Context, verification *Verification, result *RepairReport) error {
	return (&repairRound{Verification: verification, indexer: x.indexer, result: result}).repairSnapshot(ctx)
}

// repairRound corrects the differences of one snapshot.
type repairRound struct {
	*Verification
	indexer *pageIndexer
	result  *RepairReport
	// tokenTimestamp is that of the token at the snapshot, or of the round's last commit.
	tokenTimestamp client.Timestamp
}

// repairSnapshot sets r.result.Report if the snapshot has no difference. Defects come
// first and have a round of their own, since correcting them changes the other differences.
func (r *repairRound) repairSnapshot(ctx context.Context) error {
	token, err := r.snapshot.Get(ctx, repairTokenKey)
	if err != nil {
		return err
	}
	r.tokenTimestamp = token.Timestamp
	if err := r.scanAndRepairDefects(ctx); err != nil || len(r.state.Report.Differences) > 0 {
		return err
	}
	filter := r.selectDifferingBuckets()
	if len(filter.Prefixes) == 0 {
		r.result.Report = &r.state.Report
		return nil
	}
	// If most buckets differ, so do most rows, and a finer digest would exclude few.
	for r.needsRefinement(filter) && len(filter.Prefixes) <= 1<<firstBucketBits/2 {
		if err := r.runPass(ctx, newRefinementPass(filter), r.addResult); err != nil {
			return err
		}
		filter = r.selectDifferingBuckets()
	}
	return r.repairDifferingRows(ctx, &filter)
}

func (r *repairRound) scanAndRepairDefects(ctx context.Context) error {
	return r.continuePass(ctx, time.Time{}, func(result *rangeResult) error {
		return errors.Join(r.addResult(result), commitCorrections(ctx, r, result.Defects, r.correctDefects), r.notifyInheritedPages(ctx, result.pendingPages))
	})
}

// notifyInheritedPages notifies those of pages that were written before the present history. A
// restore or recovery may have lost their notifications, which no verification can tell while
// an older notification holds the watermark below them.
func (r *repairRound) notifyInheritedPages(ctx context.Context, pages []pendingPage) error {
	historyStart := r.cluster.GetHistoryStart()
	pages = slices.DeleteFunc(slices.Clone(pages), func(page pendingPage) bool { return page.timestamp > historyStart })
	for batch := range slices.Chunk(pages, maxRepairBatchRows) {
		_, err := r.cluster.Update(ctx, func(transaction client.ReadWriter) error {
			for _, page := range batch {
				transaction.Notify(client.Key{Table: pageTable, Row: page.row, Column: sourceColumn})
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// correction is a difference that a transaction can correct.
type correction interface{ describe() Difference }

// commitCorrections runs correct on all of corrections, in transactions. It halves one
// that conflicts or is too large, so that a few busy pages cannot hold up the rest.
func commitCorrections[Correction correction](ctx context.Context, r *repairRound, corrections []Correction,
	correct func(context.Context, client.ReadWriter, []Correction) error,
) error {
	for batch := range slices.Chunk(corrections, maxRepairBatchRows) {
		isRetry := false
		timestamp, err := r.cluster.Update(ctx, func(transaction client.ReadWriter) error {
			if isRetry && len(batch) > 1 {
				return client.ErrConflict
			}
			isRetry = true
			if token, err := transaction.Get(ctx, repairTokenKey); err != nil {
				return err
			} else if token.Timestamp != r.tokenTimestamp {
				return errRepairSuperseded
			}
			transaction.Set(repairTokenKey, nil)
			return correct(ctx, transaction, batch)
		})
		switch {
		case err == nil:
			r.tokenTimestamp, r.result.RepairedCount = timestamp, r.result.RepairedCount+int64(len(batch))
			for _, corrected := range batch[:min(len(batch), MaxDifferences-len(r.result.Repaired))] {
				r.result.Repaired = append(r.result.Repaired, corrected.describe())
			}
		case len(batch) > 1 && (errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrTooLarge) || errors.Is(err, client.ErrTooLargeForDisk)):
			for half := range slices.Chunk(batch, (len(batch)+1)/2) {
				if err := commitCorrections(ctx, r, half, correct); err != nil {
					return err
				}
			}
		default:
			return err
		}
	}
	return nil
}
