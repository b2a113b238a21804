package api

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
)

// The names of the export files.
const (
	FileInlinkCounts = "inlink_counts.jsonl"
	FileInlinks      = "inlinks.jsonl"
	FileClusters     = "clusters.jsonl"
	FileDomains      = "domains.jsonl"
	FilePages        = "pages.jsonl"
)

// The HTTP fields of an export response.
const (
	// HeaderSnapshot holds the snapshot's timestamp in decimal.
	HeaderSnapshot = "Cutwater-Snapshot"
	// HeaderSnapshotAge holds the snapshot's age in milliseconds.
	HeaderSnapshotAge = "Cutwater-Snapshot-Age-Ms"
	// TrailerRowCount holds the number of lines. Only a complete stream has it.
	TrailerRowCount = "Cutwater-Row-Count"
)

const exportBufferBytes = 64 << 10

// ListExportFiles returns the names of all export files.
func ListExportFiles() []string {
	return []string{FileInlinkCounts, FileInlinks, FileClusters, FileDomains, FilePages}
}

// Export opens every export file at one pinned snapshot and calls consume for
// each file concurrently. It returns the first error, or an error if consume
// returns nil before its stream has returned io.EOF.
func (c *Client) Export(ctx context.Context, options ReadOptions, consume func(fileName string, stream *ExportStream) error) (Snapshot, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	fileNames := ListExportFiles()
	streams := make([]*ExportStream, 0, len(fileNames))
	defer func() {
		for _, stream := range streams {
			_ = stream.Close()
		}
	}()
	for _, fileName := range fileNames {
		stream, err := c.OpenExport(ctx, fileName, options)
		if err != nil {
			return Snapshot{}, err
		}
		streams = append(streams, stream)
		options = ReadOptions{Exact: stream.Snapshot.Timestamp}
	}
	var group errgroup.Group
	for index, stream := range streams {
		group.Go(func() error {
			err := consume(fileNames[index], stream)
			if err == nil && !errors.Is(stream.err, io.EOF) {
				err = fmt.Errorf("export file %s was not read to its end", fileNames[index])
			}
			if err != nil {
				cancel(err)
			}
			return err
		})
	}
	if group.Wait() != nil {
		return Snapshot{}, context.Cause(ctx)
	}
	return streams[0].Snapshot, nil
}

// OpenExport opens the export file fileName. The caller closes the stream.
func (c *Client) OpenExport(ctx context.Context, fileName string, options ReadOptions) (*ExportStream, error) {
	response, err := c.sendRequest(ctx, http.MethodGet, "/v1/export/"+url.PathEscape(fileName), options.encodeQuery(url.Values{}), nil)
	if err != nil {
		return nil, err
	}
	timestamp, timestampErr := client.ParseTimestamp(response.Header.Get(HeaderSnapshot))
	age, ageErr := strconv.ParseInt(response.Header.Get(HeaderSnapshotAge), 10, 64)
	if err := errors.Join(timestampErr, ageErr); err != nil {
		_ = response.Body.Close()
		return nil, &Error{StatusCode: response.StatusCode, Code: CodeInternal,
			Message: fmt.Sprintf("export file %s has invalid snapshot headers: %v", fileName, err)}
	}
	return &ExportStream{
		Snapshot:    Snapshot{Timestamp: timestamp, AgeMilliseconds: age},
		response:    response,
		lines:       bufio.NewReaderSize(response.Body, exportBufferBytes),
		isLineStart: true,
		wrapError: func(err error) error {
			return c.wrapConnectionError(ctx, fmt.Errorf("export file %s is incomplete: %w", fileName, err))
		},
	}, nil
}

// ExportStream reads the JSON Lines of one export file. It is not safe for
// concurrent use.
type ExportStream struct {
	// Snapshot is the snapshot that the rows are read from.
	Snapshot Snapshot

	response    *http.Response
	lines       *bufio.Reader
	wrapError   func(error) error
	fragment    []byte
	isLineStart bool
	rowCount    int64
	err         error
}

// Read implements io.Reader. It returns io.EOF only after the gateway has
// confirmed the number of rows; an incomplete stream ends in another error.
func (s *ExportStream) Read(buffer []byte) (int, error) {
	byteCount := 0
	for byteCount < len(buffer) {
		if len(s.fragment) == 0 {
			if s.err != nil || (byteCount > 0 && s.lines.Buffered() == 0) {
				break
			}
			s.fragment, s.err = s.readFragment()
		}
		copied := copy(buffer[byteCount:], s.fragment)
		s.fragment = s.fragment[copied:]
		byteCount += copied
	}
	if byteCount > 0 {
		return byteCount, nil
	}
	return 0, s.err
}

// readFragment returns the next line, or the next part of a long line.
func (s *ExportStream) readFragment() ([]byte, error) {
	fragment, err := s.lines.ReadSlice('\n')
	if s.isLineStart && bytes.HasPrefix(fragment, []byte(`{"error":`)) {
		var body ErrorResponse
		if json.Unmarshal(fragment, &body) != nil || body.Error == nil {
			return nil, s.wrapError(fmt.Errorf("gateway reported %.200q", fragment))
		}
		body.Error.StatusCode = GetStatusCode(body.Error.Code)
		return nil, body.Error
	}
	switch {
	case err == nil:
		s.rowCount++
		s.isLineStart = true
	case errors.Is(err, bufio.ErrBufferFull):
		s.isLineStart = false
	case !errors.Is(err, io.EOF):
		return nil, s.wrapError(err)
	case len(fragment) > 0 || s.response.Trailer.Get(TrailerRowCount) != strconv.FormatInt(s.rowCount, 10):
		return nil, s.wrapError(fmt.Errorf("received %d rows, but trailer %s is %q",
			s.rowCount, TrailerRowCount, s.response.Trailer.Get(TrailerRowCount)))
	default:
		return nil, io.EOF
	}
	return fragment, nil
}

// GetRowCount returns the number of rows received so far.
func (s *ExportStream) GetRowCount() int64 { return s.rowCount }

// Close releases the connection and the snapshot's pin.
func (s *ExportStream) Close() error { return s.response.Body.Close() }
