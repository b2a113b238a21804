// Package export encodes the views and pages of one snapshot as JSON Lines or Parquet.
package export

import (
	"context"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// scanParallelism bounds the ranges that one response scans and encodes at once.
const scanParallelism = 8

// minScanBytes divides the smallest segment between all of those scans.
const minScanBytes = minSegmentBytes / scanParallelism

// Source is what an export reads.
type Source struct {
	Cluster  *client.Client
	Index    *linkindex.Index
	Snapshot *client.Snapshot
	Filter   linkindex.Filter
}

// File is one view in one format.
type File struct {
	// GetRange is that of the view's linkindex.BulkScan.
	GetRange func(linkindex.Filter) (client.Range, error)
	// WriteRange writes a whole file that has a part of those rows, and returns their number.
	// output must be safe for concurrent use.
	WriteRange func(ctx context.Context, source Source, rows client.Range, output io.Writer) (int64, error)
}

// CheckRange reads a cell of the first shard of rows. A response can then report a restore or an
// unavailable shard with its status, which it sends before its first row.
func CheckRange(ctx context.Context, snapshot *client.Snapshot, rows client.Range) error {
	_, err := snapshot.Get(ctx, client.Key{Table: rows.Table, Row: rows.Start[:min(len(rows.Start), client.MaxRowLength)], Column: "absent"})
	return err
}

// rowEncoder buffers the rows of one goroutine and writes them to the response.
type rowEncoder[Row any] interface {
	addRow(Row) error
	flushRows() error
}

var fileByName = map[string]*File{}

// FindFile returns nil for an unknown name.
func FindFile(fileName string) *File { return fileByName[fileName] }

func init() {
	addFiles(api.FileInlinkCounts, linkindex.InlinkCountScan, appendInlinkCountLine, newInlinkCountRecord)
	addFiles(api.FileInlinks, linkindex.InlinkScan, appendInlinkLine, newInlinkRecord)
	addFiles(api.FileClusters, linkindex.ClusterScan, AppendClusterLine, newClusterRecord)
	addFiles(api.FileDomains, linkindex.RankedDomainScan, appendDomainLine, newDomainRecord)
	addFiles(api.FilePages, linkindex.PageScan, jsonl.AppendExportedLine, newPageRecord)
	addFiles(api.FileLinkFeatures, linkindex.FeatureScan, AppendFeaturesLine, newFeaturesRecord)
	addFiles(api.FileDomainLinks, linkindex.DomainLinkScan, AppendDomainLinkLine, newDomainLinkRecord)
}

// addFiles registers the JSON Lines file fileName and its Parquet form.
func addFiles[Row, Record any](fileName string, scan linkindex.BulkScan[Row], appendLine func([]byte, Row) []byte, newRecord func(Row) (Record, int)) {
	fileByName[fileName] = &File{scan.GetRange, func(
		ctx context.Context, source Source, rows client.Range, output io.Writer,
	) (int64, error) {
		return encodeRows(ctx, source, scan, rows, func() rowEncoder[Row] { return &lineEncoder[Row]{output: output, appendLine: appendLine} })
	}}
	fileByName[api.FormatParquet.GetFileName(fileName)] = &File{scan.GetRange, func(
		ctx context.Context, source Source, rows client.Range, output io.Writer,
	) (int64, error) {
		file := newParquetFile(output, source.Snapshot.Token(), newRecord)
		rowCount, err := encodeRows(ctx, source, scan, rows, file.newEncoder)
		if err != nil {
			return 0, err
		}
		return rowCount, file.writer.Close()
	}}
}

// encodeRows scans rows on up to scanParallelism goroutines, each with its own encoder,
// and returns the number of results.
func encodeRows[Row any](ctx context.Context, source Source, scan linkindex.BulkScan[Row], rows client.Range, newEncoder func() rowEncoder[Row]) (int64, error) {
	pieces, err := source.Cluster.CutRangeBySize(ctx, rows, minScanBytes, 2*scanParallelism)
	if err != nil {
		return 0, err
	}
	pendingRanges := make(chan client.Range, len(pieces))
	// Neighboring pieces are on one store, so concurrent scans take distant ones.
	stride := len(pieces)/scanParallelism + 1
	for offset := range stride {
		for index := offset; index < len(pieces); index += stride {
			pendingRanges <- pieces[index].Range
		}
	}
	close(pendingRanges)
	var totalRowCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(len(pieces), scanParallelism) {
		encoder := newEncoder()
		group.Go(func() error {
			var rowCount int64
			for piece := range pendingRanges {
				for row, err := range scan.ScanRange(ctx, source.Index, source.Snapshot, source.Filter, piece) {
					if err == nil {
						err = encoder.addRow(row)
					}
					if err != nil {
						return err
					}
					rowCount++
				}
			}
			totalRowCount.Add(rowCount)
			return encoder.flushRows()
		})
	}
	err = group.Wait()
	return totalRowCount.Load(), err
}
