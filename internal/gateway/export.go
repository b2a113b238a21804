package gateway

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/linkindex"
)

// exportParallelism bounds the shards that one export file scans at once.
const exportParallelism = 8

// exporter writes one file and returns its number of rows.
type exporter func(context.Context, *linkindex.Index, *client.Snapshot, *streamWriter) (int64, error)

// scanSplitter returns the rows of a file as sequences that may run concurrently.
type scanSplitter[Row any] func(*linkindex.Index, context.Context, *client.Snapshot) ([]iter.Seq2[Row, error], error)

// rowEncoder buffers the rows of one goroutine and writes them to the response.
type rowEncoder[Row any] interface {
	addRow(Row) error
	flushRows() error
}

var exporterByFile = map[string]exporter{}

func init() {
	addExporters(api.FileInlinkCounts, (*linkindex.Index).SplitInlinkCountScan, appendInlinkCountLine, newInlinkCountRecord)
	addExporters(api.FileInlinks, (*linkindex.Index).SplitInlinkScan, appendInlinkLine, newInlinkRecord)
	addExporters(api.FileClusters, newSerialScan(linkindex.ScanClusters), appendClusterLine, newClusterRecord)
	addExporters(api.FileDomains, newSerialScan(linkindex.ScanDomains), appendDomainLine, newDomainRecord)
	addExporters(api.FilePages, (*linkindex.Index).SplitPageScan, jsonl.AppendLine, newPageRecord)
}

// addExporters registers the JSON Lines file fileName and its Parquet form.
func addExporters[Row, Record any](fileName string, split scanSplitter[Row], appendLine func([]byte, Row) []byte, newRecord func(Row) (Record, int)) {
	exporterByFile[fileName] = func(ctx context.Context, index *linkindex.Index, snapshot *client.Snapshot, output *streamWriter) (int64, error) {
		return encodeRows(ctx, index, snapshot, split, func() rowEncoder[Row] { return &lineEncoder[Row]{output: output, appendLine: appendLine} })
	}
	exporterByFile[api.FormatParquet.GetFileName(fileName)] = func(ctx context.Context, index *linkindex.Index, snapshot *client.Snapshot, output *streamWriter) (int64, error) {
		file := newParquetFile(output, snapshot.Timestamp(), newRecord)
		rowCount, err := encodeRows(ctx, index, snapshot, split, file.newEncoder)
		if err != nil {
			return 0, err
		}
		return rowCount, file.writer.Close()
	}
}

func newSerialScan[Row any](scan func(context.Context, client.Reader) iter.Seq2[Row, error]) scanSplitter[Row] {
	return func(_ *linkindex.Index, ctx context.Context, snapshot *client.Snapshot) ([]iter.Seq2[Row, error], error) {
		return []iter.Seq2[Row, error]{scan(ctx, snapshot)}, nil
	}
}

func (s *service) handleExport(ctx context.Context, incoming *request) (any, error) {
	fileName := incoming.PathValue("file")
	export := exporterByFile[fileName]
	if export == nil {
		return nil, newError(api.CodeNotFound, "no export file is named %.100q; the files are: %s, and each of them with the extension .parquet",
			fileName, strings.Join(api.ListExportFiles(), ", "))
	}
	options, optionsErr := incoming.getReadOptions()
	endsWithRowCount, rowCountErr := incoming.getBool("row_count")
	if err := cmp.Or(optionsErr, rowCountErr); err != nil {
		return nil, err
	}
	if endsWithRowCount && api.GetExportFormat(fileName) != api.FormatJSONLines {
		return nil, newInvalidRequestError("parameter row_count applies only to JSON Lines; the footer of %s has its number of rows", fileName)
	}
	snapshot, release, err := s.openPinnedSnapshot(ctx, options)
	if err != nil {
		return nil, err
	}
	startTime, releaseDelay := time.Now(), time.Duration(0)
	defer func() { s.releaseAfter(releaseDelay, release) }()

	header, description := incoming.writer.Header(), describeSnapshot(snapshot.Timestamp())
	output := &streamWriter{writer: incoming.writer, format: api.GetExportFormat(fileName)}
	header.Set("Content-Type", output.format.GetMediaType())
	header.Set(api.HeaderSnapshot, description.Timestamp.String())
	header.Set(api.HeaderSnapshotAge, strconv.FormatInt(description.AgeMilliseconds, 10))
	header.Set("Trailer", api.TrailerRowCount)
	var rowCount int64
	// The client opens its other files once the headers tell it the snapshot.
	if _, err = output.Write(nil); err == nil {
		rowCount, err = export(ctx, s.index, snapshot, output)
	}
	if err == nil && endsWithRowCount {
		_, err = fmt.Fprintf(output, `{"row_count":%d}`+"\n", rowCount)
	}
	if err != nil {
		s.logger.Warn("export failed", "file", fileName, "snapshot", description.Timestamp, "error", err)
		output.abortStream(classifyError(ctx, fmt.Errorf("export %s: %w", fileName, err)))
	}
	// A change feed can then start from the snapshot, even if the export outlasted the retention.
	releaseDelay = time.Since(startTime)
	header.Set(api.TrailerRowCount, strconv.FormatInt(rowCount, 10))
	return nil, nil
}

// encodeRows runs the scans of split on up to exportParallelism goroutines, each
// with its own encoder, and returns the number of rows.
func encodeRows[Row any](ctx context.Context, index *linkindex.Index, snapshot *client.Snapshot, split scanSplitter[Row], newEncoder func() rowEncoder[Row]) (int64, error) {
	group, ctx := errgroup.WithContext(ctx)
	scans, err := split(index, ctx, snapshot)
	pendingScans := make(chan iter.Seq2[Row, error], len(scans))
	for _, scan := range scans {
		pendingScans <- scan
	}
	close(pendingScans)
	var totalRowCount atomic.Int64
	for range min(len(scans), exportParallelism) {
		encoder := newEncoder()
		group.Go(func() error {
			var rowCount int64
			for scan := range pendingScans {
				for row, err := range scan {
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
	err = cmp.Or(err, group.Wait())
	return totalRowCount.Load(), err
}
