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
	"path"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
)

// The names of the export files in FormatJSONLines.
const (
	FileInlinkCounts = "inlink_counts.jsonl"
	FileInlinks      = "inlinks.jsonl"
	FileClusters     = "clusters.jsonl"
	FileDomains      = "domains.jsonl"
	FilePages        = "pages.jsonl"
	FileLinkFeatures = "link_features.jsonl"
	FileDomainLinks  = "domain_links.jsonl"
)

// The HTTP fields of an export response.
const (
	// HeaderSnapshot holds the snapshot's timestamp in decimal.
	HeaderSnapshot = "Cutwater-Snapshot"
	// HeaderIndexID holds Snapshot.IndexID.
	HeaderIndexID = "Cutwater-Index-Id"
	// HeaderSnapshotAge holds the snapshot's age in milliseconds.
	HeaderSnapshotAge = "Cutwater-Snapshot-Age-Ms"
	// HeaderRankingViews holds RankingStatus.State, and HeaderRankingWatermark its Watermark unless that is zero.
	HeaderRankingViews     = "Cutwater-Ranking-Views"
	HeaderRankingWatermark = "Cutwater-Ranking-Watermark"
	// TrailerRowCount holds the number of rows. Only a complete stream has it.
	TrailerRowCount = "Cutwater-Row-Count"
)

const (
	exportBufferBytes = 64 << 10
	// errorLinePrefix starts the last line of a stream that the gateway aborts.
	errorLinePrefix = `{"error":`
	// maxErrorLineBytes is how much of the end of a Parquet stream is searched for that line.
	maxErrorLineBytes = 4 << 10
)

// ExportFormat is the format of an export file, and the extension of its name.
type ExportFormat string

// The export formats.
const (
	FormatJSONLines ExportFormat = "jsonl"
	FormatParquet   ExportFormat = "parquet"
)

// GetExportFormat returns the format of the export file fileName.
func GetExportFormat(fileName string) ExportFormat {
	return ExportFormat(strings.TrimPrefix(path.Ext(fileName), "."))
}

// GetFileName returns the name that the export file fileName has in format f.
func (f ExportFormat) GetFileName(fileName string) string {
	return strings.TrimSuffix(fileName, path.Ext(fileName)) + "." + string(f)
}

// GetMediaType returns the Content-Type of a file in format f.
func (f ExportFormat) GetMediaType() string {
	if f == FormatParquet {
		return "application/vnd.apache.parquet"
	}
	return "application/jsonl"
}

// ListFiles returns the names of all export files in format f.
func (f ExportFormat) ListFiles() []string {
	fileNames := ListExportFiles()
	for index, fileName := range fileNames {
		fileNames[index] = f.GetFileName(fileName)
	}
	return fileNames
}

// ListExportFiles returns the names of all export files in FormatJSONLines.
func ListExportFiles() []string {
	return []string{FileInlinkCounts, FileInlinks, FileClusters, FileDomains, FilePages, FileLinkFeatures, FileDomainLinks}
}

// IsRankingFile reports whether the export file fileName, of any format, needs complete ranking views.
func IsRankingFile(fileName string) bool {
	fileName = FormatJSONLines.GetFileName(fileName)
	return fileName == FileLinkFeatures || fileName == FileDomainLinks
}

// Export opens those of ListExportFiles that the index has at one pinned snapshot, and calls
// consume for each file concurrently. It returns the first error, or an error if
// consume returns nil before its stream has returned io.EOF.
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
		if IsRankingFile(fileName) && streams[0].response.Header.Get(HeaderRankingViews) != RankingComplete {
			break
		}
		stream, err := c.OpenExport(ctx, fileName, options)
		if err != nil {
			return Snapshot{}, err
		}
		streams = append(streams, stream)
		options = ReadOptions{Exact: stream.Snapshot.Token, IndexID: stream.Snapshot.IndexID}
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
	return c.openExportStream(ctx, fileName, options.encodeQuery(url.Values{}))
}

func (c *Client) openExportStream(ctx context.Context, fileName string, query url.Values) (*ExportStream, error) {
	response, err := c.sendRequest(ctx, http.MethodGet, "/v1/export/"+url.PathEscape(fileName), query, nil)
	if err != nil {
		return nil, err
	}
	token, tokenErr := client.ParseToken(response.Header.Get(HeaderSnapshot))
	indexID, indexErr := client.ParseTimestamp(response.Header.Get(HeaderIndexID))
	age, ageErr := strconv.ParseInt(response.Header.Get(HeaderSnapshotAge), 10, 64)
	if err := errors.Join(tokenErr, indexErr, ageErr); err != nil {
		_ = response.Body.Close()
		return nil, &Error{StatusCode: response.StatusCode, Code: CodeInternal,
			Message: fmt.Sprintf("export file %s has invalid snapshot headers: %v", fileName, err)}
	}
	return &ExportStream{
		Snapshot:    Snapshot{Token: token, IndexID: indexID, AgeMilliseconds: age},
		format:      GetExportFormat(fileName),
		response:    response,
		lines:       bufio.NewReaderSize(response.Body, exportBufferBytes),
		isLineStart: true,
		wrapError: func(err error) error {
			return c.wrapConnectionError(ctx, fmt.Errorf("export file %s is incomplete: %w", fileName, err))
		},
	}, nil
}

// ExportStream reads one export file. It is not safe for
// concurrent use.
type ExportStream struct {
	// Snapshot is the snapshot that the rows are read from.
	Snapshot Snapshot

	format      ExportFormat
	response    *http.Response
	lines       *bufio.Reader
	wrapError   func(error) error
	fragment    []byte
	isLineStart bool
	// tail holds the last bytes of a Parquet stream.
	tail     []byte
	rowCount int64
	err      error
}

// Read implements io.Reader. It returns io.EOF only after the gateway has
// confirmed the number of rows; an incomplete stream ends in another error.
func (s *ExportStream) Read(buffer []byte) (int, error) {
	if s.format == FormatParquet {
		return s.readBinary(buffer)
	}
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
	if s.isLineStart && bytes.HasPrefix(fragment, []byte(errorLinePrefix)) {
		return nil, decodeErrorLine(fragment, s.wrapError)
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

// readBinary looks for the error line only in a stream that has failed, since
// crawled text in a Parquet file can contain anything.
func (s *ExportStream) readBinary(buffer []byte) (byteCount int, err error) {
	if s.err != nil {
		return 0, s.err
	}
	byteCount, err = s.lines.Read(buffer)
	s.tail = append(s.tail, buffer[max(0, byteCount-maxErrorLineBytes):byteCount]...)
	s.tail = s.tail[max(0, len(s.tail)-maxErrorLineBytes):]
	if errors.Is(err, io.EOF) {
		if s.rowCount, err = strconv.ParseInt(s.response.Trailer.Get(TrailerRowCount), 10, 64); err == nil {
			s.err = io.EOF
		} else {
			s.err = s.wrapError(fmt.Errorf("trailer %s: %w", TrailerRowCount, err))
		}
	} else if err != nil {
		s.err = s.wrapError(err)
		if start := bytes.LastIndex(s.tail, []byte("\n"+errorLinePrefix)); start >= 0 {
			s.err = decodeErrorLine(s.tail[start:], s.wrapError)
		}
	}
	return byteCount, s.err
}

// decodeErrorLine passes a malformed line to wrapError.
func decodeErrorLine(line []byte, wrapError func(error) error) error {
	var body ErrorResponse
	if json.Unmarshal(line, &body) != nil || body.Error == nil {
		return wrapError(fmt.Errorf("gateway reported %.200q", line))
	}
	body.Error.StatusCode = GetStatusCode(body.Error.Code)
	return body.Error
}

// GetRowCount returns the number of rows received so far. For a Parquet file it is
// zero until the end.
func (s *ExportStream) GetRowCount() int64 { return s.rowCount }

// Close releases the connection and the snapshot's pin.
func (s *ExportStream) Close() error { return s.response.Body.Close() }
