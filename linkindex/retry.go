package linkindex

import (
	"context"
	"errors"

	"github.com/cutwater/cutwater/client"
)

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
