package linkindex

import (
	"context"
	"slices"

	"github.com/cutwater/cutwater/client"
)

// Each fence is repeated in the rows urlKeyBoundaries of pageTable, which are in different
// shards and are no page's. Such a row has a cell to lock for each version of the list, whose
// column is the version's row of blockTable, and the cell fenceColumn, which every fence sets.
//
// A list that was read after the last write of that cell has not been fenced, since a fence
// covers only versions that were already superseded. A later fence conflicts with the read lock.

// writeFenceReplicas is part of the transaction that fences the version with versionRow.
func writeFenceReplicas(transaction client.ReadWriter, versionRow string) {
	for _, row := range urlKeyBoundaries {
		transaction.Delete(client.Key{Table: pageTable, Row: row, Column: versionRow})
		transaction.Set(client.Key{Table: pageTable, Row: row, Column: fenceColumn}, nil)
	}
}

// lockCachedBlockList is lockBlockList without a request to the shard of the list. It returns
// nil unless a replica shows that the cached list has not been fenced.
func (x *Index) lockCachedBlockList(ctx context.Context, transaction client.ReadWriter, pageRow string) *blockList {
	list := x.blockList.Load()
	if list == nil {
		return nil
	}
	// The replica at the start of the page's range is the likeliest to share its shard.
	nextIndex, _ := slices.BinarySearch(urlKeyBoundaries, pageRow+"\x00")
	for _, row := range slices.Concat(urlKeyBoundaries[nextIndex-1:], urlKeyBoundaries[:nextIndex-1]) {
		lastFence, err := transaction.Get(ctx, client.Key{Table: pageTable, Row: row, Column: fenceColumn})
		if err != nil {
			continue
		}
		// A new history may have another list, and may have lost a fence.
		if list.snapshot <= lastFence.Timestamp || list.historyStart != x.cluster.GetHistoryStart() {
			return nil
		}
		transaction.LockForRead(client.Key{Table: pageTable, Row: row, Column: buildListVersionKey(list.version, fenceColumn).Row})
		return list
	}
	return nil
}
