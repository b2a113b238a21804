package linkindex

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
)

// GetBlockListVersion returns the timestamp of the last change to the state of any block, or zero.
func GetBlockListVersion(ctx context.Context, reader client.Reader) (client.Timestamp, error) {
	version, err := reader.Get(ctx, blocklist.BlockListVersionKey)
	return version.Timestamp, err
}
