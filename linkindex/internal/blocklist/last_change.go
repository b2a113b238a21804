package blocklist

import (
	"context"

	"github.com/cutwater/cutwater/client"
)

// HasChangedSince reports whether the cell of block was written or deleted after since, and no later than snapshot.
func HasChangedSince(ctx context.Context, snapshot *client.Snapshot, block Block, since client.Timestamp) (bool, error) {
	key := block.buildKey()
	for _, err := range snapshot.ScanChanges(ctx, client.Range{Table: key.Table, Start: key.Row, End: key.Row + "\x00"}, since) {
		return err == nil, err
	}
	return false, nil
}
