package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/scheduler/internal/policy"
)

type (
	// Progress has the Name and the Phase of a running job, the finished Fraction of that phase, its
	// Count and Rate in a Unit, and an estimate of its RemainingMilliseconds.
	Progress = policy.Progress
	// Meter adds the Rate and the RemainingMilliseconds to each Progress of one job. The zero value is
	// ready for use by one goroutine.
	Meter = policy.Meter
)

const (
	// ReportInterval is how often a job that is no Job should call ReportProgress.
	ReportInterval = 3 * time.Second
	// reportLifetime is how long the last report of a killed process is listed.
	reportLifetime = 5 * ReportInterval
	// maxRecordCount admits two jobs with the greatest number of partitions.
	maxRecordCount = 2 * client.MaxPartitionCount
)

func isExpired(cell client.Cell, now client.Timestamp) bool {
	return now.Time().Sub(cell.Timestamp.Time()) > reportLifetime
}

func (s *Scheduler) scanRecords(ctx context.Context, reader client.Reader) ([]client.Cell, []record, error) {
	return scanValues[record](ctx, reader, client.NewPrefixRange(s.table, recordRowPrefix))
}

// ReportProgress makes ListProgress include a job that runs without a Job, until its reports stop.
// reportID distinguishes it from other jobs. A progress without a Name removes it at once.
func (s *Scheduler) ReportProgress(ctx context.Context, reportID string, progress Progress) error {
	key := s.buildKey(recordRowPrefix + "report/" + hashID(reportID))
	_, err := s.cluster.UpdateWithOptions(ctx, stateWriteOptions, func(transaction client.ReadWriter) error {
		if progress.Name == "" {
			transaction.Delete(key)
			return nil
		}
		cell, err := transaction.Get(ctx, key)
		if err == nil && !cell.Exists {
			err = s.deleteExpiredReports(ctx, transaction)
		}
		return cmp.Or(err, writeValue(transaction, key, record{Progress: progress}))
	})
	return err
}

// deleteExpiredReports fails if that leaves no room for another.
func (s *Scheduler) deleteExpiredReports(ctx context.Context, transaction client.ReadWriter) error {
	cells, records, err := s.scanRecords(ctx, transaction)
	recordCount := len(cells)
	for index, cell := range cells {
		if records[index].isReport() && isExpired(cell, transaction.StartTimestamp()) {
			transaction.Delete(cell.Key)
			recordCount--
		}
	}
	if recordCount >= maxRecordCount {
		return fmt.Errorf("%w: %d jobs are reporting their progress", client.ErrOverloaded, recordCount)
	}
	return err
}

// ListProgress returns every unfinished Job, and the recent arguments of ReportProgress, by name.
func (s *Scheduler) ListProgress(ctx context.Context) (list []Progress, _ error) {
	snapshot, err := s.cluster.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	cells, records, err := s.scanRecords(ctx, snapshot)
	for index, stored := range records {
		if isExpired(cells[index], snapshot.Timestamp()) {
			if stored.isReport() {
				continue
			}
			stored.Progress.Rate, stored.Progress.RemainingMilliseconds = 0, 0
		}
		list = append(list, stored.Progress)
	}
	slices.SortStableFunc(list, func(first, second Progress) int { return cmp.Compare(first.Name, second.Name) })
	return list, err
}
