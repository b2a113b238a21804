package linkindex

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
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
			timestamp, err = blocklist.ReadRemovalTimestamp(ctx, snapshot, block)
		}
		return err
	})
	return max(timestamp, x.GetCreationTimestamp()), err
}
