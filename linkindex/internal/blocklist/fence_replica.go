package blocklist

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// Each fence is repeated in the rows schema.URLKeyBoundaries of schema.PageTable, which are in different
// shards and are no page's. Such a row has a cell to lock for each version of the list, whose
// column is the version's row of schema.BlockTable, and the cell FenceColumn, which every fence sets.
//
// The value of that cell is the fence bound: a timestamp at or below which every version that is
// fenced in the row was superseded. So a list that was read at or above it has not been fenced
// there, and a later fence conflicts with the read lock.

// FenceReplicas fences the versions of supersededCells, which are cells of SupersededColumn.
// Each replica has a transaction of one row, whose lock no outage of another shard can prolong.
func (s *Sweeper) FenceReplicas(ctx context.Context, supersededCells []client.Cell) error {
	var group errgroup.Group
	for _, row := range schema.URLKeyBoundaries {
		group.Go(func() error {
			_, err := s.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
				bound, err := readFenceBound(ctx, transaction, row)
				for _, cell := range supersededCells {
					transaction.Delete(client.Key{Table: schema.PageTable, Row: row, Column: cell.Row})
					bound = max(bound, cell.Timestamp)
				}
				transaction.Set(client.Key{Table: schema.PageTable, Row: row, Column: FenceColumn}, []byte(bound.String()))
				return err
			})
			return err
		})
	}
	return group.Wait()
}

// readFenceBound returns the fence bound of the replica in row, or zero if that has had no fence.
func readFenceBound(ctx context.Context, reader client.Reader, row string) (client.Timestamp, error) {
	cell, err := reader.Get(ctx, client.Key{Table: schema.PageTable, Row: row, Column: FenceColumn})
	// The cell's own timestamp is a bound too. It replaces the empty value of an earlier release,
	// and a greater value that was restored from another cluster.
	if bound, parseError := client.ParseTimestamp(string(cell.Value)); parseError == nil {
		return min(bound, cell.Timestamp), err
	}
	return cell.Timestamp, err
}

// lockCachedBlockList is lockBlockList without a request to the shard of the list. It returns
// nil unless a replica shows that the cached list has not been fenced.
func (c *Cache) lockCachedBlockList(ctx context.Context, transaction client.ReadWriter, pageRow string) *blockList {
	list := c.list.Load()
	if list == nil {
		return nil
	}
	// The replica at the start of the page's range is the likeliest to share its shard.
	nextIndex, _ := slices.BinarySearch(schema.URLKeyBoundaries, pageRow+"\x00")
	for _, row := range slices.Concat(schema.URLKeyBoundaries[nextIndex-1:], schema.URLKeyBoundaries[:nextIndex-1]) {
		bound, err := readFenceBound(ctx, transaction, row)
		if err != nil {
			continue
		}
		// A new history or timeline may have another list, and may have lost a fence.
		if list.snapshot < bound || !c.isInCurrentTimeline(list) {
			return nil
		}
		transaction.LockForRead(client.Key{Table: schema.PageTable, Row: row, Column: BuildListVersionKey(list.version, FenceColumn).Row})
		return list
	}
	return nil
}
