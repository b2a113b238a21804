package linkindex

import (
	"context"

	"github.com/cutwater/cutwater/client"
)

// A transaction that indexes pages uses the block list of its own snapshot, and takes the read
// lock of a cell that belongs to that version of the list. A sweep begins by deleting the cells
// of all superseded versions, so a transaction with an outdated list has then committed or
// never will. Each version has its own cell because the writer of a single one would conflict
// with an endless series of readers.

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

// lockBlockList returns the list at the snapshot of transaction, which cannot commit after
// fenceSupersededLists has run for a later version.
func (x *Index) lockBlockList(ctx context.Context, transaction client.ReadWriter) (*blockList, error) {
	list, err := x.getBlockList(ctx, transaction, transaction.StartTimestamp())
	if err == nil {
		transaction.LockForRead(buildListVersionKey(list.version, fenceColumn))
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
func (x *Index) fenceSupersededLists(ctx context.Context) error {
	rows := client.NewPrefixRange(blockTable, listVersionRowPrefix)
	rows.Column = supersededColumn
	_, err := x.cluster.Update(ctx, func(transaction client.ReadWriter) error {
		cells, err := collectRows(transaction.Scan(ctx, rows))
		for _, cell := range cells {
			transaction.Delete(cell.Key)
			transaction.Delete(client.Key{Table: blockTable, Row: cell.Row, Column: fenceColumn})
		}
		return err
	})
	return err
}
