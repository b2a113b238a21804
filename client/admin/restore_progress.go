package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// A progress record notes a step of a restore in the cluster that is being restored, so that
// another process, or another run, can continue from it. It is a cell of the metadata table.

const progressColumn = "v"

func (o RestoreOptions) getProgressRows(namePrefix string) client.Range {
	rows := client.NewPrefixRange(o.MetadataTable, "restore/"+o.BackupID+"\x00"+namePrefix)
	// This also keeps a store from remembering the rows as empty while they are imported.
	rows.IncludesReserved = true
	return rows
}

// AddRestoreRecord is allowed whenever ImportBackupChunk is. A name must always have the same value.
func (c *Client) AddRestoreRecord(ctx context.Context, options RestoreOptions, name, value string) error {
	mutations := rowcodec.Mutations(nil).Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(progressColumn), Value: []byte(value)})
	cells := rowcodec.Batch(nil).Append(nil, rowcodec.EncodeRowKey(options.MetadataTable, options.getProgressRows(name).Start), mutations)
	return c.ImportBackupChunk(ctx, options.BackupID, pb.MustMarshal(&pb.BackupChunk{Cells: cells}), false)
}

// ListRestoreRecords returns the values by name. It omits those of an earlier restore.
func (c *Client) ListRestoreRecords(ctx context.Context, options RestoreOptions) (map[string]string, error) {
	return c.FindRestoreRecords(ctx, options, "")
}

// getMetadataState returns that of the shard of the first record, or nil.
func (c *Client) getMetadataState(ctx context.Context, options RestoreOptions) (*pb.RestoreState, error) {
	rows := options.getProgressRows("")
	shard, err := c.router.CallRow(ctx, rowcodec.EncodeRowKey(rows.Table, rows.Start), &pb.Request{Body: &pb.Request_Occupancy{Occupancy: &pb.OccupancyRequest{}}})
	return shard.GetOccupancy().GetRestore(), c.internals.ConvertError(err)
}

// HasFinishedRestore reports whether FinishRestore has reached the shard of the records.
func (c *Client) HasFinishedRestore(ctx context.Context, options RestoreOptions) (bool, error) {
	state, err := c.getMetadataState(ctx, options)
	return state.GetPhase() == pb.RestoreState_FINISHED && state.BackupId == options.BackupID, err
}

// HasOpenedAllShards reports whether FinishRestore has reached every shard.
func (c *Client) HasOpenedAllShards(ctx context.Context, options RestoreOptions) (bool, error) {
	if hasFinished, err := c.HasFinishedRestore(ctx, options); err != nil || !hasFinished {
		return false, err
	}
	_, err := c.inspectShards(ctx, &pb.RestoreState{BackupId: options.BackupID, MetadataPrefix: rowcodec.MaxRow}, nil)
	if errors.Is(err, ErrRestoreRefused) {
		return true, nil
	}
	return false, err
}

// FindRestoreRecords is ListRestoreRecords for the names with namePrefix, which it removes.
func (c *Client) FindRestoreRecords(ctx context.Context, options RestoreOptions, namePrefix string) (map[string]string, error) {
	rows, valueByName := options.getProgressRows(namePrefix), map[string]string{}
	state, err := c.getMetadataState(ctx, options)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.cluster.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	for cell, err := range snapshot.Scan(ctx, rows) {
		if err != nil {
			return nil, err
		}
		if uint64(cell.Timestamp) == state.GetTimestamp() {
			valueByName[strings.TrimPrefix(cell.Row, rows.Start)] = string(cell.Value)
		}
	}
	return valueByName, nil
}

// ProposeRestoreRecord adds a candidate for the value of a record, as ImportCandidates does.
func (c *Client) ProposeRestoreRecord(ctx context.Context, options RestoreOptions, name string, value []byte) error {
	return c.ImportCandidates(ctx, options.BackupID, func(writer client.ReadWriter) error {
		writer.Set(client.Key{Table: options.MetadataTable, Row: options.getProgressRows(name).Start, Column: progressColumn}, value)
		return nil
	})
}

// GetChosenRestoreRecord must follow SealCandidates. It gives all callers the same one of the proposed values.
func (c *Client) GetChosenRestoreRecord(ctx context.Context, options RestoreOptions, name string) ([]byte, error) {
	for cell, err := range c.ScanCandidates(ctx, options.BackupID, options.getProgressRows(name)) {
		return cell.Value, err
	}
	return nil, fmt.Errorf("%w: the %s has no record %q", ErrRestoreRefused, pb.DescribeImport(options.BackupID), name)
}

// DeleteRestoreRecords deletes all in one transaction. It must follow FinishRestore.
func (c *Client) DeleteRestoreRecords(ctx context.Context, options RestoreOptions) error {
	return c.DeleteOtherRestoreRecords(ctx, options, "")
}

// DeleteOtherRestoreRecords is DeleteRestoreRecords, but keeps the names with keptPrefix unless that is empty.
func (c *Client) DeleteOtherRestoreRecords(ctx context.Context, options RestoreOptions, keptPrefix string) error {
	_, err := c.cluster.Update(ctx, func(transaction client.ReadWriter) error {
		for cell, err := range transaction.Scan(ctx, options.getProgressRows("")) {
			if err != nil {
				return err
			}
			if keptPrefix == "" || !strings.HasPrefix(cell.Row, options.getProgressRows(keptPrefix).Start) {
				transaction.Delete(cell.Key)
			}
		}
		return nil
	})
	return err
}
