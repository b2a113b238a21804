package linkindex

import (
	"context"
	"errors"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
)

// sweepPollInterval is the delay between two reads of the progress. It is below an observer's batch interval.
const sweepPollInterval = 20 * time.Millisecond

// retryWhileTooOld repeats attempt, which takes its own snapshots, while garbage collection passes
// one before its use. An outage or a pause that is longer than the retention period causes that.
func retryWhileTooOld(ctx context.Context, attempt func() error) error {
	return pollUntil(ctx, sweepPollInterval, func() (bool, error) {
		if err := attempt(); !errors.Is(err, client.ErrSnapshotTooOld) {
			return true, err
		}
		return false, nil
	})
}

// getProgress returns the progress of the observer that maintains the views.
func getProgress(ctx context.Context, cluster *client.Client) (client.Progress, error) {
	return observer.GetProgress(ctx, cluster, newObserver(nil))
}
