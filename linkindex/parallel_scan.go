package linkindex

import (
	"context"
	"fmt"
	"iter"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// SplitPageScan returns ScanPages as one sequence per shard. The sequences are
// disjoint and may run concurrently.
func (x *Index) SplitPageScan(ctx context.Context, snapshot *client.Snapshot) ([]iter.Seq2[*crawl.Change, error], error) {
	return splitScan(ctx, x.cluster, snapshot, pageTable, scanPages)
}

// SplitInlinkScan is to ScanInlinks what SplitPageScan is to ScanPages.
func (x *Index) SplitInlinkScan(ctx context.Context, snapshot *client.Snapshot) ([]iter.Seq2[Inlink, error], error) {
	return splitScan(ctx, x.cluster, snapshot, inlinkTable, scanInlinks)
}

// SplitInlinkCountScan is to ScanInlinkCounts what SplitPageScan is to ScanPages.
func (x *Index) SplitInlinkCountScan(ctx context.Context, snapshot *client.Snapshot) ([]iter.Seq2[InlinkCount, error], error) {
	return splitScan(ctx, x.cluster, snapshot, inlinkTable, scanInlinkCounts)
}

func splitScan[Row any](ctx context.Context, cluster *client.Client, snapshot *client.Snapshot, table string,
	scan func(context.Context, client.Reader, client.Range) iter.Seq2[Row, error],
) ([]iter.Seq2[Row, error], error) {
	ranges, err := cluster.ListRanges(ctx, table)
	if err != nil {
		return nil, fmt.Errorf("list ranges of table %s: %w", table, err)
	}
	scans := make([]iter.Seq2[Row, error], len(ranges))
	for index, rows := range ranges {
		scans[index] = scan(ctx, snapshot, rows)
	}
	return scans, nil
}
