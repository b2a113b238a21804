package linkindex

import (
	"context"
	"errors"

	"github.com/cutwater/cutwater/client"
)

// A transaction that indexes pages uses the block list of its own snapshot, and takes the read
// lock of a cell that belongs to that version of the list. A sweep begins by deleting the cells
// of all superseded versions, so a transaction with an outdated list has then committed or
// never will. Each version has its own cell because the writer of a single one would conflict
// with an endless series of readers. While the shard of the list is unavailable, a transaction
// uses a cached list and a replica of its cell (blocks_fence_replica.go).

const (
	// listVersionRowPrefix and a timestamp of blockListVersionKey form a row of blockTable.
	listVersionRowPrefix = "version "
	// fenceColumn is only locked and deleted.
	fenceColumn = "fence"
	// supersededColumn exists from the end of a version until its fenceColumn is deleted.
	supersededColumn = "superseded"
)

func buildListVersionKey(version client.Timestamp, column string) client.Key {
	return client.Key{Table: blockTable, Row: listVersionRowPrefix + version.String(), Column: column}
}

// lockBlockList returns a list with which transaction cannot commit after fenceSupersededLists
// has run for a later version. pageRow is one of the rows that transaction indexes.
func (c *blockListCache) lockBlockList(ctx context.Context, transaction client.ReadWriter, pageRow string) (*blockList, error) {
	if c.isUnavailable.Load() {
		if list := c.lockCachedBlockList(ctx, transaction, pageRow); list != nil {
			return list, nil
		}
	}
	list, err := c.getBlockList(ctx, transaction, transaction.StartTimestamp())
	if err == nil {
		transaction.LockForRead(buildListVersionKey(list.version, fenceColumn))
	} else if errors.Is(err, client.ErrUnavailable) {
		if list := c.lockCachedBlockList(ctx, transaction, pageRow); list != nil {
			return list, nil
		}
	}
	return list, err
}

// supersedeBlockList is part of every transaction that changes the state of a block.
func supersedeBlockList(ctx context.Context, transaction client.ReadWriter) error {
	version, err := transaction.Get(ctx, blockListVersionKey)
	if err == nil {
		transaction.Set(buildListVersionKey(version.Timestamp, supersededColumn), nil)
		transaction.Set(blockListVersionKey, nil)
	}
	return err
}

// fenceSupersededLists returns once no transaction can commit with a block list that was
// superseded before the call.
func (s *blockSweeper) fenceSupersededLists(ctx context.Context) error {
	rows := client.NewPrefixRange(blockTable, listVersionRowPrefix)
	rows.Column = supersededColumn
	// The fence notifies no observer, and counts as freeing space only if it drains none.
	ctx = client.WithDrainedObservers(ctx)
	_, err := s.cluster.Update(ctx, func(transaction client.ReadWriter) error {
		cells, err := collectRows(transaction.Scan(ctx, rows))
		if err != nil || len(cells) == 0 {
			return err
		}
		for _, cell := range cells {
			transaction.Delete(cell.Key)
			transaction.Delete(client.Key{Table: blockTable, Row: cell.Row, Column: fenceColumn})
		}
		// The replicas commit first, so a version without supersededColumn is fenced in all of them.
		return s.fenceReplicas(ctx, cells)
	})
	return err
}
