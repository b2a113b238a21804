package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// This file and restore.go are the protocol under "cutwater backup" and "cutwater
// restore", which most programs should run instead.

// ErrMalformedBackup reports a cursor or a chunk that this package did not produce.
var ErrMalformedBackup = errors.New("malformed backup data")

// ListBackupCursors cuts all tables into ranges, at the current shard boundaries.
func (c *Client) ListBackupCursors(ctx context.Context) ([][]byte, error) {
	boundaries, err := c.router.ListBoundaries(ctx, nil, rowcodec.MaxRow)
	if err != nil {
		return nil, err
	}
	var cursors [][]byte
	var start []byte
	for _, end := range append(boundaries, rowcodec.MaxRow) {
		cursors, start = append(cursors, pb.MustMarshal(&pb.BackupCursor{Start: start, End: end})), end
	}
	return cursors, nil
}

// CutBackupRange is CutRange across tables: rows and the results have no Table, and their
// bounds are opaque. The zero Range is all tables.
func (c *Client) CutBackupRange(ctx context.Context, rows client.Range, maxRangesPerShard int) ([]client.SizedRange, error) {
	end := cmp.Or(rows.End, string(rowcodec.MaxRow))
	subranges, err := c.router.CutSpan(ctx, []byte(rows.Start), []byte(end), routing.MinSubrangeBytes, maxRangesPerShard)
	ranges := make([]client.SizedRange, len(subranges))
	for index, subrange := range slices.Backward(subranges) {
		ranges[index], end = client.SizedRange{Range: client.Range{Start: string(subrange.Start), End: end}, ByteCount: subrange.ByteCount}, string(subrange.Start)
	}
	return ranges, c.internals.ConvertError(err)
}

// EncodeBackupCursor returns the cursor of a result of CutBackupRange.
func EncodeBackupCursor(rows client.Range) []byte {
	return pb.MustMarshal(&pb.BackupCursor{Start: []byte(rows.Start), End: []byte(cmp.Or(rows.End, string(rowcodec.MaxRow)))})
}

// DecodeBackupCursor is the inverse of EncodeBackupCursor.
func DecodeBackupCursor(cursor []byte) (client.Range, error) {
	decoded, err := decodeBackupCursor(cursor)
	return client.Range{Start: string(decoded.GetStart()), End: string(decoded.GetEnd())}, err
}

func decodeBackupCursor(cursor []byte) (*pb.BackupCursor, error) {
	decoded := &pb.BackupCursor{}
	if err := decoded.UnmarshalVT(cursor); err != nil || bytes.Compare(decoded.Start, decoded.End) >= 0 || bytes.Compare(decoded.End, rowcodec.MaxRow) > 0 {
		return nil, fmt.Errorf("%w: cursor %.100q is not a range of rows", ErrMalformedBackup, cursor)
	}
	return decoded, nil
}

// ReadBackupChunk returns the next chunk of a range, which may be empty, and the cursor
// of the rest, which is nil at its end. A backup has the chunks of two passes over all
// ranges, during which since is pinned:
//
//  1. With a snapshot of zero, the notifications that are pending.
//  2. With a snapshot allocated after the first pass, the cells and counters at
//     that snapshot, and a notification for each observed change after since.
//
// Any other change was processed before the first pass ended, and so before the snapshot.
func (c *Client) ReadBackupChunk(ctx context.Context, cursor []byte, since, snapshot client.Timestamp) (chunk, nextCursor []byte, err error) {
	return c.ReadIncrementalChunk(ctx, cursor, 0, since, snapshot)
}

// ReadIncrementalChunk is ReadBackupChunk whose second pass has only the cells and counters that
// were written after base, unless that is zero. A cell that is absent and a counter that is zero
// are deletes. base is at most since, and must be pinned too.
func (c *Client) ReadIncrementalChunk(ctx context.Context, cursor []byte, base, since, snapshot client.Timestamp) (chunk, nextCursor []byte, err error) {
	remaining, err := decodeBackupCursor(cursor)
	if err != nil {
		return nil, nil, err
	}
	if _, err := c.cluster.NewSnapshotAt(ctx, max(since, snapshot)); err != nil {
		return nil, nil, err
	}
	body := &pb.Request_Backup{Backup: &pb.BackupRequest{BaseTimestamp: uint64(base), SinceTimestamp: uint64(since), Timestamp: uint64(snapshot), ColumnKey: remaining.ColumnKey}}
	response, coveredEnd, err := c.router.CallFirstShard(ctx, remaining.Start, remaining.End, &pb.Request{Body: body})
	if err != nil {
		return nil, nil, c.internals.ConvertError(err)
	}
	next := &pb.BackupCursor{Start: coveredEnd, End: remaining.End}
	if resume := response.Backup.Resume; resume != nil {
		next.Start, next.ColumnKey = resume.Start, resume.ColumnKey
	}
	if !bytes.Equal(next.Start, next.End) {
		nextCursor = pb.MustMarshal(next)
	}
	return pb.MustMarshal(response.Backup.Chunk), nextCursor, nil
}
