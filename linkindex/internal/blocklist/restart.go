package blocklist

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// A sweep does not return to the rows that it has passed, but a repair may add view rows among them.
// So a repair that has corrected something starts the sweeps again.

// restartedMarkerKey has the timestamp that schema.RepairMarkerKey had when a repair last restarted the sweeps.
var restartedMarkerKey = client.Key{Table: schema.MetadataTable, Row: schema.RepairMarkerKey.Row, Column: "sweeps"}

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
				stored.WriteCell(transaction)
				transaction.Set(restartedMarkerKey, []byte(cells[0].Timestamp.String()))
			}
		}
		return err
	})
	return err
}
