package indexwait

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/observer"
)

// PollInterval is the delay between two reads of the progress. It is below an observer's batch interval.
const PollInterval = 20 * time.Millisecond

// RetryWhileTooOld repeats attempt, which takes its own snapshots, while garbage collection passes
// one before its use. An outage or a pause that is longer than the retention period causes that.
func RetryWhileTooOld(ctx context.Context, attempt func() error) error {
	return PollUntil(ctx, PollInterval, func() (bool, error) {
		if err := attempt(); !errors.Is(err, client.ErrSnapshotTooOld) {
			return true, err
		}
		return false, nil
	})
}

// GetProgress returns the progress of the observer that maintains the views.
func GetProgress(ctx context.Context, cluster *client.Client) (client.Progress, error) {
	return observer.GetProgress(ctx, cluster, schema.NewObserver(nil))
}

// PollUntil calls isComplete once per interval until it returns true or an error, or ctx ends.
func PollUntil(ctx context.Context, interval time.Duration, isComplete func() (bool, error)) error {
	for {
		if isDone, err := isComplete(); isDone || err != nil {
			return err
		}
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

// Sleep returns after duration, or with an error once ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

// GetWorkerPollInterval returns the delay between the reads with which every worker, even one that stands
// by, keeps a cache current. They all go to one shard, and a larger cluster has more workers.
func GetWorkerPollInterval(cluster *client.Client) time.Duration {
	const intervalPerStore = 10 * time.Millisecond
	return max(time.Second, time.Duration(cluster.CountStores())*intervalPerStore)
}

// IsBlockedByFullDisk reports whether the last run for row failed with client.ErrDiskFull.
func IsBlockedByFullDisk(row client.BlockedRow) bool {
	return strings.Contains(row.Cause, client.ErrDiskFull.Error())
}

// MaxReportedQuarantinedPages bounds the pages that an error names.
const MaxReportedQuarantinedPages = 20

// NewQuarantineError names the pages of rows, with their causes if progress lists them.
func NewQuarantineError(rows []string, progress client.Progress) error {
	failure := &observer.BlockedError{}
	for _, row := range rows[:min(len(rows), MaxReportedQuarantinedPages)] {
		blocked := client.BlockedRow{Row: row, Cause: "the views do not reflect the page; verify --repair corrects them", Quarantined: true}
		if index := slices.IndexFunc(progress.BlockedRows, func(listed client.BlockedRow) bool { return listed.Row == row }); index >= 0 {
			blocked = progress.BlockedRows[index]
		}
		failure.Rows = append(failure.Rows, blocked)
	}
	return failure
}
