package client

import (
	"context"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// Split makes row the first row of a shard, and keeps that boundary permanently. It
// spreads a known load immediately; shards also split by themselves, to balance the stores.
func (c *Client) Split(ctx context.Context, table, row string) error {
	if err := (Key{Table: table, Row: row, Column: "-"}).validate(); err != nil {
		return err
	}
	_, err := c.router.CallRow(ctx, rowcodec.EncodeRowKey(table, row), &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{IsPinned: true}}})
	return convertError(err)
}

// ListRanges cuts a table at its current shard boundaries, for parallel scans.
// The ranges cover the table exactly once.
func (c *Client) ListRanges(ctx context.Context, table string) ([]Range, error) {
	start, end, err := Range{Table: table}.getSpan()
	if err != nil {
		return nil, err
	}
	boundaries, err := c.router.ListBoundaries(ctx, start, end)
	if err != nil {
		return nil, err
	}
	ranges := []Range{{Table: table}}
	for _, rowKey := range boundaries {
		boundary := string(rowKey[len(start):])
		ranges[len(ranges)-1].End = boundary
		ranges = append(ranges, Range{Table: table, Start: boundary})
	}
	return ranges, nil
}

// CountStores returns the number of stores that the client has in its directory, lost ones included,
// which bounds those that a transaction can touch. It sends no request.
func (c *Client) CountStores() int { return len(c.router.GetDirectory().Stores) }
