package blocklist

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// The cursor of a sweep claims that every affected page before it has been notified. Two events
// in other shards end that claim, and the sweep then starts again: a new history may have lost
// the notifications or their effects, and a repair may add view rows behind the cursor.

// restartedMarkerKey has the timestamp that schema.RepairMarkerKey had when a repair last restarted the sweeps.
var restartedMarkerKey = client.Key{Table: schema.MetadataTable, Row: schema.RepairMarkerKey.Row, Column: "sweeps"}

func (b *StoredBlock) resetCursor() {
	if b.sweepTable, b.sweepRow = schema.PageTable, ""; b.State == BlockRemoving {
		b.sweepTable = schema.HiddenLinkTable
	}
}

// readSweptBlock is ReadBlock for a transaction that may write the cursor. It resets one from an earlier history.
func (s *Sweeper) readSweptBlock(ctx context.Context, transaction client.ReadWriter, block Block) (StoredBlock, error) {
	stored, err := ReadBlock(ctx, transaction, block)
	if stored.needsSweep() && stored.Timestamp <= s.cluster.GetHistoryStart() {
		stored.resetCursor()
	}
	return stored, err
}

// RestartSweepsAfterCorrections restarts the incomplete sweeps, unless that was done after the last
// correction of any repair.
func RestartSweepsAfterCorrections(ctx context.Context, cluster *client.Client) error {
	_, err := cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
		cells, err := transaction.BatchGet(ctx, []client.Key{schema.RepairMarkerKey, restartedMarkerKey})
		if err != nil || !cells[0].Exists || cells[0].Timestamp.String() == string(cells[1].Value) {
			return err
		}
		blocks, err := readBlocks(ctx, transaction)
		transaction = schema.ReplacementWriter{ReadWriter: transaction}
		for _, stored := range blocks {
			if stored.needsSweep() {
				stored.resetCursor()
				stored.WriteCell(transaction)
				transaction.Set(restartedMarkerKey, []byte(cells[0].Timestamp.String()))
			}
		}
		return err
	})
	return err
}
