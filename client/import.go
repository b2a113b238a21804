package client

import (
	"context"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// importWriter buffers the writes of an import. Its transaction never commits.
type importWriter struct{ *Transaction }

// Copy refers to source, if that has a timestamp, although the transaction has not read it.
func (w importWriter) Copy(source Cell, column string) {
	if source.Timestamp != 0 {
		w.writes.recordRead(source)
	}
	w.Transaction.Copy(source, column)
}

// encodeWrites passes the sorted result of write to use, which must not retain it.
func (i internals) encodeWrites(startTimestamp uint64, write func(ReadWriter) error, use func(*encodedRows) error) error {
	transaction := i.client.newTransaction(startTimestamp)
	transaction.writes.isImport = true
	defer transaction.writes.release()
	if err := write(importWriter{transaction}); err != nil {
		return err
	}
	rows, err := transaction.writes.encode()
	if err != nil {
		return err
	}
	return use(rows)
}

// ImportWrites sends each shard its rows of write, in copies of command.
func (i internals) ImportWrites(ctx context.Context, command *pb.ImportCommand, write func(ReadWriter) error) error {
	return i.encodeWrites(command.BatchNumber+1, write, func(rows *encodedRows) error {
		call := routing.RowsCall{Rows: rows, Build: func(low, high int) *pb.Request {
			part := command.CloneVT()
			part.Rows, part.CompressedRows = rows.buildBatch(low, high)
			return &pb.Request{Body: &pb.Request_Import{Import: part}}
		}}
		low, rowKeyBytes := 0, 0
		for index, bound := range rows.bounds {
			if rowKeyBytes += int(bound.rowLength); index > low && (rows.countBytes(low, index+1) > rpc.MaxBatchBytes || rowKeyBytes > rowcodec.MaxBatchRowBytes) {
				call.Cuts, low, rowKeyBytes = append(call.Cuts, index), index, int(bound.rowLength)
			}
		}
		return i.client.router.CallRows(ctx, call)
	})
}

// EncodeWrites is encodeWrites for one batch.
func (i internals) EncodeWrites(write func(ReadWriter) error, use func(rowcodec.Batch)) error {
	return i.encodeWrites(1, write, func(rows *encodedRows) error {
		use(rows.batch)
		return nil
	})
}
