package blocklist

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// A transaction that indexes pages uses the block list of its own snapshot, and takes the read
// lock of a cell that belongs to that version of the list. A sweep begins by deleting the cells
// of all superseded versions, so a transaction with an outdated list has then committed or
// never will. Each version has its own cell because the writer of a single one would conflict
// with an endless series of readers. While the shard of the list is late or unavailable, a transaction
// uses a cached list and a replica of its cell (fence_replica.go).

const (
	// listReadTimeout is how long a transaction waits for the shard of the list before it uses a replica.
	// Every batch of every worker reads the list, so a pause of that store would stop them all.
	listReadTimeout = 100 * time.Millisecond
	// listVersionRowPrefix and a timestamp of BlockListVersionKey form a row of schema.BlockTable.
	listVersionRowPrefix = "version "
	// FenceColumn is only locked and deleted.
	FenceColumn = "fence"
	// SupersededColumn exists from the end of a version until its FenceColumn is deleted.
	SupersededColumn = "superseded"
)

// BuildListVersionKey returns a cell in the row of one version of the list.
func BuildListVersionKey(version client.Timestamp, column string) client.Key {
	return client.Key{Table: schema.BlockTable, Row: listVersionRowPrefix + version.String(), Column: column}
}

// ListFenceRows returns the rows that keep cells after the last block has been removed. They have no
// block and no page.
func ListFenceRows() []client.Range {
	ranges := []client.Range{client.NewPrefixRange(schema.BlockTable, BlockListVersionKey.Row)}
	for _, row := range schema.URLKeyBoundaries {
		ranges = append(ranges, client.Range{Table: schema.PageTable, Start: row, End: row + "\x00"})
	}
	return ranges
}

// lockBlockList returns a list with which transaction cannot commit after FenceSupersededLists
// has run for a later version. pageRow is one of the rows that transaction indexes.
func (c *Cache) lockBlockList(ctx context.Context, transaction client.ReadWriter, pageRow string) (*blockList, error) {
	if !c.isUnavailable.Load() {
		readContext, cancel := context.WithTimeout(ctx, listReadTimeout)
		defer cancel()
		if list, err := c.lockCurrentBlockList(readContext, transaction); err == nil {
			return list, nil
		}
	}
	if list := c.lockCachedBlockList(ctx, transaction, pageRow); list != nil {
		return list, nil
	}
	return c.lockCurrentBlockList(ctx, transaction)
}

// lockCurrentBlockList is lockBlockList with the list of the snapshot of transaction.
func (c *Cache) lockCurrentBlockList(ctx context.Context, transaction client.ReadWriter) (*blockList, error) {
	list, err := c.getBlockList(ctx, transaction, transaction.StartTimestamp())
	if err == nil {
		transaction.LockForRead(BuildListVersionKey(list.version, FenceColumn))
	}
	return list, err
}

// supersedeBlockList is part of every transaction that changes the state of a block.
func supersedeBlockList(ctx context.Context, transaction client.ReadWriter) error {
	version, err := transaction.Get(ctx, BlockListVersionKey)
	if err == nil {
		transaction.Set(BuildListVersionKey(version.Timestamp, SupersededColumn), nil)
		transaction.Set(BlockListVersionKey, nil)
		err = trackVersion(ctx, transaction, version.Timestamp)
	}
	return err
}

// FenceSupersededLists returns once no transaction can commit with a block list that was
// superseded before the call.
func (s *Sweeper) FenceSupersededLists(ctx context.Context) error {
	rows := client.NewPrefixRange(schema.BlockTable, listVersionRowPrefix)
	rows.Column = SupersededColumn
	// The fence notifies no observer, and counts as freeing space only if it drains none.
	_, err := s.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
		cells, err := schema.CollectRows(transaction.Scan(ctx, rows))
		if err != nil || len(cells) == 0 {
			return err
		}
		for _, cell := range cells {
			transaction.Delete(cell.Key)
			transaction.Delete(client.Key{Table: schema.BlockTable, Row: cell.Row, Column: FenceColumn})
		}
		// The replicas commit first, so a version without SupersededColumn is fenced in all of them.
		return s.FenceReplicas(ctx, cells)
	})
	return err
}
