package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/indexer"
	"github.com/cutwater/cutwater/linkindex/internal/metadata"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const (
	// maxRepairIterations ends the repair of an index that is being damaged as fast. Damage
	// of every kind takes three iterations.
	maxRepairIterations = 8
	// MaxRepairBatchRows bounds the rows that one transaction corrects.
	MaxRepairBatchRows = 4096
)

// ErrRepairSuperseded ends an iteration of a repair, which then continues at a new snapshot.
var ErrRepairSuperseded = errors.New("another repair has committed since the snapshot")

// RepairReport is the result of Repair.
type RepairReport struct {
	// Report is that of a verification after the last correction.
	*Report
	// RepairedCount counts the corrections, of which Repaired has the first MaxDifferences.
	RepairedCount int64
	Repaired      []Difference
}

// Quarantined pages can fill the backlog, and only a repair releases them.
var repairWriteOptions = client.WriteOptions{DrainedObservers: []string{schema.ObserverName}}

// Repair corrects and verifies the index until no difference is left.
func (x *Verifier) Repair(ctx context.Context) (*RepairReport, error) {
	return x.RepairWithLimit(ctx, defaultMaxCollectedRows)
}

// RepairWithLimit is Repair with about maxCollectedRows rows in memory at a time.
func (x *Verifier) RepairWithLimit(ctx context.Context, maxCollectedRows int64) (*RepairReport, error) {
	result := &RepairReport{}
	for iterationCount := 0; iterationCount < maxRepairIterations; {
		verification, err := x.beginRepairIteration(ctx)
		if err == nil {
			verification.maxCollectedRows = maxCollectedRows
			err = x.RepairVerification(ctx, verification, result)
			verification.Close()
		}
		switch {
		case errors.Is(err, ErrRepairSuperseded):
		case err != nil:
			return nil, fmt.Errorf("repair: %w", err)
		case result.Report != nil:
			return result, nil
		default:
			iterationCount++
		}
	}
	var err error
	result.Report, err = x.Verify(ctx)
	return result, err
}

// beginRepairIteration first deals with the work that is in progress, since a verification cannot
// tell whether the rows behind its cursor are right.
func (x *Verifier) beginRepairIteration(ctx context.Context) (*Verification, error) {
	if err := x.metadata.RefreshInCurrentHistory(ctx); err != nil {
		return nil, err
	}
	if err := metadata.UpgradeSchema(ctx, x.cluster); err != nil {
		return nil, err
	}
	if err := blocklist.RestartSweepsAfterCorrections(ctx, x.cluster); err != nil {
		return nil, err
	}
	if err := x.restoreRankingPhase(ctx); err != nil {
		return nil, err
	}
	return x.BeginVerification(ctx)
}

// RepairVerification corrects the differences at the snapshot of verification, which has not run,
// and adds them to result. It sets result.Report if there are none. It fails with
// ErrRepairSuperseded if another repair has committed since that snapshot.
func (x *Verifier) RepairVerification(ctx context.Context, verification *Verification, result *RepairReport) error {
	iteration := &repairIteration{Verification: verification, indexer: x.indexer, result: result}
	if err := iteration.repairSnapshot(ctx); err != nil || !iteration.hasRankingCorrections {
		return err
	}
	// Only the next verification can tell what the corrections make of a damaged row.
	return x.ranking.ApplyQueuedUpdates(ctx)
}

// repairIteration corrects the differences of one snapshot.
type repairIteration struct {
	*Verification
	indexer *indexer.Indexer
	result  *RepairReport
	// markerTimestamp is that of the marker at the snapshot, or of the iteration's last commit.
	markerTimestamp client.Timestamp
	// hasCoreDefects reports a defect outside the ranking views.
	hasCoreDefects, hasRankingCorrections bool
}

// repairSnapshot sets r.result.Report if the snapshot has no difference. Defects come
// first and have an iteration of their own, since correcting them changes the other differences.
// Those of the ranking views do not: under load, wrong amounts cause new ones in every iteration.
func (r *repairIteration) repairSnapshot(ctx context.Context) error {
	marker, err := r.snapshot.Get(ctx, schema.RepairMarkerKey)
	if err != nil {
		return err
	}
	r.markerTimestamp = marker.Timestamp
	if err := r.scanAndRepairDefects(ctx); err != nil || r.hasCoreDefects {
		return err
	}
	filter := r.selectDifferingBuckets()
	if len(filter.Prefixes) == 0 {
		if len(r.State.Report.Differences) == 0 {
			r.result.Report = &r.State.Report
		}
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

func (r *repairIteration) scanAndRepairDefects(ctx context.Context) error {
	return r.continuePass(ctx, time.Time{}, func(result *rangeResult) error {
		r.hasCoreDefects = r.hasCoreDefects || slices.ContainsFunc(result.Defects, func(found defect) bool { return !found.isRankingRow() })
		return errors.Join(r.addResult(result), commitCorrections(ctx, r, result.Defects, r.correctDefects), r.notifyInheritedPages(ctx, result.pendingPages))
	})
}

// notifyInheritedPages notifies those of pages that were written before the present history. A
// restore or recovery may have lost their notifications, which no verification can tell
// during a backfill or behind an older lock.
func (r *repairIteration) notifyInheritedPages(ctx context.Context, pages []pendingPage) error {
	historyStart := r.cluster.GetHistoryStart()
	pages = slices.DeleteFunc(slices.Clone(pages), func(page pendingPage) bool { return page.timestamp > historyStart })
	for batch := range slices.Chunk(pages, MaxRepairBatchRows) {
		_, err := r.cluster.UpdateWithOptions(ctx, repairWriteOptions, func(transaction client.ReadWriter) error {
			for _, page := range batch {
				transaction.Notify(client.Key{Table: schema.PageTable, Row: page.row, Column: schema.SourceColumn})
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
func commitCorrections[Correction correction](ctx context.Context, r *repairIteration, corrections []Correction,
	correct func(context.Context, client.ReadWriter, []Correction) error,
) error {
	for batch := range slices.Chunk(corrections, MaxRepairBatchRows) {
		isRetry := false
		timestamp, err := r.cluster.UpdateWithOptions(ctx, repairWriteOptions, func(transaction client.ReadWriter) error {
			if isRetry && len(batch) > 1 {
				return client.ErrConflict
			}
			isRetry = true
			if marker, err := transaction.Get(ctx, schema.RepairMarkerKey); err != nil {
				return err
			} else if marker.Timestamp != r.markerTimestamp {
				return ErrRepairSuperseded
			}
			transaction.Set(schema.RepairMarkerKey, nil)
			return correct(ctx, transaction, batch)
		})
		switch {
		case err == nil:
			r.markerTimestamp, r.result.RepairedCount = timestamp, r.result.RepairedCount+int64(len(batch))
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
