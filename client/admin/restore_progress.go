package admin

import (
	"context"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// A progress record notes a step of a restore in the cluster that is being restored, so that
// another process, or another run, can continue from it. It is a cell of the metadata table.

const progressColumn = "v"

func (o RestoreOptions) getProgressRows() client.Range {
	rows := client.NewPrefixRange(o.MetadataTable, "restore/"+o.BackupID+"\x00")
	// This also keeps a store from remembering the rows as empty while they are imported.
	rows.IncludesReserved = true
	return rows
}

// AddRestoreRecord is allowed whenever ImportBackupChunk is. A name must always have the same value.
func (c *Client) AddRestoreRecord(ctx context.Context, options RestoreOptions, name, value string) error {
	mutations := rowcodec.Mutations(nil).Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(progressColumn), Value: []byte(value)})
	cells := rowcodec.Batch(nil).Append(nil, rowcodec.EncodeRowKey(options.MetadataTable, options.getProgressRows().Start+name), mutations)
	return c.ImportBackupChunk(ctx, options.BackupID, pb.MustMarshal(&pb.BackupChunk{Cells: cells}), false)
}

// ListRestoreRecords returns the values by name. It omits those of an earlier restore.
func (c *Client) ListRestoreRecords(ctx context.Context, options RestoreOptions) (map[string]string, error) {
	rows, valueByName := options.getProgressRows(), map[string]string{}
	shard, err := c.router.CallRow(ctx, rowcodec.EncodeRowKey(rows.Table, rows.Start), &pb.Request{Body: &pb.Request_Occupancy{Occupancy: &pb.OccupancyRequest{}}})
	if err != nil {
		return nil, c.internals.ConvertError(err)
	}
	snapshot, err := c.cluster.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	for cell, err := range snapshot.Scan(ctx, rows) {
		if err != nil {
			return nil, err
		}
		if uint64(cell.Timestamp) == shard.Occupancy.Restore.GetTimestamp() {
			valueByName[strings.TrimPrefix(cell.Row, rows.Start)] = string(cell.Value)
		}
	}
	return valueByName, nil
}

// DeleteRestoreRecords deletes all in one transaction. It must follow FinishRestore.
func (c *Client) DeleteRestoreRecords(ctx context.Context, options RestoreOptions) error {
	_, err := c.cluster.Update(ctx, func(transaction client.ReadWriter) error {
		for cell, err := range transaction.Scan(ctx, options.getProgressRows()) {
			if err != nil {
				return err
			}
			transaction.Delete(cell.Key)
		}
		return nil
	})
	return err
}
