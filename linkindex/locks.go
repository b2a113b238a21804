package linkindex

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// maxParallelLockWaits bounds the shards that one call of WaitForLocks asks at once.
const maxParallelLockWaits = 64

// queriedTables has the tables that queries read.
var queriedTables = []string{schema.ClusterMemberTable, schema.ClusterSizeTable, schema.DomainTable, schema.BlockTable, schema.InlinkTable, schema.PageTable, schema.RedirectTable}

// WaitForLocks returns once no query of the index at timestamp waits for a transaction. It
// passes over the shards that are unavailable, and ignores the locks of other tables.
func (x *Index) WaitForLocks(ctx context.Context, timestamp client.Timestamp) error {
	snapshot, err := x.cluster.NewSnapshotAt(ctx, timestamp)
	if err != nil {
		return err
	}
	var shardRanges []client.Range
	for _, table := range queriedTables {
		ranges, err := x.cluster.ListRanges(ctx, table)
		if err != nil {
			return err
		}
		shardRanges = append(shardRanges, ranges...)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelLockWaits)
	for _, rows := range shardRanges {
		group.Go(func() error {
			// The interval is empty, so the scan only waits. No lock outlasts a collection.
			for _, err := range snapshot.ScanChangePages(ctx, rows, timestamp) {
				if err != nil && !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrSnapshotTooOld) {
					return fmt.Errorf("wait for the transactions that hold locks in table %s from before timestamp %s: %w", rows.Table, timestamp, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
