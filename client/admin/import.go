package admin

import (
	"bytes"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// An initial load is a restore without a backup. Between BeginRestore and FinishRestore it calls
// ImportCandidates with its input, then SealCandidates, and then ImportBatch with what it derives
// from ScanCandidates. Each call may be repeated, and may run concurrently with others of its step.

// InitialLoadPrefix starts the BackupID of an initial load. Error messages show that ID as a noun phrase.
const InitialLoadPrefix = pb.InitialLoadPrefix

// ImportTimestamp is the timestamp that a Copy in ImportBatch gives a source that the batch sets.
const ImportTimestamp client.Timestamp = math.MaxUint64

// ImportCandidates adds the value of each Set in write as a candidate of its cell. After the load, a
// cell has the first candidate that ScanCandidates yields, unless ImportBatch has set it.
func (c *Client) ImportCandidates(ctx context.Context, backupID string, write func(client.ReadWriter) error) error {
	return c.convertRestoreError(c.internals.ImportWrites(ctx, &pb.ImportCommand{BackupId: backupID, HasCandidates: true, TimelineId: c.GetImportTimelineID()}, write))
}

// HasKeyedCandidates reports whether the initial load began at cluster version 8 or later.
func (c *Client) HasKeyedCandidates(ctx context.Context, options RestoreOptions) (bool, error) {
	state, err := c.getMetadataState(ctx, options)
	return state.GetCandidateKey() != 0, err
}

// SealCandidates makes all later calls of ImportCandidates, and the requests of earlier ones that
// are still in transit, fail with ErrRestoreRefused.
func (c *Client) SealCandidates(ctx context.Context, backupID string) error {
	return c.sendRestoreStep(ctx, &pb.RestoreState{Phase: pb.RestoreState_IMPORTING, BackupId: backupID, IsSealed: true})
}

// ImportBatch stores the sets, copies and adds of write, which must not read. It is not atomic, and
// notifies no observer. client.MaxTransactionBytes does not apply. All calls with one batchNumber must have the same writes, whose adds then
// count once. The StartTimestamp of the writer is batchNumber plus one.
func (c *Client) ImportBatch(ctx context.Context, backupID string, batchNumber uint64, write func(client.ReadWriter) error) error {
	return c.convertRestoreError(c.internals.ImportWrites(ctx, &pb.ImportCommand{BackupId: backupID, BatchNumber: batchNumber, TimelineId: c.GetImportTimelineID()}, write))
}

// CutCandidates returns the first rows of ranges that cover table: up to maxRangesPerShard in
// each shard, of at least minRangeBytes.
func (c *Client) CutCandidates(ctx context.Context, backupID, table string, minRangeBytes, maxRangesPerShard int64) (startRows []string, _ error) {
	start, end, err := c.internals.GetSpan(client.Range{Table: table})
	if err != nil {
		return nil, err
	}
	request := &pb.CutRangeRequest{BackupId: backupID, MinPieceBytes: minRangeBytes, MaxPieceCount: maxRangesPerShard}
	err = c.router.CallSpan(ctx, start, end, &pb.Request{Body: &pb.Request_CutRange{CutRange: request}}, func(response *pb.Response) {
		for _, piece := range response.CutRange.Pieces {
			startRows = append(startRows, string(piece.Start[len(start):]))
		}
	})
	slices.Sort(startRows)
	return startRows, c.convertRestoreError(err)
}

// ScanCandidates yields the distinct candidates of all columns of rows, by cell and then in an order
// that is the same in each call. It must follow SealCandidates, and ends after yielding an error.
func (c *Client) ScanCandidates(ctx context.Context, backupID string, rows client.Range) iter.Seq2[client.Cell, error] {
	return func(yield func(client.Cell, error) bool) {
		start, end, err := c.internals.GetSpan(rows)
		for cursor := (&pb.BackupCursor{Start: start}); err == nil && bytes.Compare(cursor.Start, end) < 0; {
			var page rowcodec.Batch
			var candidateKey uint64
			page, candidateKey, cursor, err = c.readCandidates(ctx, backupID, cursor, end)
			for rowKey, mutations := range page.All() {
				row := string(rowKey[len(rows.Table)+1:])
				for mutation := range mutations.All() {
					key := client.Key{Table: rows.Table, Row: row, Column: string(mutation.Column)}
					if !yield(client.Cell{Key: key, Value: mutation.Value, Timestamp: client.Timestamp(rowcodec.GetCandidateTimestamp(candidateKey, mutation.Value)), Exists: true}, nil) {
						return
					}
				}
			}
		}
		if err != nil {
			yield(client.Cell{}, err)
		}
	}
}

func (c *Client) readCandidates(ctx context.Context, backupID string, cursor *pb.BackupCursor, end []byte) (page rowcodec.Batch, candidateKey uint64, next *pb.BackupCursor, err error) {
	request := &pb.Request{Body: &pb.Request_ReadCandidates{ReadCandidates: &pb.CandidatesRequest{BackupId: backupID, ColumnKey: cursor.ColumnKey, AcceptsCandidateKey: true}}}
	response, coveredEnd, err := c.router.CallFirstShard(ctx, cursor.Start, end, request)
	if err != nil {
		return nil, 0, nil, c.convertRestoreError(err)
	}
	if next = response.Candidates.GetResume(); next == nil {
		next = &pb.BackupCursor{Start: coveredEnd}
	}
	page, err = rowcodec.DecodeRows(response.Candidates)
	return page, response.Candidates.GetCandidateKey(), next, err
}
