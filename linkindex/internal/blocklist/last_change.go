package blocklist

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/cutwater/cutwater/client"
)

// A deleted cell has no timestamp, so each removal of a block sets a cell in the row of BlockListVersionKey.
// These cells have no value. v0.4.0 writes none of them, which trackedVersionKey reveals.

var (
	// trackedVersionKey has the timestamp of BlockListVersionKey, unless v0.4.0 made the last change.
	trackedVersionKey = buildVersionRowKey("tracked")
	// untrackedChangeKey is set by the first change that follows one of v0.4.0.
	untrackedChangeKey = buildVersionRowKey("untracked")
)

func buildVersionRowKey(column string) client.Key {
	return client.Key{Table: BlockListVersionKey.Table, Row: BlockListVersionKey.Row, Column: column}
}

// buildRemovalKey returns one of 65,536 cells, which bounds the row. Blocks that share one share its timestamp.
func (b Block) buildRemovalKey() client.Key {
	hash := sha256.Sum256([]byte(b.buildKey().Row))
	return buildVersionRowKey(fmt.Sprintf("removed %x", hash[:2]))
}

// trackVersion is part of every transaction that replaces version, the timestamp of BlockListVersionKey.
func trackVersion(ctx context.Context, transaction client.ReadWriter, version client.Timestamp) error {
	tracked, err := transaction.Get(ctx, trackedVersionKey)
	if tracked.Timestamp != version {
		transaction.Set(untrackedChangeKey, nil)
	}
	transaction.Set(trackedVersionKey, nil)
	return err
}

// ReadRemovalTimestamp returns a timestamp that is not below the last removal of block in the current history.
func ReadRemovalTimestamp(ctx context.Context, reader client.Reader, block Block) (client.Timestamp, error) {
	cells, err := reader.BatchGet(ctx, []client.Key{BlockListVersionKey, trackedVersionKey, untrackedChangeKey, block.buildRemovalKey()})
	if err != nil {
		return 0, err
	}
	if version, tracked := cells[0], cells[1]; tracked.Timestamp != version.Timestamp {
		return version.Timestamp, nil
	}
	return max(cells[2].Timestamp, cells[3].Timestamp), nil
}
