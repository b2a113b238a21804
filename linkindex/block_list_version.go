package linkindex

import (
	"context"
	"errors"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/observer"
)

// GetBlockListVersion returns the timestamp of the last change to the state of any block, or zero.
func GetBlockListVersion(ctx context.Context, reader client.Reader) (client.Timestamp, error) {
	version, err := reader.Get(ctx, blocklist.BlockListVersionKey)
	return version.Timestamp, err
}

// GetBlockTimestamp returns a timestamp that is not below the last change of block. Unlike a new
// timestamp, it stays at or below the ranking watermark once that has passed the change.
func (x *Index) GetBlockTimestamp(ctx context.Context, block Block) (timestamp client.Timestamp, _ error) {
	err := indexwait.RetryWhileTooOld(ctx, func() error {
		snapshot, err := x.cluster.NewSnapshot(ctx)
		if err != nil {
			return err
		}
		stored, err := blocklist.ReadBlock(ctx, snapshot, block)
		if timestamp = stored.Timestamp; err == nil && stored.State == "" {
			timestamp, err = x.getRemovalTimestamp(ctx, snapshot, block)
		}
		return err
	})
	return timestamp, err
}

// getRemovalTimestamp is GetBlockTimestamp for a block that snapshot lacks. A deleted cell has no timestamp,
// and the version of the list also rises with other blocks, so it tests whether the ranking watermark is a bound.
func (x *Index) getRemovalTimestamp(ctx context.Context, snapshot *client.Snapshot, block Block) (client.Timestamp, error) {
	version, err := GetBlockListVersion(ctx, snapshot)
	if err != nil {
		return 0, err
	}
	if state, err := x.ranking.GetState(ctx); err != nil || !state.Phase.IsEnabled() {
		return version, err
	}
	progress, err := observer.GetProgress(ctx, x.cluster, x.RankingObserver())
	// The changes of a restore are not in a scan of changes.
	if err != nil || progress.Processed >= version || progress.Processed <= x.GetCreationTimestamp() {
		return version, err
	}
	hasChanged, err := blocklist.HasChangedSince(ctx, snapshot, block, progress.Processed)
	if hasChanged || errors.Is(err, client.ErrSnapshotTooOld) {
		return version, nil
	}
	return progress.Processed, err
}
