package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/linkindex"
)

// exportChunkBytes is the amount of buffered output at which it is sent.
const exportChunkBytes = 128 << 10

var exporterByFile = map[string]func(context.Context, client.Reader, *exportWriter) error{
	api.FileInlinkCounts: newExporter(linkindex.ScanInlinkCounts, appendInlinkCountLine),
	api.FileInlinks:      newExporter(linkindex.ScanInlinks, appendInlinkLine),
	api.FileClusters:     newExporter(linkindex.ScanClusters, appendClusterLine),
	api.FileDomains:      newExporter(linkindex.ScanDomains, appendDomainLine),
	api.FilePages:        newExporter(linkindex.ScanPages, jsonl.AppendLine),
}

func (s *service) handleExport(ctx context.Context, incoming *request) (any, error) {
	fileName := incoming.PathValue("file")
	export := exporterByFile[fileName]
	if export == nil {
		return nil, newError(api.CodeNotFound, "no export file is named %.100q; the files are: %s",
			fileName, strings.Join(api.ListExportFiles(), ", "))
	}
	options, err := incoming.getReadOptions()
	if err != nil {
		return nil, err
	}
	snapshot, err := s.openSnapshot(ctx, options)
	if err != nil {
		return nil, err
	}
	release, err := snapshot.Pin(ctx)
	if err != nil {
		return nil, fmt.Errorf("pin snapshot %s: %w", snapshot.Timestamp(), err)
	}
	defer release()

	header, description := incoming.writer.Header(), describeSnapshot(snapshot.Timestamp())
	header.Set("Content-Type", "application/jsonl")
	header.Set(api.HeaderSnapshot, description.Timestamp.String())
	header.Set(api.HeaderSnapshotAge, strconv.FormatInt(description.AgeMilliseconds, 10))
	header.Set("Trailer", api.TrailerRowCount)
	output := &exportWriter{writer: incoming.writer}
	// The client opens its other files once the headers tell it the snapshot.
	if err = output.flushBuffer(); err == nil {
		err = export(ctx, snapshot, output)
	}
	if err != nil {
		s.logger.Warn("export failed", "file", fileName, "snapshot", description.Timestamp, "error", err)
		output.abortStream(classifyError(ctx, fmt.Errorf("export %s: %w", fileName, err)))
	}
	header.Set(api.TrailerRowCount, strconv.FormatInt(output.rowCount, 10))
	return nil, nil
}

func newExporter[Row any](scan func(context.Context, client.Reader) iter.Seq2[Row, error], appendLine func([]byte, Row) []byte) func(context.Context, client.Reader, *exportWriter) error {
	return func(ctx context.Context, reader client.Reader, output *exportWriter) error {
		for row, err := range scan(ctx, reader) {
			if err != nil {
				return err
			}
			output.buffer = appendLine(output.buffer, row)
			output.rowCount++
			if len(output.buffer) >= exportChunkBytes {
				if err := output.flushBuffer(); err != nil {
					return err
				}
			}
		}
		return output.flushBuffer()
	}
}

// exportWriter buffers the whole lines of an export response.
type exportWriter struct {
	writer   http.ResponseWriter
	buffer   []byte
	rowCount int64
}

func (w *exportWriter) flushBuffer() error {
	// The deadline keeps a client that stops reading from holding the pin forever.
	controller := http.NewResponseController(w.writer)
	if err := controller.SetWriteDeadline(time.Now().Add(idleTimeout)); err != nil {
		return err
	}
	if _, err := w.writer.Write(w.buffer); err != nil {
		return err
	}
	w.buffer = w.buffer[:0]
	return controller.Flush()
}

// abortStream sends failure as the last line and closes the connection without
// the final chunk, which every HTTP/1.1 client reports as an error. It does not
// return.
func (w *exportWriter) abortStream(failure *api.Error) {
	if line, err := json.Marshal(api.ErrorResponse{Error: failure}); err == nil {
		w.buffer = append(append(w.buffer, line...), '\n')
		_ = w.flushBuffer()
	}
	panic(http.ErrAbortHandler)
}

// appendStringField appends prefix, which ends in a field name, and value.
func appendStringField(line []byte, prefix, value string) []byte {
	writer := jx.Writer{Buf: append(line, prefix...)}
	writer.Str(value)
	return writer.Buf
}

func appendNumberField(line []byte, prefix string, value int64) []byte {
	return strconv.AppendInt(append(line, prefix...), value, 10)
}

func appendInlinkCountLine(line []byte, count linkindex.InlinkCount) []byte {
	line = appendStringField(line, `{"target":`, count.Target)
	line = appendNumberField(line, `,"count":`, count.Count)
	return append(line, "}\n"...)
}

func appendInlinkLine(line []byte, link linkindex.Inlink) []byte {
	line = appendStringField(line, `{"target":`, link.Target)
	line = appendStringField(line, `,"source":`, link.Source)
	line = appendStringField(line, `,"anchor":`, link.Anchor)
	line = append(line, `,"rel":[`...)
	separator := ""
	for _, name := range link.Rel.ListNames() {
		line, separator = appendStringField(line, separator, name), ","
	}
	return append(line, "]}\n"...)
}

func appendClusterLine(line []byte, cluster linkindex.Cluster) []byte {
	line = appendStringField(line, `{"content_hash":`, cluster.ContentHash)
	line = appendNumberField(line, `,"size":`, cluster.Size)
	line = appendStringField(line, `,"canonical_url":`, cluster.CanonicalURL)
	return append(line, "}\n"...)
}

func appendDomainLine(line []byte, summary linkindex.DomainSummary) []byte {
	line = appendStringField(line, `{"domain":`, summary.Domain)
	line = appendNumberField(line, `,"pages":`, summary.Pages)
	line = appendNumberField(line, `,"outlinks":`, summary.Outlinks)
	line = appendNumberField(line, `,"inlinks":`, summary.Inlinks)
	line = appendNumberField(line, `,"external_inlinks":`, summary.ExternalInlinks)
	return append(line, "}\n"...)
}
