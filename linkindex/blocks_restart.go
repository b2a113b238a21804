package linkindex

import (
	"context"

	"github.com/cutwater/cutwater/client"
)

// The cursor of a sweep claims that every affected page before it has been notified. Two events
// in other shards end that claim, and the sweep then starts again: a new history may have lost
// the notifications or their effects, and a repair may add view rows behind the cursor.

// restartedTokenKey has the timestamp that repairTokenKey had when a repair last restarted the sweeps.
var restartedTokenKey = client.Key{Table: MetadataTable, Row: repairTokenKey.Row, Column: "sweeps"}

func (b *storedBlock) resetCursor() {
	if b.sweepTable, b.sweepRow = pageTable, ""; b.State == BlockRemoving {
		b.sweepTable = hiddenLinkTable
	}
}

// readSweptBlock is readBlock for a transaction that may write the cursor. It resets one from an earlier history.
func (s *blockSweeper) readSweptBlock(ctx context.Context, transaction client.ReadWriter, block Block) (storedBlock, error) {
	stored, err := readBlock(ctx, transaction, block)
	if stored.needsSweep() && stored.timestamp <= s.cluster.GetHistoryStart() {
		stored.resetCursor()
	}
	return stored, err
}

// restartSweepsAfterCorrections restarts the incomplete sweeps, unless that was done after the last
// correction of any repair.
func restartSweepsAfterCorrections(ctx context.Context, cluster *client.Client) error {
	_, err := cluster.Update(client.WithDiskReserve(ctx), func(transaction client.ReadWriter) error {
		cells, err := transaction.BatchGet(ctx, []client.Key{repairTokenKey, restartedTokenKey})
		if err != nil || !cells[0].Exists || cells[0].Timestamp.String() == string(cells[1].Value) {
			return err
		}
		blocks, err := readBlocks(ctx, transaction)
		transaction = replacementWriter{transaction}
		for _, stored := range blocks {
			if stored.needsSweep() {
				stored.resetCursor()
				stored.writeCell(transaction)
				transaction.Set(restartedTokenKey, []byte(cells[0].Timestamp.String()))
			}
		}
		return err
	})
	return err
}
