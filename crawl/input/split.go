package input

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/crawl/warc"
)

const readBufferBytes = 128 << 10

// converter is shared by all streams, so that its bound on decoded bodies holds for
// the process.
var converter = warc.NewConverter()

var readBufferPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferBytes) }}

func acquireReadBuffer(reader io.Reader) *bufio.Reader {
	buffered, _ := readBufferPool.Get().(*bufio.Reader)
	buffered.Reset(reader)
	return buffered
}

func releaseReadBuffer(buffered *bufio.Reader) {
	buffered.Reset(nil)
	readBufferPool.Put(buffered)
}

// stickyReader repeats the first error of reader. bufio.Reader reports an error
// only once, so one met while detecting the format would otherwise be lost.
type stickyReader struct {
	reader io.Reader
	// beforeRead, if not nil, runs before each read and can fail it.
	beforeRead func() error
	err        error
}

func (r *stickyReader) Read(buffer []byte) (byteCount int, err error) {
	if r.err == nil && r.beforeRead != nil {
		r.err = r.beforeRead()
	}
	if r.err == nil {
		byteCount, r.err = r.reader.Read(buffer)
	}
	return byteCount, r.err
}

// splitStream adds a task to pipeline for each record of reader.
func splitStream(ctx context.Context, reader io.Reader, pipeline *pipeline) error {
	// Any read may block, so the pending records are dispatched before each.
	source := &stickyReader{reader: reader, beforeRead: func() error { return pipeline.dispatchBatch(ctx) }}
	position, err := splitSource(ctx, source, pipeline)
	switch {
	case source.err != nil && source.err != io.EOF: //nolint:errorlint // A wrapped EOF is a failure.
		err = source.err
	case errors.Is(err, io.EOF):
		err = nil
	case isRejection(err):
		err = pipeline.addRejection(ctx, position, err)
	case errors.Is(err, io.ErrUnexpectedEOF):
		err = pipeline.addRejection(ctx, position, crawl.NewRejection(crawl.ReasonTruncatedInput,
			"input ends before the end of the record or of the compressed stream"))
	case errors.Is(err, zstd.ErrWindowSizeExceeded):
		err = pipeline.addRejection(ctx, position, crawl.NewRejection(crawl.ReasonInvalidCompression,
			"zstd window exceeds the limit of %d bytes (128 MiB), so the rest of the input is not read; pipe it through zstd -dc --long=31", maxZstdWindowBytes))
	default:
		err = pipeline.addRejection(ctx, position, crawl.NewRejection(crawl.ReasonInvalidCompression,
			"compressed stream is corrupt, so the rest of the input is not read: %w", err))
	}
	return cmp.Or(pipeline.dispatchBatch(ctx), err)
}

// splitSource returns the error that ended the stream, io.EOF if it ended
// cleanly, and the position at which it did.
func splitSource(ctx context.Context, source io.Reader, pipeline *pipeline) (Position, error) {
	stream := acquireReadBuffer(source)
	defer releaseReadBuffer(stream)
	decompressor, err := openDecompressor(stream)
	if err != nil {
		return Position{Line: 1}, err
	}
	if decompressor != nil {
		defer func() { _ = decompressor.Close() }()
		stream = acquireReadBuffer(&stickyReader{reader: decompressor})
		defer releaseReadBuffer(stream)
	}
	if hasPrefix(stream, "\xFF\xFE") || hasPrefix(stream, "\xFE\xFF") {
		// Windows PowerShell redirects output as UTF-16 with a byte order mark.
		decoder := unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder()
		return splitLines(ctx, decoder.Reader(stream), pipeline)
	}
	if isWARC(stream) {
		return splitWARC(ctx, stream, pipeline)
	}
	if err := checkFormat(stream); err != nil {
		return Position{Line: 1}, err
	}
	return splitLines(ctx, stream, pipeline)
}

// isWARC reports whether stream starts with "WARC/", after a byte order mark or
// a few blank lines. It waits for no more bytes than it needs to decide.
func isWARC(stream *bufio.Reader) bool {
	const magic, maxPeekBytes = "WARC/", 32
	for length := 1; length <= maxPeekBytes; length++ {
		head, err := stream.Peek(length)
		for len(head) > 0 && strings.IndexByte("\xEF\xBB\xBF\r\n", head[0]) >= 0 {
			head = head[1:]
		}
		if err != nil || !strings.HasPrefix(magic, string(head)) {
			return false
		}
		if len(head) == len(magic) {
			return true
		}
	}
	return false
}

func splitWARC(ctx context.Context, stream io.Reader, pipeline *pipeline) (Position, error) {
	records := warc.NewReader(stream)
	for {
		record, err := records.ReadRecord()
		var position Position
		position.RecordNumber, position.Offset = records.GetPosition()
		if err == nil {
			err = pipeline.addTask(ctx, record.CountBytes(), func(now time.Time) Record {
				result, err := converter.ConvertRecord(record, now)
				parsed := Record{
					Position: position, Change: result.Change, SkipReason: result.SkipReason, Err: err, LinkStats: result.LinkStats,
				}
				if mayExceedLineLimit(parsed.Change) {
					parsed.AppendOriginal = record.AppendTo
				}
				return parsed
			})
		} else if isRejection(err) {
			err = pipeline.addRejection(ctx, position, err)
		}
		if err != nil {
			return position, err
		}
	}
}

func splitLines(ctx context.Context, stream io.Reader, pipeline *pipeline) (Position, error) {
	lines := jsonl.NewLineReader(stream)
	for {
		line, err := lines.ReadLine()
		position := Position{Line: lines.GetLineNumber()}
		if err == nil {
			line := bytes.Clone(line)
			err = pipeline.addTask(ctx, len(line), func(now time.Time) Record {
				change, stats, err := jsonl.ParseLine(line, now)
				if err != nil {
					return Record{Position: position, Err: err}
				}
				parsed := Record{Position: position, Change: &change, LinkStats: stats}
				if mayExceedLineLimit(parsed.Change) {
					parsed.AppendOriginal = func(buffer []byte) []byte { return append(buffer, line...) }
				}
				return parsed
			})
		} else if isRejection(err) {
			err = pipeline.addRejection(ctx, position, err)
		}
		if err != nil {
			return position, err
		}
	}
}

func isRejection(err error) bool {
	_, ok := errors.AsType[*crawl.RejectionError](err)
	return ok
}
